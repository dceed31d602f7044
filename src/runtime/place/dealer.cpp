#include "runtime/place/dealer.hpp"

#include <cmath>

#include "runtime/domain/names.hpp"
#include "runtime/place/move_cost.hpp"
#include "runtime/place/place_rules.hpp"

namespace troth::runtime {
namespace {

using Rules = PlaceRules;

// It will wait, although it has no input.
bool converses(Task& task) {
  return task_kinds()[task.spec.kind].coroutine &&
         std::ranges::count(task.arguments->handles(), Role::future, &Handle::role) != 0;
}

bool may_be_dealt(const TaskSpec& spec) {
  return spec.team.is_whole() && (spec.flags & (TaskSpec::unsure | TaskSpec::group)) == 0;
}

// All workers read a kind's record, so a recursion must not write it.
void update(std::atomic<std::uint32_t>& figure, std::uint64_t value) {
  value = std::min<std::uint64_t>(value, UINT32_MAX);
  if (figure.load(relaxed) != value) figure.store(static_cast<std::uint32_t>(value), relaxed);
}

}  // namespace

// The trail as this segment sees it.
Trail Dealer::visit(Cell& cell) const {
  Trail trail = Trail::of(domain_, cell);
  if (trail.segment == segment_) return trail;
  trail.segment = segment_;
  trail.is_made_there = trail.is_continued = trail.readers = 0;
  trail.uses += trail.uses < Trail::most_uses ? 1 : 0;
  return trail;
}

std::uint32_t Dealer::bytes_of(const Cell& cell, Trail trail) const {
  const std::uint32_t known = cell.value_bytes.load(relaxed);
  return known != 0 || trail.position == 0 ? known
                                           : domain_.kinds[makers_[trail.maker]].output_bytes.load(relaxed);
}

std::optional<DomainIndex> Dealer::place(Task& child, std::uint64_t work) {
  if (!std::exchange(loop_.is_open, true))
    segment_ = 1 + child_name(child.spec.name, segment_) % (Trail::segments - 1);
  made_ = Trail{};
  if (child.arguments->handle_count > Rules::most_handles) return std::nullopt;
  if (work < KindRecord::slight_nanoseconds && !converses(child)) return place_slight(child);

  ++loop_.position;
  if (!domain_.kinds[child.spec.kind].spawns.load(relaxed)) loop_.work += work;
  Inputs inputs = read_inputs(child);
  Trail& chain = inputs.trail;
  const std::uint32_t last_row = inputs.distance == UINT32_MAX ? count_in_row(child.spec.kind) : 0;
  if (loop_.position == 1 && last_row == 0) loop_.base = deal_whole(child, inputs);
  made_->uses = std::min<std::uint32_t>(chain.uses + 1, Trail::most_uses);

  // A lone task whose input is here would only add a trip by following it.
  const bool is_moved = loop_.base && loop_.rows.front().count < Rules::shortest_loop;
  const bool follows = chain.is_settled != 0 && (chain.is_made_there != 0 ||
                                                 (!is_moved && (last_row != 0 || !inputs.chain->is_set())));
  std::optional<DomainIndex> taker = follows ? chain.place() : deal(child, inputs, last_row);
  if (taker && domain_.peer_loads.share(*taker).rests()) taker = next_taker(child.spec, 0, 1);
  if (taker) {
    made_->is_settled = chain.is_settled = 1;
    chain.machine = *taker;
  }
  chain.is_continued = 1;
  if (inputs.chain != nullptr) chain.leave_in(domain_, *inputs.chain);
  return taker ? taker : loop_.base;
}

// Of the chains that it could continue it takes the heaviest, then the longest, and then the first.
Dealer::Inputs Dealer::read_inputs(Task& child) const {
  Inputs inputs{.is_awaited = converses(child)};
  std::uint64_t best = 0;
  for (const Handle& handle : child.arguments->handles()) {
    if (handle.cell == nullptr || (handle.role != Role::input && handle.role != Role::future)) continue;
    Cell& cell = *handle.cell;
    Trail trail = visit(cell);
    const std::uint64_t bytes = bytes_of(cell, trail);
    (trail.readers != 0 ? inputs.shared_bytes : inputs.own_bytes) +=
        bytes / std::max<std::uint64_t>(trail.uses, 1);
    trail.readers += trail.readers < Trail::most_readers ? 1 : 0;
    trail.leave_in(domain_, cell);
    if (handle.role != Role::input) continue;
    inputs.is_awaited = inputs.is_awaited || trail.is_made_there != 0 || (!cell.away && !cell.is_set());
    if (trail.is_made_there != 0) inputs.distance = std::min(inputs.distance, distance_to(trail));
    const std::uint64_t weight = std::bit_width(bytes / Rules::message_bytes) / 3;
    const std::uint64_t merit = 1 + (weight << 16 | (trail.is_slight != 0 ? 0 : 1 << 8) |
                                     (trail.is_made_there != 0 ? trail.uses : 0));
    if (trail.is_continued != 0 || merit <= best) continue;
    best = merit;
    inputs.chain = &cell;
    inputs.trail = trail;
  }
  return inputs;
}

// It is not worth a message, so it goes only where all of its inputs will be. A sum over many machines then
// crosses once, and not at each level.
std::optional<DomainIndex> Dealer::place_slight(Task& child) {
  made_->is_slight = 1;
  std::optional<DomainIndex> taker;
  bool saves = false;
  const std::uint32_t usual_bytes = domain_.kinds[child.spec.kind].input_bytes.load(relaxed);
  for (const Waiter& input : child.waiters()) {
    Cell& cell = *input.cell;
    Trail trail = visit(cell);
    made_->uses = std::max(made_->uses, trail.uses);
    if (cell.is_set() && trail.is_made_there == 0 && cell.value_bytes.load(relaxed) < Rules::message_bytes)
      continue;
    const bool has_place = trail.is_settled != 0 || (trail.is_made_there != 0 && loop_.base);
    if (!has_place || (cell.away && cell.is_set()) || taker.value_or(trail.place()) != trail.place())
      return std::nullopt;
    taker = trail.place();
    saves = saves || usual_bytes > Rules::message_bytes ||
            (trail.is_made_there != 0 && trail.readers < Trail::most_readers);
    trail.readers += trail.readers < Trail::most_readers ? 1 : 0;
    trail.leave_in(domain_, cell);
  }
  made_->is_settled = saves && taker != loop_.base ? 1 : 0;
  return saves ? taker : std::nullopt;
}

// Returns the length of the last such row, or 0 if that was no loop.
std::uint32_t Dealer::count_in_row(std::uint32_t kind) {
  const auto row =
      std::ranges::find_if(loop_.rows, [&](Row each) { return each.kind == kind || each.count == 0; });
  if (row == loop_.rows.end()) return 0;
  *row = {kind, row->count + 1};
  return domain_.kinds[kind].last_row.load(relaxed);
}

// A segment that began narrow last time, and had much work, goes to the next machine as a whole.
std::optional<DomainIndex> Dealer::deal_whole(Task& first, const Inputs& inputs) {
  const Duration work(domain_.kinds[first.spec.kind].last_work.load(relaxed));
  const auto is_ready = [](const Waiter& input) { return input.cell->is_set(); };
  if (work == Duration{} || !may_be_dealt(first.spec) || std::ranges::all_of(first.waiters(), is_ready))
    return std::nullopt;
  await_timing(first.spec.kind, false);
  const Duration move = delay_of_move(domain_, inputs.own_bytes + inputs.shared_bytes);
  return work >= Rules::moves_for_whole * move ? next_taker(first.spec, 0, 1) : std::nullopt;
}

std::optional<DomainIndex> Dealer::deal(Task& child, const Inputs& inputs, std::uint32_t last_row) {
  const TaskSpec& spec = child.spec;
  const bool is_due = last_row != 0 || (inputs.is_awaited && loop_.position > Rules::shortest_loop);
  if (!is_due || !may_be_dealt(spec)) return std::nullopt;

  PeerLoads& loads = domain_.peer_loads;
  await_timing(spec.kind, false);
  const KindRecord& kind = domain_.kinds[spec.kind];
  const std::uint64_t work = work_of(child);
  const std::uint64_t before =
      inputs.distance != UINT32_MAX ? inputs.distance : std::max(last_row, loop_.position);
  const Duration slack(before * work / domain_.scheduler.workers());
  // Those that share an input all wait for the whole of it.
  if (work < KindRecord::slight_nanoseconds || slack < delay_of_move(domain_, 2 * inputs.shared_bytes))
    return std::nullopt;
  std::uint64_t bytes =
      child.arguments->total_bytes + inputs.own_bytes + kind.output_bytes.load(relaxed) / made_->uses;
  if (inputs.trail.is_made_there != 0 && bytes_of(*inputs.chain, inputs.trail) == 0) {
    await_timing(makers_[inputs.trail.maker], true);
    bytes += bytes_of(*inputs.chain, inputs.trail) / made_->uses;
  }
  if (Duration(work) < work_worth_moving(child, Duration(loads.nanoseconds_to_move(bytes))))
    return std::nullopt;
  if (!inputs.is_awaited && loop_.dealt_at == 0 && !PeerLoads::spend(loads.splits)) return std::nullopt;

  const bool is_in_segment = inputs.trail.is_made_there != 0;
  const std::uint32_t width = is_in_segment ? distance_to(inputs.trail) : last_row;
  if (loop_.dealt_at == 0 && width != 0) taker_.reset();  // so that each round begins alike
  const std::uint32_t step = loop_.position - std::exchange(loop_.dealt_at, loop_.position);
  return next_taker(spec, width, is_in_segment ? step : 1);
}

// Coroutines that converse must gain from a move in each of their steps.
std::uint64_t Dealer::work_of(Task& child) const {
  const KindRecord& kind = domain_.kinds[child.spec.kind];
  if (const std::uint32_t steps = kind.steps.load(relaxed); steps != 0 && converses(child))
    return Rules::awaits_a_round * kind.steps_nanoseconds.load(relaxed) / steps;
  const std::uint64_t own = kind.nanoseconds.load(relaxed);
  return own != 0 ? std::max(own, kind.family_at(child.spec.depth)) : Rules::timing_nanoseconds;
}

// A loop can spawn its whole graph before one task has ended, so it waits once for each function. It waits
// longer while that costs little, as the other workers are busy, or if only a thief can run the function.
void Dealer::await_timing(std::uint32_t number, bool is_patient) const {
  KindRecord& kind = domain_.kinds[number];
  const auto round_trip = [&] { return domain_.peer_loads.round_trip_nanoseconds.load(relaxed); };
  // A coroutine's first segments are not like the rest.
  const auto is_timed = [&] {
    return round_trip() != 0 && kind.nanoseconds.load(relaxed) != 0 && !task_kinds()[number].coroutine;
  };
  if (is_timed()) return;
  const Duration patience(std::max(Rules::timing_nanoseconds, round_trip()));
  Instant began{};
  if (const Instant now = domain_.clock.now();
      kind.awaited_since.compare_exchange_strong(began, now, relaxed))
    began = now;
  const Scheduler& scheduler = domain_.scheduler;
  while (!is_timed()) {
    const bool waits_long = kind.nanoseconds.load(relaxed) == 0 && (is_patient || scheduler.workers() == 1) &&
                            scheduler.idle_workers() == 0;
    if (domain_.clock.now() >= began + (waits_long ? Rules::most_patience : 1) * patience) return;
    thread_.dealt_due.store(began);  // so the other workers start every coroutine
    domain_.clock.sleep(patience / Rules::most_patience);
  }
}

// `width` is the number of spawns in which the chains come round again, or 0 if that is unknown. This one is
// `step` of those after the last.
std::optional<DomainIndex> Dealer::next_taker(const TaskSpec& spec, std::uint32_t width, std::uint32_t step) {
  const Topology& topology = domain_.attempt.topology;
  const PeerLoads& loads = domain_.peer_loads;
  const auto workers_of = [&](DomainIndex machine) {
    return loads.share(machine).rests() ? 0 : topology.shape(machine).nodes * topology.shape(machine).workers;
  };
  const double workers = domain_.scheduler.workers();
  const double blind_share = std::min(1.0, workers / Rules::shortest_blind_run);
  if (!taker_) {
    taker_ = width != 0 ? domain_.index : spec.name % topology.domains();
    room_ = workers_of(*taker_);
    step = 1;
  }
  const double all = workers * (topology.domains() - loads.resting.load(relaxed));
  const double laps = std::ceil(width * blind_share / (all * Rules::longest_run));
  const double share = width != 0 ? std::min(1.0, step * all * laps / width) : blind_share;
  room_ = std::min<double>(room_, workers_of(*taker_));  // it may have begun to rest
  while (room_ < share / 2) {
    taker_ = (*taker_ + 1) % topology.domains();
    room_ += workers_of(*taker_);
  }
  room_ -= share;
  return loads.standing(*taker_).short_of_memory != 0 || loads.share(*taker_).is_dropped() ? std::nullopt
                                                                                           : taker_;
}

// A task that is given a promise is taken to set it.
void Dealer::leave_trails(Task& child, Cell& result) {
  Trail trail = *std::exchange(made_, std::nullopt);
  trail.segment = segment_;
  trail.is_made_there = 1;
  trail.position = loop_.position % Trail::positions;
  trail.machine = child.start_domain % PeerLoads::most_domains;
  trail.is_settled |= result.away && child.start_domain != loop_.base ? 1 : 0;
  trail.maker = child.spec.kind % makers_.size();
  makers_[trail.maker] = child.spec.kind;
  trail.leave_in(domain_, result);
  for (const Handle& handle : child.arguments->handles()) {
    if (handle.role == Role::promise && handle.cell != nullptr) trail.leave_in(domain_, *handle.cell);
  }
}

void Dealer::close() {
  for (const Row row : loop_.rows) {
    if (row.count != 0)
      update(domain_.kinds[row.kind].last_row, row.count < Rules::shortest_loop ? 0 : row.count);
  }
  if (const Row first = loop_.rows.front(); first.count != 0)
    update(domain_.kinds[first.kind].last_work, loop_.position < Rules::shortest_loop ? 0 : loop_.work);
  loop_ = {};
}

}  // namespace troth::runtime
