#include "runtime/domain/claimed_progress.hpp"

#include <cmath>

#include "launch/part_progress.hpp"

namespace troth::runtime {
namespace {

template <class T>
void claim_at_least(std::atomic<T>& most, T value) {
  for (T seen = most.load(); seen < value && !most.compare_exchange_weak(seen, value);) {
  }
}

}  // namespace

void ClaimedProgress::claim(double fraction, team part) {
  if (std::isnan(fraction)) return;
  fraction = std::clamp(fraction, 0.0, 1.0);
  if (part.count <= 1) return claim_at_least(whole_, fraction);
  // Where parts must share a level, the last of them speaks for the rest.
  const std::uint32_t count = std::min(part.count, most_parts);
  const auto slot_of = [&](std::uint64_t index) { return index * count / part.count; };
  if (part.index >= part.count || slot_of(part.index) == slot_of(part.index + 1)) return;
  claim_at_least(levels_[slot_of(part.index)], launch::PartProgress::level_of(fraction));
  claim_at_least(count_, count);
}

launch::PartProgress ClaimedProgress::parts() const {
  launch::PartProgress all;
  for (std::uint32_t count = count_.load(), index = 0; index < count; ++index) {
    if (const char level = levels_[index].load(); level != 0) all.include({count, index, {level}});
  }
  return all;
}

}  // namespace troth::runtime
