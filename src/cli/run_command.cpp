// run: a cluster that lasts for one job.
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "cli/logs.hpp"
#include "cli/options.hpp"
#include "cli/output.hpp"

namespace troth::cli {

namespace {

struct Options {
  ClusterOptions cluster;
  JobOptions job;
  bool json = false;
  fs::path out = ".";
};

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

// However this process ends, even by kill -9, its end of a pipe closes. The keepers then stop, and a process
// that waits for nothing else removes a temporary folder.
class Lease {
 public:
  explicit Lease(fs::path dir) : dir_(std::move(dir)) {
    std::array<int, 2> ends{};
    if (::pipe2(ends.data(), O_CLOEXEC) != 0) keeper::throw_errno("cannot make a pipe");
    leash_ = keeper::Descriptor(ends[0]);
    hold_ = keeper::Descriptor(ends[1]);
    for (const fs::path& folder : dir_.empty() ? std::vector<fs::path>() : keeper_folders(dir_)) {
      if (keeper::running_keeper(folder))
        throw std::runtime_error(dir_.string() + " has a running cluster; use 'troth submit'");
    }
    if (!dir_.empty()) return;
    std::string name = fs::absolute(fs::temp_directory_path() / "troth-run-XXXXXX").lexically_normal();
    if (::mkdtemp(name.data()) == nullptr) keeper::throw_errno("cannot make " + name);
    dir_ = name;
    sweeper_ = ::fork();
    if (sweeper_ < 0) keeper::throw_errno("cannot start a process");
    if (sweeper_ == 0) sweep();
  }

  ~Lease() {
    stop_keepers(keeper_folders(dir_));
    if (sweeper_ < 0) return;
    ::kill(sweeper_, SIGKILL);
    ::waitpid(sweeper_, nullptr, 0);
    prune(dir_, spared_);
  }
  Lease(const Lease&) = delete;
  Lease& operator=(const Lease&) = delete;
  Lease(Lease&&) = delete;
  Lease& operator=(Lease&&) = delete;

  [[nodiscard]] const fs::path& dir() const { return dir_; }
  [[nodiscard]] int leash() const { return leash_.get(); }
  void spare(const fs::path& file) { spared_.insert(file); }

 private:
  [[noreturn]] void sweep() {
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

  fs::path dir_;
  keeper::Descriptor leash_;
  keeper::Descriptor hold_;
  int sweeper_ = -1;
  std::set<fs::path> spared_;
};

int run(Options& options) {
  const Parcel parcel = wrap(options.job);
  const std::string& id = parcel.submission.id;
  catch_interrupts();
  Lease lease(options.cluster.dir);
  options.cluster.dir = lease.dir();
  start_cluster(options.cluster, lease.leash());
  Client client(lease.dir());
  submit(client, parcel, std::chrono::minutes(1));
  const Json job = await_job(client, id, std::nullopt);
  print_logs(client, id, stderr);
  for (const Json& copy : job.at("result_copies")) lease.spare(copy.at("path").get<std::string>());
  if (job.value("result_files", 0) > 0) {
    for (const fs::path& file : fetch_result(client, id, options.out).files)
      fmt::print(stderr, "wrote {}\n", file.string());
  }
  if (const fs::path file = options.out / (id + ".trace.json");
      options.job.trace && write_trace(client, job, {}, file) > 0) {
    fmt::print(stderr, "wrote {}\n", file.string());
  }
  return print_outcome(job, options.json);
}

}  // namespace

void add_run_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("run", "Start a cluster, run one job on it, and stop it");
  command.add_option("--dir", options->cluster.dir, "The cluster's folder; the default is a temporary one");
  add_cluster_options(command, options->cluster);
  command.add_flag("--json", options->json, "Print one JSON object");
  command.add_option("--out", options->out,
                     "The folder for the result's files; the default is the current one");
  add_job_options(command, options->job);
  command.callback([options] { throw Exit{run(*options)}; });
}

}  // namespace troth::cli
