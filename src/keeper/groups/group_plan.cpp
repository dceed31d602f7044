#include "keeper/groups/group_plan.hpp"

#include <algorithm>

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr Duration census_time = 3s;
constexpr unsigned commits_to_keep_result = 3;
// Starting a group's nodes takes about a tenth of a second.
constexpr double least_batch_seconds = 4;
// A group costs the dispatcher about this much of a core, whatever its size.
constexpr double dispatch_seconds = 0.004;
constexpr double dispatching_share = 0.25;
constexpr std::size_t largest_batch = 256;

}  // namespace

GroupPlan::GroupPlan(std::string identity, std::function<std::string()> draw, bool may_inherit, Instant now)
    : identity_(std::move(identity)),
      draw_(std::move(draw)),
      may_inherit_(may_inherit),
      census_until_(now + (may_inherit ? census_time : census_time / 6)) {}

void GroupPlan::want(const std::vector<Request>& requests) {
  if (std::exchange(wants_are_stale_, false)) wanted_.clear();
  // Teams may overlap, and groups cannot.
  double shares = 0;
  for (const Request& request : requests) shares += request.share;
  std::map<std::string, std::uint32_t> twins;
  for (Request request : requests) {
    if (request.bundle.tasks.hash.empty()) {
      own_serials_.push_back(request.serial);
      continue;
    }
    request.share /= std::max(shares, 1.0);
    std::uint32_t& twin = twins[request.bundle.key()];
    do {
      request.bundle.twin = twin++;
    } while (!wanted_.try_emplace(request.bundle.key(), ++last_turn_, request).second);
  }
  knows_wants_ = true;
  is_sorted_out_ = false;
}

void GroupPlan::end_trunk_attempt() {
  wants_are_stale_ = true;
  own_serials_.clear();
  for (auto& [key, entry] : wanted_) entry.second.serial = 0;
  for (auto& [id, group] : groups_) group.commits_left = commits_to_keep_result;
}

void GroupPlan::note_trunk_commit() {
  if (wants_are_stale_ || !knows_wants_) return;
  Names spent;
  for (auto& [id, group] : groups_) {
    if (group.stage == Stage::done && count_wanted(group.order.bundles) == 0 && group.commits_left-- <= 1)
      spent.push_back(id);
  }
  for (const std::string& id : spent) drop(id);
}

void GroupPlan::set_crew(const Crew& crew) {
  auto before = std::exchange(hands_, {});
  for (const auto& [name, boot] : crew.boots) {
    Hand& hand = hands_[name];
    if (const auto old = before.find(name); old != before.end() && old->second.boot == boot)
      hand = std::move(old->second);
    hand.boot = boot;
    hand.leaving = crew.leaving.contains(name) ? std::optional(crew.leaving.at(name)) : std::nullopt;
  }
}

void GroupPlan::hear(const std::string& machine, HandReport report, Instant now) {
  Hand& hand = hands_.at(machine);
  for (const GroupOrder& order : std::exchange(report.orders, {})) adopt(machine, order, now);
  hand.heard = true;
  hand.heard_at = now;
  hand.report = std::move(report);
  hand.peak_bytes = std::max(hand.peak_bytes, hand.report.tally.peak_bytes);
}

void GroupPlan::lose(const std::string& machine) {
  Hand& hand = hands_.at(machine);
  hand.heard = false;
  hand.was_lost = true;
}

bool GroupPlan::is_heard(const std::string& machine) const {
  const auto hand = hands_.find(machine);
  return hand != hands_.end() && hand->second.heard;
}

std::size_t GroupPlan::count_wanted(const std::vector<Bundle>& bundles) const {
  return static_cast<std::size_t>(std::ranges::count_if(
      bundles, [this](const Bundle& bundle) { return wanted_.contains(bundle.key()); }));
}

// An earlier dispatcher's group goes on as if this one had ordered it. Its machines may have had different
// versions of the order.
void GroupPlan::adopt(const std::string& machine, const GroupOrder& order, Instant now) {
  if (order.identity != identity_ || order.bundles.empty()) return;
  const auto is_queued = [this](const Bundle& bundle) {
    return std::ranges::count(queue_, bundle.key()) > 0;
  };
  // A holder that has returned must be told to keep what it has.
  if (is_in_charge_ && groups_.contains(order.id)) return publish(groups_.at(order.id));
  if (is_in_charge_ && !std::ranges::all_of(order.bundles, is_queued)) return;
  const auto age = [](const GroupOrder& each) {
    // One from a disk has no token.
    return std::tuple(each.is_finished, each.signal.attempt, !each.token.empty(), each.machines.empty(),
                      each.signal.finishing, each.signal.committed, each.signal.abandoned_epoch,
                      each.signal.started, !each.layout.is_null());
  };
  Group& group = groups_[order.id];
  if (group.order.id.empty() || age(order) > age(group.order)) {
    const Checkpoint& committed = order.signal.committed;
    group = {.order = order,
             .stage = order.machines.empty() ? Stage::waiting : Stage::running,
             .told = std::move(group.told),
             .began = now,
             .attempt_began = now,
             .cuts = Cuts(now, std::max(order.signal.abandoned_epoch,
                                        committed.token == order.token ? committed.epoch : -1)),
             .is_adopted = true};
  }
  if (std::ranges::count(order.machines, machine) > 0 && !order.is_finished)
    hands_.at(machine).runs = order.id;
  publish(group);
  is_sorted_out_ = false;
}

// Drops the groups that the trunk has no use for, and queues what no group has.
void GroupPlan::sort_out() {
  is_sorted_out_ = true;
  Names useless;
  std::set<std::string> taken;
  for (const auto& [key, each] : handed_back_) taken.insert(key);
  for (const Stage stage : {Stage::done, Stage::fetching, Stage::running, Stage::waiting}) {
    for (const auto& [id, group] : groups_) {
      if (group.stage != stage) continue;
      const std::vector<Bundle>& bundles = group.order.bundles;
      const std::size_t wanted = count_wanted(bundles);
      const auto is_taken = [&](const Bundle& bundle) { return taken.contains(bundle.key()); };
      // The trunk may yet go back to before it had a result.
      if (wanted == 0 && stage >= Stage::fetching) continue;
      if (wanted < bundles.size() || std::ranges::any_of(bundles, is_taken)) {
        useless.push_back(id);
      } else {
        for (const Bundle& bundle : bundles) taken.insert(bundle.key());
      }
    }
  }
  for (const std::string& id : useless) drop(id);
  std::map<std::uint64_t, std::string> by_turn;
  for (const auto& [key, entry] : wanted_) {
    if (!taken.contains(key)) by_turn[entry.first] = key;
  }
  queue_.clear();
  for (auto& [turn, key] : by_turn) queue_.push_back(std::move(key));
}

void GroupPlan::advance(Instant now) {
  staying_.clear();
  reported_tokens_.clear();
  bool all_heard = true;
  for (const auto& [name, hand] : hands_) {
    if (hand.heard && !hand.leaving) staying_.push_back(name);
    if (hand.heard && !hand.report.share.token.empty()) reported_tokens_.insert(hand.report.share.token);
    all_heard = all_heard && hand.heard;
  }
  spans_domains_ = std::ranges::any_of(staying_, [this](const std::string& name) {
    return hands_.at(name).report.failure_domain != hands_.at(staying_.front()).report.failure_domain;
  });
  if (all_heard && !hands_.empty()) census_until_ = std::min(census_until_, now);
  if (now < census_until_ || !knows_wants_ || !failure_.empty()) return;
  const auto may_run_any = [](const auto& each) { return !each.second.heard && !each.second.was_lost; };
  if (!is_in_charge_ && may_inherit_ && std::ranges::any_of(hands_, may_run_any)) return;
  if (!std::exchange(is_in_charge_, true)) past_.groups.dispatcher = draw_();
  for (auto& [id, group] : groups_) {
    if (group.stage == Stage::running) drive(group, now);
  }
  if (!is_sorted_out_) sort_out();
  assign(now);
}

std::size_t GroupPlan::width_of(const Bundle& bundle) const {
  const double machines = wanted_.at(bundle.key()).second.share * static_cast<double>(hands_.size());
  return std::max<std::size_t>(1, static_cast<std::size_t>(machines + 0.01));
}

// Enough to fill the machine's cores, to pay for the start and to spare the dispatcher. They get fewer as the
// queue runs out, but not so few that the whole crew waits for its next.
std::size_t GroupPlan::batch_size(const Hand& hand, std::size_t width) const {
  const double a_second = usual_.seconds > 0 ? usual_.bundles / usual_.seconds : 0;
  const double round_seconds =
      dispatch_seconds * static_cast<double>(hands_.size()) / static_cast<double>(width);
  const double for_time = a_second * std::max(least_batch_seconds, round_seconds / dispatching_share);
  const double enough = std::clamp<double>(std::max<double>(for_time, hand.report.workers), 1, largest_batch);
  const std::size_t fair = (queue_.size() * width + hands_.size() - 1) / hands_.size();
  return static_cast<std::size_t>(
      std::min(std::max(static_cast<double>(fair), a_second * round_seconds / 2), enough));
}

GroupPlan::Group& GroupPlan::add_group(std::vector<Bundle> bundles, Instant now) {
  const std::string id = draw_();
  return groups_[id] = {.order = {.id = id, .bundles = std::move(bundles), .identity = identity_},
                        .began = now};
}

Names GroupPlan::find_idle(Instant now) {
  Names idle;
  for (auto& [name, hand] : hands_) {
    const auto group = groups_.find(hand.runs);
    // An order that it brought along may have been out of date.
    if (group == groups_.end() || group->second.stage != Stage::running ||
        std::ranges::count(group->second.order.machines, name) == 0)
      hand.runs.clear();
    if (hand.runs.empty() && hand.heard && !hand.leaving && !hand.refused && !hand.bench.holds(now))
      idle.push_back(name);
  }
  const std::set<std::string> shunned = stuck_.shunned(now);
  const auto is_better = [&](const std::string& name) {
    return !shunned.contains(name) && !hands_.at(name).refused;
  };
  if (std::ranges::any_of(staying_, is_better))
    std::erase_if(idle, [&](const std::string& name) { return shunned.contains(name); });
  return idle;
}

bool GroupPlan::is_being_stopped(const Group& group) const {
  return group.stage == Stage::waiting && reported_tokens_.contains(group.order.token);
}

bool GroupPlan::may_start(const Group& group, Instant now) const {
  return group.stage == Stage::waiting && !is_being_stopped(group) && now >= group.not_before;
}

void GroupPlan::assign(Instant now) {
  Names idle = find_idle(now);
  judge_speeds(now);
  std::ranges::stable_sort(idle, std::greater(), [this](const auto& name) { return hands_.at(name).speed; });
  complete_moves(idle, now);
  // One that is still being stopped may want its machines again.
  for (const auto& [id, group] : groups_) {
    if (!is_being_stopped(group)) continue;
    for (const std::string& name : group.last_machines) std::erase(idle, name);
  }
  const Names passed_over = pass_over_slow(idle, now);
  for (auto& [id, group] : groups_) {
    if (!idle.empty() && may_start(group, now) && group.bound_for.empty())
      start(group, idle, width_of(group.order.bundles.front()), now);
  }
  // The queue may have the very tasks of a group that was dropped, even under another key.
  std::erase_if(dropped_tokens_,
                [this](const std::string& token) { return !reported_tokens_.contains(token); });
  while (!queue_.empty() && !idle.empty() && dropped_tokens_.empty()) {
    const auto next = [this] { return wanted_.at(queue_.front()).second.bundle; };
    const std::size_t width = width_of(next());
    const auto is_busy = [this](const std::string& name) { return !hands_.at(name).runs.empty(); };
    if (2 * idle.size() < width && std::ranges::any_of(staying_, is_busy)) return offer_to_grow(0, now);
    std::vector<Bundle> bundles;
    for (const std::size_t size = batch_size(hands_.at(idle.front()), width);
         bundles.size() < size && !queue_.empty() && width_of(next()) == width; queue_.pop_front())
      bundles.push_back(next());
    start(add_group(std::move(bundles), now), idle, width, now);
  }
  idle.insert(idle.end(), passed_over.begin(), passed_over.end());
  if (queue_.empty()) relieve_starved(now);
  move_laggards(idle, now);
  offer_to_grow(queue_.empty() ? idle.size() : 0, now);
}

void GroupPlan::drop(const std::string& id) {
  Group& group = groups_.at(id);
  if (group.stage == Stage::running) stop(group);
  if (is_being_stopped(group)) dropped_tokens_.insert(group.order.token);
  if (count_wanted(group.order.bundles) != 0) {
    is_sorted_out_ = false;
    past_.groups.tasks_rerun += group.tasks();
  }
  group.order.machines = group.order.partners = group.order.holders = {};
  publish(group);
  groups_.erase(id);
}

void GroupPlan::note_fetched(const std::string& id, bool fetched, Instant now) {
  const auto found = groups_.find(id);
  if (found == groups_.end() || found->second.stage != Stage::fetching) return;
  Group& group = found->second;
  if (fetched) {
    group.stage = Stage::done;
    group.uncounted = count_wanted(group.order.bundles);
    group.commits_left = commits_to_keep_result;
    unfetched_in_a_row_ = 0;
    group.order.is_fetched = true;
    return publish(group);
  }
  if (const auto hand = hands_.find(group.order.machines.front()); hand != hands_.end())
    hand->second.bench.strike(now, 1s);
  if (++unfetched_in_a_row_ > most_mishaps + hands_.size())
    failure_ = "the groups' results cannot be fetched";
  drop(id);
}

bool GroupPlan::can_answer_with(const Group& group) const {
  const std::vector<Bundle>& bundles = group.order.bundles;
  return !wants_are_stale_ && group.stage == Stage::done && count_wanted(bundles) == bundles.size();
}

std::vector<GroupPlan::Answer> GroupPlan::take_answers() {
  std::vector<Answer> answers;
  for (auto& [id, group] : groups_) {
    if (!can_answer_with(group)) continue;
    past_.groups.done += std::exchange(group.uncounted, 0);
    Answer& answer = answers.emplace_back(Answer{.result = group.order.result});
    for (const Bundle& bundle : group.order.bundles)
      answer.serials.push_back(wanted_.extract(bundle.key()).mapped().second.serial);
    group.commits_left = commits_to_keep_result;
    if (!std::exchange(group.order.is_given, true)) publish(group);
  }
  return answers;
}

std::map<std::uint64_t, std::string> GroupPlan::take_handed_back() {
  std::map<std::uint64_t, std::string> requests;
  for (const auto& [key, each] : handed_back_) {
    if (wants_are_stale_ || reported_tokens_.contains(each.token)) continue;
    if (const auto wanted = wanted_.extract(key)) requests[wanted.mapped().second.serial] = each.why;
  }
  if (!own_serials_.empty() && is_sorted_out_ && !runs_unwanted_groups()) {
    for (const std::uint64_t serial : std::exchange(own_serials_, {}))
      requests[serial] = "the trunk has been restored, and these tasks form no group there";
  }
  return requests;
}

bool GroupPlan::runs_unwanted_groups() const {
  std::set<std::string> tokens = reported_tokens_;
  for (const auto& [id, group] : groups_) tokens.erase(group.order.token);
  return !tokens.empty();
}

std::map<std::string, std::vector<GroupOrder>> GroupPlan::take_orders() {
  std::map<std::string, std::vector<GroupOrder>> all;
  if (!is_in_charge_) return all;
  for (const std::string& name : std::exchange(untold_, {})) {
    if (is_heard(name)) all[name] = orders_for(name);
  }
  return all;
}

std::vector<GroupOrder> GroupPlan::orders_for(const std::string& machine) const {
  std::vector<GroupOrder> orders;
  for (const std::string& id : hands_.at(machine).orders) orders.push_back(groups_.at(id).order);
  return orders;
}

Tally GroupPlan::tally() const {
  Tally total = past_;
  GroupTally& groups = total.groups;
  for (const auto& [id, group] : groups_) {
    if (wanted_.contains(group.order.bundles.front().key())) groups.tasks += group.tasks();
    if (can_answer_with(group)) ++groups.withheld;
    if (group.is_recovering) ++groups.recovering;
    if (group.stage != Stage::done && leave_of(group)) ++groups.vacating;
    if (group.stage != Stage::running) continue;
    const Tally& own = group.tally;
    merge(total, {.task_rate = own.task_rate,
                  .waiting = own.waiting,
                  .ready = own.ready,
                  .memory_bytes = own.memory_bytes,
                  .cpu_seconds = own.cpu_seconds,
                  .fraction = own.fraction,
                  .parts = own.parts,
                  .note = own.note});
    total.stillness.include(
        {.any_stirs = own.stillness.any_stirs, .any_long_at_work = own.stillness.any_long_at_work});
    ++groups.running;
    groups.ready += own.ready;
    groups.memory_bytes += own.memory_bytes;
    groups.longest_task_seconds = std::max(groups.longest_task_seconds, own.longest_task_seconds);
  }
  for (const auto& [name, hand] : hands_) total.peak_bytes += hand.peak_bytes;
  groups.out = wanted_.size();
  groups.are_all_given = is_in_charge_ && !wants_are_stale_ && wanted_.empty();
  if (groups.running == 0 && groups.recovering > 0)
    total.note = "its groups wait for a machine that can run them; last " + groups.last_trouble;
  return total;
}

std::optional<std::set<Checkpoint>> GroupPlan::checkpoints_in_use() const {
  if (!is_in_charge_) return std::nullopt;
  std::set<Checkpoint> checkpoints;
  for (const auto& [id, group] : groups_) {
    if (group.stage < Stage::fetching) checkpoints.insert(group.order.signal.committed);
  }
  return checkpoints;
}

std::set<std::string> GroupPlan::hashes_in_use() const {
  std::set<std::string> hashes;
  for (const auto& [key, entry] : wanted_)
    hashes.insert({entry.second.bundle.tasks.hash, entry.second.bundle.values.hash});
  for (const auto& [id, group] : groups_) hashes.insert(group.order.result.hash);
  return hashes;
}

}  // namespace troth::keeper
