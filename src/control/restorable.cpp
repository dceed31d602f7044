#include "control/restorable.hpp"

#include "base/plant.hpp"

namespace troth::keeper {

bool may_be_restored(std::uint32_t attempt, std::int64_t epoch, const Signal& signal, bool is_salvaged) {
  const auto age_of = [](const Checkpoint& cut) { return std::pair(cut.attempt, cut.epoch); };
  const std::pair age(attempt, epoch);
  if (age == age_of(signal.committed) && !planted<"young-cut-replaces-commit">) return true;
  if (age <= age_of(signal.newest_cut())) return age == age_of(signal.newest_cut());
  return is_salvaged || attempt != signal.attempt || epoch > signal.abandoned_epoch;
}

}  // namespace troth::keeper
