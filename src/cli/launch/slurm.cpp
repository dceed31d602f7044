#include "cli/launch/slurm.hpp"

#include <unistd.h>

#include <csignal>

#include "cli/commands/checkup.hpp"
#include "cli/launch/host.hpp"
#include "cli/launch/job_folder.hpp"
#include "cli/launch/lease.hpp"
#include "cli/launch/lost_machines.hpp"
#include "cli/launch/next_start.hpp"
#include "cli/launch/repeater.hpp"
#include "cli/launch/resume.hpp"
#include "cli/launch/slurm_allocation.hpp"
#include "cli/launch/slurm_meeting.hpp"
#include "cli/launch/slurm_memory.hpp"
#include "cli/launch/standard_input.hpp"

namespace troth::cli {

using namespace std::chrono_literals;
using keeper::now;

namespace {

// Slurm gives the path to this node as "top.leaf.node", or with no topology only the node.
std::string nearest_switch() {
  const std::string path = slurm_variable("SLURM_TOPOLOGY_ADDR");
  const std::size_t end = path.rfind('.');
  const std::string switches = end == std::string::npos ? "" : path.substr(0, end);
  return switches.substr(switches.rfind('.') + 1);
}

constexpr Duration meeting_limit = 120s;
constexpr Duration revival_limit = 10s;  // for keepers that were all killed
constexpr Duration stall_check_interval = 5s;
// A few tasks are enough to watch, and a thousand would be a load on Slurm.
constexpr std::uint32_t watchers = 3;
constexpr std::string_view interactive_step = "4294967290";

std::uint32_t number(const char* name) {
  return static_cast<std::uint32_t>(std::stoul(slurm_variable(name, "0")));
}

// srun's own --exclusive takes whole nodes for the job, and then gives each task one core of them.
void warn_of_unused_cores() {
  const std::uint32_t allocated = number("SLURM_JOB_CPUS_PER_NODE");  // the first node's, as in "64(x32)"
  if (number("SLURM_CPUS_ON_NODE") != 1 || allocated < 2 || number("SLURM_CPUS_PER_TASK") != 0) return;
  remark("troth: this step has 1 of the job's {0} cores on a node; give srun --cpus-per-task={0}\n",
         allocated);
}

// srun gives every task the standard input, and stalls it for all unless each reads it.
void discard_standard_input() {
  keeper::in_background([] {
    std::array<char, 65536> chunk{};
    while (TEMP_FAILURE_RETRY(::read(STDIN_FILENO, chunk.data(), chunk.size())) > 0) {
    }
  });
}

// A step's script may call `troth run` several times, and each call needs a meeting of its own. Only the
// node's disk is left in between, so a task counts its calls there, in empty folders.
std::string name_meeting(const SlurmStep& step, const fs::path& disk) {
  const fs::path home = disk.empty() ? fs::temp_directory_path() : disk;
  make_durable_folder(home);
  // A site's ids of jobs may start again, but hardly with the same port of srun's.
  const std::string start =
      fmt::format(".troth-slurm-{}.{}.{}-", step.id, slurm_variable("SLURM_SRUN_COMM_PORT"), step.task);
  // Any account can make folders of such names.
  const keeper::GuardedFolder folder(home);
  const auto earlier = std::ranges::count_if(folder.entries(), [&](const std::string& entry) {
    return entry.starts_with(start) && folder.own_folder(entry);
  });
  fs::create_directory(home / (start + security::random_hex(8)));
  return "troth-slurm-" + step.id + (earlier == 0 ? "" : fmt::format("-{}", earlier + 1));
}

// Its task may live on, and with it a driver.
std::string keeper_farewell_of(std::uint32_t task) { return Meeting::farewell_of(task) + "-keeper"; }

// What the first task has decided.
struct StepPlan {
  std::string job;
  std::string job_folder;
  std::string checkpoints;  // "" unless they outlive the allocation
  Names nodes;              // by task
  MemoryLimits limits;
  HostOrder order;
};
TROTH_JSON(StepPlan, job, job_folder, checkpoints, nodes, limits, order)

class Task {
 public:
  Task(const SlurmStep& step, const ClusterOptions& cluster, fs::path out)
      : step_(step),
        cluster_(cluster),
        out_(std::move(out)),
        meeting_(fs::absolute(cluster.dir / name_meeting(step, cluster.disk)), step.task, step.tasks),
        lease_("", cluster.disk, meeting_.folder() / Meeting::farewell_of(step.task)) {}

  // With `drive` there is no job, and nothing to report.
  int run(const JobOptions& job, const Reporter& report, const Drive& drive) {
    std::optional<int> status;
    try {
      start(job);
      status = drive ? serve_driver(drive) : see_through(report);
    } catch (const Finished&) {
      status.reset();
    } catch (const std::exception& error) {
      if (is_stranded_) {
        forget_interrupt();
        reported_for_ = {plan_.nodes.front(), plan_.order.join.front()};
        meeting_.finish(Json::object());
        return 1;
      }
      if (!meeting_.is_finished()) {
        if (checkpoints_ && submitted_ && dynamic_cast<const Interrupted*>(&error) != nullptr) {
          reviver_.reset();
          checkpoints_->make_final_cut({keeper_folder()});
        }
        // Once the job is in, the others can do without this task.
        if (!submitted_) meeting_.finish(Json::object());
        throw;
      }
    }
    const std::optional<Json> finished = meeting_.read("finished");
    // The folder goes once the run has finished, but the user may also have taken it away.
    if (!status && !finished && (plan_.job_folder.empty() || !has_report(plan_.job_folder))) {
      throw std::runtime_error(fmt::format("{} has been moved or removed, and no result was delivered",
                                           meeting_.folder().string()));
    }
    const Json outcome = finished.value_or(Json::object());
    if (checkpoints_) checkpoints_->note_ended(outcome.value("state", ""));
    if (outcome.contains("copies")) lease_.spare_only(outcome["copies"]);
    if (outcome.value("delivered", false)) lease_.note_delivered();
    return status.value_or(0);  // srun exits with the worst status, which is the reporter's
  }

  // The first node, if this task has reported, or has found that the run cannot end.
  [[nodiscard]] const std::optional<SlurmNode>& reported_for() const { return reported_for_; }

 private:
  void start(const JobOptions& job) {
    const Instant deadline = now() + meeting_limit;
    const std::string hint = keeper::address_towards(step_.launcher);
    // Whether the first task sees this file tells whether the nodes share that folder.
    std::optional<keeper::Draft> probe;
    if (const fs::path root = checkpoint_root(); !root.empty()) {
      make_durable_folder(root);
      probe.emplace(root);
    }
    meeting_.arrive({{"node", step_.node}, {"hint", hint}, {"probe", probe ? probe->path() : ""}});
    if (step_.task == 0) return found_cluster(job, hint, deadline);
    discard_standard_input();
    plan_.nodes = {meeting_.await("met", deadline).get<std::string>()};
    if (!await_first("plan")) throw_first_died();
    plan_ = meeting_.await("plan", now() + meeting_limit);
    (void)start_machine(hint);
    if (!await_first("job")) {
      if (!was_accepted()) throw_first_died();
      meeting_.post("job", plan_.job);
    }
    submitted_ = true;
  }

  // Reading and uploading may take any time. Returns false if the first task has died without posting the
  // note.
  [[nodiscard]] bool await_first(const std::string& note, const Json& stale = {}, bool needs_keeper = true) {
    const auto has_come = [&] { return meeting_.read(note).value_or(stale) != stale; };
    const Instant began = now();
    for (Instant next_look = began; !has_come(); meeting_.pause(began)) {
      if ((step_.task >= watchers && stale.is_null()) || now() < next_look) continue;
      next_look = now() + stall_check_interval;
      if (needs_keeper ? is_lost(0, allocated_nodes()) : has_died(0, allocated_nodes())) return has_come();
    }
    return true;
  }

  [[noreturn]] void throw_first_died() const {
    throw std::runtime_error(
        fmt::format("the task on {} died before it had submitted the job", plan_.nodes.front()));
  }

  [[nodiscard]] bool was_accepted() {
    forget_lost_nodes();
    try {
      const Json job = Client(keeper_folder()).call("wait", {{"job", plan_.job}, {"at_once", true}});
      return job.at("state") != "submitting" && !job.value("held", false);  // as until it has its letters
    } catch (const std::runtime_error&) {
      return false;
    }
  }

  // `allocated` is what allocated_nodes() gave.
  [[nodiscard]] bool is_lost(std::uint32_t task, const Names& allocated) const {
    return has_died(task, allocated) || meeting_.has(keeper_farewell_of(task));
  }
  [[nodiscard]] bool has_died(std::uint32_t task, const Names& allocated) const {
    const bool slurm_answers = std::ranges::count(allocated, step_.node) > 0;
    return (slurm_answers && std::ranges::count(allocated, plan_.nodes[task]) == 0) ||
           meeting_.has(Meeting::farewell_of(task));
  }

  void found_cluster(JobOptions job, const std::string& hint, Instant deadline) {
    plan_.order = {.settings = cluster_.settings, .founding_machines = step_.tasks};
    plan_.nodes = {step_.node};
    bool shared = true;
    for (std::uint32_t task = 1; task < step_.tasks; ++task) {
      const Json note = meeting_.await(Meeting::note_of(task), deadline);
      plan_.nodes.push_back(note.at("node"));
      plan_.order.hints.push_back(note.at("hint"));
      shared = shared && fs::exists(note.at("probe").get<std::string>());
    }
    meeting_.post("met", step_.node);
    plan_.order.hints.push_back(hint);
    require_settings_for_many(cluster_.settings);
    plan_.checkpoints = LastingCheckpoints::folder_for(job, shared ? checkpoint_root() : "",
                                                       cluster_.settings.contains("checkpoint_dir"));
    if (!job.command.empty()) {
      prepare_to_resume(job);
      // The loss of any node stops srun's input, and this one has the only copy of what has come.
      add_input_if_it_ends(parcel_.emplace(wrap(job)));
      plan_.job = parcel_->submission.id;
    }
    plan_.limits = ask_memory_limits();
    plan_.order.credentials = credentials_in(meeting_.folder()).pack();
    require_fit(lease_.dir(), cluster_.settings, step_.tasks);
    if (parcel_) plan_.job_folder = make_slurm_job_folder(out_, cluster_.dir);
    plan_.order.join = {start_machine(hint)};
    plan_.order.founding_machines = 0;
    write_peers(meeting_.folder(), plan_.order.join);
    meeting_.post("plan", plan_);
    Client client(keeper_folder());
    await_machines(client, step_.tasks, meeting_limit, [&] { meeting_.leave_if_finished(); });
    write_peers(meeting_.folder(), keeper_addresses(client));
    parcel_ ? hand_in(client) : meeting_.post("job", "");
  }

  void hand_in(Client& client) {
    settle_standard_input(parcel_->submission, 0s);
    if (checkpoints_) checkpoints_->adopt(*parcel_);
    submit(client, *parcel_, 60s);
    submitted_ = true;
    meeting_.leave_if_finished();
    meeting_.post("job", parcel_->submission.id);
  }

  // Returns the keeper's address.
  std::string start_machine(const std::string& hint) {
    export_memory_limit(plan_.limits);
    HostOrder order = plan_.order;
    order.name = step_.node;
    order.settings["failure_domain"] = cluster_.settings.value("failure_domain", nearest_switch());
    if (!plan_.checkpoints.empty()) order.settings.update(checkpoints_.emplace(plan_.checkpoints).settings());
    std::string address = start_host(keeper_folder(), order, hint, lease_.leash());
    if (!plan_.job.empty()) output_.emplace(lease_.dir(), plan_.job, plan_.job_folder);
    reviver_.emplace(1s,
                     [this, keeper = KeeperReviver(keeper_folder(), step_.node, lease_.leash())]() mutable {
                       if (!keeper.keep_alive()) bid_farewell();
                     });
    return address;
  }

  void bid_farewell() const {
    const std::string farewell = keeper_farewell_of(step_.task);
    try {
      if (!meeting_.has(farewell) && !meeting_.is_finished()) meeting_.post(farewell, Json::object());
    } catch (const std::runtime_error& error) {
      remark("troth: {}\n", error.what());
    }
  }

  [[nodiscard]] fs::path keeper_folder() const { return lease_.dir() / "machines" / step_.node; }
  [[nodiscard]] fs::path checkpoint_root() const {
    return cluster_.settings.value("checkpoint_dir", cluster_.disk);
  }

  // Slurm never gives back a node that it has taken from a job, nor starts a task again.
  void forget_lost_nodes() {
    std::optional<Names> allocated;
    const Names spared = forget_lost(keeper_folder(), plan_.nodes, has_ended_, [&](std::uint32_t task) {
      if (!allocated) allocated = allocated_nodes();
      return is_lost(task, *allocated);
    });
    if (spared.empty() || has_ended_ || meeting_.is_finished() || is_stranded_.exchange(true)) return;
    remark("troth: {}\n", describe_last_machine(spared));
    ::kill(::getpid(), SIGTERM);  // which ends any wait, and reaches a driver's program
  }

  static Json status_of(Client& client) { return client.try_call("status", {{"jobs", false}}, 5s); }

  static Names keeper_addresses(Client& client) {
    Names addresses;
    const Json status = status_of(client);
    for (const Json& machine : status.at("machines")) addresses.push_back(machine.at("address"));
    return addresses;
  }

  // Later tasks ask less often, so that a thousand of them are no load on the coordinator.
  void await_turn(Client& client) {
    const std::set<std::string> earlier(plan_.nodes.begin(), plan_.nodes.begin() + step_.task);
    const auto goes_first = [&](const Json& machine) {
      return machine.at("state") == "up" && earlier.contains(machine.at("name"));
    };
    const Instant began = now();
    for (bool waiting = !earlier.empty(); waiting;) {
      for (const Instant next = now() + 1s * step_.task; now() < next;) meeting_.pause(began);
      const Json status = status_of(client);
      // To a node that is cut off, all the others seem down.
      const bool is_sure =
          !status.contains("again") && !status.contains("try_others") && status.value("problem", "").empty();
      waiting = !is_sure || std::ranges::any_of(status.at("machines"), goes_first);
    }
  }

  // The program is on the first node alone, so the run ends with that.
  int serve_driver(const Drive& drive) {
    std::optional<Repeater> watch;
    if (step_.task < watchers) watch.emplace(stall_check_interval, [this] { forget_lost_nodes(); });
    if (step_.task != 0) {
      if (await_first("finished", {}, false)) throw Finished();
      reported_for_ = {plan_.nodes.front(), plan_.order.join.front()};
      submitted_ = false;
      throw std::runtime_error(
          fmt::format("the task on {} died, and the program with it", plan_.nodes.front()));
    }
    const Driven driven = drive(meeting_.folder());
    reported_for_ = {plan_.nodes.front(), plan_.order.join.front()};
    Json outcome{{"delivered", driven.is_delivered}};
    if (!driven.has_emitted) outcome["copies"] = Names();
    meeting_.finish(outcome);
    return driven.status;
  }

  int see_through(const Reporter& report) {
    std::optional<Repeater> watch;
    if (step_.task < watchers) watch.emplace(stall_check_interval, [this] { forget_lost_nodes(); });
    meeting_.leave_if_finished();
    Client client(meeting_.folder());
    client.allow_to_start(revival_limit);
    await_turn(client);
    // The others may deliver the result while this node is paused or cut off.
    const auto check = [this] { meeting_.leave_if_finished(); };
    std::optional<EmittedFiles> emitted;
    const auto await = [&](const std::string& id) {
      return await_delivery(client, emitted.emplace(files_of_run(client, id, plan_.job_folder, out_)), check);
    };
    Json job = await(meeting_.await("job", Instant::max()));
    // Only the first task has the parcel and the standard input.
    while (needs_next_start(job)) {
      if (parcel_) {
        submitted_ = false;
        if (!prepare_next_start(*parcel_, client, job)) break;
        hand_in(client);
      } else {
        if (!await_first("job", job.at("id"))) break;
        await_turn(client);
      }
      job = await(meeting_.await("job", Instant::max()));
    }
    if (checkpoints_) check_interrupt();  // which would keep the result from being delivered
    // This keeper may hold a copy that the reporter is fetching. If that task dies, report after all.
    if (!meeting_.claim_report()) {
      for (const Instant began = now(); now() < began + meeting_limit;) meeting_.pause(began);
    }
    has_ended_ = true;
    output_.reset();
    reported_for_ = {plan_.nodes.front(), plan_.order.join.front()};
    const Handover handover = report(client, job, plan_.job_folder, *emitted);
    Json outcome{{"delivered", handover.status == 0}};
    if (handover.is_whole) outcome["state"] = job.at("state");
    if (!handover.points_to_copies) outcome["copies"] = result_paths(job);
    meeting_.finish(outcome);
    return handover.status;
  }

  const SlurmStep& step_;
  const ClusterOptions& cluster_;
  const fs::path out_;
  Meeting meeting_;
  std::optional<LastingCheckpoints> checkpoints_;  // before the lease, so that it outlives the keeper
  Lease lease_;
  std::optional<OutputFollower> output_;
  StepPlan plan_;
  std::optional<Parcel> parcel_;  // the first task's
  bool submitted_ = false;
  std::atomic<bool> has_ended_ = false;    // the job
  std::atomic<bool> is_stranded_ = false;  // on the last node
  std::optional<SlurmNode> reported_for_;
  std::optional<Repeater> reviver_;  // last, so that it stops first
};

int run_task(const SlurmStep& step, const ClusterOptions& cluster, const JobOptions& job, const fs::path& out,
             const Reporter& report, const Drive& drive) {
  drop_stalled_remarks();
  if (step.task == 0) warn_of_unused_cores();
  std::optional<Task> task(std::in_place, step, cluster, out);
  int status = 1;
  try {
    status = task->run(job, report, drive);
  } catch (const std::runtime_error& error) {
    if (!drive || !task->reported_for()) throw;
    remark("troth: {}\n", error.what());
  }
  const std::optional<SlurmNode> first = task->reported_for();
  const bool may_lack_scripts_node =
      slurm_variable("SLURM_STEP_NODELIST") != slurm_variable("SLURM_JOB_NODELIST");
  task.reset();
  if (first && (step.task != 0 || may_lack_scripts_node)) end_allocation_if_script_died(*first, step.node);
  return status;
}

}  // namespace

std::optional<SlurmStep> current_slurm_step() {
  const std::uint32_t tasks = number("SLURM_STEP_NUM_TASKS");
  if (tasks < 2 || slurm_variable("SLURM_STEP_ID") == interactive_step) return std::nullopt;
  if (tasks != number("SLURM_STEP_NUM_NODES")) {
    throw std::runtime_error(
        "Troth takes one task on each node; use srun --ntasks-per-node=1, or give --no-slurm");
  }
  return SlurmStep{keeper::plain_name(fmt::format("{}.{}.{}", slurm_variable("SLURM_JOB_ID"),
                                                  slurm_variable("SLURM_STEP_ID"),
                                                  slurm_variable("SLURM_RESTART_COUNT", "0"))),
                   keeper::plain_name(slurm_variable("SLURMD_NODENAME")), number("SLURM_PROCID"), tasks,
                   slurm_variable("SLURM_LAUNCH_NODE_IPADDR")};
}

bool in_slurm_job() { return !slurm_variable("SLURM_JOB_ID").empty(); }

fs::path make_slurm_job_folder(const fs::path& out, const fs::path& dir) {
  const std::string step = slurm_variable("SLURM_STEP_ID");
  const std::string name =
      "troth-" + slurm_job_name() + (step.empty() || step == interactive_step ? "" : "." + step);
  const fs::path parent = !out.empty() ? out : dir.empty() || ::access(".", W_OK) == 0 ? "." : dir;
  return make_job_folder(parent, keeper::plain_name(name));
}

int drive_under_slurm(const SlurmStep& step, const ClusterOptions& cluster, const Drive& drive) {
  return run_task(step, cluster, {}, "", {}, drive);
}

int run_under_slurm(const SlurmStep& step, const ClusterOptions& cluster, const JobOptions& job,
                    const fs::path& out, const Reporter& report) {
  return run_task(step, cluster, job, out, report, {});
}

}  // namespace troth::cli
