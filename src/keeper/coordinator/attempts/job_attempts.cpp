// A job's attempts: when one starts, commits a checkpoint, and stops.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <iterator>
#include <regex>
#include <sstream>

#include "keeper/coordinator/attempts/job.hpp"
#include "launch/resuming.hpp"

namespace troth::keeper {

namespace {

// An identity is words with spaces between, in quotes.
std::string words_only_in(const std::string& identity, const std::string& other) {
  const auto words_of = [](std::string text) {
    std::erase(text, '"');
    std::istringstream words(text);
    return std::set<std::string>(std::istream_iterator<std::string>(words), {});
  };
  Names own;
  std::ranges::set_difference(words_of(identity), words_of(other), std::back_inserter(own));
  return own.empty() ? "fewer libraries" : fmt::format("{}", fmt::join(own, ", "));
}

// The program and libraries that are not the same in both. Other words describe the processor.
std::string code_that_differs(const std::string& identity, const std::string& other) {
  static const std::regex code(R"((program|glibc|[^ =]*\.so[^ =]*)=)");
  const std::string words = words_only_in(identity, other) + ' ' + words_only_in(other, identity);
  const std::set<std::string> names(std::sregex_token_iterator(words.begin(), words.end(), code, 1), {});
  return fmt::format("{}", fmt::join(names, ", "));
}

}  // namespace

// One that the job has been using all the same is not at fault.
void Job::bench(const Names& machines) {
  for (const std::string& name : machines) {
    if (std::ranges::count(current_->working(), name) > 0) continue;
    log_line(
        fmt::format("{} sits out, since job {} fails there and runs elsewhere", name, record_.submission.id));
    leadership_.roster.sit_out(name, RestartPolicy::least_bench);
  }
}

Order Job::idle_order() const {
  Order order = whole_order();
  if (!crew_.machines().empty()) return order;
  order.submission = {.id = saved_.submission.id, .command = saved_.submission.command};
  // A keeper that has no coordinator lists its jobs from their orders.
  constexpr std::size_t longest_whole_command = 1024;
  if (Names& command = order.submission.command; to_text(command).size() > longest_whole_command)
    command = {command.front(), "..."};
  order.whereabouts = {};
  return order;
}

Order Job::whole_order() const {
  return {.submission = saved_.submission,
          .life = saved_.life,
          .submitted_at = saved_.submitted_at,
          .attempt = saved_.attempts,
          .narrowings = saved_.narrowings,
          .whereabouts = whereabouts(),
          .restore = record_.checkpoint,
          .young = record_.young.cut,
          .pending = pending_.cut,
          .is_trunk = allows_groups(),
          .moment = leadership_.ledger.moment(),
          .lingers_from = record_.lingers_from};
}

void Job::begin_attempt(Placement::Choice choice) {
  Order order = whole_order();
  order.machines = std::move(choice.machines);
  order.working = choice.working;
  order.has_mail = count_letters(false) + count_letters(true) > 0;
  order.is_trunk = order.is_trunk && (order.working > 1 || crew_.exists() || has_unsaved_groups());
  const Names with_groups = machines_with_groups();
  order.inherits_groups = order.is_trunk && (record_.groups.out > 0 || !with_groups.empty());
  if (crew_.wants_narrow_trunk())
    order.job_width = static_cast<std::uint32_t>(std::max<std::size_t>(crew_.count_staying(), 1));
  for (const std::string& name : order.machines)
    order.boots.push_back(leadership_.roster.find(name)->report.member.boot);
  for (const Copy& copy : record_.copies) {
    if (leadership_.roster.is_up(copy.machine)) order.holders.push_back(copy.machine);
  }
  up_when_missed_.reset();
  unread_ = nullptr;
  retries_after_.reset();
  restarts_.note_attempt();
  found_.reset();
  delivery_.reset();
  mover_.reset();
  order.attempt = ++record_.attempts;
  note_casualties();  // some may have been given up since the last attempt stopped
  earlier_.insert(latest_.begin(), latest_.end());
  if (!order.is_trunk) earlier_.insert(with_groups.begin(), with_groups.end());
  latest_ = order.machines;
  latest_began_ = now();
  enter_in_history(order);
  order.narrowings = record_.narrowings;
  order.token = security::random_hex(8);
  record_.state = "running";
  current_ = std::make_unique<CurrentAttempt>(leadership_, order, record_.checkpoint_effort, pending_,
                                              choice.from_root);
  record_.cores = current_->run().cores(own_machines());
  waiting_ = "starting an attempt";
  log_line(
      fmt::format("job {}: attempt {} on {} machines", record_.submission.id, order.attempt, order.working));
  save([this, attempt = order.attempt] {
    if (current_ && current_->order().attempt == attempt) order_attempt();
  });
}

void Job::drive() {
  const Run& run = current_->run();
  if (record_.identity.empty() && !current_->identity().empty() && count_letters(true) > 0) {
    record_.identity = current_->identity();  // later attempts must round as its emitted files did
    save();
  }
  if (handle_trouble() || current_->gives_way(demand(), crew_.is_vacating()) || awaits_parts()) return;
  if (!current_->is_laid_out()) return lay_out();
  if (current_->identity().empty() && !check_identities()) return;
  // It has followed another coordinator meanwhile.
  if (const std::string gone = run.first_without(&Share::started, run.order().working);
      !gone.empty() && !current_->has_result())
    return stop(gone + " no longer runs the attempt");
  if (const auto restored = current_->note_running()) history().note_running(*restored, unix_seconds());
  current_->check_links();
  const std::string suspect = leadership_.roster.suspect_among(run.order().machines);
  waiting_ = suspect.empty() ? "" : "checking whether " + suspect + " is alive";
  if (current_->signal().paused) waiting_ = "saving its work, since " + demand().value_or(Demand()).reason;

  const Share& root = *run.share_of(0);
  if (root.result.hash.empty()) {
    const std::string stuck = restarts_.judge_stillness(current_->tally().stillness, now());
    if (stuck.empty()) return settle_checkpoint();
    stop_lingering();
    return stop(stuck);
  }
  note_groups(root.figures.value("groups", GroupTally()));
  record_.groups.out = record_.groups.tasks = 0;
  current_->begin_finishing();
  std::vector<Blob> segments;
  segments.reserve(root.segments.size());
  for (const auto& [segment, writer] : root.segments) segments.push_back(segment);
  keep_result(root.result, segments);
  result_->at(root.result.hash).hint(run.order().machines.front());
  for (const auto& [segment, writer] : root.segments) result_->at(segment.hash).hint(writer);
  finish();
}

bool Job::handle_trouble() {
  const Run& run = current_->run();
  // A result that has been computed stands, whatever has happened to the other nodes since.
  if (current_->has_result() && !current_->identity().empty()) return false;

  std::vector<Finding> findings = run.findings();
  const std::string lost = run.lost_machine();
  if (findings.empty() && (lost.empty() || changes_spare())) return false;
  // They and their values take memory, and push work on to other machines. So nothing is known of the job.
  if (!findings.empty() && findings.front().verdict.trouble == Trouble::no_memory && run.has_lingerers()) {
    stop_lingering();
    stop("the tasks that lingered from an earlier attempt left too little memory");
    return true;
  }
  handle(std::move(findings), lost);
  return true;
}

void Job::handle(std::vector<Finding> findings, const std::string& lost) {
  using Step = RestartPolicy::Step;
  Roster& roster = leadership_.roster;
  RestartPolicy::Facts facts = current_->facts(std::move(findings), lost);
  facts.is_narrow_trunk = crew_.wants_narrow_trunk();
  const RestartPolicy::Decision decision = restarts_.decide(facts);
  not_before_ = now() + decision.delay;
  if (decision.doubts_inputs) inputs_->doubt(facts.working);
  roster.sit_out(decision.sits_out, decision.bench);
  for (const std::string& name : decision.examined) roster.examine(name);
  switch (decision.step) {
    case Step::wait:
      return;
    case Step::audit:
      current_->ask_for_audits();
      return set_waiting(decision.reason);
    case Step::fail:
      return fail(decision.reason);
    case Step::ungroup:
      return ungroup(decision.reason);
    case Step::restart_on_more:
      if (record_.checkpoint.attempt != record_.attempts)
        current_->disown_layout();  // keep the checkpoint's order
      break;
    case Step::restart_wide:
      crew_.widen_trunk();
      break;
    case Step::restart_from_commit:
      drop_young_cut(record_);
      current_->drop_pending();
      break;
    case Step::restart_from_root:
      drop_checkpoint(record_);
      break;
    case Step::restart_when_changed:
      retries_after_ = roster.version();
      break;
    case Step::restart:
      if (!lost.empty() || !decision.sits_out.empty()) note_wasted_start();
      break;
  }
  stop(decision.reason);
}

bool Job::may_have_earlier_nodes(const std::string& machine) const {
  const Roster::Entry* const entry = leadership_.roster.find(machine);
  if (entry == nullptr || entry->is_given_up()) return false;
  const auto share = entry->report.shares.find(record_.submission.id);
  if (share == entry->report.shares.end()) return entry->state != "up";
  if (current_ && !current_->order().is_trunk && !share->second.group_pids.empty()) return true;
  // One that has prepared may have its layout on the way.
  return !(share->second.pids.empty() && share->second.domains.empty()) &&
         !(current_ && share->second.token == current_->order().token);
}

// No task may run twice at once, and a machine that this attempt leaves out may be slow to stop.
bool Job::awaits_earlier_nodes() {
  if (!std::exchange(knows_earlier_, true)) {
    for (const auto& [name, entry] : leadership_.roster.entries()) {
      if (!entry.has_had_state || entry.report.shares.contains(record_.submission.id)) earlier_.insert(name);
    }
  }
  std::erase_if(earlier_, [this](const std::string& name) { return !may_have_earlier_nodes(name); });
  if (!earlier_.empty()) waiting_ = "waiting for its earlier nodes on " + *earlier_.begin() + " to stop";
  return !earlier_.empty();
}

void Job::lay_out() {
  const Run& run = current_->run();
  if (std::string awaited = current_->await_prepared(); !awaited.empty())
    return set_waiting(std::move(awaited));
  if (awaits_earlier_nodes()) return;
  Layout layout = run.lay_out(security::random_hex(32));
  if (current_->is_on_trial()) {
    layout = {
        .attempt = layout.attempt, .key = layout.key, .domains = layout.domains, .partners = layout.partners};
  } else if (run.order().restore.attempt > 0 && !layout.is_past_checkpoint() &&
             awaits_checkpoint(!layout.restore.empty())) {
    return;
  }
  if (!layout.restore.empty() && !layout.is_past_checkpoint()) drop_young_cut(record_);
  const double cut_at = layout.origin == Layout::Origin::pending ? pending_.at : record_.checkpoint_at;
  layout.restore.empty() ? history().note_origin(0, 0)
                         : history().note_origin(record_.checkpoints, cut_at, layout.is_past_checkpoint());
  std::size_t lingerers = 0;
  for (const launch::Domain& domain : layout.domains) lingerers += domain.lingerers.size();
  history().note_lingerers(lingerers);
  current_->lay_out(layout, record_);
}

bool Job::check_identities() {
  const Run& run = current_->run();
  if (std::string awaited = current_->await_started(); !awaited.empty()) {
    waiting_ = std::move(awaited);
    return false;
  }
  const Names identities = run.identities();
  const std::string identity = record_.identity.empty() ? prevailing_identity(identities) : record_.identity;
  std::string stranger;
  for (std::size_t position = 0; position < identities.size(); ++position) {
    if (identities[position] == identity) continue;
    placement_.refuse(run.order().machines[position]);
    stranger = fmt::format("{} is refused: its nodes have {} and the job's have {}",
                           run.order().machines[position], words_only_in(identities[position], identity),
                           words_only_in(identity, identities[position]));
  }
  if (!stranger.empty()) {
    if (std::ranges::count(identities, identity) == 0 && record_.checkpoints == 0 &&
        (count_letters(true) == 0 || record_.start_seconds < 0)) {
      if (const std::string code = code_that_differs(identities.front(), identity); !code.empty()) {
        fail(launch::changed_code_error(code));
        return false;
      }
      if (count_letters(true) > 0) {
        fail(launch::other_processors_error);
        return false;
      }
      // The checkpoint came from an earlier cluster, whose machines were of another kind.
      drop_checkpoint(record_);
      record_.identity.clear();
      placement_.forget_refusals();
      stop("the job starts from its root, since " + stranger);
    } else {
      refusal_ = stranger;
      current_->disown_layout();  // keep the checkpoint's order
      stop(stranger);
    }
    return false;
  }
  if (current_->restores()) root_at_.reset();
  if (record_.start_seconds < 0) {
    record_.start_seconds = seconds();
    save();  // the next coordinator must know that the program can start
  }
  bench(placement_.faults().note_start());
  current_->note_started(identity, seconds_between_losses(record_.history, unix_seconds()));
  return true;
}

// The job may yet run out of memory, or get its machines back, so its checkpoint stays until it is overtaken.
bool Job::spares_checkpoint() {
  if (record_.submission.driven && record_.checkpoint.attempt == 0 && current_->is_lone()) {
    // The driver's log has all the calls, and a checkpoint with one copy would make it forget them.
    const std::optional<Demand> asked = demand();
    asked ? give_way(asked->reason + unsaved_work) : current_->abandon_cut(current_->tally().epoch);
    return true;
  }
  if (!current_->is_on_trial()) return false;
  if (current_->tally().tasks >= record_.checkpoint_effort.tasks) {
    current_->end_trial();
    placement_.note_fits();
    return false;
  }
  if (placement_.has_enough(leadership_.roster.fleet())) {
    give_way(stopped_to_grow);
  } else {
    current_->abandon_cut(current_->tally().epoch);
  }
  return true;
}

void Job::settle_checkpoint() {
  // No task is undone twice, in case the job fills the disk itself.
  if (current_->should_regain_histories() && record_.checkpoint_effort.tasks >= record_.undone_tasks) {
    record_.undone_tasks = current_->progress().total().tasks + 1;
    return stop("a disk has room again for histories that it refused, so the job goes back to save them");
  }
  const Order& order = current_->order();
  if (current_->has_failed_cut()) {
    if (current_->note_failed_cut() &&
        placement_.replace_spare(order.machines.front(), order.machines.back(), leadership_.roster.fleet()) &&
        !changes_spare())
      return stop(order.machines.back() + " takes no copy of a checkpoint");
    current_->abandon_cut(current_->tally().failed_epoch);
  }
  if (!current_->has_cut_to_commit() || spares_checkpoint()) return;
  // Beside a young cut, the checkpoint may lie on machines that have left the job.
  Names holders = order.machines;
  if (current_->tally().is_young) {
    const std::set<std::string> own(holders.begin(), holders.end());
    std::ranges::copy_if(checkpointed_on_, std::back_inserter(holders),
                         [&](const std::string& name) { return !own.contains(name); });
  }
  record_holders(holders);
  root_at_.reset();
  if (current_->commit(record_)) {
    restarts_.note_checkpoint();
    bench(placement_.faults().note_progress());
  }
  if (count_tasks() > record_.setback.tasks) record_.setback = {};
  placement_.note_fit(order.machines);
  crew_.note_commit();

  save([this, attempt = order.attempt, checkpoint = record_.checkpoint, young = record_.young.cut] {
    if (!current_ || current_->signal().attempt != attempt) return;
    if (young.attempt == 0) checkpointed_on_ = current_->order().machines;
    current_->note_recorded(checkpoint, young, demand(),
                            seconds_between_losses(record_.history, unix_seconds()));
  });
}

void Job::note_casualties() {
  std::vector<History::Casualty> casualties;
  for (const std::string& name : latest_) {
    if (const Roster::Entry* entry = leadership_.roster.find(name);
        entry != nullptr && entry->given_up_at > 0)
      casualties.push_back(
          {name, entry->heard_before_that, entry->given_up_at, entry->given_up < latest_began_});
  }
  history().note_casualties(std::move(casualties));
}

void Job::close_attempt(const Ending& ending) {
  const std::string& reason = ending.reason;
  history().end(reason, unix_seconds());
  note_casualties();
  if (!reason.empty())
    log_line(fmt::format("job {}: attempt {} stops: {}", record_.submission.id, record_.attempts, reason));
  last_failure_ = waiting_ = reason;
  note_spent(current_->tally());
  // A machine that missed this attempt has tasks that may have run elsewhere since.
  if (current_->is_laid_out()) record_.lingers_from = std::max(record_.lingers_from, record_.attempts);
  if (const auto& asked = current_->demands().reallotment; reason.empty() || (asked && asked->forced))
    stop_lingering();
  // The order that matters is the one in which the checkpoint was made.
  if ((current_->is_laid_out() && !current_->is_on_trial()) || !placement_.has_preference())
    placement_.prefer(current_->order().machines, current_->order().working);
  if (!std::exchange(record_.segments, {}).empty()) leadership_.abandon_segments(current_->order().token);
  // With no checkpoint, the catalog does not know which nodes may load a cut.
  pending_ = record_.checkpoint.attempt != 0 ? current_->pending() : PendingCut();
  current_.reset();
  result_.reset();
  delivery_.reset();
  mover_.reset();
  sheltered_version_ = 0;
  shelters_at_ = now() + tick_period;  // the next attempt usually begins first
  Order idle = idle_order();
  idle.gave_way = ending.kind == Ending::Kind::gives_way;
  idle.stopped_because = reason.substr(0, reason.find('\n'));
  publish(order_prefix, idle);
  publish(layout_prefix, nullptr);
  crew_version_ = 0;
  review_crew();
  if (!reason.empty()) save();  // a job that ends saves by itself
  leadership_.wake();
}

}  // namespace troth::keeper
