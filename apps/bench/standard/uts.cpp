// Unbalanced Tree Search (Olivier et al., LCPC 2006), with no hints. A node is a SHA-1 digest. Its child i is
// the digest of its 20 bytes and of i, as four big-endian bytes.
#include <bit>

#include "bench/timed.hpp"

namespace bench {
namespace {

using troth::future;
using troth::spawn;
using Digest = std::array<std::uint32_t, 5>;

constexpr double node_us = 0.1;  // nominal

// Of a message that fits one block. Written out, since a library's call would cost more than the hash.
template <std::size_t Words>
Digest sha1(const std::array<std::uint32_t, Words>& message) {
  std::array<std::uint32_t, 16> w{};
  std::ranges::copy(message, w.begin());
  w[Words] = 0x80000000;
  w[15] = Words * 32;
  constexpr Digest start{0x67452301, 0xefcdab89, 0x98badcfe, 0x10325476, 0xc3d2e1f0};
  auto [a, b, c, d, e] = start;
#pragma GCC unroll 80
  for (int t = 0; t < 80; ++t) {
    if (t >= 16) w[t % 16] = std::rotl(w[(t + 13) % 16] ^ w[(t + 8) % 16] ^ w[(t + 2) % 16] ^ w[t % 16], 1);
    std::uint32_t mixed = (b ^ c ^ d) + (t < 40 ? 0x6ed9eba1 : 0xca62c1d6);
    if (t < 20) mixed = ((b & c) | (~b & d)) + 0x5a827999;
    if (t >= 40 && t < 60) mixed = ((b & c) | (b & d) | (c & d)) + 0x8f1bbcdc;
    const std::uint32_t next = std::rotl(a, 5) + mixed + e + w[t % 16];
    e = std::exchange(d, std::exchange(c, std::rotl(std::exchange(b, std::exchange(a, next)), 30)));
  }
  return {start[0] + a, start[1] + b, start[2] + c, start[3] + d, start[4] + e};
}

struct Count {
  long nodes = 0;
  long leaves = 0;
  long depth = 0;

  bool operator==(const Count&) const = default;
  void add(const Count& other) {
    *this = {nodes + other.nodes, leaves + other.leaves, std::max(depth, other.depth)};
  }
};

// A tree is geometric if it has a limit to its depth, and otherwise binomial.
struct Tree {
  int branching;  // the mean, or in a binomial tree the root's
  int depth_limit = 0;
  int brood = 0;
  double fertile = 0;  // the chance of a brood
  std::uint32_t seed;
  Count published{};
};

// In the order of UtsTree.
constexpr std::array<Tree, 5> trees = {{
    {.branching = 4, .depth_limit = 10, .seed = 19, .published = {4130071, 3305118, 10}},
    {.branching = 4, .depth_limit = 13, .seed = 29, .published = {102181082, 81746377, 13}},
    {.branching = 2000, .brood = 8, .fertile = 0.124875, .seed = 42, .published = {4112897, 3599034, 1572}},
    {.branching = 2000,
     .brood = 5,
     .fertile = 0.200014,
     .seed = 7,
     .published = {111345631, 89076904, 17844}},
    {.branching = 2000, .brood = 8, .fertile = 0.11, .seed = 42},
}};

struct Node {
  Digest digest;
  int depth;
  int tree;

  [[nodiscard]] Node child(std::uint32_t index) const {
    return {sha1<6>({digest[0], digest[1], digest[2], digest[3], digest[4], index}), depth + 1, tree};
  }
  [[nodiscard]] int children() const {
    const Tree& shape = trees[tree];
    const double draw = (digest[4] & 0x7fffffff) * 0x1p-31;
    if (shape.depth_limit == 0) {
      if (depth == 0) return shape.branching;
      return draw < shape.fertile ? shape.brood : 0;
    }
    if (depth >= shape.depth_limit) return 0;
    return std::min(100, static_cast<int>(std::log(1 - draw) / std::log(1 - 1.0 / (1 + shape.branching))));
  }
};

// Visits at most `budget` nodes, depth first. What is left stays in `stack`.
Count explore(std::vector<Node>& stack, long budget) {
  Count count;
  while (!stack.empty() && count.nodes < budget) {
    const Node node = stack.back();
    stack.pop_back();
    const int children = node.children();
    count.add({1, children == 0 ? 1 : 0, node.depth});
    for (int index = 0; index < children; ++index) stack.push_back(node.child(index));
  }
  return count;
}

Count total(Count own, const std::vector<Count>& parts) {
  for (const Count& part : parts) own.add(part);
  return own;
}

future<Count> visit(Node node) {
  declare(node_us);
  std::vector<future<Count>> parts(node.children());
  if (parts.empty()) return troth::ready(Count{1, 1, node.depth});
  for (std::uint32_t index = 0; index < parts.size(); ++index) parts[index] = spawn<visit>(node.child(index));
  return spawn<total>(Count{1, 0, node.depth}, parts);
}

// What is left after `chunk` nodes is dealt to two tasks.
future<Count> visit_chunk(std::vector<Node> stack, int chunk) {
  const Count own = explore(stack, chunk);
  declare(node_us * static_cast<double>(own.nodes));
  if (stack.empty()) return troth::ready(own);
  std::array<std::vector<Node>, 2> halves;
  for (std::size_t i = 0; i < stack.size(); ++i) halves[i % 2].push_back(stack[i]);
  std::vector<future<Count>> parts;
  for (std::vector<Node>& half : halves) {
    if (!half.empty()) parts.push_back(spawn<visit_chunk>(std::move(half), chunk));
  }
  return spawn<total>(own, parts);
}

troth::task<Timing> search(Settings settings) {
  const int tree = static_cast<int>(settings.quick ? UtsTree::small : settings.tree);
  std::vector<Node> stack = {{sha1<5>({0, 0, 0, 0, trees[tree].seed}), 0, tree}};
  const double start = now_us();
  const Count count =
      co_await (settings.chunk == 1 ? spawn<visit>(stack[0]) : spawn<visit_chunk>(stack, settings.chunk));
  const double elapsed_us = now_us() - start;
  check(count == (settings.quick ? explore(stack, std::numeric_limits<long>::max()) : trees[tree].published),
        "the tree's nodes, leaves and depth");
  co_return Timing{elapsed_us / 1e6, static_cast<double>(count.nodes) * node_us / 1e6,
                   static_cast<double>(count.depth + 1) * node_us / 1e6};
}

}  // namespace

future<Timing> uts(const Settings& settings) { return spawn<search>(settings); }

}  // namespace bench
