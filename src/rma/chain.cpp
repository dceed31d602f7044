#include "rma/chain.hpp"

#include <utility>

#include "rma/source.hpp"

namespace troth::rma {

void Chain::deliver(const Notice& notice, std::span<const Bytes> pieces) {
  require(!std::exchange(delivers_, true), "a chain has two deliveries");
  for (const Bytes piece : pieces) payload_.push_back(piece);
  end_step(begin_step(Verb::deliver, notice));
}

void Chain::deliver(const Notice& notice, const Source& source, const Extent& extent, Bytes prefix) {
  require(prefix.size() <= inline_bytes, "a delivery's prefix is too long to copy");
  const Bytes gap = zeros_after(prefix.size());
  const std::array front{prefix, gap};
  deliver(notice, std::span(front).first(prefix.empty() ? 0 : front.size()));
  const auto [begin, size, head_only, head] = select(source, extent);
  head_only_ = head_only;
  if (head != 0) head_bytes_ = static_cast<std::uint32_t>(prefix.size() + gap.size() + head);
  for_each_run(source, begin, begin + size, [&](Bytes run) { payload_.push_back(run); });
}

}  // namespace troth::rma
