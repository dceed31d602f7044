#include "runtime/place/splitter.hpp"

#include <bit>

#include "runtime/domain/names.hpp"

namespace troth::runtime {
namespace {

// Fewer are more likely the children of a recursion.
constexpr std::uint32_t shortest_loop = 16;
constexpr std::uint32_t most_rounds_counted = 64;

bool reads(Task& task, const Address& address) {
  return std::ranges::any_of(task.waiters(),
                             [&](const Waiter& input) { return input.cell->address == address; });
}

Address largest_input_of(Task& task) {
  const std::span<Waiter> inputs = task.waiters();
  const auto largest = std::ranges::max_element(
      inputs, {}, [](const Waiter& input) { return input.cell->value_bytes.load(relaxed); });
  return largest != inputs.end() ? largest->cell->address : Address{};
}

}  // namespace

std::optional<Splitter::Turn> Splitter::turn_of(Task& child) {
  const std::span<Loop> open = std::span(loops_).first(open_);
  const std::size_t found = std::ranges::find(open, child.spec.kind, &Loop::kind) - open.begin();
  if (found == loops_.size()) return std::nullopt;
  Loop& loop = *(latest_ = &loops_.at(found));
  if (found == open_) {
    ++open_;
    loop = plan(child);
  } else if (reads(child, loop.first_result)) {
    close(loop);
    loop = plan(child);
  }
  const std::uint64_t position = loop.count++;
  if (loop.takers == 1) return std::nullopt;
  // If some of the first have gone to their inputs, later ones make up this machine's share.
  const std::uint64_t run =
      loop.kept < loop.expected / loop.takers ? 0 : position * loop.takers / loop.expected;
  const std::uint64_t step = run < loop.takers ? run : position % loop.takers;
  return Turn{static_cast<DomainIndex>((domain_.index + step) % domain_.attempt.topology.domains()),
              loop.expected, loop.rounds};
}

Splitter::Loop Splitter::plan(Task& first) const {
  const KindRecord& kind = domain_.kinds[first.spec.kind];
  const KindRecord::LastLoop& last = kind.last_loop;
  Loop loop{.kind = first.spec.kind, .expected = last.count.load(relaxed)};
  if (loop.expected == 0) return loop;
  loop.largest_input = largest_input_of(first);
  const bool goes_on = std::ranges::any_of(first.waiters(), [&](const Waiter& input) {
    return hash_of(input.cell->address) == last.first_result.load(relaxed);
  });
  if (goes_on || (first.input_count != 0 && hash_of(loop.largest_input) == last.largest_input.load(relaxed)))
    loop.rounds = std::min(last.rounds.load(relaxed) + 1, most_rounds_counted);

  PeerLoads& loads = domain_.peer_loads;
  const std::uint64_t grains =
      loop.expected * kind.family_at(first.spec.depth) / loads.grain_nanoseconds.load(relaxed);
  // A power of two, so that it seldom changes as the estimates do.
  const std::uint64_t takers =
      std::bit_floor(std::min<std::uint64_t>(grains, loop.expected / domain_.scheduler.workers()));
  if (takers > 1 && PeerLoads::spend(loads.splits))
    loop.takers = std::min<std::uint64_t>(takers, domain_.attempt.topology.domains());
  return loop;
}

// All workers read the record, so a recursion must not write it.
void Splitter::close(const Loop& loop) const {
  KindRecord::LastLoop& last = domain_.kinds[loop.kind].last_loop;
  if (loop.count < shortest_loop && loop.expected == 0) return;
  last.count.store(loop.count < shortest_loop ? 0 : loop.count, relaxed);
  last.rounds.store(loop.rounds, relaxed);
  last.first_result.store(hash_of(loop.first_result), relaxed);
  last.largest_input.store(hash_of(loop.largest_input), relaxed);
}

void Splitter::add_result(Loop& loop, const Cell& result) {
  if (loop.count == 1) loop.first_result = result.address;
  if (!result.away) ++loop.kept;
}

}  // namespace troth::runtime
