#include "sim/simulation.hpp"

#include <fmt/format.h>
#include <sys/prctl.h>

#include "runtime/budget/lock_waiters.hpp"
#include "sim/dispatcher.hpp"
#include "sim/lingerers.hpp"
#include "sim/monitor.hpp"

namespace troth::sim {
namespace {

using runtime::Topic;

// A job has hung if no task ends for this long, or for this many steps of each worker.
constexpr Duration longest_stall = 120s;
constexpr std::uint64_t longest_stall_steps = 200'000;
constexpr Duration longest_salvage = 3s;
constexpr std::uint64_t longest_salvage_steps = 50'000;  // for each domain
// The entry task, and the one that renders the result.
constexpr std::uint64_t runtime_tasks = 2;
// Queues keep their arrays, which have an entry or two for each task at most.
constexpr std::size_t kept_bytes = 4096;
constexpr std::size_t kept_bytes_for_each_task = 64;

struct Job;
std::optional<Duration> run_group(Job& trunk, const Settings& settings,
                                  const std::vector<std::string>& files);

// What lasts from one attempt to the next.
struct Job {
  const Settings& settings;
  const Program& program;
  std::shared_ptr<Bundles> bundles = std::make_shared<Bundles>();
  std::vector<std::string> group_files{};  // only if it is a group
  std::shared_ptr<Letters> letters = std::make_shared<Letters>();
  Probes probes{};
  Dispatcher dispatcher{settings, probes, *bundles, std::bind_front(run_group, std::ref(*this))};
  Dice dice{mix(settings.seed, 4)};
  Keeper keeper{settings, probes};
  Lingerers lingerers{settings, probes};
  Members members;
  // The runtime's coarse clock has 32 bits of microseconds, so some runs start just before it wraps.
  Instant now{std::chrono::microseconds((std::int64_t{1} << 32) - dice.scaled(1'000'000'000))};
};

runtime::Attempt attempt_of(Job& job, std::uint32_t number) {
  runtime::Attempt attempt{.topology = topology_of(job.members, job.settings.domains_on_a_machine),
                           .number = number,
                           .entry = job.program.entry,
                           .arguments = job.program.arguments,
                           .checkpoints = job.settings.checkpoints,
                           .write_trace = job.settings.write_trace,
                           .disk = job.keeper.storage(),
                           .bundles = job.bundles,
                           .envelopes = std::make_shared<Bundles>()};
  job.lingerers.list(job.members, attempt);
  if (job.keeper.allows_groups()) attempt.kind = runtime::Attempt::Kind::trunk;
  if (job.group_files.empty()) {
    job.bundles->files.clear();
  } else {
    job.bundles->remove(launch::group_result_file);
    runtime::make_group(attempt, job.group_files);
  }
  return attempt;
}

class AttemptRun {
 public:
  AttemptRun(Job& job, std::uint32_t number)
      : job_(job),
        settings_(job.settings),
        dice_(job.dice),
        attempt_(attempt_of(job, number)),
        timeline_(job.now, settings_.preemption, dice_.any()),
        network_(timeline_, settings_.network, dice_.any(), domains(),
                 [this](rma::Peer from, rma::Peer to, const rma::Notice& notice, rma::Bytes head) {
                   return tap(from, to, notice, head);
                 }),
        post_office_(settings_, job.program, *job.letters, job.probes, timeline_, number,
                     [this](runtime::DomainIndex to, std::uint32_t serial, bool is_ready) {
                       machines_[to]->mail_answered(serial, is_ready);
                     }),
        monitor_(domains(), job.probes) {
    const auto options = job.keeper.begin_attempt(job.members, [this](runtime::Epoch epoch, bool committed) {
      if (committed && --commits_left_ == 0) end_after(dice_.scaled(200));
      machines_[0]->checkpoint_settled(epoch, committed);
    });
    restoring_ = options[0].restores;
    const Surroundings around{settings_, attempt_, timeline_, network_, job.keeper, post_office_};
    for (std::uint32_t index = 0; index < domains(); ++index) {
      machines_.push_back(
          std::make_unique<Machine>(around, index, job.members[index].number, dice_.any(), options[index]));
    }
    job.lingerers.tell(timeline_, machines_, job.members);
    plan_faults();
  }

  // Returns true if the job has ended.
  bool run() {
    while (!job_.keeper.ending()) {
      if (job_.keeper.wants_new_attempt() || steps_ >= last_step_) {
        ++job_.probes[Probe::attempts_ended];
        if (restoring_) ++job_.probes[Probe::ended_in_restore];
        salvage();
        count_work();
        linger();
        return false;
      }
      if (!dispatch_groups()) continue;
      if (timeline_.idle()) report_hang("nothing more will happen");
      step();
    }
    job_.probes[Probe::simulated_us] = (job_.now - Instant{}) / 1us;
    count_work();
    if (!job_.keeper.ending()->failed) check_memory();
    return true;
  }

 private:
  [[nodiscard]] std::uint32_t domains() const { return attempt_.topology.domains(); }
  Machine& any_machine() { return *machines_[dice_.below(domains())]; }
  void end_after(std::uint64_t steps) { last_step_ = std::min(last_step_, steps_ + steps); }

  // Returns false if that has ended the attempt.
  bool dispatch_groups() {
    const auto answers = job_.dispatcher.answer(job_.keeper.take_requests(), timeline_.now());
    if (!answers) job_.keeper.groups_failed();
    for (const Dispatcher::Answer& answer : answers.value_or(std::vector<Dispatcher::Answer>())) {
      last_answer_ = std::max(last_answer_, answer.at);
      timeline_.at(answer.at, [this, answer] { machines_[0]->group_returned(answer.result); });
    }
    if (answers && !answers->empty()) post_office_.rouse_client();
    return answers.has_value();
  }

  [[nodiscard]] bool is_lost(std::uint32_t index) const {
    return settings_.loss.ends(attempt_.number) && settings_.loss.takes(index, domains());
  }

  void linger() {
    if (has_stuck_task_ || !job_.group_files.empty()) return;
    std::set<std::uint32_t> lost;
    for (std::uint32_t index = 0; index < domains(); ++index) {
      if (is_lost(index)) lost.insert(index);
    }
    const Instant ended = timeline_.now();
    const Instant next = job_.lingerers.take(timeline_, machines_, job_.members, lost);
    if (next != ended) job_.now = next;
  }

  // Machines hear at different times that the attempt is over, and some never do.
  void salvage() {
    const std::optional<runtime::Epoch> base = job_.keeper.stop_attempt();
    if (!base) return;
    std::size_t asked = 0;
    for (std::uint32_t index = 0; index < domains(); ++index) {
      if (is_lost(index) || (settings_.uneven && dice_.one_in(6))) continue;
      ++asked;
      timeline_.at(timeline_.now() + dice_.up_to(settings_.commit_time),
                   [this, index, base] { machines_[index]->salvage(*base); });
    }
    const Instant give_up = timeline_.now() + longest_salvage;
    for (const std::uint64_t last = steps_ + longest_salvage_steps * domains(); steps_ < last; step()) {
      if (job_.keeper.salvage_answers() == asked || timeline_.idle() || timeline_.now() > give_up) return;
    }
  }

  void count_work() {
    for (const auto& machine : machines_) {
      job_.probes[Probe::tasks_rerun] += machine->domain().total(&runtime::WorkerState::finished);
      job_.probes[Probe::evicted_bytes] += machine->domain().store.evicted_bytes.load();
      job_.probes[Probe::read_back_bytes] += machine->domain().store.read_bytes.load();
      job_.probes[Probe::work_us] += machine->domain().total(&runtime::WorkerState::work_nanoseconds) / 1000;
    }
  }

  void sometime(std::uint32_t count, const std::function<void()>& fault) {
    for (; count > 0; --count) timeline_.at(timeline_.now() + dice_.up_to(settings_.fault_window), fault);
  }

  // Mostly short, and now and then past the time at which a peer counts as unreachable.
  Instant end_of_outage() { return timeline_.now() + dice_.up_to(dice_.one_in(10) ? 5s : 30ms); }

  void plan_faults() {
    if (settings_.loss.ends(attempt_.number))
      timeline_.at(timeline_.now() + settings_.loss.at, [this] { end_after(0); });
    for (std::size_t next = 0; attempt_.number == 1 && next < settings_.final_cut_news.size(); ++next) {
      timeline_.at(timeline_.now() + settings_.final_cut_news[next],
                   [this, next] { machines_[0]->hear_of_final_cut(next % 2 == 0); });
    }
    const Faults& faults = settings_.faults;
    sometime(faults.pauses, [this] {
      ++job_.probes[Probe::pauses];
      any_machine().pause_until(end_of_outage());
    });
    sometime(faults.partitions, [this] {
      ++job_.probes[Probe::partitions];
      std::vector<bool> side;
      for (std::uint32_t index = 0; index < domains(); ++index) side.push_back(dice_.one_in(3));
      const bool one_way = dice_.one_in(3);
      network_.partition(std::move(side), one_way, end_of_outage());
    });
    sometime(faults.squeezes, [this] {
      const std::size_t room = dice_.scaled(1 << 18);
      const Duration time = dice_.up_to(dice_.one_in(3) ? 2s : 20ms);
      any_machine().squeeze(room, time);
    });
    if (domains() > 1 && job_.probes[Probe::stuck_machines] < faults.hung_mounts) any_machine().hang_mount();
    for (std::uint32_t count = faults.chills; count > 0; --count) {
      timeline_.at(timeline_.now() + dice_.up_to(settings_.fault_window) / dice_.among({1, 8}),
                   [this] { any_machine().chill(); });
    }
    if (job_.probes[Probe::attempts_ended] >= faults.ended_attempts) return;
    // Most attempts end just after a commit, since only a restore shows whether a cut was right.
    if (!dice_.one_in(3)) {
      commits_left_ = 1 + static_cast<std::int64_t>(dice_.scaled(settings_.most_commits_before_end - 1));
    } else {
      end_after(dice_.below(dice_.one_in(2) ? 60 * domains() : 10 * job_.program.tasks));
    }
  }

  // An attach is known by the tag of the value that it asks for, and names its promise by the reader's proxy.
  Sighting sight(rma::Peer from, rma::Peer to, const rma::Notice& notice) {
    Sighting seen{from, to, runtime::topic_in(notice.tag), runtime::subject_in(notice.tag)};
    if (seen.topic == Topic::value) {
      seen.is_attach = notice.words[0].is_result;
      seen.about = machines_[seen.is_attach ? from : to]->domain().cells.touched()[seen.subject].address;
    } else if (seen.topic == Topic::relayed_release) {
      seen.about = std::bit_cast<runtime::Address>(std::array{notice.words[0].value, notice.words[1].value});
    }
    return seen;
  }

  Duration tap(rma::Peer from, rma::Peer to, const rma::Notice& notice, rma::Bytes head) {
    const Sighting seen = sight(from, to, notice);
    if (seen.topic == Topic::redirect) ++job_.probes[Probe::redirects];
    if (seen.topic == Topic::recall) ++job_.probes[Probe::recalls];
    if (seen.topic == Topic::recheck) ++job_.probes[Probe::rechecks];
    if (seen.topic == Topic::subscribed_value) ++job_.probes[Probe::subscriptions];
    if (seen.topic == Topic::progress) ++job_.probes[Probe::pipelined_waits];
    if (seen.is_copy() && seen.about->home >> 16 == attempt_.number &&
        seen.about->home != attempt_.space_of(from)) {
      ++job_.probes[Probe::relayed_values];
    }
    const bool has_room = settings_.memory_bytes >= Settings().memory_bytes && settings_.faults.squeezes == 0;
    if (seen.is_copy() && settings_.monitored && has_room)
      monitor_.check_copy(*seen.about, from, runtime::ValueTree(attempt_.topology, from).most_copies());
    if (!job_.program.watch) return {};
    if (seen.topic == Topic::release) return watch_releases(seen, runtime::ByteReader(head));
    const bool lists = seen.topic == Topic::locate || seen.topic == Topic::located;
    return lists ? watch_claims(seen, runtime::ByteReader(head)) : job_.program.watch(seen);
  }

  // In these two, each promise of a batch is seen by itself. A home may not have heard of its promise yet.
  Duration watch_releases(Sighting seen, runtime::ByteReader batch) const {
    const runtime::Domain& home = machines_[seen.to]->domain();
    Duration delay{};
    while (!batch.rest().empty()) {
      const auto slot = batch.get<std::uint32_t>();
      const runtime::Cell* const cell = home.cells.at(home.windows.cell_slot_at(slot));
      const bool is_known = cell != nullptr && !cell->away && cell->locator.slot == slot;
      seen.about = is_known ? std::optional(cell->address) : std::nullopt;
      delay = std::max(delay, job_.program.watch(seen));
    }
    return delay;
  }

  Duration watch_claims(Sighting seen, runtime::ByteReader batch) const {
    Duration delay{};
    for (; batch.rest().size() > sizeof(runtime::Address); batch.get<std::uint64_t>()) {
      seen.about = batch.get<runtime::Address>();
      delay = std::max(delay, job_.program.watch(seen));
    }
    return delay;
  }

  void step() {
    const Process* const process = timeline_.step();
    if (process != nullptr) machines_[process->index]->rouse_spinners();
    if (process != nullptr && process->has_stuck_thread && !std::exchange(has_stuck_task_, true))
      timeline_.at(timeline_.now() + settings_.patience_with_tasks, [this] { job_.keeper.stuck(); });
    // Faults are timed in steps, and spinning should not use those up.
    if (timeline_.was_idle_step()) {
      ++job_.probes[Probe::idle_steps];
      return;
    }
    if (process != nullptr && settings_.monitored) monitor_.check(*machines_[process->index]);
    if (process != nullptr) job_.lingerers.check(machines_[process->index]->domain(), timeline_.now());
    job_.now = timeline_.now();
    ++job_.probes[Probe::steps];
    if (++steps_ % (std::uint64_t{16} * domains()) == 0) check_progress();
  }

  void check_progress() {
    std::int64_t finished = 0;
    std::uint64_t workers = 0;
    for (const auto& machine : machines_) {
      finished += machine->domain().total(&runtime::WorkerState::finished);
      workers += machine->workers().size();
    }
    if (finished != progress_.finished || timeline_.now() <= last_answer_)
      progress_ = {finished, timeline_.now(), steps_};
    restoring_ = restoring_ && finished == 0;
    if (timeline_.now() - progress_.time > longest_stall ||
        steps_ - progress_.step > longest_stall_steps * (workers + 10)) {
      report_hang("no task ends");
    }
  }

  [[noreturn]] void report_hang(std::string_view sign) const {
    std::string text = fmt::format("G2: the job hangs in attempt {}: {}\n", attempt_.number, sign);
    for (std::uint32_t index = 0; index < std::min(domains(), 8U); ++index) {
      text += fmt::format("domain {}: {}", index, machines_[index]->housekeeper().explain());
    }
    violation(text);
  }

  // Lets the last completions arrive, and then looks for memory that nobody will free.
  void check_memory() {
    for (; !timeline_.idle(); step()) {
      if (std::ranges::any_of(machines_, &Machine::has_stuck_thread)) return;
    }
    for (const auto& machine : machines_) {
      std::uint64_t& peak = job_.probes[Probe::peak_heap_bytes];
      if (settings_.faults.squeezes == 0) peak = std::max(peak, machine->domain().heap.peak_bytes());
      const std::size_t allowed =
          kept_bytes * machine->workers().size() + kept_bytes_for_each_task * job_.program.tasks;
      if (const std::size_t left = machine->shut_down(); left > allowed) {
        violation(fmt::format("G3: domain {} leaked {} bytes", machine->domain().index, left));
      }
    }
  }

  struct Progress {
    std::int64_t finished = 0;
    Instant time;
    std::uint64_t step = 0;
  };

  Job& job_;
  const Settings& settings_;
  Dice& dice_;
  const runtime::Attempt attempt_;
  Timeline timeline_;
  Network network_;
  PostOffice post_office_;
  Monitor monitor_;
  std::vector<std::unique_ptr<Machine>> machines_;
  std::uint64_t steps_ = 0;
  std::uint64_t last_step_ = UINT64_MAX;
  std::int64_t commits_left_ = 0;
  bool restoring_ = false;
  bool has_stuck_task_ = false;
  Instant last_answer_;  // of a group
  Progress progress_{.time = timeline_.now()};
};

// Returns how long it took.
Duration run_attempts(Job& job) {
  const Instant began = job.now;
  for (std::uint32_t number = 1;; ++number) {
    job.members = draw_members(job.settings, job.dice, number, job.members);
    if (AttemptRun(job, number).run()) break;
  }
  job.probes[Probe::simulated_us] -= (began - Instant{}) / 1us;
  return job.probes[Probe::simulated_us] * 1us;
}

std::optional<Duration> run_group(Job& trunk, const Settings& settings,
                                  const std::vector<std::string>& files) {
  Job group{settings, trunk.program, trunk.bundles, files, trunk.letters};
  const Duration time = run_attempts(group);
  runtime::note_runtime_thread();  // it was last one of the group's workers
  for (const Probe probe : {Probe::tasks_rerun, Probe::restores, Probe::saved_bytes, Probe::files_emitted,
                            Probe::files_emitted_again})
    trunk.probes[probe] += group.probes[probe];
  if (group.keeper.ending()->failed) return std::nullopt;
  trunk.probes[Probe::tasks_rerun] -= group.keeper.ending()->totals.tasks + 1;
  // In a hostile run the trunk would spend all its steps on checkpoints, while a group sat out a partition.
  return settings.uneven ? std::min<Duration>(time, settings.fault_window) : time;
}

void check_ending(Job& job, const Keeper::Ending& ending) {
  const Program& program = job.program;
  if (ending.failed) {
    job.probes[Probe::tasks_rerun] = 0;
    const bool ran_out =
        job.settings.memory_bytes < program.ample_bytes && ending.text.starts_with("out of memory");
    const bool foreseen = !program.error.empty() && ending.text.find(program.error) != std::string::npos;
    if (!ran_out && !foreseen) violation("the job failed: " + ending.text);
    ++job.probes[foreseen ? Probe::expected_errors : Probe::out_of_memory];
    return;
  }
  const runtime::Totals& totals = ending.totals;
  if (ending.text != program.result) {
    violation(fmt::format("G4: the result is {}, and should be {}", ending.text, program.result));
  }
  expect(job.letters->emitted == program.emitted, "G9: the job is done, and one of its files is not kept");
  if (program.counts_tasks && totals.tasks != program.tasks + runtime_tasks) {
    violation(
        fmt::format("G4: the job counted {} tasks, and has {}", totals.tasks, program.tasks + runtime_tasks));
  }
  if (totals.leaked_promises != 0) violation(fmt::format("G3: {} promises leaked", totals.leaked_promises));
  if (job.settings.prints_costs) {
    for (const auto& [name, cost] : runtime::spending_of(totals.profile, {}).functions)
      fmt::print(stderr, "{} {}\n", name, nlohmann::json(cost).dump());
  }
  job.probes[Probe::tasks] = totals.tasks;
  job.probes[Probe::tasks_rerun] -= totals.tasks;
  job.probes[Probe::restored_tasks] = totals.restored_tasks;
  job.probes[Probe::stolen_tasks] = totals.stolen_tasks;
  job.probes[Probe::packets] = totals.network_packets;
  job.probes[Probe::network_bytes] = totals.network_bytes;
}

}  // namespace

void violation(std::string_view what) {
  fmt::print(stderr, "{}\n", what);
  std::abort();
}

Probes simulate(const Settings& settings, const Program& program) {
  if (settings.loss.at != 0ns && 2 * settings.loss.machines * settings.loss.times > settings.domains)
    throw std::invalid_argument("at most half of the machines can be lost");
  // Huge pages would make each of thousands of domains cost megabytes.
  prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
  Job job{settings, program};
  run_attempts(job);
  check_ending(job, *job.keeper.ending());
  job.probes[Probe::written_bytes] = job.keeper.storage()->written_bytes();
  job.probes[Probe::runs] = 1;
  return job.probes;
}

}  // namespace troth::sim
