#include "security/accounts.hpp"

#include <grp.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <pwd.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <set>
#include <span>
#include <sstream>
#include <vector>

namespace troth::security {

namespace {

std::set<gid_t> listed_groups(uid_t account) {
  passwd entry{};
  passwd* found = nullptr;
  std::array<char, 16384> room{};
  if (::getpwuid_r(account, &entry, room.data(), room.size(), &found) != 0 || found == nullptr) return {};
  std::vector<gid_t> groups(static_cast<std::size_t>(::sysconf(_SC_NGROUPS_MAX)));
  int count = static_cast<int>(groups.size());
  if (::getgrouplist(entry.pw_name, entry.pw_gid, groups.data(), &count) < 0) return {};
  return {groups.begin(), groups.begin() + count};
}

// A service manager or a container may give a process groups that its account is not listed in.
std::set<gid_t> groups_of_processes(uid_t account) {
  std::set<gid_t> groups;
  for (const auto& process : std::filesystem::directory_iterator("/proc")) {
    std::ifstream status(process.path() / "status");
    for (std::string line, field; std::getline(status, line);) {
      std::istringstream words(line);
      words >> field;
      // The real id comes first, since a setuid or setgid program lends its caller nothing.
      if (uid_t real = 0; field == "Uid:" && (!(words >> real) || real != account)) break;
      if (gid_t real = 0; field == "Gid:" && words >> real) groups.insert(real);
      for (gid_t group = 0; field == "Groups:" && words >> group;) groups.insert(group);
    }
  }
  return groups;
}

// Without a list of its own, a file has one entry, for its group.
std::vector<posix_acl_xattr_entry> access_list(const std::filesystem::path& file) {
  struct {
    posix_acl_xattr_header header;
    std::array<posix_acl_xattr_entry, 1024> entries;
  } list{};
  const ssize_t bytes = ::getxattr(file.c_str(), "system.posix_acl_access", &list, sizeof list);
  if (bytes < static_cast<ssize_t>(sizeof list.header)) return {{ACL_GROUP_OBJ, ACL_READ, 0}};
  const auto used = std::span(list.entries).first((bytes - sizeof list.header) / sizeof list.entries[0]);
  return {used.begin(), used.end()};
}

}  // namespace

uid_t account_of_peer(int socket) {
  sockaddr_in own{};
  sockaddr_in peer{};
  socklen_t size = sizeof own;
  ::getsockname(socket, reinterpret_cast<sockaddr*>(&own), &size);
  ::getpeername(socket, reinterpret_cast<sockaddr*>(&peer), &size);
  const struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } question{{.nlmsg_len = sizeof question, .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST},
             {.sdiag_family = AF_INET,
              .sdiag_protocol = IPPROTO_TCP,
              .id = {.idiag_sport = peer.sin_port,
                     .idiag_dport = own.sin_port,
                     .idiag_src = {peer.sin_addr.s_addr},
                     .idiag_dst = {own.sin_addr.s_addr},
                     .idiag_if = 1,  // loopback, to which the caller may have bound its socket
                     .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } answer{};
  const int kernel = ::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG);
  if (::send(kernel, &question, sizeof question, 0) > 0) ::recv(kernel, &answer, sizeof answer, 0);
  ::close(kernel);
  // A socket that has been closed shows as root's, and in place of one that has gone a listener may be found.
  if (answer.header.nlmsg_type != SOCK_DIAG_BY_FAMILY || answer.body.idiag_inode == 0 ||
      answer.body.id.idiag_dport != own.sin_port)
    throw std::runtime_error("the kernel does not say which account is calling");
  return answer.body.idiag_uid;
}

bool may_read(uid_t account, const std::filesystem::path& file) {
  struct stat state {};
  if (::stat(file.c_str(), &state) != 0) return account == 0;
  if (account == 0 || account == state.st_uid) return true;
  if ((state.st_mode & S_IRGRP) == 0) return false;  // which is also the list's mask
  const std::vector<posix_acl_xattr_entry> list = access_list(file);
  const auto admits = [&](const std::set<gid_t>& groups) {
    return std::ranges::any_of(list, [&](const posix_acl_xattr_entry& entry) {
      return (entry.e_perm & ACL_READ) != 0 &&
             ((entry.e_tag == ACL_USER && entry.e_id == account) ||
              (entry.e_tag == ACL_GROUP && groups.contains(entry.e_id)) ||
              (entry.e_tag == ACL_GROUP_OBJ && groups.contains(state.st_gid)));
    });
  };
  return admits(listed_groups(account)) || admits(groups_of_processes(account));
}

}  // namespace troth::security
