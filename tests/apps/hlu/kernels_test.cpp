#include <gtest/gtest.h>

#include <cstdio>
#include <cstdlib>
#include <sstream>
#include <vector>

#include "hlu/check/ledger.hpp"
#include "hlu/check/sequential.hpp"
#include "hlu/exact_kernels.hpp"
#include "hlu/graph.hpp"

namespace hlu {
namespace {

// Does the work in full, like troth-hlu's engine, but in ordinary memory.
struct VectorEngine {
  struct Matrix {
    uint32_t rows = 0;
    uint32_t columns = 0;
    std::vector<uint64_t> words;
  };

  explicit VectorEngine(uint64_t /*tag*/) {}
  static Checksum read(const Matrix& input, uint64_t& generator) {
    return read_words(input.words, generator);
  }
  static uint64_t step(uint64_t generator, uint64_t count) { return run_steps(generator, count); }
  static Matrix write(uint32_t rows, uint32_t columns, const Progression& contents) {
    Matrix output{rows, columns, std::vector<uint64_t>(size_t{rows} * columns)};
    contents.write(output.words);
    return output;
  }
};
using K = ExactKernels<VectorEngine>;

TEST(Steps, JumpingAheadEqualsStepping) {
  for (const uint64_t count : {0, 1, 2, 3, 1000, 65535, 420000})
    EXPECT_EQ(jump_steps(9, count), run_steps(9, count));
}

TEST(Steps, TheClosedFormChecksumEqualsReading) {
  const Progression contents = Progression::of(5, 0);
  for (const uint32_t count : {1, 7, 8, 9, 49, 4096, 6143}) {
    uint64_t generator = 3;
    EXPECT_EQ(read_words(VectorEngine::write(count, 1, contents).words, generator), contents.checksum(count));
    EXPECT_EQ(generator, jump_steps(3, count / kWordsPerLine * kStepsPerLine));
  }
}

TEST(Steps, CountsSpanOneDecadeInEqualRatios) {
  EXPECT_EQ(kStepCounts.front(), kFewestSteps);
  EXPECT_NEAR(kStepCounts[512] / double{kFewestSteps}, 3.1623, 0.001);
  EXPECT_NEAR(kStepCounts.back() / double{kFewestSteps}, 10, 0.03);
}

TEST(Kernels, AnyWrongInputByteChangesEveryOutputWord) {
  std::array inputs{K::right_hand_side({1}, {0, 19}), K::right_hand_side({2}, {0, 19})};
  const K::Matrix expected = K::add(inputs);
  for (K::Matrix& input : inputs) {
    for (std::byte& byte : std::as_writable_bytes(std::span(input.words))) {
      byte ^= std::byte{0x80};
      const K::Matrix output = K::add(inputs);
      for (size_t i = 0; i < output.words.size(); ++i) ASSERT_NE(output.words[i], expected.words[i]);
      byte ^= std::byte{0x80};
    }
  }
}

TEST(Kernels, TheOrderOfInputsAndOfWordsMatters) {
  K::Matrix a = K::right_hand_side({1}, {0, 64});
  const K::Matrix b = K::right_hand_side({2}, {0, 64});
  const K::Matrix expected = K::project(a, b);
  EXPECT_NE(K::project(b, a).words, expected.words);
  std::swap(a.words[3], a.words[11]);
  EXPECT_NE(K::project(a, b).words, expected.words);
}

TEST(Graph, RunningItsTasksInFullGivesTheCheckersAnswer) {
  char* text = nullptr;
  size_t size = 0;
  check::books = {.graph = open_memstream(&text, &size)};
  check::Shape shape;
  const uint64_t expected = check::solve_system(1500, 4, shape);
  ASSERT_EQ(std::fclose(std::exchange(check::books.graph, nullptr)), 0);
  std::istringstream lines(std::string(text, size));
  std::free(text);

  std::vector<K::Matrix> values;
  for (std::string line; std::getline(lines, line);) {
    const GraphTask task = parse_task(line).value();
    std::vector<K::Matrix> inputs;
    inputs.reserve(task.inputs.size());
    for (const uint64_t input : task.inputs) inputs.push_back(values.at(input));
    for (K::Matrix& output : run_task<VectorEngine>(task, inputs)) values.push_back(std::move(output));
  }
  EXPECT_EQ(values.back().words, std::vector{expected});
  EXPECT_FALSE(parse_task(kGraphHeader));
  EXPECT_THROW(parse_task("1 2 3 4 5 < 6"), std::runtime_error);
}

}  // namespace
}  // namespace hlu
