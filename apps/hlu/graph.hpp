// Reads the task graph that `troth-hlu-check --graph` writes, so that another runtime can run the same
// kernels.
#pragma once

#include <optional>
#include <sstream>
#include <stdexcept>
#include <string>
#include <vector>

#include "hlu/steps.hpp"

namespace hlu {

inline constexpr const char* kGraphHeader = "troth-hlu-graph 1";

// Where a task's result goes in the matrix, and the first row of the panels that it reads most of.
struct Position {
  uint32_t row = 0;
  uint32_t column = 0;
  uint32_t home = 0;
};

struct GraphTask {
  uint64_t tag = 0;
  uint64_t steps = 0;
  Position position;
  std::vector<uint64_t> inputs;                        // Values are numbered from 0 as they are written.
  std::vector<std::pair<uint32_t, uint32_t>> outputs;  // Rows and columns.
};

// Returns nothing for a line that starts with a word, such as the header.
inline std::optional<GraphTask> parse_task(const std::string& line) {
  std::istringstream in(line);
  GraphTask task;
  if (!(in >> task.tag)) return std::nullopt;
  char opens = 0;
  char closes = 0;
  in >> task.steps >> task.position.row >> task.position.column >> task.position.home >> opens;
  for (uint64_t value = 0; in >> value;) task.inputs.push_back(value);
  in.clear();
  in >> closes;
  for (uint32_t rows = 0, columns = 0; in >> rows >> columns;) task.outputs.emplace_back(rows, columns);
  if (opens != '<' || closes != '>' || task.outputs.empty()) throw std::runtime_error("not a task: " + line);
  return task;
}

template <class Engine>
std::vector<typename Engine::Matrix> run_task(const GraphTask& task,
                                              std::span<const typename Engine::Matrix> inputs) {
  KernelRun<Engine> run(task.tag);
  run.read(inputs).step();
  std::vector<typename Engine::Matrix> outputs;
  outputs.reserve(task.outputs.size());
  for (const auto& [rows, columns] : task.outputs) outputs.push_back(run.write(rows, columns));
  return outputs;
}

}  // namespace hlu
