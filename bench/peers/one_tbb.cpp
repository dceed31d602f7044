// oneTBB in one process, on every core that it may use. Its flow graphs are built before the clock starts.
#include <tbb/flow_graph.h>
#include <tbb/task_arena.h>
#include <tbb/task_group.h>

#include <deque>

#include "driver.hpp"

namespace bench {
namespace {

class Graph {
 public:
  using Node = tbb::flow::continue_node<tbb::flow::continue_msg>;

  // Null inputs are ignored.
  template <class Body>
  Node* add(std::initializer_list<Node*> inputs, const Body& body) {
    Node& node = nodes_.emplace_back(graph_, [body](tbb::flow::continue_msg /*signal*/) { body(); });
    for (Node* const input : inputs) {
      if (input != nullptr) tbb::flow::make_edge(*input, node);
    }
    return &node;
  }

  Node* source() { return &nodes_.front(); }

  double run() {
    const double start = now_us();
    source()->try_put({});
    graph_.wait_for_all();
    return now_us() - start;
  }

  Graph() {
    add({}, [] {});
  }

 private:
  tbb::flow::graph graph_;
  std::deque<Node> nodes_;
};

// Keeps cores from sharing a cache line.
template <class T>
struct alignas(64) Apart {
  T value;
};

Word parallel_fib(int n) {
  if (n < 2) return n;
  Word left = 0;
  tbb::task_group group;
  group.run([&] { left = parallel_fib(n - 1); });
  const Word right = parallel_fib(n - 2);
  group.wait();
  return left + right;
}

struct OneTbb {
  static double fib(int n) {
    const double start = now_us();
    check(parallel_fib(n) == fibonacci(n), "fib");
    return now_us() - start;
  }

  static double stencil(const Stencil& stencil) {
    Graph graph;
    using Row = std::vector<Apart<Word>>;
    std::vector<Row> rows(stencil.steps + 1, Row(stencil.width));
    for (int cell = 0; cell < stencil.width; ++cell) rows[0][cell].value = cell;
    std::vector<Graph::Node*> makers(stencil.width, graph.source());
    for (int step = 0; step < stencil.steps; ++step) {
      const std::vector<Graph::Node*> before = makers;
      for (int cell = 0; cell < stencil.width; ++cell) {
        const int left = stencil.left_of(cell);
        const int right = stencil.right_of(cell);
        makers[cell] = graph.add({before[left], before[cell], before[right]}, [&, step, left, cell, right] {
          burn(stencil.kernel_us);
          rows[step + 1][cell].value =
              mix(rows[step][left].value, rows[step][cell].value, rows[step][right].value);
        });
      }
    }
    const double elapsed = graph.run();
    Word total = 0;
    for (const auto& cell : rows.back()) total += cell.value;
    check(total == stencil.answer(), "the stencil");
    return elapsed;
  }

  static double tiled_lu(const TiledLu& lu) {
    Graph graph;
    Matrix matrix(lu);
    std::vector<Graph::Node*> writers(lu.tiles(), graph.source());
    for (const TiledLu::Update update : lu.updates()) {
      Word* const target = matrix.tile(lu.target(update));
      const Word* const left = update.reads_left() ? matrix.tile(lu.left(update)) : nullptr;
      const Word* const above = update.reads_above() ? matrix.tile(lu.above(update)) : nullptr;
      writers[lu.target(update)] =
          graph.add({writers[lu.target(update)], left != nullptr ? writers[lu.left(update)] : nullptr,
                     above != nullptr ? writers[lu.above(update)] : nullptr},
                    [&lu, target, left, above] { lu.kernel(target, target, left, above); });
    }
    const double elapsed = graph.run();
    Word total = 0;
    for (std::size_t index = 0; index < lu.tiles(); ++index) total += *matrix.tile(index);
    check(total == lu.answer(), "the tiled LU");
    return elapsed;
  }

  static double hot() {
    Graph graph;
    std::vector<Word> value(hot_bytes / sizeof(Word));
    std::iota(value.begin(), value.end(), 1);
    for (std::size_t reader = 0; reader < hot_readers; ++reader) {
      graph.add({graph.source()}, [&, reader] { read_hot(value.data(), value.size(), reader); });
    }
    return graph.run();
  }
};

}  // namespace
}  // namespace bench

int main() {
  bench::OneTbb peer;
  bench::drive(peer, tbb::this_task_arena::max_concurrency(), true);
}
