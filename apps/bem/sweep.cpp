#include "bem/sweep.hpp"

#include <fmt/ranges.h>

#include <troth/mail_limits.hpp>

namespace bem {
namespace {

troth::future<void> emit_part(const FilePart& part, const std::string& header,
                              const troth::buffer<char>& values) {
  troth::buffer<char> file(header.size() + part.bytes);
  std::ranges::copy(values.span().subspan(part.begin, part.bytes),
                    std::ranges::copy(header, file.mutable_data()).out);
  return troth::emit(part.name, troth::ready(std::move(file)));
}

void once_all_safe(const std::vector<troth::done>& /*parts*/) {}

troth::future<void> emit_array(const std::string& name, const std::string& header,
                               const troth::buffer<char>& values) {
  std::vector<troth::future<troth::done>> safe;
  for (const FilePart& part : cut_file(name, header.size(), values.size(), troth::max_letter_bytes))
    safe.push_back(troth::when_done(emit_part(part, safe.empty() ? header : "", values)));
  return troth::spawn<once_all_safe>(safe);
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
    if (values.valid())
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
  const bool has_others = failed.size() < solutions.size();
  throw troth::user_error(fmt::format(
      "{} of {} frequencies failed: {:g} Hz. Each has its cause in a file failed-*.txt{}. The first: {}",
      failed.size(), solutions.size(), fmt::join(failed, ", "),
      has_others ? ", and the others are solved in solution-*.npy" : "", first));
}

}  // namespace bem
