#include "runtime/domain/bindings.hpp"

#include <algorithm>
#include <bit>

#include "runtime/domain/names.hpp"

namespace troth::runtime {
namespace {

struct BoundSlot {
  std::uint32_t logical : 14 = 0;
  std::uint32_t bound : 1 = 0;
  std::uint32_t decided : 1 = 0;
  std::uint32_t lap : 16 = 0;  // the place's index over the number of slots

  static BoundSlot of(std::uint32_t word) { return std::bit_cast<BoundSlot>(word); }
  [[nodiscard]] std::uint32_t word() const { return std::bit_cast<std::uint32_t>(*this); }
  [[nodiscard]] Binding binding_at(std::size_t position) const {
    return {static_cast<std::uint32_t>(std::size_t{lap} * Bindings::slots_a_tier + position / 2),
            static_cast<std::uint16_t>(logical), static_cast<std::uint16_t>(position % 2)};
  }
};

constexpr std::uint32_t most_bound_machines = 1U << 14;

// The tiers alternate, so that a job with few places touches few pages.
std::size_t position_of(std::uint32_t index, Tier tier) {
  return 2 * std::size_t{index % Bindings::slots_a_tier} + static_cast<std::size_t>(tier);
}

// Consecutive places get different seats. Each round starts at a random one, because a place's cost often
// depends on the low bits of its index.
std::uint32_t seat_for(place where, std::uint32_t seats) {
  if (where.second != 0) seats = std::min(seats, where.second);
  const std::uint64_t start = child_name(static_cast<std::uint64_t>(where.by) << 32, where.first / seats);
  return static_cast<std::uint32_t>((where.first + start % seats) % seats);
}

}  // namespace

std::span<std::atomic<std::uint32_t>> Bindings::slots() const {
  return words_.last(2 * std::size_t{slots_a_tier});
}

std::span<std::atomic<std::uint32_t>> Bindings::seats(Tier tier) const {
  return words_.subspan(static_cast<std::size_t>(tier) * most_seats, most_seats);
}

// Seats that are changing meanwhile are each some machine's, which is all that is needed.
std::uint32_t Bindings::propose(Tier tier, place where, std::uint32_t machines) const {
  const std::uint32_t seated = seated_[static_cast<std::size_t>(tier)].load(relaxed);
  return seated == 0 ? seat_for(where, machines) : seats(tier)[seat_for(where, seated)].load(relaxed);
}

place Bindings::bind(const LogicalMachines& machines, Team team, place where) {
  const std::uint32_t count = machines.logical_machines_in(team);
  // The turn chooses a node, and who serves a vacant logical machine.
  const std::uint64_t turn = child_name(where.first, 0) % slots_a_tier;
  if (words_.empty() || !team.is_whole() || count > most_bound_machines)
    return on_machine(turn * count + seat_for(where, count));

  const Tier tier = where.by == place::rule::due_soon ? Tier::soon : Tier::later;
  std::atomic<std::uint32_t>& slot = slots()[position_of(where.first, tier)];
  const std::uint32_t lap = where.first / slots_a_tier;
  std::uint32_t word = slot.load(relaxed);
  while (BoundSlot::of(word).bound == 0 || BoundSlot::of(word).lap < lap) {
    const BoundSlot fresh{.logical = propose(tier, where, count), .bound = 1, .lap = lap};
    if (!slot.compare_exchange_strong(word, fresh.word(), relaxed)) continue;
    word = fresh.word();
    in_use_.store(true, relaxed);
    has_proposals_.store(true, std::memory_order_release);
  }
  return on_machine(turn * count + BoundSlot::of(word).logical);
}

void Bindings::seat(Tier tier, std::span<const std::uint16_t> logical_machines) {
  const std::size_t count = std::min<std::size_t>(logical_machines.size(), most_seats);
  for (std::size_t each = 0; each < count; ++each) seats(tier)[each].store(logical_machines[each], relaxed);
  seated_[static_cast<std::size_t>(tier)].store(static_cast<std::uint32_t>(count), relaxed);
}

std::vector<Binding> Bindings::proposals(std::size_t most) {
  std::vector<Binding> found;
  // A slot that was written before the flag was raised is seen now, and any other the next time.
  if (!has_proposals_.exchange(false, std::memory_order_acquire)) return found;
  const auto table = slots();
  for (std::size_t position = 0; position < table.size() && found.size() < most; ++position) {
    const BoundSlot slot = BoundSlot::of(table[position].load(relaxed));
    if (slot.bound != 0 && slot.decided == 0) found.push_back(slot.binding_at(position));
  }
  if (found.size() == most) has_proposals_.store(true, relaxed);
  return found;
}

bool Bindings::decide(const Binding& binding) {
  if (words_.empty()) return false;
  std::atomic<std::uint32_t>& slot = slots()[position_of(binding.index, static_cast<Tier>(binding.tier % 2))];
  const BoundSlot verdict{
      .logical = binding.logical, .bound = 1, .decided = 1, .lap = binding.index / slots_a_tier};
  for (std::uint32_t word = slot.load(relaxed);;) {
    const BoundSlot held = BoundSlot::of(word);
    if (held.lap > verdict.lap || (held.lap == verdict.lap && held.decided != 0)) return false;
    if (slot.compare_exchange_strong(word, verdict.word(), relaxed)) break;
  }
  if (!in_use()) in_use_.store(true, relaxed);
  return true;
}

void Bindings::forget() {
  for (std::atomic<std::uint32_t>& slot : slots()) {
    if (slot.load(relaxed) != 0) slot.store(0, relaxed);
  }
}

std::vector<Binding> Bindings::all() const {
  std::vector<Binding> found;
  if (!in_use()) return found;
  const auto table = slots();
  for (std::size_t position = 0; position < table.size(); ++position) {
    if (const BoundSlot slot = BoundSlot::of(table[position].load(relaxed)); slot.bound != 0)
      found.push_back(slot.binding_at(position));
  }
  return found;
}

}  // namespace troth::runtime
