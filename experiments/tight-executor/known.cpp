// Troth on a graph that is known: every task is spawned, and has asked for its inputs, before the clock starts.
#include <fmt/format.h>

#include <chrono>
#include <thread>

#include "hlu/binary_graph.hpp"
#include "hlu/engine.hpp"
#include "hmatrix/kernels.hpp"

namespace {

using namespace std::chrono_literals;
using Matrix = hlu::Engine::Matrix;
using Shapes = std::vector<std::pair<uint32_t, uint32_t>>;

double now() { return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count(); }

// `due` is the priority of a pivot, or 0.
void kernel(uint64_t tag, int64_t due, Shapes shapes, const std::vector<Matrix>& inputs, std::vector<troth::promise<Matrix>> results) {
  if (due != 0) troth::now_due(due);
  std::vector<Matrix> outputs = hlu::run_task<hlu::Engine>({.tag = tag, .outputs = std::move(shapes)}, inputs);
  for (size_t each = 0; each < outputs.size(); ++each) results[each].set_value(std::move(outputs[each]));
}
void first_kernel(double /*start*/, uint64_t tag, Shapes shapes, std::vector<troth::promise<Matrix>> results) {
  kernel(tag, 0, std::move(shapes), {}, std::move(results));
}
void nothing() {}
void open_gate(troth::promise<double> gate) { std::this_thread::sleep_for(1500ms), gate.set_value(now()); }
double time_of(const Matrix& /*value*/) { return now(); }
troth::report finish(double start, double factored, const Matrix& summary, uint64_t digest, uint32_t unknowns) {
  return {fmt::format("{} {:.2f} s pace {:.2f} back {:.2f}", hlu::mix(0, summary.words[0]) == digest ? "right" : "WRONG", now() - start,
                      (factored - start) * 64e3 / unknowns, now() - factored), {}};
}

troth::future<troth::report> spawn_all(const std::string& path) {
  const hlu::BinaryGraph graph(path);
  const hmatrix::Tree& tree = graph.header.tree;
  std::vector<uint32_t> readers(graph.values.size()), pivots(tree.unknowns / 64);
  for (const uint32_t value : graph.inputs) ++readers[value];
  const auto is_diagonal = [&](const hmatrix::Site& site) {
    return site.job == hmatrix::Job::sum && site.block.diagonal() && tree.is_leaf(site.block.rows);
  };
  for (uint32_t task = 0; task < graph.tasks.size(); ++task)
    if (is_diagonal(graph.tasks[task].site)) pivots[graph.tasks[task].site.block.rows.index] = task;
  std::this_thread::sleep_for(1500ms);  // for the ranking
  hmatrix::Hints hints;
  hints.fit_to_team();
  const troth::hints first{.priority = -1, .place = troth::on_machine(0), .pinned = true};
  troth::promise<double> gate({.place = first.place});
  const troth::future<double> start = gate.get_future();
  troth::future<double> factored;
  std::vector<troth::future<Matrix>> values(graph.values.size());
  for (uint32_t task = 0; task < graph.tasks.size(); ++task) {
    const hlu::SitedTask& sited = graph.tasks[task];
    const troth::hints at = hints.of(tree, sited.site);
    std::vector<troth::future<Matrix>> inputs;
    for (const uint32_t value : graph.inputs_of(task)) inputs.push_back(--readers[value] == 0 ? std::move(values[value]) : values[value]);
    Shapes shapes;
    std::vector<troth::promise<Matrix>> results;
    for (const uint32_t value : graph.outputs_of(task)) {
      shapes.emplace_back(graph.values[value].rows, graph.values[value].columns);
      values[value] = results.emplace_back(troth::promise<Matrix>({.place = at.place})).get_future();
    }
    const bool is_pivot = is_diagonal(sited.site) && pivots[sited.site.block.rows.index] == task;
    if (task == pivots.back()) factored = troth::spawn<time_of>(first, results[0].get_future());
    if (inputs.empty()) troth::spawn<first_kernel>(at, start, sited.tag, shapes, std::move(results));
    else troth::spawn<kernel>(at, sited.tag, is_pivot ? *at.priority : 0, shapes, inputs, std::move(results));
  }
  troth::spawn<open_gate>(first, std::move(gate));
  return troth::spawn<finish>(first, start, factored, values.back(), graph.header.digest, tree.unknowns);
}

troth::future<troth::report> root(std::vector<std::string> arguments) {
  for (uint32_t place = 0; place < troth::machines(); ++place) troth::spawn<nothing>({.priority = 1, .place = troth::due_soon(60000 + place)});
  return troth::spawn<spawn_all>({.priority = 2, .place = troth::on_machine(0), .pinned = true}, arguments.at(0));
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
