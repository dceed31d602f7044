#include "cli/lease.hpp"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "cli/local_cluster.hpp"

namespace troth::cli {

namespace {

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
  std::string name = fs::absolute((parent.empty() ? fs::temp_directory_path() : parent) / "troth-run-XXXXXX")
                         .lexically_normal();
  if (::mkdtemp(name.data()) == nullptr) keeper::throw_errno("cannot make " + name);
  dir_ = name;
  sweeper_ = ::fork();
  if (sweeper_ < 0) keeper::throw_errno("cannot start a process");
  if (sweeper_ == 0) sweep();
}

Lease::~Lease() {
  stop_keepers(keeper_folders(dir_));
  if (sweeper_ < 0) return;
  ::kill(sweeper_, SIGKILL);
  ::waitpid(sweeper_, nullptr, 0);
  prune(dir_, spared_);
}

void Lease::sweep() {
  ::setsid();
  ::dup2(leash_.get(), STDIN_FILENO);
  ::close_range(1, ~0U, 0);
  for (char ignored = 0; TEMP_FAILURE_RETRY(::read(STDIN_FILENO, &ignored, 1)) > 0;) {
  }
  // The second round catches a keeper that was only starting.
  for (int round = 0; round < 2; ++round, ::sleep(1)) {
    stop_keepers(keeper_folders(dir_));
    keeper::discard(dir_);
  }
  ::_exit(0);
}

Names result_paths(const Json& job) {
  Names paths;
  for (const Json& copy : job.at("result_copies")) paths.push_back(copy.at("path"));
  return paths;
}

}  // namespace troth::cli
