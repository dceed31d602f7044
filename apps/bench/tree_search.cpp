// A search of a very lopsided tree, with no hints. One child of each node has nearly all that is below it,
// and nothing that the runtime can see says which.
#include "bench/draws.hpp"
#include "bench/measure.hpp"

namespace bench {
namespace {

using troth::future;
using troth::spawn;

constexpr double longest_node_us = 50;  // the times are log-uniform from 1 us
constexpr double mean_node_us = 12.53;
constexpr Word most_children = 8;

// The nodes of a subtree have consecutive numbers, which is what lets the size be chosen and the answer
// checked.
struct Subtree {
  Word first;
  Word size;
};

struct Tally {
  Word cubes;  // node i adds (i + 1)^3 - i^3
  Word work_ns;

  Tally operator+(const Tally& other) const { return {cubes + other.cubes, work_ns + other.work_ns}; }
};

Tally add_own(Tally own, const std::vector<Tally>& below) { return own + sum(below); }

future<Tally> search(Word seed, Subtree tree) {
  Draws draws(seed, tree.first);
  const double us = std::pow(longest_node_us, draws.fraction());
  burn(us);
  const Tally own{3 * tree.first * (tree.first + 1) + 1, static_cast<Word>(1000 * us)};
  if (tree.size == 1) return troth::ready(own);

  const Word count = std::min(tree.size - 1, 2 + draws.below(most_children - 1));
  const Word spare = tree.size - 1 - count;
  std::array<Word, most_children> extra{};
  for (Word child = 1; child < count; ++child) extra[child] = draws.skewed_below(spare / count, 8);
  extra[0] = spare - std::reduce(extra.begin(), extra.end());
  std::swap(extra[0], extra[draws.below(count)]);

  std::vector<future<Tally>> children(count);
  for (Word child = 0, first = tree.first + 1; child < count; first += 1 + extra[child++])
    children[child] = spawn<search>(seed, Subtree{first, 1 + extra[child]});
  return spawn<add_own>(own, children);
}

troth::task<double> efficiency(Settings settings) {
  const double us_each_core = settings.scaled(1'000'000) * settings.seconds;
  const Word size = 1 + static_cast<Word>(us_each_core * settings.workers / mean_node_us);
  const double start = now_us();
  const Tally total = co_await spawn<search>(settings.seed, Subtree{0, size});
  const double elapsed_us = now_us() - start;
  check(total.cubes == size * size * size, "the nodes that were visited");
  co_return 100 * (static_cast<double>(total.work_ns) / 1000) / (elapsed_us * settings.workers);
}

}  // namespace

Figure tree_search(const Settings& settings) { return spawn<efficiency>(settings); }

}  // namespace bench
