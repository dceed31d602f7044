#include "runtime/place/placer.hpp"

#include <bit>

#include "runtime/domain/names.hpp"
#include "runtime/place/move_cost.hpp"

namespace troth::runtime {
namespace {

constexpr std::uint16_t most_samples = 500;
// For a task's own cost to the runtime, and so that no estimate is 0.
constexpr std::uint64_t overhead_nanoseconds = 100;
// A message costs about as much as this many bytes.
constexpr std::size_t message_bytes = 4096;
constexpr std::uint32_t longest_rank = 62;  // bits
// Inputs are heavy if moving them takes over one part in this many of the task's work.
constexpr std::uint64_t heavy_share = 16;
constexpr int most_declines = 128;
constexpr std::uint8_t deepest = KindRecord::depths - 1;

// A slight task has priority 0, and keeps its rank for its children in the words of its place, if it has
// none.
std::int64_t rank_of(const TaskSpec& spec) {
  if (spec.priority != 0 || spec.place.by != place::rule::anywhere) return spec.priority;
  return static_cast<std::int64_t>(std::uint64_t{spec.place.first} << 32 | spec.place.second);
}

void set_rank(TaskSpec& spec, std::int64_t rank, bool slight) {
  spec.priority = slight ? 0 : rank;
  if (spec.place.by != place::rule::anywhere) return;
  spec.place.first = static_cast<std::uint32_t>(rank >> 32);
  spec.place.second = static_cast<std::uint32_t>(rank);
}

// All workers read a mean, so it is written only when it changes much.
void blend(std::atomic<std::uint32_t>& mean, std::uint64_t sample) {
  const std::uint64_t before = mean.load(relaxed);
  const std::uint64_t after =
      std::min<std::uint64_t>(before == 0 ? sample : (7 * before + sample) / 8, UINT32_MAX);
  if (after > before + before / 32 || after < before - before / 32)
    mean.store(static_cast<std::uint32_t>(after), relaxed);
}

}  // namespace

void Placer::choose(Task& parent, Task& child, const hints* wishes) {
  PeerLoads& peer_loads = domain_.peer_loads;
  TaskSpec& spec = child.spec;
  const std::uint64_t family = expect(parent, spec);
  if ((wishes != nullptr && wishes->priority) || spec.has_given_priority()) {
    spec.rank_bits = 0;
    peer_loads.note_priority();
  } else if (gives_ranks()) {
    if (wishes == nullptr || !wishes->droppable)
      rank(parent.spec, spec, family < KindRecord::slight_nanoseconds, segment_.ranked);
  } else if (std::exchange(spec.rank_bits, 0) != 0) {
    spec.priority = 0;
  }
  if (!gives_ranks()) spec.flags |= TaskSpec::unranked;

  if ((spec.flags & TaskSpec::pinned) != 0 || is_for_root_domain(domain_, spec)) return;
  const DomainIndex start = (spec.flags & TaskSpec::routed) != 0
                                ? taker_of(spec.team, spec.place, child.start_domain, true)
                                : start_of_unplaced(child, family);
  if (start != child.start_domain) child.node = any_node;  // its number was one of the other domain's
  child.start_domain = static_cast<std::uint16_t>(start);
}

[[gnu::always_inline]] inline DomainIndex Placer::start_of_unplaced(Task& child, std::uint64_t family) {
  PeerLoads& loads = domain_.peer_loads;
  const TaskSpec& spec = child.spec;
  const KindRecord& kind = domain_.kinds[spec.kind];
  const bool spawns = kind.spawns.load(relaxed);
  const bool is_slight = family < KindRecord::slight_nanoseconds;
  const bool may_split =
      !is_slight && spec.team.is_whole() && (spec.flags & (TaskSpec::unsure | TaskSpec::group)) == 0;
  const std::optional<Splitter::Turn> turn = may_split ? splitter_.turn_of(child) : std::nullopt;

  // Work that follows light inputs drifts onto a few machines.
  const bool follows =
      turn ? heavy_share * loads.nanoseconds_to_move(std::uint64_t{kind.input_bytes.load(relaxed)} *
                                                     child.input_count) >
                 family
           : !spawns || is_slight;
  if (follows && std::ranges::any_of(child.waiters(), [](const Waiter& input) { return input.cell->away; })) {
    if (const DomainIndex there = nearest_inputs(child); there != domain_.index) return there;
  }
  if (turn) return pays_to_split(child, family, *turn) ? turn->taker : domain_.index;
  const bool spreads = spawns && family >= loads.grain_nanoseconds.load(relaxed) &&
                       std::exchange(segment_.kept_large, true) && 4 * input_nanoseconds(child, 0) < family &&
                       PeerLoads::spend(loads.moves);
  return spreads ? scatter(spec) : domain_.index;
}

// Gives the child its depth, and returns the work of its family, which it adds to the parent's.
[[gnu::always_inline]] inline std::uint64_t Placer::expect(Task& parent, TaskSpec& child) {
  // A loop of tail calls ends up at the last depth, where nothing is learnt. What it spawns starts afresh.
  if (child.depth < deepest) {
    ++child.depth;
  } else if (child.kind != parent.spec.kind) {
    child.depth = deepest / 2;
  }
  const KindRecord& kind = domain_.kinds[child.kind];
  const std::uint64_t own = kind.nanoseconds.load(relaxed);
  const std::uint64_t learnt = kind.family_at(child.depth);
  // A family that is new here stays, but a few of them make their parent's large.
  const std::uint64_t family = learnt != 0 ? learnt : domain_.peer_loads.grain_nanoseconds.load(relaxed) / 4;
  (parent.coroutine != nullptr ? parent.coroutine->spawned_nanoseconds : segment_.spawned_nanoseconds) +=
      overhead_nanoseconds + (child.depth == deepest ? own : family);
  return family;
}

// A rank is a binary fraction. Each child appends its number, in a code that keeps order and has no end.
[[gnu::always_inline]] inline void Placer::rank(const TaskSpec& parent, TaskSpec& child, bool slight,
                                                std::uint32_t& ranked) {
  // A trial must keep its turn, however long it goes on.
  const bool afresh = child.depth < parent.depth && (parent.flags & TaskSpec::scoped) == 0;
  if (slight && parent.priority == 0 && !afresh) return;
  std::int64_t rank = afresh ? 0 : rank_of(parent);
  if (afresh) child.rank_bits = 0;
  const std::uint64_t number = slight ? ranked : ranked++;
  const auto group = static_cast<std::uint32_t>(std::bit_width(number | 1)) - 1;
  const std::uint32_t digits = std::max(group, 1U);
  if (const std::uint32_t length = child.rank_bits + group + 1 + digits; length <= longest_rank) {
    const std::uint64_t ones = (std::uint64_t{1} << group) - 1;
    const std::uint64_t code = ones << (digits + 1) | (number & ((std::uint64_t{1} << digits) - 1));
    rank += static_cast<std::int64_t>(code << (longest_rank - length));
    child.rank_bits = static_cast<std::uint8_t>(length);
  }
  set_rank(child, rank, slight);
}

void Placer::put_in_turn(const TaskSpec& parent, TaskSpec& child) {
  if (parent.has_given_priority()) return;
  child.rank_bits = parent.rank_bits;
  rank(parent, child, false, segment_.ranked_droppable);
  // Slight siblings have one rank, but their trials must not.
  if (std::uint32_t turn = parent.ordinal; (parent.flags & TaskSpec::scoped) == 0)
    rank(TaskSpec(child), child, false, turn);
}

// Every domain picks the same taker for a place, so what the program put together stays together.
DomainIndex Placer::taker_of(Team team, troth::place where, DomainIndex named, bool is_task) const {
  PeerLoads& loads = domain_.peer_loads;
  // If only promises had such places, declining one would part them from the pinned tasks that set them.
  const bool may_be_first = is_task && named != domain_.index && !loads.places_afar.load(relaxed);
  if (loads.share(named).declined == 0 && !may_be_first) return named;
  const LogicalMachines& logical_machines = domain_.logical_machines;
  // These name a machine outright, and all of its work.
  const bool is_sole = where.by < place::rule::tile &&
                       where.first < (where.by == place::rule::node ? logical_machines.nodes_in(team)
                                                                    : logical_machines.machines_in(team));
  if (where.by == place::rule::anywhere || is_sole) return named;
  if (may_be_first) loads.places_afar.store(true, relaxed);
  std::uint64_t dice = child_name(where.first, where.second);
  DomainIndex taker = named;
  for (int tries = 0; tries < most_declines; ++tries) {
    const PlaceShare share = loads.share(taker);
    if (dice % PlaceShare::whole >= share.declined && (taker == named || share.stands_in != 0))
      return loads.standing(taker).short_of_memory != 0 ? named : taker;
    taker = logical_machines.locate(team, on_machine(dice >> 32)).domain;
    dice = child_name(dice, 0);
  }
  return named;
}

bool Placer::pays_to_split(Task& child, std::uint64_t family, const Splitter::Turn& turn) const {
  const PeerLoads& loads = domain_.peer_loads;
  if (loads.standing(turn.taker).short_of_memory != 0 || loads.share(turn.taker).is_dropped()) return false;
  // An earlier round has paid.
  const auto lies_there = [&](const Waiter& input) {
    return !input.cell->is_set() && (input.cell->address.home & 0xffff) == turn.taker;
  };
  if (turn.rounds > 1 && std::ranges::any_of(child.waiters(), lies_there)) return true;
  // Those that share an input all wait for the whole of it, while this machine might have run them.
  const std::uint64_t wait = loads.nanoseconds_to_move(child.input_bytes()) / turn.rounds;
  if (2 * wait > family * turn.tasks / domain_.scheduler.workers()) return false;
  const KindRecord& kind = domain_.kinds[child.spec.kind];
  const std::uint64_t transfer = input_nanoseconds(child, kind.input_bytes.load(relaxed)) +
                                 loads.nanoseconds_to_move(kind.output_bytes.load(relaxed));
  return Duration(family) >= work_worth_moving(child, Duration(transfer / turn.rounds));
}

std::uint64_t Placer::input_nanoseconds(Task& child, std::uint32_t unknown_bytes) const {
  return domain_.peer_loads.nanoseconds_to_move(bytes_to_move(domain_, child, [&](const Cell& cell) {
    const Expected& expected = expected_[cell.address.slot % expected_.size()];
    return expected.result == cell.address ? expected.bytes : unknown_bytes;
  }));
}

DomainIndex Placer::scatter(const TaskSpec& child) const {
  const DomainIndex drawn = home_of(child.team, on_node(child.name));
  return domain_.peer_loads.standing(drawn).short_of_memory != 0 ? domain_.index : drawn;
}

// Only promises made here count as lying elsewhere. One that came in a message may have readers everywhere.
DomainIndex Placer::nearest_inputs(Task& child) {
  const auto mark_of = [&](const Cell& cell) {
    return hash_of(cell.address) + child_name(segments_, child.spec.kind);
  };
  const auto slot_of = [&](const Cell& cell) -> std::uint64_t& {
    return followed_[cell.address.slot % followed_.size()];
  };
  const auto lies_away = [&](const Cell& cell) {
    return cell.away && cell.address.creator == domain_.space && !cell.is_set() &&
           !cell.wanted.load(relaxed) && slot_of(cell) != mark_of(cell);
  };

  // Boyer and Moore's vote finds the only machine that could have a majority. Their sizes are not known here.
  Space leader = domain_.space;
  std::uint32_t lead = 0;
  for (const Waiter& input : child.waiters()) {
    if (!lies_away(*input.cell)) continue;
    if (lead == 0) leader = input.cell->address.home;
    input.cell->address.home == leader ? ++lead : --lead;
  }
  if (leader == domain_.space) return domain_.index;

  const std::uint32_t learnt = domain_.kinds[child.spec.kind].input_bytes.load(relaxed);
  const std::int64_t usual = learnt != 0 ? learnt : 2 * static_cast<std::int64_t>(message_bytes);
  const auto bytes_of = [&](const Cell& cell) -> std::int64_t {
    const std::uint32_t known = cell.value_bytes.load(relaxed);
    return known != 0 ? known : usual;
  };
  std::int64_t saved = -static_cast<std::int64_t>(child.arguments->total_bytes + message_bytes);
  for (const Handle& handle : child.arguments->handles()) {
    if (handle.cell == nullptr || handle.role == Role::future || handle.role == Role::scope) continue;
    const Cell& cell = *handle.cell;
    const bool here = !cell.away || (handle.role == Role::input && !lies_away(cell));
    if (cell.address.home == leader) {
      saved += here ? 0 : bytes_of(cell);
    } else if (here) {
      saved -= bytes_of(cell);
    }
  }
  const DomainIndex there = leader & 0xffff;
  if (saved <= 0 || !domain_.logical_machines.contains(child.spec.team, there)) return domain_.index;
  for (const Waiter& input : child.waiters()) {
    if (input.cell->address.home == leader) slot_of(*input.cell) = mark_of(*input.cell);
  }
  return there;
}

void Placer::sample(Task& task) {
  KindRecord& kind = domain_.kinds[task.spec.kind];
  const std::uint64_t spawned =
      task.coroutine != nullptr ? task.coroutine->spawned_nanoseconds : segment_.spawned_nanoseconds;
  if (!kind.spawns.load(relaxed) && spawned != 0) kind.spawns.store(true, relaxed);
  // Each write costs every other worker a cache miss, so the more often a family is seen, the less it is
  // sampled.
  Sampling& sampling = samplings_[(task.spec.kind * 37 + task.spec.depth) % samplings_.size()];
  if (sampling.skips != 0) {
    --sampling.skips;
    return;
  }
  if (sampling.samples < most_samples) ++sampling.samples;
  sampling.skips = static_cast<std::uint16_t>(sampling.samples * sampling.samples / 512);
  blend(kind.family_nanoseconds[task.spec.depth],
        spawned + kind.nanoseconds.load(relaxed) + overhead_nanoseconds);
  if (task.input_count == 0 || task.arguments == nullptr) return;
  std::uint64_t bytes = task.input_bytes() - task.arguments->total_bytes;
  // Its children will probably read the futures in those.
  for (const Parcel* const input : task.inputs())
    bytes += spawned != 0 ? input->handle_count * message_bytes / 4 : 0;
  blend(kind.input_bytes, 1 + bytes / task.input_count);
}

}  // namespace troth::runtime
