// The benchmarks' kernels, sizes and right answers. It uses none of the runtime, so the programs in bench/
// run the same work on other runtimes.
#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <cmath>
#include <cstdint>
#include <limits>
#include <numeric>
#include <stdexcept>
#include <string>
#include <vector>

namespace bench {

using Word = std::uint64_t;

#ifdef BENCH_SIMULATED
double now_us();
void burn(double us);

// Real computation takes no simulated time, so a task says how long it would have taken.
inline void declare(double us) { burn(us); }
#else
inline void declare(double /*us*/) {}

// Comparable between the processes of one host.
inline double now_us() {
  return std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now().time_since_epoch())
      .count();
}

// Uses `us` of a core. A long gap between two readings means that the core was lost, and does not count.
inline void burn(double us) {
  constexpr double longest_gap_us = 2;
  double previous = now_us();
  while (us > 0) {
    const double current = now_us();
    if (current - previous < longest_gap_us) us -= current - previous;
    previous = current;
  }
}
#endif

inline Word mix(Word first, Word second, Word third) {
  const Word sum = 3 * first + 5 * second + 7 * third + 1;
  return (sum ^ sum >> 29) * 0x9E3779B97F4A7C15;
}

inline void check(bool right, const char* what) {
  if (!right) throw std::logic_error(std::string("wrong answer: ") + what);
}

constexpr Word fibonacci(int n) {
  std::array<Word, 2> pair = {0, 1};
  for (int i = 0; i < n; ++i) pair = {pair[1], pair[0] + pair[1]};
  return pair[0];
}

inline constexpr int chain_hops = 2000;

// A ring of cells, one for each core. Cell i starts as i, and each step mixes it with its two neighbours.
struct Stencil {
  int width;
  int steps;
  double kernel_us;

  [[nodiscard]] int left_of(int cell) const { return (cell + width - 1) % width; }
  [[nodiscard]] int right_of(int cell) const { return (cell + 1) % width; }
  [[nodiscard]] int owner(int cell, int owners) const { return cell * owners / width; }
  [[nodiscard]] double efficiency(double elapsed_us) const { return steps * kernel_us / elapsed_us; }

  // The sum of the last row.
  [[nodiscard]] Word answer() const {
    std::vector<Word> row(width);
    std::iota(row.begin(), row.end(), 0);
    for (int step = 0; step < steps; ++step) {
      const std::vector<Word> old = row;
      for (int cell = 0; cell < width; ++cell)
        row[cell] = mix(old[left_of(cell)], old[cell], old[right_of(cell)]);
    }
    return std::reduce(row.begin(), row.end());
  }
};

// Finds the minimum effective task granularity: the kernel time at which the stencil is 50% efficient.
class GranularitySearch {
 public:
  explicit GranularitySearch(int width) : width_(width) {}

  [[nodiscard]] bool finished() const {
    const std::size_t runs = efficiencies_.size();
    return runs == kernels_us.size() ||
           (runs > 0 && efficiencies_.back() < 0.4 && kernels_us[runs - 1] <= 50);
  }
  [[nodiscard]] Stencil next() const {
    const double kernel_us = kernels_us.at(efficiencies_.size());
    return {width_, std::clamp(static_cast<int>(1e5 / kernel_us), 100, 1000), kernel_us};
  }
  void record(double elapsed_us) { efficiencies_.push_back(next().efficiency(elapsed_us)); }

  // Interpolated on a logarithmic scale. Infinite if no kernel was long enough.
  [[nodiscard]] double kernel_us() const {
    for (std::size_t run = efficiencies_.size(); run-- > 0;) {
      if (efficiencies_[run] < 0.5) continue;
      if (run + 1 == efficiencies_.size()) return kernels_us[run];
      const double share = (efficiencies_[run] - 0.5) / (efficiencies_[run] - efficiencies_[run + 1]);
      return kernels_us[run] * std::pow(kernels_us[run + 1] / kernels_us[run], share);
    }
    return std::numeric_limits<double>::infinity();
  }

 private:
  static constexpr std::array<double, 13> kernels_us = {2000, 1000, 500, 200, 100, 50, 20,
                                                        10,   5,    2,   1,   0.5, 0.2};

  int width_;
  std::vector<double> efficiencies_;
};

// The task graph of a right-looking LU. A tile starts as its index, and kernels touch only its two ends.
struct TiledLu {
  static constexpr std::size_t tile_words = 4096;
  int side = 48;
  double kernel_us = 50;

  // Step `pivot` updates a tile from those of the pivot's column and row that are not the tile itself.
  struct Update {
    int pivot;
    int row;
    int column;

    [[nodiscard]] bool reads_left() const { return column > pivot; }
    [[nodiscard]] bool reads_above() const { return row > pivot; }
  };

  [[nodiscard]] std::size_t tiles() const { return index(side, 0); }
  [[nodiscard]] std::size_t index(int row, int column) const {
    return static_cast<std::size_t>(row) * side + column;
  }
  [[nodiscard]] std::size_t target(Update update) const { return index(update.row, update.column); }
  [[nodiscard]] std::size_t left(Update update) const { return index(update.row, update.pivot); }
  [[nodiscard]] std::size_t above(Update update) const { return index(update.pivot, update.column); }

  // Smaller is more urgent: panels first, then whatever is nearest the top left.
  [[nodiscard]] int rank(Update update) const {
    return update.row + update.column + (update.reads_left() && update.reads_above() ? 2 * side : 0);
  }

  // In an order in which they could run one by one.
  [[nodiscard]] std::vector<Update> updates() const {
    std::vector<Update> all;
    for (int pivot = 0; pivot < side; ++pivot) {
      for (int row = pivot; row < side; ++row) {
        for (int column = pivot; column < side; ++column) all.push_back({pivot, row, column});
      }
    }
    return all;
  }

  // `left` and `above` may be null, and `out` may be `old`.
  void kernel(Word* out, const Word* old, const Word* left, const Word* above) const {
    burn(kernel_us);
    out[0] = out[tile_words - 1] =
        mix(old[0], left != nullptr ? left[tile_words - 1] : 0, above != nullptr ? above[0] : 0);
  }

  [[nodiscard]] double percent_efficiency(double elapsed_us, int cores) const {
    return 100 * static_cast<double>(updates().size()) * kernel_us / (elapsed_us * cores);
  }

  // The sum of every tile's first word.
  [[nodiscard]] Word answer() const {
    std::vector<Word> words(tiles());
    std::iota(words.begin(), words.end(), 0);
    for (const Update update : updates()) {
      words[target(update)] = mix(words[target(update)], update.reads_left() ? words[left(update)] : 0,
                                  update.reads_above() ? words[above(update)] : 0);
    }
    return std::reduce(words.begin(), words.end());
  }
};

// Word i of the hot value is i + 1. Each reader looks at two words.
inline constexpr std::size_t hot_bytes = 256 << 10;
inline constexpr std::size_t hot_readers = 8000;

inline void read_hot(const Word* value, std::size_t words, std::size_t reader) {
  const std::size_t own = 4 * reader % words;
  check(value[own] == own + 1 && value[words - 1] == words, "the hot value");
}

}  // namespace bench
