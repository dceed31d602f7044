#include "runtime/checkpoint/checkpointer.hpp"

#include "base/plant.hpp"
#include "launch/copies.hpp"
#include "runtime/checkpoint/saver.hpp"
#include "runtime/place/move_cost.hpp"
#include "runtime/task/cut.hpp"
#include "runtime/task/lingerers.hpp"

namespace troth::runtime {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

// A task that ends this soon is waited for, so that its work is kept. One that has had effects must repeat
// them exactly if it is saved, so it gets longer.
constexpr milliseconds wait_for_tasks{250};
constexpr milliseconds wait_for_begun_tasks{1000};
// A cut that keeps one part in this many of the budget may hold running tasks up for this long.
constexpr std::size_t hindering_share = 8;
constexpr milliseconds longest_hindrance{1000};
constexpr milliseconds longest_paused_drain{1500};
constexpr milliseconds longest_wait_for_keeper{1000};

enum DrainSum : std::size_t { sent, landed, unsavable, at_work, work_done };
enum SaveSum : std::size_t { costs, squared_costs };  // in microseconds of each core

}  // namespace

Checkpointer::Checkpointer(Worker& context, Host& host, Messenger& messenger, Claims& claims,
                           Balancer& balancer, Waves& waves, std::optional<Duration> fixed_interval)
    : domain_(context.domain()),
      context_(context),
      host_(host),
      messenger_(messenger),
      claims_(claims),
      balancer_(balancer),
      waves_(waves),
      fixed_interval_(fixed_interval) {
  // Domain 0 still hears its own questions during a salvage.
  const auto unless_salvaging = [this](auto step) {
    return [this, step](const auto&... question) {
      return salvage_ == Salvage::unasked ? step(question...) : decltype(step(question...))();
    };
  };
  waves_.on(Inquiry::arm, {.begin = unless_salvaging([this](const Words& question) {
                             arm(static_cast<Epoch>(question.at(0)), question.at(1) != 0);
                             if (question.at(2) != 0) expect_pause();
                           })});
  waves_.on(Inquiry::drain, {unless_salvaging([this](const Words&) { advance(); }),
                             unless_salvaging([this] { return when_drained(); })});
  waves_.on(Inquiry::save, {unless_salvaging([this](const Words& question) { save(question.at(0) != 0); }),
                            unless_salvaging([this] { return when_saved(); })});
}

void Checkpointer::arm(Epoch epoch, bool last_committed) {
  // The keeper deletes the files of a checkpoint that did not commit.
  if (!last_committed)
    archive_.files.erase(archive_.files.upper_bound(archive_.last_committed_file), archive_.files.end());
  archive_.last_committed_file = archive_.last_file;
  epoch_ = epoch;
  if (const std::uint64_t now = dealings(); std::exchange(dealings_at_arm_, now) != now) quiet_since_ = epoch;
  Cut& cut = domain_.cut;
  const std::lock_guard hold(cut.lock);
  cut.kept_bytes.store(0);
  cut.spoiled.store(false);
  cut.unaffordable.store(false);
  cut.keeps_memory.store(true);
  cut.keep_through.store(epoch);
}

Checkpoints::Stage Checkpointer::stage() const {
  if (saving_.load()) return Stage::saving;
  return domain_.cut.keep_through.load() != 0 ? Stage::draining : Stage::none;
}

void Checkpointer::give_up() {
  if (stage() != Stage::draining) return;
  disarm(context_);
  domain_.cut.keeps_memory.store(false);
}

void Checkpointer::advance() {
  domain_.cut.epoch.store(epoch_ + 1);
  advanced_at_ = domain_.clock.now();
  has_passed_task_ = false;
}

bool Checkpointer::passes(WorkerState& thread) {
  const Duration waited = domain_.clock.now() - advanced_at_;
  const auto has_waited = [&](Duration time) {
    return waited >= std::min(time, fixed_interval_.value_or(time));
  };
  return has_waited(wait_for_tasks) &&
         pass_running_task(context_, thread, epoch_, has_waited(wait_for_begun_tasks));
}

std::optional<Answer> Checkpointer::when_drained() {
  Domain& domain = domain_;
  for (WorkerState& thread : domain.scheduler.worker_threads()) {
    if (thread.epoch.load(std::memory_order_acquire) > epoch_) continue;
    if (passes(thread)) {
      has_passed_task_ = true;
      continue;
    }
    if (thread.state.load() == WorkerState::asleep) domain.scheduler.wake_all();
    return std::nullopt;
  }
  if (domain.uplink.deferred_in.at(epoch_ % 2).load() != 0) return std::nullopt;
  // An offer counts as sent, and its thief may never come.
  balancer_.offers().take_back();
  std::uint64_t all_sent = 0;
  std::uint64_t all_landed = 0;
  for (const Transit& transit : domain.uplink.transits) {
    all_sent += transit.sent.at(epoch_ % 2).get();
    all_landed += transit.landed.at(epoch_ % 2).get();
  }
  return Answer{{all_sent, all_landed, static_cast<std::uint64_t>(domain.cut.unsavable.load()),
                 domain.scheduler.workers() - domain.scheduler.idle_workers(),
                 static_cast<std::uint64_t>(domain.total(&WorkerState::work_nanoseconds))}};
}

// At each end, a copy costs about as much as the writing did, and the network's share besides.
Duration Checkpointer::cost_of_keeping(std::uint64_t bytes, Duration writing) const {
  const Domain& domain = domain_;
  const auto copies = static_cast<std::int64_t>(launch::partners_wanted(domain.attempt.topology.domains()));
  return writing + 2 * copies * (writing + cpu_to_move(domain, bytes));
}

Checkpointer::Outcome Checkpointer::write_part(bool wanted, Manifest manifest) {
  Domain& domain = domain_;
  Outcome outcome;
  Saver saver(domain, host_, archive_, epoch_);
  const auto noting_errors = [&](const auto& step) {
    try {
      step();
    } catch (const std::exception& problem) {
      outcome.error = problem.what();
    }
  };
  const bool given_up = domain.cut.keep_through.load() == 0;
  if (wanted && given_up) outcome.error = "there was no memory to spare for it";
  const bool scans = wanted && !given_up && !cancelled_.load();
  noting_errors([&] {
    if (scans && !saver.scan()) outcome.error = "a coroutine's history has outgrown its room on the disk";
  });
  {
    ThreadContext context(domain);
    disarm(context);
  }
  const Duration scanning = saver.time_spent();
  const double fleeting = saver.fleeting_share();
  if (scans) manifest.libraries = outcome.libraries = host_.opened_libraries();
  if (scans && outcome.error.empty())
    noting_errors([&] { outcome.part = saver.write(std::move(manifest), cancelled_); });
  const Duration keeping = cost_of_keeping(saver.new_bytes(), saver.time_spent() - scanning);
  outcome.cost = scanning + std::chrono::duration_cast<Duration>(keeping * fleeting);
  return outcome;
}

void Checkpointer::save(bool wanted) {
  saving_.store(true);
  const Manifest manifest{.homes = claims_.own_spaces(),
                          .wide = claims_.wide_proxies(),
                          .logical_machines = domain_.logical_machines.held_by(domain_.index),
                          .bindings = domain_.index == 0 ? domain_.bindings.all() : std::vector<Binding>()};
  host_.in_background([this, wanted, manifest] {
    outcome_ = write_part(wanted, manifest);
    if (outcome_.part.files.empty()) {
      for (auto file = archive_.files.upper_bound(archive_.last_committed_file); file != archive_.files.end();
           ++file) {
        domain_.attempt.disk->remove(file->second.name);
      }
    }
    domain_.cut.keeps_memory.store(false);
    saving_.store(false);
  });
}

Duration Checkpointer::price_of(Duration work) const {
  const Domain& domain = domain_;
  const double busy_workers =
      1.0 * domain.scheduler.workers() * domain.peer_loads.busy.load(std::memory_order_relaxed);
  const double paid =
      domain.alone() ? 1 : cut_policy.paid_share(busy_workers / domain.cores(), domain.bindings.has_seats());
  return std::chrono::duration_cast<Duration>(work * paid / domain.cores());
}

std::optional<Answer> Checkpointer::when_saved() {
  if (saving_.load()) return std::nullopt;
  outcome_.part.has_running_task = has_passed_task_ || passes_lingerer(domain_, epoch_);
  outcome_.part.is_overtaken = std::exchange(has_lapsed_, false);
  if (outcome_.part.is_overtaken) ++lapses_;
  if (!outcome_.error.empty()) host_.save_failed(epoch_, outcome_.error);
  if (!outcome_.part.files.empty() && domain_.index != 0) host_.saved(epoch_, outcome_.part);
  const auto cost = static_cast<std::uint64_t>(
      std::min<Duration>(price_of(outcome_.cost), cut_policy.longest_interval) / microseconds(1));
  return Answer{.sums = {cost, cost * cost}, .libraries = outcome_.libraries};
}

void Checkpointer::start() {
  cut_at_ = domain_.clock.now();
  if (domain_.attempt.checkpoints && domain_.index == 0) schedule();
}

void Checkpointer::expect(const CutOutlook& outlook) {
  outlook_ = outlook;
  // It may come before start(), or just after.
  if (next_ != Instant::max() && !fixed_interval_) schedule();
}

void Checkpointer::schedule() {
  if (!wave_done_ || !committed_) return;
  const Duration interval =
      cut_policy.interval({.price = last_cost_,
                           .seconds_between_losses = outlook_.seconds_between_losses,
                           .is_alone = domain_.alone(),
                           .is_jobs_first = domain_.attempt.number == 1 && epoch_ == 0});
  // One that failed may have been short of memory or room, so the job gets a whole interval without one.
  const Instant from = *committed_ && !fixed_interval_ ? cut_at_ : domain_.clock.now();
  next_ = from + fixed_interval_.value_or(interval);
}

void Checkpointer::settled(Epoch epoch, bool committed) {
  if (epoch != epoch_ || committed_) return;
  committed_ = committed;
  schedule();
}

Epoch Checkpointer::pause(bool paused) {
  final_epoch_ = paused ? std::optional(epoch_ + 1) : std::nullopt;
  pause_lapses_at_ = Instant::max();
  has_lapsed_ = false;
  lapses_ = 0;
  domain_.scheduler.pause(paused);
  return epoch_ + 1;
}

// A final cut may come before this domain's keeper has heard of it, and tasks that ran in between would run
// again. If the cut is called off meanwhile, the keeper says nothing.
void Checkpointer::expect_pause() {
  if (final_epoch_) return;
  pause_lapses_at_ = domain_.clock.now() + longest_wait_for_keeper;
  domain_.scheduler.pause(true);
}

// A drain may be waiting for a task that needs others to run, for their memory or a lock. Another cut
// then has their work, and waits longer.
void Checkpointer::tend_pause(Instant now) {
  const Duration patience = longest_paused_drain * (1 + 3 * lapses_);
  pause_lapses_at_ = stage() == Stage::draining ? std::min(pause_lapses_at_, now + patience) : Instant::max();
  has_lapsed_ = has_lapsed_ || now >= pause_lapses_at_;
  if (const bool holds = now < pause_lapses_at_; holds != domain_.scheduler.is_paused())
    domain_.scheduler.pause(holds);
}

Instant Checkpointer::next_cut() const {
  if (final_epoch_ && next_ != Instant::max()) {
    if (*final_epoch_ > epoch_) return {};
    // The last did not do: it failed, or lacks some work. Nothing runs meanwhile.
    return std::max(std::min(next_, cut_at_ + cut_policy.shortest_interval), not_before_);
  }
  if (is_hurried_ && next_ != Instant::max() && committed_.value_or(false)) return not_before_;
  const std::uint32_t groups =
      domain_.attempt.kind == Attempt::Kind::group && !fixed_interval_ ? domain_.attempt.job_width : 1;
  return std::max({next_, not_before_, cut_at_ + cut_policy.least_interval_for(groups)});
}

Instant Checkpointer::next_deadline() const {
  if (salvage_ != Salvage::unasked) return Instant::max();
  return std::min(
      {next_cut(), gives_up_at_, domain_.scheduler.is_paused() ? pause_lapses_at_ : Instant::max()});
}

// A cut that waits for a long task keeps all that dies meanwhile, and its records grow by doubling.
bool Checkpointer::is_unaffordable() const {
  Cut& cut = domain_.cut;
  const std::lock_guard hold(cut.lock);
  const Budget& budget = domain_.budget;
  const std::size_t growth = 2 * cut.overtaken.size();
  return cut.unaffordable.load() ||
         budget.firm() + growth > (growth > budget.limit() / 16 ? budget.tight() : budget.limit());
}

// The task that it waits for may be one of those that wait for its memory, here or as a sender.
bool Checkpointer::is_in_the_way() const {
  const Domain& domain = domain_;
  return domain.cut.kept_bytes.load() >= domain.budget.limit() / hindering_share &&
         (domain.budget.blocked_tasks() + domain.uplink.deferred() != 0 ||
          domain.uplink.withholds_credit.load());
}

void Checkpointer::tend(Instant now) {
  if (salvage_ != Salvage::unasked) return tend_salvage();
  if (final_epoch_) tend_pause(now);
  if (!final_epoch_ && now >= pause_lapses_at_) pause(false);
  const bool drains = stage() == Stage::draining;
  gives_up_at_ = drains && is_in_the_way() ? std::min(gives_up_at_, now + longest_hindrance) : Instant::max();
  if (drains && (now >= gives_up_at_ || is_unaffordable())) give_up();
  if (now < (planted<"stall-hidden"> ? next_ : next_cut())) return;
  next_ = Instant::max();
  if (cancelled_.load()) return;
  wave_done_ = is_hurried_ = false;
  cut_at_ = now;
  const bool last_committed = *std::exchange(committed_, std::nullopt);
  waves_.ask(Inquiry::arm, {domain_.cut.epoch.load(), last_committed ? 1U : 0U, final_epoch_ ? 1U : 0U},
             [this](const Answer&) { drain(); });
}

void Checkpointer::drain() {
  waves_.ask(Inquiry::drain, {}, [this](const Answer& drained) {
    if (drained.sums[sent] != drained.sums[landed] && !planted<"set-still-queued">) return drain();
    if (std::exchange(work_at_cut_, drained.sums[work_done]) == drained.sums[work_done] &&
        drained.sums[at_work] == 0)
      not_before_ = std::max(not_before_, domain_.clock.now() + cut_policy.rest_after_idle_cut);
    const bool wanted = drained.sums[unsavable] == 0;
    if (!wanted) committed_ = false;
    waves_.ask(Inquiry::save, {wanted ? 1U : 0U}, [this](const Answer& saved) {
      if (const std::string conflict = saved.libraries.conflict(); !conflict.empty())
        return domain_.fail(conflict);
      // The checkpoint cannot commit without this part.
      if (!outcome_.part.files.empty()) host_.saved(epoch_, outcome_.part);
      // The mean is weighted by cost, so that idle machines do not make the busy ones save often.
      last_cost_ = microseconds(saved.sums[squared_costs] / std::max<std::uint64_t>(saved.sums[costs], 1)) +
                   price_of(outlook_.bookkeeping);
      wave_done_ = true;
      schedule();
    });
  });
}

std::uint64_t Checkpointer::dealings() const {
  return messenger_.sent() + (planted<"salvage-ignores-arrivals"> ? 0 : messenger_.received());
}

// Workers post at any time, so this is asked again once they have drained.
bool Checkpointer::has_dealt() const {
  return (salvage_base_ < quiet_since_ && !planted<"salvage-after-dealings">) ||
         dealings() != dealings_at_arm_;
}

void Checkpointer::salvage(Epoch base) {
  messenger_.seal();
  salvage_ = Salvage::waiting;
  salvage_base_ = base;
  if (base > epoch_ || has_dealt()) end_salvage({});
}

void Checkpointer::tend_salvage() {
  if (salvage_ == Salvage::over || saving_.load()) return;
  if (salvage_ == Salvage::saving) return end_salvage(outcome_.part);
  if (salvage_ == Salvage::waiting) {
    if (!messenger_.is_cut_off()) return;
    if (has_dealt()) return end_salvage({});
    // Workers may be recording tasks for a cut that is under way, so it is finished rather than replaced.
    if (stage() != Stage::draining) arm(domain_.cut.epoch.load(), epoch_ == salvage_base_);
    if (domain_.cut.epoch.load() == epoch_) advance();
    salvage_ = Salvage::draining;
  }
  const std::optional<Answer> drained = when_drained();
  if (!drained) return;
  if (drained->sums[unsavable] != 0 || (has_dealt() && !planted<"salvage-drains-a-message">))
    return end_salvage({});
  salvage_ = Salvage::saving;
  save(true);
}

void Checkpointer::end_salvage(const SavedPart& part) {
  salvage_ = Salvage::over;
  host_.salvaged(epoch_, part);
}

}  // namespace troth::runtime
