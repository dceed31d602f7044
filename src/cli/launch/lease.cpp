#include "cli/launch/lease.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <boost/asio/ip/host_name.hpp>
#include <csignal>

#include "base/linux.hpp"
#include "cli/emitted_files.hpp"
#include "cli/launch/local_cluster.hpp"
#include "cli/paths.hpp"
#include "cli/submission.hpp"
#include "folder/leftovers.hpp"
#include "launch/annex.hpp"

namespace troth::cli {

namespace {

constexpr const char* temporary_prefix = "troth-run-";

// An empty folder, beside the copies of a result that the user has been given.
constexpr const char* delivered_mark = "delivered";
// Such copies stay for a script to look at, and then for as long as they are among the newest.
constexpr std::chrono::minutes delivered_grace{10};
constexpr std::uint64_t most_delivered_bytes = std::uint64_t{1} << 30;
constexpr std::size_t most_delivered_runs = 100;

// Removes everything under `path` but `spared`.
void prune(const fs::path& path, const std::set<fs::path>& spared) {
  const auto next = spared.lower_bound(path);
  if (next == spared.end() || std::ranges::mismatch(path, *next).in1 != path.end())
    return keeper::discard(path);
  if (*next == path) return;
  for (const fs::path& entry : keeper::list_folder(path)) prune(entry, spared);
  ::rmdir(path.c_str());  // the spared files may be another host's
}

// A result or an annex begins with its header, which a program does not. Throws if the file cannot be
// read.
bool may_be_result(const fs::path& file) {
  constexpr std::string_view header = R"({"files":[)";
  std::string start(header.size(), '\0');
  if (::read(keeper::Descriptor(file, O_RDONLY).get(), start.data(), start.size()) < 0)
    keeper::throw_errno("cannot read " + file.string());
  return start == header || start == launch::annex_start;
}

bool is_held_by(const fs::path& keeper_folder, int leash) {
  const std::optional<int> pid = keeper::running_keeper(keeper_folder);
  struct stat own {};
  struct stat its {};
  return pid && ::fstat(leash, &own) == 0 && ::stat(fmt::format("/proc/{}/fd/0", *pid).c_str(), &its) == 0 &&
         own.st_dev == its.st_dev && own.st_ino == its.st_ino;
}

// Its owner holds a lock on this file. Only this host's locks are sure to show on a shared file system.
fs::path mark_of(const fs::path& dir) { return dir / ("lease-" + boost::asio::ip::host_name()); }

// A copy that was never confirmed, or has been deleted, must still be known as such.
void spare_with_notes(const fs::path& machine, const fs::path& copy, std::set<fs::path>& spared) {
  spared.insert({copy, machine / keeper::deletions_file});
  if (!keeper::is_provisional(machine, copy.filename())) return;
  for (const fs::path& marks : keeper::read_folder(machine)) {
    if (fs::exists(marks / copy.filename())) spared.insert(marks / copy.filename());
  }
}

// The user may not have been given a result yet.
void clear_abandoned(const fs::path& dir) {
  stop_keepers(keeper_folders(dir));
  std::set<fs::path> results;
  try {
    for (const fs::path& machine : keeper::read_folder(dir / "machines")) {
      for (const fs::path& node : keeper::read_folder(machine / keeper::kept_folder)) {
        for (const fs::path& file : keeper::read_folder(node)) {
          if (may_be_result(file)) spare_with_notes(machine, file, results);
        }
      }
    }
  } catch (const std::system_error&) {
    return;  // the next lease on this host looks again
  }
  prune(dir, results);
}

std::uint64_t bytes_below(const fs::path& path) {
  std::error_code is_folder;
  std::uint64_t bytes = fs::file_size(path, is_folder);
  if (!is_folder) return bytes;
  bytes = 0;
  for (const fs::path& entry : keeper::list_folder(path)) bytes += bytes_below(entry);
  return bytes;
}

using Deliveries = std::multimap<fs::file_time_type, fs::path, std::greater<>>;

void trim(const Deliveries& deliveries) {
  std::uint64_t bytes = 0;
  std::size_t runs = 0;
  for (const auto& [time, dir] : deliveries) {
    bytes += bytes_below(dir);
    const bool is_beyond = ++runs > most_delivered_runs || bytes > most_delivered_bytes;
    if (is_beyond && time + delivered_grace < fs::file_time_type::clock::now()) keeper::discard(dir);
  }
}

// For a command that was killed together with its sweeper, as by a power cut, and for old deliveries.
void clear_abandoned_in(const fs::path& parent) {
  Deliveries deliveries;
  for (const fs::path& dir : keeper::list_folder(parent)) {
    struct stat state {};
    if (!dir.filename().string().starts_with(temporary_prefix) || ::lstat(dir.c_str(), &state) != 0 ||
        !S_ISDIR(state.st_mode) || state.st_uid != ::geteuid()) {
      continue;
    }
    const keeper::Descriptor mark(::open(mark_of(dir).c_str(), O_RDWR | O_CLOEXEC));
    if (::flock(mark.get(), LOCK_EX | LOCK_NB) == 0) clear_abandoned(dir);
    std::error_code unmarked;
    const fs::file_time_type time = fs::last_write_time(dir / delivered_mark, unmarked);
    if (!unmarked) deliveries.emplace(time, dir);
  }
  trim(deliveries);
}

}  // namespace

Lease::Lease(fs::path dir, const fs::path& parent, fs::path farewell)
    : dir_(std::move(dir)), farewell_(std::move(farewell)) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) keeper::throw_errno("cannot make a pipe");
  leash_ = keeper::Descriptor(ends[0]);
  hold_ = keeper::Descriptor(ends[1]);
  for (const fs::path& folder : dir_.empty() ? std::vector<fs::path>() : keeper_folders(dir_)) {
    if (keeper::running_keeper(folder))
      throw std::runtime_error(dir_.string() + " has a running cluster; use 'troth submit'");
  }
  if (!dir_.empty()) return;
  if (!parent.empty() && !fs::is_directory(parent)) keeper::make_private_folder(parent);
  const fs::path home = full_path(parent.empty() ? fs::temp_directory_path() : parent);
  is_in_systems_folder_ = parent.empty();
  clear_abandoned_in(home);
  std::string name = home / (std::string(temporary_prefix) + "XXXXXX");
  if (::mkdtemp(name.data()) == nullptr) keeper::throw_errno("cannot make " + name);
  dir_ = name;
  mark_ = keeper::Descriptor(dir_ / "lease", O_RDWR | O_CREAT);
  if (::flock(mark_.get(), LOCK_EX) == 0) fs::rename(dir_ / "lease", mark_of(dir_));
  start_sweeper();
}

Lease::~Lease() {
  std::vector<fs::path> folders = keeper_folders(dir_);
  // In a folder that the user named, another command may have been quicker to start its own.
  if (sweeper_.get() < 0)
    std::erase_if(folders, [&](const fs::path& folder) { return !is_held_by(folder, leash_.get()); });
  stop_keepers(folders);
  if (sweeper_.get() < 0) return;
  bid_farewell();
  mark_ = {};
  if (spared_) {
    prune(dir_, *spared_);
  } else {
    clear_abandoned(dir_);
  }
  if (is_delivered_ && is_in_systems_folder_) ::mkdir((dir_ / delivered_mark).c_str(), S_IRWXU);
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
  if (!dismissed) bid_farewell();
  ::_exit(0);
}

void Lease::bid_farewell() const {
  if (!farewell_.empty())
    ::close(::open(farewell_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR));
}

Json await_delivery(Client& client, EmittedFiles& emitted, const std::function<void()>& check,
                    const std::function<bool()>& may_return) {
  const std::string& id = emitted.job_id();
  try {
    for (;;) {
      try {
        Json job = await_job(client, id, std::nullopt, check, &emitted);
        if (!emitted.problem().empty()) job["undelivered"] = emitted.problem();
        return job;
      } catch (const NoAnswer&) {
        if (!may_return || !may_return()) throw;
      }
    }
  } catch (const Interrupted&) {
    throw;
  } catch (const std::exception&) {
    try {
      point_to_result(client.try_call("wait", {{"job", id}, {"at_once", true}}, std::chrono::seconds(2)));
    } catch (const std::exception&) {
      remark(
          "troth: if the job was done, `troth result --dir FOLDER {}` reads its result on the machines that "
          "kept it, where FOLDER is --dir, --disk or TMPDIR\n",
          id);
    }
    throw;
  }
}

Names result_paths(const Json& job) {
  Names paths;
  for (const Json& copy : job.at("result_copies")) paths.push_back(copy.at("path"));
  return paths;
}

void point_to_result(const Json& job) {
  for (const Json& copy : job.at("result_copies")) {
    const fs::path keeper = fs::path(copy.at("path")).parent_path().parent_path().parent_path();
    remark("troth: to get the result, run on {}: troth result --dir {} {}\n",
           copy.at("machine").get<std::string>(), keeper.string(), job.at("id").get<std::string>());
  }
}

}  // namespace troth::cli
