#include <gtest/gtest.h>

#include "../core/silence.hpp"
#include "runtime/domain/thread_context.hpp"

namespace troth::runtime {
namespace {

// Block::is_exclusive() reads the count and then the listing, and an adoption may come in between.
TEST(Adoption, NeverLetsTheMakerTakeItsBlockForItsOwn) {
  constexpr std::size_t budget_bytes = 16 << 20;
  constexpr std::size_t bytes = 1 << 16;
  const Attempt attempt{Topology({{}})};
  const SteadyClock clock;
  Silence silence;
  const memory::Mapping mapping(Domain::mapping_bytes(budget_bytes, {}), false);
  ThreadContext context(Domain::create(mapping.bytes(), attempt, 0, budget_bytes, clock, silence));
  Block& block = *context.new_block(bytes);
  std::memset(block.data(), 7, bytes);
  Parcel& parcel = *context.new_parcel({.buffers = 1, .buffer_bytes = bytes});
  parcel.buffers().front() = {&block, block.data(), bytes};
  SharedBuffers table(context);
  table.list_made(parcel);

  ASSERT_EQ(block.references.load(), 1U);
  ASSERT_EQ(table.adopt_made(XXH3_128bits(block.data(), bytes), bytes, {1, 1}), &block);
  EXPECT_NE(block.listed.load(), nullptr);
  EXPECT_EQ(table.adopt_made(XXH3_128bits(block.data(), bytes), bytes, {2, 1}), nullptr);

  context.release(block);
  table.make_exclusive(block);
  EXPECT_TRUE(block.is_exclusive());
  context.release(parcel);
}

}  // namespace
}  // namespace troth::runtime
