// Batches of updates, pipelined down a lopsided search tree of futures. A task of 2 us copies one node, and
// passes the batch's keys on to its children. Some branches are far more popular. Each round ends in an
// audit.
#include "bench/large/large.hpp"

namespace bench::catalogue {
namespace {

constexpr double node_us = 2;
constexpr Word batches_in_a_round = 64;
constexpr double tasks_for_each_node = 37;  // in a round, about
constexpr Word most_nodes = 1 << 20;

// A subtree's nodes have consecutive numbers, and its root has the first.
struct Span {
  Word first;
  Word nodes;

  [[nodiscard]] Word left_nodes() const { return (nodes - 1) * (32 + hmatrix::scramble(first) % 192) / 256; }
  [[nodiscard]] std::array<Span, 2> halves() const {
    return {{{first + 1, left_nodes()}, {first + 1 + left_nodes(), nodes - 1 - left_nodes()}}};
  }
};

struct Batch {
  Word name;
  Word keys;

  [[nodiscard]] Word hash(const Span& span) const { return hmatrix::scramble(name + span.first); }

  // The keys divide roughly as the nodes do, with a bias that is the same for every batch.
  [[nodiscard]] std::array<Batch, 2> halves(const Span& span) const {
    const Word in_256 = 16 + hmatrix::scramble(span.first) % 192 + hmatrix::scramble(~span.first) % 32;
    const Word left = (keys * in_256 + (hash(span) >> 16) % 256) / 256;
    return {{{name, left}, {name, keys - left}}};
  }
};

struct Plan {
  Span tree;
  Word rounds;

  [[nodiscard]] Batch batch(Word seed, Word number) const {
    const Word name = hash_of(seed, number);
    return {name, rounded(static_cast<double>(tree.nodes) / 5 * heavy<4>(name))};
  }
};

Plan plan_of(const Settings& settings) {
  const double nodes = share_of_work(settings, node_us * tasks_for_each_node);
  const Word rounds = std::max<Word>(2, rounded(nodes / most_nodes));
  return {{settings.seed << 32, rounded(nodes / static_cast<double>(rounds))}, rounds};
}

double us_for(Word hash) { return node_us * heavy<8>(hash); }

// An empty future stands for a subtree that no key has reached yet.
struct Node {
  Word entry = 0;
  std::array<future<Node>, 2> children{};
};

Node update(Span span, Batch batch, Node node) {
  burn(us_for(batch.hash(span)));
  node.entry = mix(node.entry, batch.name, batch.keys);
  const std::array<Span, 2> spans = span.halves();
  const std::array<Batch, 2> batches = batch.halves(span);
  for (const int side : {0, 1}) {
    if (spans[side].nodes == 0 || batches[side].keys == 0) continue;
    future<Node>& child = node.children[side];
    child = child.valid() ? spawn<update>(spans[side], batches[side], std::move(child))
                          : spawn<update>(spans[side], batches[side], Node{});
  }
  return node;
}

future<Word> audit(const Node& node) {
  burn(node_us);
  std::vector<future<Word>> words = {troth::ready(node.entry)};
  for (const future<Node>& child : node.children) {
    if (child.valid()) words.push_back(spawn<audit>(child));
  }
  return words.size() == 1 ? words[0] : spawn<digest>(words);
}

troth::task<Word> maintain(Settings settings) {
  const Plan plan = plan_of(settings);
  future<Node> root = troth::ready(Node{});
  Word seed = settings.seed;
  for (Word round = 0; round < plan.rounds; ++round) {
    for (Word number = 0; number < batches_in_a_round; ++number)
      root = spawn<update>(plan.tree, plan.batch(seed, number), std::move(root));
    seed = co_await spawn<audit>(root);
  }
  co_return seed;
}

// The tree as an array, changed in place. A node that no key has reached has no time.
struct FlatTree {
  Word first;
  std::vector<Stamped> nodes;
  Evaluation found;

  [[nodiscard]] bool has(const Span& span) const {
    return span.nodes > 0 && nodes[span.first - first].us > 0;
  }

  void update(const Span& span, const Batch& batch, double start_us) {
    if (span.nodes == 0 || batch.keys == 0) return;
    Stamped& node = nodes[span.first - first];
    node = {mix(node.word, batch.name, batch.keys),
            found.run(std::max(start_us, node.us), us_for(batch.hash(span)))};
    const std::array<Span, 2> spans = span.halves();
    const std::array<Batch, 2> batches = batch.halves(span);
    for (const int side : {0, 1}) update(spans[side], batches[side], node.us);
  }

  Word audit(const Span& span, double start_us) {
    const Stamped& node = nodes[span.first - first];
    const double end_us = found.run(std::max(start_us, node.us), node_us);
    std::vector<Word> words = {node.word};
    for (const Span& half : span.halves()) {
      if (has(half)) words.push_back(audit(half, end_us));
    }
    return words.size() == 1 ? words[0] : digest(words);
  }
};

Evaluation evaluate(const Settings& settings) {
  const Plan plan = plan_of(settings);
  FlatTree tree{plan.tree.first, std::vector<Stamped>(plan.tree.nodes), {settings.seed}};
  for (Word round = 0; round < plan.rounds; ++round) {
    const double start_us = tree.found.chain_us;
    for (Word number = 0; number < batches_in_a_round; ++number)
      tree.update(plan.tree, plan.batch(tree.found.answer, number), start_us);
    tree.found.answer = tree.audit(plan.tree, start_us);
  }
  return tree.found;
}

}  // namespace

future<Timing> start(const Settings& settings) { return spawn<timed<maintain, evaluate>>(settings); }

}  // namespace bench::catalogue
