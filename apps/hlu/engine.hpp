// The engine of troth-hlu, which reads every byte, takes every step and writes every byte.
#pragma once

#include <troth/troth.hpp>

#include "hlu/steps.hpp"

namespace hlu {

class Engine {
 public:
  struct Matrix {
    uint32_t rows = 0;
    uint32_t columns = 0;
    troth::buffer<uint64_t> words;
  };

  explicit Engine(uint64_t /*tag*/) {}

  static Checksum read(const Matrix& input, uint64_t& generator) {
    return read_words(input.words.span(), generator);
  }
  static uint64_t step(uint64_t generator, uint64_t count) { return run_steps(generator, count); }
  static uint64_t first_word(const Matrix& matrix) { return matrix.words[0]; }

  static Matrix write(uint32_t rows, uint32_t columns, const Progression& contents) {
    Matrix output{rows, columns, troth::buffer<uint64_t>(size_t{rows} * columns)};
    contents.write({output.words.mutable_data(), output.words.size()});
    return output;
  }
};

}  // namespace hlu
