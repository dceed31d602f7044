// Unions of treaps, pipelined with futures (Blelloch and Reid-Miller, SPAA 1997). A task of 2 us makes a
// node, splits at one, unites two or reads one. Each round unites 16 uneven sets in turn, while they are
// being made.
#include "bench/large/large.hpp"

namespace bench::treaps {
namespace {

constexpr double node_us = 2;
constexpr Word sets = 16;
constexpr double tasks_for_each_key = 11;  // about
constexpr double most_keys = 500'000;      // in a round

// A key, and above it the rank by which a treap is a heap. No node is 0.
using Entry = Word;

Word key_of(Entry entry) { return entry & 0xffff'ffff'ff; }
double us_for(Entry entry) { return node_us * heavy<8>(hmatrix::scramble(entry)); }

// Keys that are still to be drawn from a range.
struct Draft {
  Word seed;
  Word keys;
  Word low;
  Word range;

  [[nodiscard]] Word left_keys() const { return hmatrix::scramble(seed) % keys; }
  [[nodiscard]] Word left_range() const { return range / keys * left_keys() + seed % (range / keys); }
  [[nodiscard]] Entry root() const { return keys << 40 | (low + left_range()); }
  [[nodiscard]] std::array<Draft, 2> halves() const {
    return {{{hash_of(seed, 1), left_keys(), low, left_range()},
             {hash_of(seed, 2), keys - 1 - left_keys(), low + left_range() + 1, range - left_range() - 1}}};
  }
};

Word rounds_of(const Settings& settings) {
  return std::max<Word>(2, rounded(share_of_work(settings, node_us * tasks_for_each_key * most_keys)));
}

Draft draft_of(const Settings& settings, Word seed, Word set) {
  const double keys =
      share_of_work(settings, node_us * tasks_for_each_key * static_cast<double>(sets * rounds_of(settings)));
  return {hash_of(seed, set), rounded(keys * heavy<3>(hash_of(~seed, set))), 0, Word{1} << 40};
}

struct Node {
  Entry entry = 0;
  future<Node> left{};
  future<Node> right{};
};

Node build(Draft draft) {
  if (draft.keys == 0) return {};
  burn(us_for(draft.root()));
  const auto [left, right] = draft.halves();
  return {draft.root(), spawn<build>(left), spawn<build>(right)};
}

void split(const Node& node, Word key, promise<Node> less, promise<Node> more) {
  if (node.entry == 0) {
    less.set_value(node);
    return more.set_value(node);
  }
  burn(node_us);
  promise<Node> rest;
  if (key_of(node.entry) < key) {
    less.set_value({node.entry, node.left, rest.get_future()});
    spawn<split>(node.right, key, std::move(rest), std::move(more));
  } else {
    more.set_value({node.entry, rest.get_future(), node.right});
    spawn<split>(node.left, key, std::move(less), std::move(rest));
  }
}

Node unite(const Node& one, const Node& other) {
  const Node& top = one.entry >= other.entry ? one : other;
  const Node& under = one.entry >= other.entry ? other : one;
  if (under.entry == 0) return top;
  burn(us_for(top.entry));
  promise<Node> less;
  promise<Node> more;
  Node united{top.entry, spawn<unite>(top.left, less.get_future()),
              spawn<unite>(top.right, more.get_future())};
  spawn<split>(under, key_of(top.entry), std::move(less), std::move(more));
  return united;
}

future<Word> read(const Node& node) {
  if (node.entry == 0) return troth::ready<Word>(0);
  burn(node_us);
  return spawn<mix>(node.entry, spawn<read>(node.left), spawn<read>(node.right));
}

troth::task<Word> unite_sets(Settings settings) {
  Word seed = settings.seed;
  for (Word round = 0; round < rounds_of(settings); ++round) {
    future<Node> all = spawn<build>(draft_of(settings, seed, 0));
    for (Word set = 1; set < sets; ++set)
      all = spawn<unite>(all, spawn<build>(draft_of(settings, seed, set)));
    seed = co_await spawn<read>(std::move(all));
  }
  co_return seed;
}

// The same treaps, changed in place. A link has the time at which its future would be set.
struct Forest {
  struct Link {
    std::uint32_t node = 0;
    double us = 0;
  };
  struct Cell {
    Entry entry = 0;
    Link left;
    Link right;
  };

  Evaluation& found;
  std::vector<Cell> cells = {{}};

  Link build(const Draft& draft, double start_us) {
    if (draft.keys == 0) return {0, start_us};
    const double end_us = found.run(start_us, us_for(draft.root()));
    const auto [left, right] = draft.halves();
    cells.push_back({draft.root(), build(left, end_us), build(right, end_us)});
    return {static_cast<std::uint32_t>(cells.size() - 1), end_us};
  }

  void split(Link link, Word key, double start_us, Link& less, Link& more) {
    link.us = std::max(link.us, start_us);
    if (link.node == 0) {
      less = more = link;
      return;
    }
    link.us = found.run(link.us, node_us);
    Cell& cell = cells[link.node];
    if (key_of(cell.entry) < key) {
      less = link;
      split(cell.right, key, link.us, cell.right, more);
    } else {
      more = link;
      split(cell.left, key, link.us, less, cell.left);
    }
  }

  Link unite(Link top, Link under, double start_us) {
    if (cells[top.node].entry < cells[under.node].entry) std::swap(top, under);
    start_us = std::max({start_us, top.us, under.us});
    if (under.node == 0) return {top.node, start_us};
    Cell& cell = cells[top.node];
    const double end_us = found.run(start_us, us_for(cell.entry));
    Link less;
    Link more;
    split(under, key_of(cell.entry), end_us, less, more);
    cell.left = unite(cell.left, less, end_us);
    cell.right = unite(cell.right, more, end_us);
    return {top.node, end_us};
  }

  Word read(Link link, double start_us) {
    if (link.node == 0) return 0;
    const double end_us = found.run(std::max(start_us, link.us), node_us);
    const Cell& cell = cells[link.node];
    const Word left = read(cell.left, end_us);
    return mix(cell.entry, left, read(cell.right, end_us));
  }
};

Evaluation evaluate(const Settings& settings) {
  Evaluation found{settings.seed};
  for (Word round = 0; round < rounds_of(settings); ++round) {
    const double start_us = found.chain_us;
    Forest forest{found};
    Forest::Link all = forest.build(draft_of(settings, found.answer, 0), start_us);
    for (Word set = 1; set < sets; ++set)
      all = forest.unite(all, forest.build(draft_of(settings, found.answer, set), start_us), start_us);
    found.answer = forest.read(all, start_us);
  }
  return found;
}

}  // namespace

future<Timing> start(const Settings& settings) { return spawn<timed<unite_sets, evaluate>>(settings); }

}  // namespace bench::treaps
