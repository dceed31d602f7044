// Sums of functions that are refined adaptively. Each is a lopsided tree of futures, and a task of 5 us makes
// a node, adds two, or reads one. The sums are pipelined with the trees that they add.
#include "bench/irregular/bounded.hpp"

namespace bench {
namespace {

using troth::future;
using troth::spawn;

constexpr Word functions = 8;
constexpr Word nodes_each = 4001;
constexpr double node_us = 5;
// Each node is made, and then either added to another or read.
constexpr double sum_us = 2 * functions * nodes_each * node_us;

// What is to be refined into an odd number of nodes.
struct Interval {
  Word seed;
  Word nodes;

  [[nodiscard]] std::array<Interval, 2> halves() const {
    Draws draws(seed, 0);
    const Word pairs = (nodes - 3) / 2;
    const Word left = 1 + 2 * (pairs / 4 + draws.below(pairs / 2 + 1));
    return {{{draws.word(), left}, {draws.word(), nodes - 1 - left}}};
  }
};

struct Node {
  Word coefficient;
  future<Node> left{};
  future<Node> right{};
};

Interval function_of(Word seed, Word number) { return {Draws(seed, number).word(), nodes_each}; }

Node refine(double us, Interval interval) {
  burn(us);
  if (interval.nodes == 1) return {interval.seed};
  const auto [left, right] = interval.halves();
  return {interval.seed, spawn<refine>(us, left), spawn<refine>(us, right)};
}

Node add(double us, const Node& first, const Node& second) {
  burn(us);
  const Word coefficient = first.coefficient + second.coefficient;
  if (!first.left.valid()) return {coefficient, second.left, second.right};
  if (!second.left.valid()) return {coefficient, first.left, first.right};
  return {coefficient, spawn<add>(us, first.left, second.left), spawn<add>(us, first.right, second.right)};
}

Word weigh(Word own, Word left, Word right) { return own + 3 * left + 5 * right; }

future<Word> integrate(double us, const Node& node) {
  burn(us);
  if (!node.left.valid()) return troth::ready(node.coefficient);
  return spawn<weigh>(node.coefficient, spawn<integrate>(us, node.left), spawn<integrate>(us, node.right));
}

// Each integral decides the next functions.
troth::task<Word> iterate(Settings settings) {
  const double us = settings.quick ? 0 : node_us;
  Word seed = settings.seed;
  for (int left = repeats(settings, sum_us / 1e6); left > 0; --left) {
    future<Node> total = spawn<refine>(us, function_of(seed, 0));
    for (Word number = 1; number < functions; ++number)
      total = spawn<add>(us, total, spawn<refine>(us, function_of(seed, number)));
    seed = co_await spawn<integrate>(us, std::move(total));
  }
  co_return seed;
}

Word integral_of(const Interval& interval) {
  if (interval.nodes == 1) return interval.seed;
  const auto [left, right] = interval.halves();
  return weigh(interval.seed, integral_of(left), integral_of(right));
}

// The integral of a sum is the sum of the integrals.
Reckoning reckon(const Settings& settings) {
  Reckoning found{settings.seed};
  for (int left = repeats(settings, sum_us / 1e6); left > 0; --left) {
    const Word seed = std::exchange(found.answer, 0);
    for (Word number = 0; number < functions; ++number)
      found.answer += integral_of(function_of(seed, number));
    found.parallel_us += sum_us;
  }
  return found;
}

}  // namespace

Figure overlay(const Settings& settings) { return spawn<times_its_bound<iterate, reckon>>(settings); }

}  // namespace bench
