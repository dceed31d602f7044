// Five patterns of Task Bench (Slaughter et al., SC20). One loop spawns the whole graph, a row at a time.
// A task's output is a hash of its inputs, so the outputs that no task reads check every edge.
#include <bit>

#include "bench/timed.hpp"

namespace bench {
namespace {

using troth::future;
using troth::spawn;

struct Graph {
  Pattern pattern;
  int width;
  int steps;
  double task_us;

  [[nodiscard]] int width_at(int step) const {
    return pattern == Pattern::tree && step < 30 ? std::min(width, 1 << step) : width;
  }

  // The columns of the row before. `nearest` and `spread` have a radix of 5, and `spread` a period of 3.
  [[nodiscard]] std::vector<int> inputs(int step, int column) const {
    std::vector<int> columns;
    if (step == 0) return columns;
    const auto take = [&](int other) {
      if (other >= 0 && other < width && std::ranges::count(columns, other) == 0) columns.push_back(other);
    };
    const auto take_around = [&](int reach, int stride) {
      for (int offset = -reach; offset <= reach; ++offset) take(column + offset * stride);
    };
    const int levels = std::max<int>(1, std::bit_width(static_cast<unsigned>(width - 1)));
    if (pattern == Pattern::stencil) take_around(1, 1);
    if (pattern == Pattern::nearest) take_around(2, 1);
    if (pattern == Pattern::fft) take_around(1, 1 << (step - 1) % levels);
    if (pattern == Pattern::tree) take(column / 2);
    if (pattern == Pattern::spread) {
      for (int i = 0; i < 5; ++i) take((column + i * width / 5 + (i == 0 ? 0 : step % 3)) % width);
    }
    return columns;
  }

  // Calls make(step, column, inputs) for each task, and returns the outputs that none reads.
  template <class Value>
  [[nodiscard]] std::vector<Value> unfold(const auto& make) const {
    std::vector<Value> row;
    std::vector<Value> unread;
    for (int step = 0; step < steps; ++step) {
      std::vector<Value> next;
      for (int column = 0; column < width_at(step); ++column) {
        std::vector<Value> values;
        for (const int other : inputs(step, column)) values.push_back(row[other]);
        next.push_back(make(step, column, values));
      }
      if (pattern == Pattern::tree && step > 0)
        unread.insert(unread.end(), row.begin() + (width_at(step) + 1) / 2, row.end());
      row = std::move(next);
    }
    unread.insert(unread.end(), row.begin(), row.end());
    return unread;
  }
};

Word output_of(int step, int column, const std::vector<Word>& inputs) {
  Word hash = mix(step, column, 0);
  for (const Word input : inputs) hash = mix(hash, input, 0);
  return hash;
}

Word cell(double us, int step, int column, const std::vector<Word>& inputs) {
  burn(us);
  return output_of(step, column, inputs);
}

troth::task<Timing> run_graph(Graph graph, bool placed) {
  long tasks = 0;
  const double start = now_us();
  const auto unread = graph.unfold<future<Word>>([&](int step, int column, const auto& inputs) {
    troth::hints hints;
    if (placed) hints.place = troth::on_machine(Word{troth::machines()} * column / graph.width);
    ++tasks;
    return spawn<cell>(hints, graph.task_us, step, column, inputs);
  });
  const Word answer = co_await spawn<output_of>(0, 0, unread);
  const double elapsed_us = now_us() - start;
  check(answer == output_of(0, 0, graph.unfold<Word>(output_of)), "the graph's outputs");
  co_return Timing{elapsed_us / 1e6, static_cast<double>(tasks) * graph.task_us / 1e6,
                   graph.steps * graph.task_us / 1e6};
}

int width_of(const Settings& settings) { return settings.width == 0 ? settings.workers : settings.width; }

// Doubles the tasks' time until half of the workers' time is in tasks. The figure is the workers' time for
// each task at that point, interpolated.
troth::task<double> find_metg(Settings settings) {
  const int width = width_of(settings);
  double last_grain_us = 0;
  double last_efficiency = 0;
  for (int task_us = 1; task_us <= 1 << 15; task_us *= 2) {
    const int steps = settings.scaled(std::clamp(1'000'000 / width / task_us, 100, 1000));
    const Timing timing = co_await spawn<run_graph>(
        Graph{settings.pattern, width, steps, static_cast<double>(task_us)}, settings.placed);
    const double efficiency = timing.work / (timing.elapsed * settings.workers);
    const double grain_us = task_us / efficiency;
    if (efficiency >= 0.5) {
      if (task_us == 1) co_return grain_us;
      co_return std::lerp(last_grain_us, grain_us, (0.5 - last_efficiency) / (efficiency - last_efficiency));
    }
    last_grain_us = grain_us;
    last_efficiency = efficiency;
  }
  co_return std::numeric_limits<double>::infinity();
}

}  // namespace

future<Timing> task_bench(const Settings& settings) {
  const int width = width_of(settings);
  const double steps = std::clamp(1e6 * settings.work_seconds / settings.task_us / width, 1.0, 1e9);
  return spawn<run_graph>(
      Graph{settings.pattern, width, settings.quick ? 50 : static_cast<int>(steps), settings.task_us},
      settings.placed);
}

Figure task_bench_metg(const Settings& settings) { return spawn<find_metg>(settings); }

}  // namespace bench
