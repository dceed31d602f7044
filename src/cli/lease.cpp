#include "cli/lease.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <boost/asio/ip/host_name.hpp>
#include <csignal>

#include "base/linux.hpp"
#include "cli/local_cluster.hpp"
#include "cli/stored_results.hpp"

namespace troth::cli {

namespace {

constexpr const char* temporary_prefix = "troth-run-";

// Removes everything under `path` but `spared`, and returns whether nothing was spared.
bool prune(const fs::path& path, const std::set<fs::path>& spared) {
  if (spared.contains(path)) return false;
  bool empty = true;
  if (!spared.empty() && fs::is_directory(fs::symlink_status(path))) {
    for (const fs::path& entry : keeper::list_folder(path)) empty = prune(entry, spared) && empty;
  }
  if (empty) keeper::discard(path);
  return empty;
}

// Its owner holds a lock on this file. Only this host's locks are sure to show on a shared file system.
fs::path mark_of(const fs::path& dir) { return dir / ("lease-" + boost::asio::ip::host_name()); }

// The user may not have been given a result yet.
void clear_abandoned(const fs::path& dir) {
  stop_keepers(keeper_folders(dir));
  const std::vector<fs::path> results = stored_results(dir);
  prune(dir, {results.begin(), results.end()});
}

// For a command that was killed together with its sweeper, as by a power cut.
void clear_abandoned_in(const fs::path& parent) {
  for (const fs::path& dir : keeper::list_folder(parent)) {
    struct stat state {};
    if (!dir.filename().string().starts_with(temporary_prefix) || ::lstat(dir.c_str(), &state) != 0 ||
        !S_ISDIR(state.st_mode) || state.st_uid != ::geteuid()) {
      continue;
    }
    const keeper::Descriptor mark(::open(mark_of(dir).c_str(), O_RDWR | O_CLOEXEC));
    if (::flock(mark.get(), LOCK_EX | LOCK_NB) == 0) clear_abandoned(dir);
  }
}

}  // namespace

Lease::Lease(fs::path dir, const fs::path& parent) : dir_(std::move(dir)) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) keeper::throw_errno("cannot make a pipe");
  leash_ = keeper::Descriptor(ends[0]);
  hold_ = keeper::Descriptor(ends[1]);
  for (const fs::path& folder : dir_.empty() ? std::vector<fs::path>() : keeper_folders(dir_)) {
    if (keeper::running_keeper(folder))
      throw std::runtime_error(dir_.string() + " has a running cluster; use 'troth submit'");
  }
  if (!dir_.empty()) return;
  if (!parent.empty()) make_durable_folder(parent);
  const fs::path home = fs::absolute(parent.empty() ? fs::temp_directory_path() : parent).lexically_normal();
  clear_abandoned_in(home);
  std::string name = home / (std::string(temporary_prefix) + "XXXXXX");
  if (::mkdtemp(name.data()) == nullptr) keeper::throw_errno("cannot make " + name);
  dir_ = name;
  mark_ = keeper::Descriptor(dir_ / "lease", O_RDWR | O_CREAT);
  if (::flock(mark_.get(), LOCK_EX) == 0) fs::rename(dir_ / "lease", mark_of(dir_));
  start_sweeper();
}

Lease::~Lease() {
  stop_keepers(keeper_folders(dir_));
  if (sweeper_.get() < 0) return;
  mark_ = {};
  if (spares_results_) {
    clear_abandoned(dir_);
  } else {
    prune(dir_, spared_);
  }
  // Dismisses the sweeper, and waits until it has gone.
  char word = 0;
  if (::send(sweeper_.get(), &word, 1, MSG_NOSIGNAL) == 1)
    TEMP_FAILURE_RETRY(::recv(sweeper_.get(), &word, 1, 0));
}

// It is no child of this process, so that it outlives a kill of the whole tree.
void Lease::start_sweeper() {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0)
    keeper::throw_errno("cannot make a socket");
  sweeper_ = keeper::Descriptor(ends[0]);
  const keeper::Descriptor own_end(ends[1]);
  const pid_t child = ::fork();
  if (child < 0) keeper::throw_errno("cannot start a process");
  if (child > 0) return (void)::waitpid(child, nullptr, 0);
  ::setsid();
  if (::fork() != 0) ::_exit(0);
  ::dup2(own_end.get(), STDIN_FILENO);
  close_from(1);
  char word = 0;
  const bool dismissed = TEMP_FAILURE_RETRY(::read(STDIN_FILENO, &word, 1)) > 0;
  // The second round catches a keeper that was only starting.
  for (int round = 0; round < 2 && !dismissed; ++round, ::sleep(1)) clear_abandoned(dir_);
  ::_exit(0);
}

Names result_paths(const Json& job) {
  Names paths;
  for (const Json& copy : job.at("result_copies")) paths.push_back(copy.at("path"));
  return paths;
}

}  // namespace troth::cli
