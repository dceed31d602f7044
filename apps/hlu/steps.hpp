// The arithmetic of a calibrated kernel. It is frozen: any change here changes every digest.
//
// A kernel starts a linear congruential generator from a tag. It reads its inputs, stepping the generator as
// it goes, and adds their checksums to it. It then steps on to a total that the checksums choose, and its
// outputs are arithmetic progressions of words that the final state chooses. Generator and checksum both have
// a closed form, which lets the checker skip the steps and the bytes. troth-hlu skips nothing.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

#include "hmatrix/seafloor.hpp"

namespace hlu {

using hmatrix::mix;
using hmatrix::scramble;

inline constexpr uint64_t kMultiplier = 6364136223846793005;
inline constexpr uint64_t kIncrement = 1442695040888963407;

// Reading a line takes steps, so that the time to fetch it from memory is inside the count and not on top of
// it.
inline constexpr uint64_t kWordsPerLine = 8;
inline constexpr uint64_t kStepsPerLine = 4;

// 50 microseconds on the development machine.
inline constexpr uint64_t kFewestSteps = 42000;

// From kFewestSteps to ten times as many, in equal ratios.
inline constexpr auto kStepCounts = [] {
  std::array<uint32_t, 1024> counts{};
  double count = kFewestSteps;
  for (uint32_t& each : counts) {
    each = static_cast<uint32_t>(count);
    count *= 1.0022511482929129;  // 10^(1/1024)
  }
  return counts;
}();

inline uint64_t total_steps(uint64_t checksum, uint64_t reading_steps) {
  return std::max<uint64_t>(kStepCounts[scramble(checksum) % kStepCounts.size()], reading_steps);
}

inline uint64_t run_steps(uint64_t state, uint64_t count) {
  for (uint64_t step = 0; step < count; ++step) {
    state = state * kMultiplier + kIncrement;
    asm volatile("" : "+r"(state));  // The compiler may not fold steps together.
  }
  return state;
}

// The same as run_steps, by repeated squaring.
inline uint64_t jump_steps(uint64_t state, uint64_t count) {
  uint64_t multiplier = kMultiplier;
  uint64_t increment = kIncrement;
  for (; count != 0; count /= 2) {
    if (count % 2 != 0) state = state * multiplier + increment;
    increment *= multiplier + 1;
    multiplier *= multiplier;
  }
  return state;
}

// Fletcher's checksum of n words. Changing one word always changes the first sum, and moving one the second.
struct Checksum {
  uint64_t sum = 0;       // Of word[i].
  uint64_t weighted = 0;  // Of (n - i) * word[i].

  bool operator==(const Checksum&) const = default;
};

// Reads every word, and steps `generator` kStepsPerLine times for each whole line.
inline Checksum read_words(std::span<const uint64_t> words, uint64_t& generator) {
  std::array<uint64_t, kWordsPerLine> sums{};
  std::array<uint64_t, kWordsPerLine> weighted{};
  uint64_t state = generator;
  for (; words.size() >= kWordsPerLine; words = words.subspan(kWordsPerLine)) {
    for (size_t lane = 0; lane < kWordsPerLine; ++lane) {
      sums[lane] += words[lane];
      weighted[lane] += sums[lane];
    }
    state = run_steps(state, kStepsPerLine);
  }
  generator = state;
  Checksum total;
  for (size_t lane = 0; lane < kWordsPerLine; ++lane) {
    total.sum += sums[lane];
    total.weighted += kWordsPerLine * weighted[lane] - lane * sums[lane];
  }
  for (const uint64_t word : words) {
    total.sum += word;
    total.weighted += total.sum;
  }
  return total;
}

// The words of one output: first, first + stride, and so on.
struct Progression {
  uint64_t first = 0;
  uint64_t stride = 0;

  static Progression of(uint64_t state, uint64_t output) {
    return {scramble(mix(state, 2 * output)), scramble(mix(state, 2 * output + 1)) | 1};
  }

  void write(std::span<uint64_t> words) const {
    uint64_t next = first;
    const uint64_t step = stride;
    for (uint64_t& word : words) {
      word = next;
      next += step;
    }
  }

  // What read_words gives for n words. Requires: n < 2^21.
  [[nodiscard]] Checksum checksum(uint64_t n) const {
    return {first * n + stride * (n * (n - 1) / 2),
            first * (n * (n + 1) / 2) + stride * ((n + 1) * n * (n - 1) / 6)};
  }
};

// One run of a kernel. `Engine` does the reading and the stepping, in full or in closed form.
template <class Engine>
class KernelRun {
 public:
  using Matrix = typename Engine::Matrix;

  explicit KernelRun(uint64_t tag) : engine_(tag), generator_(tag), checksum_(tag) {}

  KernelRun& read(const Matrix& input) {
    const Checksum sums = engine_.read(input, generator_);
    checksum_ = mix(mix(mix(checksum_, input.columns), sums.weighted), sums.sum);
    steps_ += uint64_t{input.rows} * input.columns / kWordsPerLine * kStepsPerLine;
    return *this;
  }
  KernelRun& read(std::span<const Matrix> inputs) {
    for (const Matrix& input : inputs) read(input);
    return *this;
  }

  // Call once, after the last read.
  KernelRun& step() {
    generator_ = engine_.step(generator_ + checksum_, total_steps(checksum_, steps_) - steps_);
    return *this;
  }

  // These two come after step().
  [[nodiscard]] uint64_t state() const { return scramble(generator_); }
  Matrix write(uint32_t rows, uint32_t columns) {
    return engine_.write(rows, columns, Progression::of(generator_, outputs_++));
  }

 private:
  Engine engine_;
  uint64_t generator_;
  uint64_t checksum_;
  uint64_t steps_ = 0;
  uint64_t outputs_ = 0;
};

}  // namespace hlu
