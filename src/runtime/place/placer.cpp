#include "runtime/place/placer.hpp"

#include "runtime/domain/names.hpp"
#include "runtime/place/move_cost.hpp"
#include "runtime/place/place_rules.hpp"
#include "runtime/place/ranks.hpp"

namespace troth::runtime {
namespace {

constexpr std::uint16_t most_samples = 500;
constexpr int most_declines = 128;
constexpr std::uint8_t deepest = KindRecord::depths - 1;

// All workers read a mean, so it is written only when it changes much.
void blend(std::atomic<std::uint32_t>& mean, std::uint64_t sample) {
  const std::uint64_t before = mean.load(relaxed);
  const std::uint64_t after =
      std::min<std::uint64_t>(before == 0 ? sample : (7 * before + sample) / 8, UINT32_MAX);
  if (after > before + before / 32 || after < before - before / 32)
    mean.store(static_cast<std::uint32_t>(after), relaxed);
}

// The first few. A coroutine has let go of its own.
std::span<Waiter> inputs_of(Task& task) {
  return task.waiters().first(
      task.coroutine != nullptr ? 0 : std::min(task.input_count, PlaceRules::most_compared));
}

// Whether it is mostly one large input that would have to move, and that takes long beside the task. A slight
// task only takes such a value apart.
bool is_tied_to_input(const Domain& domain, const KindRecord& kind) {
  const std::uint64_t bytes = kind.input_bytes.load(relaxed);
  const std::uint64_t work = kind.nanoseconds.load(relaxed);
  return bytes >= PlaceRules::heavy_bytes && work >= KindRecord::slight_nanoseconds &&
         4 * bytes > 3 * std::uint64_t{kind.all_bytes.load(relaxed)} &&
         PlaceRules::work_for_transfer * domain.peer_loads.nanoseconds_to_move(bytes) > work;
}

// Whether it waits for another machine, and then spawns. So a chain would go on crossing to wherever it runs.
bool goes_on_from_afar(const Domain& domain, Task& task, std::uint64_t family) {
  const auto is_absent = [](const Waiter& input) { return input.cell->away && !input.cell->is_set(); };
  return family >= KindRecord::slight_nanoseconds && domain.kinds[task.spec.kind].spawns.load(relaxed) &&
         std::ranges::any_of(task.waiters(), is_absent);
}

std::uint64_t lot_of(const Cell& cell) { return child_name(hash_of(cell.address), 0) >> 16; }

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
      give_rank(parent.spec, spec, family < KindRecord::slight_nanoseconds, segment_.ranked);
  } else if (std::exchange(spec.rank_bits, 0) != 0) {
    spec.priority = 0;
  }
  if (!gives_ranks()) spec.flags |= TaskSpec::unranked;

  if ((spec.flags & TaskSpec::pinned) != 0 || is_for_root_domain(domain_, spec)) return;
  // It is brief, and someone waits for it.
  if (wishes != nullptr && wishes->manner == detail::Manner::prompt) return;
  const DomainIndex start = (spec.flags & TaskSpec::routed) != 0
                                ? taker_of(spec.team, spec.place, child.start_domain, true)
                                : start_of_unplaced(parent, child, family);
  if (start != child.start_domain) child.node = any_node;  // its number was one of the other domain's
  child.start_domain = static_cast<std::uint16_t>(start);
}

[[gnu::always_inline]] inline DomainIndex Placer::start_of_unplaced(Task& parent, Task& child,
                                                                    std::uint64_t family) {
  const TaskSpec& spec = child.spec;
  const bool reads_afar =
      std::ranges::any_of(child.waiters(), [](const Waiter& input) { return input.cell->away; });
  if (family < KindRecord::slight_nanoseconds && !reads_afar && !dealer_.is_open() &&
      !task_kinds()[spec.kind].coroutine)
    return domain_.index;
  std::optional<DomainIndex> start = dealer_.place(child, family);
  if (!start && reads_afar) start = gather(parent, child);
  if (!start) start = scatter(parent, child, family);
  PeerLoads& loads = domain_.peer_loads;
  if (!start && loads.share(domain_.index).rests() && goes_on_from_afar(domain_, child, family))
    start = draw(spec, parent.spec.name + spec.ordinal / PlaceRules::neighbours_that_leave);
  if (!start || start == domain_.index || !domain_.logical_machines.contains(spec.team, *start))
    return domain_.index;
  if (!loads.spreads.load(relaxed)) loads.spreads.store(true, relaxed);
  return *start;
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
      PlaceRules::overhead_nanoseconds + (child.depth == deepest ? own : family);
  return family;
}

void Placer::put_in_turn(const TaskSpec& parent, TaskSpec& child) {
  if (parent.has_given_priority()) return;
  child.rank_bits = parent.rank_bits;
  give_rank(parent, child, false, segment_.ranked_droppable);
  // Slight siblings have one rank, but their trials must not.
  if (std::uint32_t turn = parent.ordinal; (parent.flags & TaskSpec::scoped) == 0)
    give_rank(TaskSpec(child), child, false, turn);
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
    if (dice % PlaceShare::whole >= share.declined && (taker == named || share.use == PlaceShare::Use::full))
      return loads.standing(taker).short_of_memory != 0 ? named : taker;
    taker = logical_machines.locate(team, on_machine(dice >> 32)).domain;
    dice = child_name(dice, 0);
  }
  return named;
}

// For a child with an input that came in a value or a task, and has no copy here.
std::optional<DomainIndex> Placer::gather(Task& parent, Task& child) {
  const KindRecord& kind = domain_.kinds[child.spec.kind];
  const auto absent = std::ranges::find_if(child.waiters(), [&](const Waiter& input) {
    return input.cell->away && !input.cell->is_set() && !input.cell->wanted.load(relaxed);
  });
  if (absent == child.waiters().end() || (child.spec.flags & TaskSpec::unsure) != 0) return std::nullopt;
  const Cell& cell = *absent->cell;
  const DomainIndex home = cell.locator.domain;
  // A walk down a structure of futures goes where the structure does. But one that a thief has taken from
  // there stays, and so moves what it makes anew.
  if (kind.walks.load(relaxed) && child.input_count == 1 && parent.spec.kind == child.spec.kind) {
    const auto lies_there = [&](const Waiter& input) {
      return input.cell->away && input.cell->locator.domain == home;
    };
    return std::ranges::any_of(inputs_of(parent), lies_there) ? domain_.index : home;
  }
  if (!is_tied_to_input(domain_, kind) || cell.address.creator == domain_.space) return std::nullopt;
  gathered_ = std::exchange(gathered_at_, cell.address) == cell.address ? gathered_ + 1 : 1;
  if (gathered_ > PlaceRules::readers_for_copy) return std::nullopt;
  return cell.address.home != cell.address.creator ? home : draw(child.spec, lot_of(cell));
}

std::optional<DomainIndex> Placer::scatter(Task& parent, Task& child, std::uint64_t family) {
  PeerLoads& loads = domain_.peer_loads;
  const KindRecord& kind = domain_.kinds[child.spec.kind];
  if (!kind.spawns.load(relaxed) ||
      family / PlaceRules::grains_for_family < loads.grain_nanoseconds.load(relaxed))
    return std::nullopt;
  if (!std::exchange(segment_.kept_large, true) && !loads.share(domain_.index).rests()) {
    dealer_.keep_chain();
    return std::nullopt;
  }
  const std::uint64_t bytes = bytes_to_move(
      domain_, child, [&](const Cell& cell) { return dealer_.bytes_of(cell, Trail::of(domain_, cell)); });
  if (PlaceRules::work_for_transfer * loads.nanoseconds_to_move(bytes) >= family ||
      !PeerLoads::spend(loads.moves))
    return std::nullopt;
  // Families that begin with the same input probably read the same values. One that the parent read too is
  // taken for a constant.
  const std::span<Waiter> inputs = inputs_of(child);
  const auto first = std::ranges::find_if(inputs, [&](const Waiter& input) {
    return std::ranges::count(inputs_of(parent), input.cell, &Waiter::cell) == 0;
  });
  if (first == inputs.end())
    return !inputs.empty() && is_tied_to_input(domain_, kind) ? domain_.index
                                                              : draw(child.spec, child.spec.name);
  const std::uint64_t lot = lot_of(*first->cell);
  auto& [drawn, families] = draws_[lot % draws_.size()];
  families = std::exchange(drawn, lot + parent.spec.name) == lot + parent.spec.name ? families + 1 : 1;
  return draw(child.spec, families <= PlaceRules::families_a_draw ? lot : child.spec.name);
}

DomainIndex Placer::draw(const TaskSpec& child, std::uint64_t lot) const {
  DomainIndex drawn = home_of(child.team, on_node(lot));
  // A lot keeps its machine while others begin and cease to rest.
  for (int tries = 0; tries < most_declines && domain_.peer_loads.share(drawn).rests(); ++tries) {
    lot = child_name(lot, 0);
    drawn = home_of(child.team, on_node(lot));
  }
  return domain_.peer_loads.standing(drawn).short_of_memory != 0 ? domain_.index : drawn;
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
        spawned + kind.nanoseconds.load(relaxed) + PlaceRules::overhead_nanoseconds);
  if (task.input_count == 0 || task.arguments == nullptr) return;
  std::uint64_t largest = 1;
  for (const Parcel* const input : task.inputs()) {
    largest = std::max<std::uint64_t>(largest, input->total_bytes);
    if (spawned != 0 && input->handle_count != 0 && !kind.walks.load(relaxed))
      kind.walks.store(true, relaxed);
  }
  blend(kind.input_bytes, largest);
  blend(kind.all_bytes, task.input_bytes() + kind.output_bytes.load(relaxed));
}

}  // namespace troth::runtime
