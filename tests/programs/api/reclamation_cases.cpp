// A value lives exactly as long as its handles. These check that it is still there, and the driver checks
// that the job leaked nothing.
#include <set>
#include <thread>

#include "cases.hpp"

namespace {

using Block = buffer<long>;

template <class T>
struct Box {
  future<T> inner;
};

template <class T>
Box<T> box(future<T> inner) {
  return {std::move(inner)};
}

template <class T>
future<T> unbox(const Box<T>& outer) {
  return outer.inner;
}

// Allocates and frees on every node, so that memory freed too early would be overwritten.
future<long> churn() {
  std::vector<future<long>> terms;
  for (std::uint32_t i = 0; i < 200; ++i) {
    spawn<counting>(on(i), std::size_t{1000}, -1L);
    terms.push_back(spawn<add>(on(i), 0L, 0L));
  }
  return spawn<sum>(terms);
}

CASE(futures_nested_three_deep_are_unpacked_twice) {
  const auto outer = spawn<box<Box<Box<Block>>>>(
      on(3),
      spawn<box<Box<Block>>>(on(2), spawn<box<Block>>(on(1), spawn<counting>(on(0), std::size_t{1000}, 5L))));
  for (int first = 0; first < 2; ++first) {
    auto inner = spawn<unbox<Block>>(
        on(first + 2),
        spawn<unbox<Box<Block>>>(on(first + 1), spawn<unbox<Box<Box<Block>>>>(on(first), outer)));
    expect(co_await spawn<counts_from>(on(first + 3), std::move(inner), 5L));
    co_await churn();
  }
}

bool copies_on_a_thread(future<long> value) {
  const Block filled = counting(1000, 3);
  bool intact = false;
  std::thread([&] {
    const future<long> taken = std::move(value);
    intact = counts_from(Block(filled), 3);
  }).join();
  return intact;
}

CASE(a_tasks_own_thread_may_copy_and_drop_handles) {
  for (long i = 0; i < 8; ++i) expect(co_await spawn<copies_on_a_thread>(on(i), spawn<add>(on(i / 2), i, i)));
}

CASE(an_inner_future_outlives_its_container) {
  auto outer = spawn<box<Block>>(on(2), spawn<counting>(on(1), std::size_t{1000}, 6L));
  const future<Block> inner = (co_await outer).inner;
  outer = {};
  co_await churn();
  expect(co_await spawn<counts_from>(on(3), inner, 6L));
}

struct Pair {
  Block block;
  future<Block> pending;
};

// What may be moved from despite the const.
struct Loose {
  mutable future<Block> inner;
};

Pair pair_of(long first) { return {counting(1000, first), spawn<counting>(std::size_t{1000}, first)}; }
Pair copy_of(const Pair& pair) { return pair; }
Loose loosen(const Pair& pair) { return {pair.pending}; }
future<Block> move_out(const Loose& loose) { return std::move(loose.inner); }

CASE(what_is_copied_from_a_const_reference_outlives_the_input) {
  for (int node = 0; node < 3; ++node) {
    auto copying = spawn<copy_of>(on(node), spawn<pair_of>(on(1), 9L));
    const Pair copy = co_await std::move(copying);
    auto moved = spawn<move_out>(on(node), spawn<loosen>(on(1), spawn<pair_of>(on(1), 10L)));
    co_await churn();
    expect(counts_from(copy.block, 9));
    expect(co_await spawn<counts_from>(on(2), copy.pending, 9L));
    expect(co_await spawn<counts_from>(on(2), std::move(moved), 10L));
  }
}

void drops(const Box<Block>& /*unread*/) {}

CASE(a_future_may_be_dropped_unread_or_before_the_set) {
  for (int node = 0; node < 4; ++node) {
    const auto dropped = spawn<drops>(on(node), box(spawn<counting>(on(node + 1), std::size_t{1000}, 0L)));
    co_await dropped;
    promise<Block> later({.place = troth::on_node(node)});
    const auto ignored = spawn<drops>(on(node + 1), box(later.get_future()));
    co_await ignored;
    co_await churn();
    co_await spawn<set_to<Block>>(on(node + 2), std::move(later), counting(1000, 0));
  }
}

CASE(a_late_reader_finds_the_value_after_all_others_left) {
  const future<Block> value = spawn<counting>(on(1), std::size_t{40'000}, 7L);
  for (int wave = 0; wave < 3; ++wave) {
    std::vector<future<bool>> reads(wave == 0 ? 300 : 1);
    for (std::size_t i = 0; i < reads.size(); ++i) reads[i] = spawn<counts_from>(on(i + wave + 1), value, 7L);
    for (const auto& read : reads) expect(co_await read);
    reads.clear();
    co_await churn();
  }
}

// Copying the handle at each hop splits whatever share of it the node has.
future<bool> hand_on(int hops_left, const future<Block>& value, promise<Block> duty) {
  if (hops_left > 0) return spawn<hand_on>(on(hops_left), hops_left - 1, value, std::move(duty));
  duty.set_value(counting(100, 8));
  return spawn<counts_from>(value, 8L);
}

CASE(handles_pass_through_ten_thousand_hands) {
  promise<Block> duty;
  future<Block> value = duty.get_future();
  expect(co_await spawn<hand_on>(10'000, std::move(value), std::move(duty)));
}

struct Link {
  future<Link> previous;
};

future<Link> extend(future<Link> chain, int links, int stretches) {
  for (int i = 0; i < links; ++i) chain = ready(Link{std::move(chain)});
  return stretches == 1 ? chain : spawn<extend>(on(stretches), std::move(chain), links, stretches - 1);
}

CASE(a_chain_of_a_million_values_is_freed) {
  const Link head = co_await spawn<extend>(future<Link>(), 250'000, 4);
  expect(head.previous.valid());
}

std::uintptr_t place_of(const Block& block) { return reinterpret_cast<std::uintptr_t>(block.data()); }
Block untouched() { return Block(50'000); }

CASE(memory_is_reused_once_the_last_future_goes) {
  constexpr std::size_t rounds = 1000;
  std::set<std::uintptr_t> places;
  std::vector<future<Block>> values(rounds);
  for (future<Block>& value : values) {
    value = spawn<untouched>(on(0));
    const std::uintptr_t place = co_await spawn<place_of>(on(0), value);
    places.insert(place);
    value = {};
  }
  expect(places.size() < rounds / 2, std::to_string(places.size()) + " addresses");
}

}  // namespace
