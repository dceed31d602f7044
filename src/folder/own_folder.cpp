#include "folder/own_folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "control/loop.hpp"
#include "control/process.hpp"

namespace troth::keeper {

namespace {

constexpr const char* launcher_file = "keeper.launcher";

constexpr decltype(statfs::f_type) zfs_magic = 0x2fc12fc1;
constexpr auto hosts_disks = std::to_array<decltype(statfs::f_type)>(
    {EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, zfs_magic, TMPFS_MAGIC, OVERLAYFS_SUPER_MAGIC});

// A copy of the files has other inodes. An image of the disk has the same, and so has a shared folder.
struct Place {
  std::uint64_t folder_inode = 0;
  std::uint64_t lock_inode = 0;
  bool on_hosts_disk = false;
  std::string host_boot;
};
TROTH_JSON(Place, folder_inode, lock_inode, on_hosts_disk, host_boot)

std::uint64_t inode_of(const fs::path& path) {
  struct stat state {};
  return ::stat(path.c_str(), &state) == 0 ? state.st_ino : 0;
}

Place place_of(const fs::path& dir) {
  struct statfs system {};
  (void)::statfs(dir.c_str(), &system);
  return {inode_of(dir), inode_of(dir / lock_file), std::ranges::count(hosts_disks, system.f_type) > 0,
          read_text("/proc/sys/kernel/random/boot_id").value_or("")};
}

template <class Note>
Note read_note(const fs::path& file) {
  try {
    return Json::parse(read_text(file).value_or("")).get<Note>();
  } catch (const Json::exception&) {
    return {};
  }
}

Place noted_place(const fs::path& dir) { return read_note<Place>(dir / lock_file); }

bool is_of_this_host(const std::string& address) { return is_own_address(split_port(address).host); }

std::int64_t nanoseconds_of(const statx_timestamp& time) {
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

// How the time that begins the log's last line compares with the folder's birth, if both are known.
std::partial_ordering log_against_birth(const fs::path& dir) {
  const std::int64_t born = home_of(dir).born;
  const std::string birth = log_time(born / 1'000'000);
  const std::string logged = last_line(dir / log_file).substr(0, birth.size());
  if (born == 0 || !logged.starts_with('2') || !logged.ends_with('Z'))
    return std::partial_ordering::unordered;
  return logged <=> birth;
}

// Every start writes the address, whose time a copy may have kept.
bool ran_before_birth(const fs::path& dir) {
  return std::is_lt(log_against_birth(dir)) || is_older_than_its_folder(dir / address_file);
}

// For a folder with no Home. Each release has left a little more than the one before.
bool shows_copying(const fs::path& dir, const Config& config) {
  // The last release ran copies under their originals' id and keys, and left this file in them.
  if (fs::exists(dir / "copied_from") || ran_before_birth(dir) || shares_anothers_lock(dir)) return true;
  const Place now = place_of(dir);
  const Place then = noted_place(dir);
  // An overlay may number a folder anew, and a file that is put back has another number.
  if (then.lock_inode != 0 && now.folder_inode != then.folder_inode && now.lock_inode != then.lock_inode)
    return true;
  if (std::error_code absent;
      then.lock_inode == 0 && !config.last_dir.empty() && !fs::equivalent(dir, config.last_dir, absent))
    return true;
  // Releases that noted no place leave only their log to prove that a keeper has run in this very folder.
  if (then.lock_inode == 0 && config.last_dir.empty() && config.last_port != 0 &&
      !std::is_gteq(log_against_birth(dir)))
    return true;
  // With both options, the address may be a gateway's.
  const bool was_bound = config.advertise.empty() || parse_endpoint(config.listen).host.empty();
  return now.on_hosts_disk && now.host_boot != then.host_boot && was_bound &&
         !std::ranges::all_of(read_addresses(dir / address_file), is_of_this_host);
}

}  // namespace

Home home_of(const fs::path& dir) {
  struct statx state {};
  if (::statx(AT_FDCWD, dir.c_str(), 0, STATX_INO | STATX_BTIME, &state) != 0)
    throw_errno("cannot examine " + dir.string());
  const bool has_birth = (state.stx_mask & STATX_BTIME) != 0;
  return {state.stx_ino, has_birth ? nanoseconds_of(state.stx_btime) : 0};
}

bool is_copied(const fs::path& dir, const Config& config) {
  return config.home.inode == 0 ? shows_copying(dir, config) : is_another_than(dir, config.home);
}

bool is_another_than(const fs::path& dir, const Home& then) {
  return then.inode != 0 && differ(then, home_of(dir));
}

bool differ(const Home& then, const Home& now) {
  if (then.inode == 0) return false;
  // Inodes are reused, and some file systems number them anew at each mount.
  return then.born != 0 && now.born != 0 ? then.born != now.born : then.inode != now.inode;
}

void refuse_copied(const std::string& dir) {
  throw std::runtime_error(
      fmt::format("{} is a copy of a keeper's folder. Give --restored if it takes the place of its original, "
                  "which will never run again, or --copy to make another cluster with the same jobs. An "
                  "original from e7665cb or earlier may need --restored once too",
                  dir));
}

void note_launcher(const fs::path& dir, const Home& launcher) {
  const std::string note = to_text(launcher);
  if (read_text(dir / launcher_file) != note) replace_whole_file(dir / launcher_file, note);
}

Home launcher_of(const fs::path& dir) { return read_note<Home>(dir / launcher_file); }

bool is_linked(const fs::path& dir, const fs::path& cluster) {
  return dir != cluster && (fs::is_symlink(dir) || fs::is_symlink(dir.parent_path()));
}

bool is_borrowed(const fs::path& dir, const fs::path& cluster) {
  return is_linked(dir, cluster) && is_another_than(cluster, launcher_of(dir));
}

void refuse_borrowed(const std::string& dir, const std::string& cluster) {
  throw std::runtime_error(fmt::format(
      "{} was started from another folder than {}. Give --restored if this one takes its place. Another "
      "cluster needs folders of its own, such as another --disk, or a copy that cp -aL has made",
      dir, cluster));
}

void sign_lock(const Descriptor& lock, const fs::path& dir) {
  const std::string note = to_text(place_of(dir));
  if (::ftruncate(lock.get(), 0) == 0 && ::pwrite(lock.get(), note.data(), note.size(), 0) > 0)
    ::fdatasync(lock.get());  // for other hosts that share the folder
}

bool shares_anothers_lock(const fs::path& dir) {
  if (std::error_code absent; fs::hard_link_count(dir / lock_file, absent) == 1) return false;
  const std::uint64_t signer = noted_place(dir).folder_inode;
  return signer != 0 && signer != inode_of(dir);
}

bool seems_own_folder(const fs::path& dir, const std::string& address, const fs::path& last_path) {
  const Place now = place_of(dir);
  const Place then = noted_place(dir);
  if (std::error_code absent; then.lock_inode == 0)
    return fs::equivalent(dir, last_path, absent) && is_of_this_host(address);
  if (now.folder_inode != then.folder_inode || now.lock_inode != then.lock_inode) return false;
  // Of two hosts that share a folder, only one can have it on a disk of its own.
  return !(now.on_hosts_disk && then.on_hosts_disk) || now.host_boot == then.host_boot ||
         is_of_this_host(address);
}

std::optional<bool> runs_in(const Tls& tls, const std::string& address, const fs::path& dir) {
  try {
    Connection keeper(tls, address, std::chrono::seconds(2));
    // No host has looked for that name before, so none has cached its absence.
    return fs::exists(dir / plain_name(keeper.call("prove_folder").at("file")));
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

Home launcher_at(const Tls& tls, const std::string& address) {
  try {
    return Connection(tls, address, std::chrono::seconds(2)).call("prove_folder").value("launcher", Home());
  } catch (const Refusal&) {
    return {};
  }
}

bool is_older_than_its_folder(const fs::path& file) {
  struct statx state {};
  return ::statx(AT_FDCWD, file.c_str(), 0, STATX_MTIME, &state) == 0 &&
         nanoseconds_of(state.stx_mtime) < home_of(file.parent_path()).born;
}

void prove_folder(Connection& caller, const fs::path& dir) {
  const fs::path file = dir / ("proof-" + security::random_hex(8));
  const std::shared_ptr<void> ending(nullptr, [&](void*) { discard(file); });
  const Descriptor made(file, O_WRONLY | O_CREAT);  // closed first, or NFS would leave a file behind
  caller.send({{"file", file.filename()}, {"dir", fs::canonical(dir)}, {"launcher", launcher_of(dir)}});
  (void)caller.receive();
}

}  // namespace troth::keeper
