// The index of links, while several threads add, find and remove and it grows under them.
#include <gtest/gtest.h>

#include <thread>

#include "runtime/domain/thread_context.hpp"
#include "silence.hpp"

namespace troth::runtime {
namespace {

class Index : public testing::Test {
 protected:
  static constexpr std::size_t budget_bytes = 64 << 20;
  static constexpr std::uint32_t count = 50'000;

  static Address address_of(std::uint32_t number) { return {7, 8, number, 1}; }

  std::pair<LockedLink, bool> find_or_add(ThreadContext& context, std::uint32_t number) {
    context.reserve_cell();
    return index_.find_or_add(context, address_of(number),
                              [&] { return LockedLink(context.new_cell(address_of(number), true)); });
  }

  void on_threads(const std::function<void(ThreadContext&)>& work) {
    std::array<std::jthread, 4> threads;
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        ThreadContext context(domain_);
        work(context);
      });
    }
  }

  std::uint32_t size() {
    std::uint32_t cells = 0;
    index_.each([&](Cell& /*cell*/) { ++cells; });
    return cells;
  }

  const Attempt attempt_{Topology({Topology::Shape{}})};
  const memory::Mapping mapping_{Domain::mapping_bytes(budget_bytes, {}), false};
  const SteadyClock clock_;
  Silence signals_;
  Domain& domain_ = Domain::create(mapping_.bytes(), attempt_, 0, budget_bytes, clock_, signals_);
  LinkIndex& index_ = domain_.links.index;
};

TEST_F(Index, RivalsAddAndRemoveEachAddressOnce) {
  std::atomic<std::uint32_t> added = 0;
  on_threads([&](ThreadContext& context) {
    for (std::uint32_t number = 0; number < count; ++number) {
      const auto [link, is_new] = find_or_add(context, number);
      ASSERT_EQ(link.cell().address, address_of(number));
      if (is_new) ++added;
    }
  });
  EXPECT_EQ(added, count);
  EXPECT_EQ(size(), count);

  const auto remove_every = [&](std::uint32_t step) {
    on_threads([&](ThreadContext& context) {
      for (std::uint32_t number = 0; number < count; number += step) {
        if (const LockedLink link = index_.find(address_of(number))) index_.remove(context, link.cell());
      }
    });
  };
  remove_every(2);
  for (std::uint32_t number = 0; number < count; ++number)
    ASSERT_EQ(static_cast<bool>(index_.find(address_of(number))), number % 2 == 1);
  remove_every(1);
  EXPECT_EQ(size(), 0U);
  {
    ThreadContext context(domain_);
    index_.clear(context);
  }
  EXPECT_EQ(domain_.heap.used_bytes(), 0U);
}

TEST_F(Index, ASecondProxyOfOnePromiseIsLeftOut) {
  ThreadContext context(domain_);
  const Cell& first = find_or_add(context, 1).first.cell();
  const LockedLink second(context.new_cell(address_of(1), true));
  index_.add(context, second.cell());
  EXPECT_FALSE(second->indexed);
  EXPECT_EQ(&index_.find(address_of(1)).cell(), &first);
}

}  // namespace
}  // namespace troth::runtime
