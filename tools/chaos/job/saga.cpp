// One long coroutine whose awaits are all inside helpers: nested, recursive, throwing, and holding references
// to their callers' variables. It rounds upward throughout, and its tasks to nearest.
#include <cfenv>
#include <span>
#include <stdexcept>
#include <tuple>
#include <utility>
#include <vector>

#include "jobs.hpp"

namespace chaos {
namespace {

// A class that travels only through `value_traits`.
class Ledger {
 public:
  Ledger(Word owner, std::span<const Word> entries)
      : owner_(owner), entries_(entries.begin(), entries.end()) {}
  [[nodiscard]] Word owner() const { return owner_; }
  [[nodiscard]] std::span<const Word> entries() const { return entries_; }

 private:
  Word owner_;
  std::vector<Word> entries_;
};

}  // namespace
}  // namespace chaos

template <>
struct troth::value_traits<chaos::Ledger> {
  static auto save(const chaos::Ledger& ledger) { return std::tuple(ledger.owner(), ledger.entries()); }
  static chaos::Ledger load(chaos::Word owner, std::span<const chaos::Word> entries) {
    return {owner, entries};
  }
};

namespace chaos {
namespace {

using troth::spawn;
using troth::task;

Word rounds_upward() {
  const volatile double tiny = 1e-30;
  return 1.0 + tiny > 1.0 ? 1 : 0;
}

Word slow_mix(Word state, Word salt, Word milliseconds) {
  nap(milliseconds);
  return mix(state, salt + rounds_upward());
}

Word refuse(Word state) { throw std::runtime_error("refused " + std::to_string(state)); }

Ledger make_ledger(Word state) { return {state, std::vector<Word>(1 + state % 300, state + 1)}; }

void fulfil(Word value, troth::promise<Word> promise) { promise.set_value(value); }

task<void> descend(Word& state, Word depth, Word milliseconds) {
  if (depth > 0) co_await descend(state, depth - 1, 0);
  state = co_await spawn<slow_mix>(somewhere(state), state, depth, milliseconds);
}

task<Word> fail_below(Word state) { co_return co_await spawn<refuse>(somewhere(state), state); }

task<Word> survive(const Word& state) {
  try {
    co_await fail_below(state);
  } catch (const troth::error&) {
    co_return mix(state, 1);
  }
  co_return 0;
}

task<Word> audit(Word state) {
  const Ledger ledger = co_await spawn<make_ledger>(somewhere(state), state);
  co_return mix(ledger.owner(), ledger.entries().back() + ledger.entries().size());
}

task<Word> by_promise(Word state) {
  troth::promise<Word> promise;
  const troth::future<Word> value = promise.get_future();
  spawn<fulfil>(somewhere(state), mix(state, 3), std::move(promise));
  co_return co_await value;
}

task<Word> read_block(Word state, Word words) {
  co_return read_payload(co_await spawn<make_payload>(somewhere(state), state, words));
}

}  // namespace

task<troth::report> saga(Shape shape) {
  std::fesetround(FE_UPWARD);
  Word state = shape.seed;
  for (Word round = 0; round < shape.rounds; ++round) {
    co_await descend(state, state % 4, shape.nap_ms);
    const Word way = state % 3;
    state = co_await (way == 0 ? survive(state) : way == 1 ? audit(state) : by_promise(state));
    state = mix(co_await read_block(state, shape.width), rounds_upward());
  }
  co_return troth::report{std::to_string(state), {}};
}

}  // namespace chaos
