// Steps of a Barnes-Hut tree code on clustered bodies. The tree is made of futures. Each leaf walks it from
// the root, and learns from one cell whether it must read the next, so the top cells are read by all.
#include "bench/irregular/irregular.hpp"

namespace bench {
namespace {

using troth::future;
using troth::spawn;

constexpr Word all_bodies = 1 << 17;
constexpr Word leaf_bodies = 128;
constexpr double us_each_pair = 0.8;  // of a leaf's body and a cell
constexpr double step_seconds = 6;

// A stretch of a line, and the bodies on it.
struct Region {
  Word seed;
  double centre;
  double width;
  Word bodies;

  [[nodiscard]] bool is_leaf() const { return bodies <= leaf_bodies; }
  [[nodiscard]] bool is_opened_by(const Region& leaf) const {
    return !is_leaf() && std::abs(centre - leaf.centre) < 3 * width;
  }
  [[nodiscard]] std::array<Region, 2> halves() const {
    Draws draws(seed, 0);
    const Word left = bodies / 8 + draws.below(bodies * 3 / 4);
    return {{{draws.word(), centre - width / 4, width / 2, left},
             {draws.word(), centre + width / 4, width / 2, bodies - left}}};
  }
  [[nodiscard]] std::array<Word, 32> moments() const {
    std::array<Word, 32> words{};
    std::iota(words.begin(), words.end(), seed);
    return words;
  }
};

Region whole(Word seed) { return {seed, 0, 1, all_bodies}; }

Word pull(const Region& leaf, const std::array<Word, 32>& moments) {
  return std::accumulate(moments.begin(), moments.end(), leaf.seed,
                         [](Word force, Word moment) { return mix(force, moment, 0); });
}

struct Cell {
  Region region;
  std::array<Word, 32> moments;
  std::vector<future<Cell>> children;
};

Cell build(const Region& region) {
  Cell cell{region, region.moments()};
  if (region.is_leaf()) return cell;
  for (const Region& half : region.halves()) cell.children.push_back(spawn<build>(half));
  return cell;
}

troth::task<Word> walk(Settings settings, Region leaf, future<Cell> root) {
  Word force = 0;
  for (std::vector<future<Cell>> pending{root}; !pending.empty();) {
    const future<Cell> visited = std::move(pending.back());
    pending.pop_back();
    const Cell& cell = co_await visited;
    if (cell.region.is_opened_by(leaf)) {
      pending.insert(pending.end(), cell.children.begin(), cell.children.end());
    } else {
      work(settings, us_each_pair * static_cast<double>(leaf.bodies));
      force += pull(leaf, cell.moments);
    }
  }
  co_return force;
}

future<Word> forces(const Settings& settings, const Cell& cell, const future<Cell>& root) {
  if (cell.region.is_leaf()) return spawn<walk>(settings, cell.region, root);
  std::vector<future<Word>> parts;
  for (const future<Cell>& child : cell.children) parts.push_back(spawn<forces>(settings, child, root));
  return spawn<sum<Word>>(parts);
}

// Each step's forces decide the next step's tree.
future<Word> advance(const Settings& settings, Word state, int steps) {
  if (steps == 0) return troth::ready(state);
  const future<Cell> root = spawn<build>(whole(state));
  return spawn<advance>(settings, spawn<forces>(settings, root, root), steps - 1);
}

future<Word> simulate(const Settings& settings) {
  return advance(settings, settings.seed, repeats(settings, step_seconds));
}

Word force_on(const Region& leaf, const Region& from) {
  if (!from.is_opened_by(leaf)) return pull(leaf, from.moments());
  const auto [left, right] = from.halves();
  return force_on(leaf, left) + force_on(leaf, right);
}

Word forces_within(const Region& region, const Region& root) {
  if (region.is_leaf()) return force_on(region, root);
  const auto [left, right] = region.halves();
  return forces_within(left, root) + forces_within(right, root);
}

Word expected(const Settings& settings) {
  Word state = settings.seed;
  for (int step = repeats(settings, step_seconds); step > 0; --step)
    state = forces_within(whole(state), whole(state));
  return state;
}

}  // namespace

Figure galaxy(const Settings& settings) { return spawn<checked_seconds<simulate, expected>>(settings); }

}  // namespace bench
