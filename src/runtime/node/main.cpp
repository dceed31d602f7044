// What troth::run does: makes this process a domain, alone or as its keeper directs.
#include <cpuid.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <charconv>
#include <csignal>
#include <fstream>

#include "base/limits.hpp"
#include "base/standard_streams.hpp"
#include "rma/tcp/tcp.hpp"
#include "runtime/guest/children.hpp"
#include "runtime/guest/forked_heap.hpp"
#include "runtime/guest/identity.hpp"
#include "runtime/guest/killed_children.hpp"
#include "runtime/guest/libraries.hpp"
#include "runtime/guest/notice.hpp"
#include "runtime/guest/open_files.hpp"
#include "runtime/guest/process_limits.hpp"
#include "runtime/guest/standard_input.hpp"
#include "runtime/guest/startup_pages.hpp"
#include "runtime/inspect/crash.hpp"
#include "runtime/inspect/output_files.hpp"
#include "runtime/node/parking.hpp"
#include "runtime/node/process_host.hpp"
#include "runtime/node/starting.hpp"
#include "runtime/store/memory_disk.hpp"
#include "runtime/store/scratch_disk.hpp"
#include "runtime/task/checking.hpp"
#include "runtime/task/outside.hpp"
#include "runtime/task/process_domain.hpp"
#include "runtime/task/task_kinds.hpp"

namespace troth::runtime {
namespace {

// In a larger cluster most pairs never speak.
constexpr std::size_t most_domains_dialled_ahead = 32;

// NOLINTBEGIN(concurrency-mt-unsafe): the environment is read before any thread starts
std::optional<std::uint32_t> setting(const char* name, std::uint32_t most) {
  const char* const text = std::getenv(name);
  if (text == nullptr) return std::nullopt;
  const char* const end = text + std::strlen(text);
  std::uint32_t value = 0;
  if (std::from_chars(text, end, value).ptr != end || value == 0 || value > most) {
    throw error(fmt::format("{} must be a number from 1 to {}, not '{}'", name, most, text));
  }
  return value;
}

// A folder that cannot take the result should say so before the work is done.
std::string make_out_folder(const char* folder) {
  if (folder == nullptr || *folder == 0) return "";
  std::error_code problem;
  std::filesystem::create_directories(folder, problem);
  if (!problem && access(folder, W_OK | X_OK) != 0) problem.assign(errno, std::generic_category());
  if (problem) throw std::system_error(problem, fmt::format("cannot write files to {}", folder));
  return folder;
}

launch::Launch read_launch() {
  const char* const out = std::getenv("TROTH_OUT");
  if (const char* const path = std::getenv(launch::launch_variable)) {
    if (out != nullptr)
      throw error("on a cluster, give the folder for the files to `troth run` or `troth result` as --out");
    auto launch = nlohmann::json::parse(std::ifstream(path)).get<launch::Launch>();
    if (launch.protocol != launch::protocol) {
      const char* const volatile mark = launch::protocol_mark;  // so that the program has it in one piece
      throw error(std::string("this program has ") + mark +
                  " and the cluster runs another version of Troth; build it with the cluster's");
    }
    if (struct stat link{}; fstat(launch.control_fd, &link) != 0 || !S_ISSOCK(link.st_mode) ||
                            link.st_ino != launch.control_inode) {
      std::ofstream(std::filesystem::path(path).replace_filename(launch::unlinked_mark)).flush();
      throw error(launch::unlinked_error);
    }
    // A program that a task starts is no part of this job.
    unsetenv(launch::launch_variable);
    for (const int fd : {launch.control_fd, launch.listener_fd}) fcntl(fd, F_SETFD, FD_CLOEXEC);
    return launch;
  }
  const char* const messages = std::getenv("TROTH_MESSAGES");
  const std::uint32_t cores = usable_cores();
  constexpr std::uint32_t most_threads = 4096;
  launch::Domain shape{.nodes = setting("TROTH_NODES", most_threads).value_or(1)};
  shape.workers = setting("TROTH_WORKERS", most_threads).value_or(std::max(1U, cores / shape.nodes));
  return {.domains = {shape},
          .memory_bytes = default_budget(usable_memory_bytes()),
          .crowded = shape.nodes * shape.workers > cores,
          .result_dir = make_out_folder(out),
          .messages_dir = messages != nullptr ? messages : ""};
}

// Not /tmp, which is often in memory.
std::shared_ptr<Disk> disk_of(const launch::Launch& launch) {
  if (lies_in_memory(launch.checkpoint_dir)) return std::make_shared<MemoryDisk>(launch);
  if (!launch.checkpoint_dir.empty())
    return std::make_shared<LocalDisk>(launch.checkpoint_dir, launch::spare_disk_bytes);
  const char* const chosen = std::getenv("TMPDIR");
  return std::make_shared<ScratchDisk>(
      std::filesystem::absolute(chosen != nullptr && *chosen != 0 ? chosen : "/var/tmp"),
      launch::spare_disk_bytes);
}
// NOLINTEND(concurrency-mt-unsafe)

// Direct runs may share a folder, even from several hosts.
std::string draft_prefix() {
  return fmt::format(".troth-letter-{}-{:x}-", getpid(),
                     std::chrono::system_clock::now().time_since_epoch().count());
}

Attempt attempt_of(const launch::Launch& launch, std::vector<std::string> arguments, detail::Entry entry) {
  std::vector<Topology::Shape> shapes;
  shapes.reserve(launch.domains.size());
  std::vector<std::size_t> machines;
  for (const launch::Domain& domain : launch.domains) {
    shapes.push_back({domain.nodes, domain.workers});
    machines.push_back(std::hash<std::string>()(domain.machine));
  }
  Attempt attempt{Topology(std::move(shapes), machines), launch.attempt, entry, std::move(arguments),
                  !launch.checkpoint_dir.empty(),        std::nullopt};
  if (launch.control_fd >= 0) attempt.inputs = launch.inputs;
  if (launch.control_fd < 0) attempt.direct_inputs = inputs_of_command(attempt.arguments);
  attempt.input_checksums = launch.input_checksums;
  attempt.placed_inputs = launch.placed_inputs;
  attempt.input_socket = launch.input_socket;
  attempt.write_trace = open_trace(launch, attempt.topology);
  attempt.disk = disk_of(launch);
  attempt.misuse_of_input = misuse_of_standard_input;
  attempt.host_cores = usable_cores();
  attempt.bundles = std::make_shared<LocalDisk>(launch.result_dir, launch::spare_disk_bytes);
  attempt.envelopes = std::make_shared<LocalDisk>(launch.result_dir);
  attempt.envelope_prefix = launch.control_fd >= 0 ? launch::envelope_prefix : draft_prefix();
  attempt.job_width = std::max(launch.job_width, 1U);
  attempt.inherits_groups = launch.inherits_groups;
  for (DomainIndex index = 0; const launch::Domain& domain : launch.domains)
    attempt.add_lingerers(index++, domain.lingerers);
  attempt.is_driven = entry == nullptr && launch.bundles.empty();
  if (entry == nullptr) attempt.entry = [](std::vector<std::string>) { return ready(report{}); };
  if (launch.is_trunk) attempt.kind = Attempt::Kind::trunk;
  if (!launch.bundles.empty()) make_group(attempt, launch.bundles);
  return attempt;
}

Housekeeper::Options housekeeper_options(const launch::Launch& launch) {
  Housekeeper::Options options{.restores = !launch.restore.empty()};
  for (const launch::Part& part : launch.restore) {
    if (part.domain == launch.domain) options.load({part.manifest, part.share, part.shares}, part.own);
  }
  if (const auto interval = setting("TROTH_CHECKPOINT_MS", UINT32_MAX)) {
    options.checkpoint_interval = std::chrono::milliseconds(*interval);
  }
  return options;
}

// How the nodes of a domain lie in processes.
struct Processes {
  OpenFiles files;
  bool forks = false;         // or else this process is every node
  bool has_one_node = false;  // as has every domain that was to have several, of one worker each

  explicit Processes(launch::Launch& launch) {
    if (has_other_threads()) return;
    files = OpenFiles(launch);
    // Workers that share a process lose nothing by being more, and then no seek need be seen.
    const bool has_one_worker = launch.domains.at(launch.domain).workers == 1;
    forks = files.indivisible() < 0 && (has_one_worker || !files.has_written_file());
    if (files.indivisible() < 0) return;
    // A program that is given one worker in each node may count on having no other in its process.
    for (launch::Domain& domain : launch.domains) {
      if (domain.workers == 1 && std::exchange(domain.nodes, 1) > 1) has_one_node = true;
    }
    if (!has_one_node || launch.domain != 0) return;
    complain(
        fmt::format("nodes cannot share descriptor {}, so each machine has one; close it before troth::run, "
                    "or give a node several workers",
                    files.indivisible()));
  }
};

// Returns the process of every node, this one first.
std::vector<pid_t> fork_nodes(const launch::Launch& launch, Domain& domain, Wakeups& wakeups,
                              const NumaLayout& numa, LibraryCensus* libraries, const OpenFiles& files,
                              const ForkedHeap& heap) {
  std::vector<pid_t> nodes{getpid()};
  (void)std::fflush(nullptr);
  for (std::uint32_t node = 1; node < launch.domains.at(launch.domain).nodes; ++node) {
    const int census_socket = libraries != nullptr ? libraries->add_node() : -1;
    pid_t pid = 0;
    start_patiently([&] {
      pid = fork();
      if (pid < 0) throw std::system_error(errno, std::generic_category());
    });
    if (pid != 0) {
      if (libraries != nullptr) close(census_socket);
      nodes.push_back(pid);
      continue;
    }
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != nodes.front()) std::_Exit(1);
    close(launch.listener_fd);
    note_node_process();
    write_to_own_log(launch, domain.attempt.topology.node_number({domain.index, node}));
    files.separate();
    heap.hide_from_children();
    if (wakeups.can_fence()) wakeups.allow_fences();
    Threads threads(domain, wakeups, numa, nullptr, launch.crowded);
    threads.start_workers(node);
    if (libraries != nullptr) libraries->serve(census_socket);
    threads.join_workers();
    (void)std::fflush(nullptr);
    std::_Exit(0);
  }
  heap.hide_from_children();
  hide_nodes_from_waits(nodes);
  if (nodes.size() > 1) files.separate_first();
  return nodes;
}

void run_domain(const launch::Launch& launch, const Attempt& attempt, const Processes& processes) {
  const bool forks = processes.forks;
  prepare_standard_streams(launch);
  Housekeeper::Options options = housekeeper_options(launch);
  options.compares_clocks = static_cast<bool>(attempt.write_trace);
  const Topology::Shape shape = attempt.topology.shape(launch.domain);
  const SteadyClock clock;
  Wakeups wakeups;
  if (attempt.checkpoints) wakeups.allow_fences();
  const ForkedHeap mapping(Domain::mapping_bytes(launch.memory_bytes, shape, attempt.topology.domains()),
                           forks && shape.nodes > 1);
  const NumaLayout numa(allowed_cpus(), shape.nodes * shape.workers);
  numa.interleave(mapping.bytes());
  Domain& domain =
      Domain::create(mapping.bytes(), attempt, launch.domain, launch.memory_bytes, clock, wakeups);
  domain.budget.count_threads();
  const ProcessDomain process_domain(domain);
  report_crashes(launch.control_fd);
  see_all_waits();
  watch_for_killed_children(launch.control_fd);
  std::unique_ptr<LibraryCensus> libraries;
  if (launch.control_fd >= 0) {
    leave_notice_to_keeper(processes.files.indivisible() >= 0);
    // The next main() could not get a port or a device that this one has left open.
    if (attempt.checkpoints && is_any_let_linger() && processes.files.indivisible() < 0) allow_parking();
    watch_libraries();  // what is loaded by now is part of the domain's identity
    libraries = std::make_unique<LibraryCensus>(
        fmt::format("{} in attempt {}", launch.domains.at(launch.domain).machine, launch.attempt));
  }
  const std::vector<pid_t> nodes =
      forks ? fork_nodes(launch, domain, wakeups, numa, libraries.get(), processes.files, mapping)
            : std::vector{getpid()};

  const char* const reshaped = processes.has_one_node ? " nodes=joined" : "";
  const std::string own_identity = launch.control_fd >= 0 ? identity() + reshaped + input_fingerprint() : "";
  const MakeTransport make_transport = [&](const rma::Endpoint& endpoint) {
    rma::TcpOptions tcp{.listener = launch.listener_fd,
                        .key = launch.key,
                        .identity = own_identity,
                        .threads = shape.workers,
                        .dials_ahead = launch.domains.size() <= most_domains_dialled_ahead};
    for (const launch::Domain& peer : launch.domains) tcp.addresses.push_back(peer.address);
    return rma::make_tcp_transport(endpoint, tcp, clock);
  };
  ProcessHost host(launch, domain, libraries.get());
  Housekeeper housekeeper(domain, host, make_transport, options);
  Threads threads(domain, wakeups, numa, &housekeeper, launch.crowded);
  if (launch.memory_bytes <= most_budget_for_shedding) shed_startup_pages();
  host.watch(threads, nodes, own_identity);
  for (std::uint32_t node = 0; node < (forks ? 1 : shape.nodes); ++node) threads.start_workers(node);
  threads.serve();
  threads.join_workers();
  host.await_own_threads();
  if (libraries != nullptr) libraries->dismiss_nodes();
  for (const pid_t node : std::span(nodes).subspan(1)) waitpid(node, nullptr, 0);
}

std::atomic<bool> has_run{false};
int keeper_fd = -1;

void tell_keeper(const nlohmann::json& message) {
  const std::string line = message.dump() + '\n';
  if (keeper_fd >= 0) TEMP_FAILURE_RETRY(send(keeper_fd, line.data(), line.size(), MSG_NOSIGNAL));
}

// It does not return, since a loop may ignore what troth::run gives.
[[noreturn]] void refuse_second_run() {
  (void)std::fflush(nullptr);
  complain(launch::second_run_error);
  tell_keeper({{"type", "failed"}, {"error", launch::second_run_error}});
  std::exit(1);  // NOLINT(concurrency-mt-unsafe)
}

// Everything else is compiled for x86-64-v3, the program's own constructors included.
[[gnu::constructor(101), gnu::target("arch=x86-64")]] void require_avx2() {
  // __builtin_cpu_supports() would make every program look as if it chose kernels; see processor.cpp.
  unsigned eax = 0;
  unsigned edx = 0;
  unsigned unused = 0;
  unsigned basic = 0;
  unsigned extended = 0;
  __cpuid(1, eax, unused, basic, edx);
  __cpuid_count(7, 0, eax, extended, unused, edx);
  constexpr unsigned basic_needs = bit_FMA | bit_OSXSAVE;
  constexpr unsigned extended_needs = bit_AVX2 | bit_BMI2;
  if ((basic & basic_needs) == basic_needs && (extended & extended_needs) == extended_needs) return;
  (void)std::fputs("troth: this processor lacks AVX2, FMA or BMI2, which every Troth program needs\n",
                   stderr);
  std::_Exit(1);
}

}  // namespace
}  // namespace troth::runtime

int troth::detail::run_job(int argc, char** argv, Entry entry) {
  if (runtime::has_run.exchange(true) || runtime::outside != nullptr) runtime::refuse_second_run();
  const bool has_keeper = std::getenv(launch::launch_variable) != nullptr;  // NOLINT(concurrency-mt-unsafe)
  runtime::FloatMode::of_job = runtime::FloatMode::of_thread().without_flags();
  const runtime::WithoutTraps without_traps;
  runtime::close_task_kinds();
  try {
    reserve_standard_streams();
    launch::Launch launch = runtime::read_launch();
    runtime::keeper_fd = launch.control_fd;
    const runtime::Processes processes(launch);
    runtime::fit_process_limits(launch);
    if (const auto count = runtime::setting("TROTH_CHECK", UINT32_MAX)) runtime::check_one_task_in(*count);
    // It notes which file the standard input is, so it comes before that is taken.
    const runtime::Attempt attempt = runtime::attempt_of(launch, {argv + 1, argv + argc}, entry);
    runtime::take_standard_input(launch);
    runtime::run_domain(launch, attempt, processes);
    runtime::give_back_standard_input();
    runtime::tell_keeper({{"type", "returned"}});
    return 0;
  } catch (const std::exception& problem) {
    runtime::complain(problem.what());
    if (has_keeper) {  // what follows troth::run is for the root's process alone, once it has a result
      (void)std::fflush(nullptr);
      std::_Exit(1);
    }
    return 1;
  }
}
