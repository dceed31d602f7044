// Takes the place of troth-hlu's engine. Kernels run in closed form, and tell the replay what they would
// cost.
#pragma once

#include <troth/troth.hpp>

#include "hlu/steps.hpp"
#include "replay.hpp"

namespace hlu {

class Engine {
 public:
  // The buffer has its full size but only one word of memory, which holds the first.
  struct Matrix {
    uint32_t rows = 0;
    uint32_t columns = 0;
    uint64_t stride = 0;
    troth::buffer<uint64_t> words;
  };

  explicit Engine(uint64_t /*tag*/) {}

  static Checksum read(const Matrix& input, uint64_t& generator) {
    generator = step(generator, input.words.size() / kWordsPerLine * kStepsPerLine);
    return Progression{input.words[0], input.stride}.checksum(input.words.size());
  }
  static uint64_t step(uint64_t generator, uint64_t count) {
    replay::spend(static_cast<double>(count) * 50 / kFewestSteps);
    return jump_steps(generator, count);
  }
  static uint64_t first_word(const Matrix& matrix) { return matrix.words[0]; }

  static Matrix write(uint32_t rows, uint32_t columns, const Progression& contents) {
    replay::hollow_next_buffer();
    Matrix output{rows, columns, contents.stride, troth::buffer<uint64_t>(size_t{rows} * columns)};
    *output.words.mutable_data() = contents.first;
    return output;
  }
};

}  // namespace hlu
