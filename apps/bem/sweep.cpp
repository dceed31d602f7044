#include "bem/sweep.hpp"

#include <fmt/ranges.h>

namespace bem {
namespace {

// With its header, a larger array would pass the limit of an emitted file, and so fail the job.
constexpr std::size_t most_emitted_bytes = (std::size_t{1} << 30) - 1024;

bool can_emit(const SolutionShape& shape) {
  return std::max(shape.cells, shape.receivers) * shape.right_hand_sides * sizeof(Complex) <=
         most_emitted_bytes;
}

troth::future<void> emit_array(const std::string& name, const std::string& header,
                               const troth::buffer<char>& values) {
  troth::buffer<char> file(header.size() + values.size());
  std::ranges::copy(values, std::ranges::copy(header, file.mutable_data()).out);
  return troth::emit(name, troth::ready(std::move(file)));
}

Solution once_safe(const Solution& solution, const std::vector<troth::done>& /*files*/) { return solution; }

}  // namespace

FrequencyFiles FrequencyFiles::of(const std::vector<double>& frequencies, std::size_t index) {
  const std::string tag =
      fmt::format("{:0{}}-{:g}Hz", index + 1, std::to_string(frequencies.size()).size(), frequencies[index]);
  return {"solution-" + tag + ".npy", "field-" + tag + ".npy", "failed-" + tag + ".txt"};
}

troth::future<Solution> deliver(const FrequencyFiles& files, const SolutionShape& shape,
                                const Solution& solution) {
  std::vector<troth::future<troth::done>> safe;
  const auto add = [&](const std::string& name, std::size_t rows,
                       const troth::future<troth::buffer<char>>& values) {
    if (values.valid() && can_emit(shape))
      safe.push_back(troth::when_done(troth::spawn<emit_array>(name, shape.npy_header(1, rows), values)));
  };
  add(files.solution, shape.cells, solution.densities);
  add(files.field, shape.receivers, solution.field);
  if (!solution.failure.empty())
    safe.push_back(troth::when_done(troth::emit(files.failure, solution.failure + '\n')));
  return troth::spawn<once_safe>(solution, safe);
}

void check_systems(const SolutionShape& shape, const std::vector<Solution>& solutions) {
  std::vector<double> failed;
  std::string first;
  for (std::size_t index = 0; index < solutions.size(); ++index) {
    if (solutions[index].failure.empty()) continue;
    if (first.empty()) first = solutions[index].failure;
    if (solutions.size() == 1) throw troth::user_error(first);
    failed.push_back(shape.frequencies[index]);
  }
  if (failed.empty()) return;
  const bool has_others = failed.size() < solutions.size() && can_emit(shape);
  throw troth::user_error(fmt::format(
      "{} of {} frequencies failed: {:g} Hz. Each has its cause in a file failed-*.txt{}. The first: {}",
      failed.size(), solutions.size(), fmt::join(failed, ", "),
      has_others ? ", and the others are solved in solution-*.npy" : "", first));
}

}  // namespace bem
