// troth-hlu-sim: the main job on the real runtime and a simulated cluster. See docs/internals/testing.md.

#include <fstream>

#include "hlu/check/ledger.hpp"
#include "hlu/check/sequential.hpp"
#include "hlu/engine.hpp"
#include "hlu/solver.hpp"
#include "launch/trace_event.hpp"
#include "runtime/domain/names.hpp"
#include "sim/options.hpp"
#include "sim/simulation.hpp"
#include "sim/timeline.hpp"

namespace hlu {
namespace {

namespace sim = troth::sim;

constexpr double kStepNanoseconds = 1.233;

// Kernels in closed form, which take simulated time. A matrix has its full size, but only its first two
// words.
class SimulatedEngine {
 public:
  using Matrix = Engine::Matrix;

  explicit SimulatedEngine(uint64_t /*tag*/) {}

  Checksum read(const Matrix& input, uint64_t& generator) {
    const uint64_t count = input.words.size();
    const uint64_t steps = count / kWordsPerLine * kStepsPerLine;
    generator = jump_steps(generator, steps);
    steps_ += steps;
    return Progression{input.words[0], count > 1 ? input.words[1] - input.words[0] : 0}.checksum(count);
  }
  uint64_t step(uint64_t generator, uint64_t count) {
    steps_ += count;
    sim::spend(troth::Duration(std::llround(static_cast<double>(steps_) * kStepNanoseconds)));
    return jump_steps(generator, count);
  }
  static uint64_t first_word(const Matrix& matrix) { return matrix.words[0]; }

  static Matrix write(uint32_t rows, uint32_t columns, const Progression& contents) {
    Matrix output{rows, columns, troth::buffer<uint64_t>(size_t{rows} * columns)};
    contents.write({output.words.mutable_data(), std::min<size_t>(2, output.words.size())});
    return output;
  }

 private:
  uint64_t steps_ = 0;
};

// Writes the events of a run as `troth trace` does.
class TraceFile {
 public:
  explicit TraceFile(const std::string& path) : file_(path) { file_ << R"({"traceEvents":[{"ph":"M"})"; }
  ~TraceFile() { file_ << "]}\n"; }
  TraceFile(const TraceFile&) = delete;
  TraceFile& operator=(const TraceFile&) = delete;

  void add(uint32_t node, const troth::launch::TraceRecord& record) {
    const std::string name = fmt::format(R"("{}")", troth::runtime::task_kinds().at(record.kind).name);
    troth::launch::write_event(std::ostreambuf_iterator(file_ << ",\n"), record, name, {node, record.seat});
  }

 private:
  std::ofstream file_;
};

sim::Program program_for(const Job& job, std::vector<std::string> arguments) {
  check::Shape shape;
  uint64_t digest = 0;
  for (uint32_t system = 0; system < job.systems; ++system)
    digest = mix(digest, check::solve_system(job.unknowns, system_seed(job.seed, system), shape));
  return {.entry = &troth::detail::enter<Solver<SimulatedEngine>::root>,
          .arguments = std::move(arguments),
          .result = fmt::format("{:016x}", digest),
          .tasks = 3 * check::books.totals.tasks,
          .counts_tasks = false};
}

int run(int argc, char** argv) {
  sim::Settings settings{.domains = 32, .shape = {1, 8}, .monitored = false};
  std::string trace_path;
  size_t budget_mib = 24 << 10;
  std::vector<std::string> arguments;
  CLI::App app(
      "Runs troth-hlu on a simulated cluster, and checks its digest. Its times are not measurements.",
      "troth-hlu-sim");
  sim::add_cluster_options(app, settings);
  app.add_option("--seed", settings.seed, "For the simulator");
  app.add_flag("--checkpoints", settings.checkpoints, "Take checkpoints, whose copies are not simulated");
  app.add_option("--memory-mib", budget_mib, "Each machine's budget")->check(CLI::Range(1, 1 << 20));
  app.add_option("--trace", trace_path, "Write every task to this file, for tools/critical_path.py");
  app.add_option("arguments", arguments, "Those of troth-hlu, after --")->required();
  CLI11_PARSE(app, argc, argv);
  // Every machine's heap is in this one address space.
  settings.memory_bytes = std::min(budget_mib << 20, (size_t{8} << 40) / settings.domains);
  Options options;
  if (const auto code = parse(arguments, options)) return *code;

  std::optional<TraceFile> trace;
  if (!trace_path.empty()) {
    trace.emplace(trace_path);
    settings.write_trace = [&](uint32_t domain, std::span<const troth::launch::TraceRecord> records) {
      for (const auto& record : records)
        trace->add(domain * settings.shape.nodes + record.seat / settings.shape.workers, record);
    };
  }
  const sim::Probes probes = sim::simulate(settings, program_for(options.job, std::move(arguments)));
  const check::Totals& totals = check::books.totals;
  const uint64_t cores = uint64_t{settings.domains} * settings.shape.nodes * settings.shape.workers;
  const auto bound = static_cast<double>(std::max(totals.steps / cores, totals.path_steps));
  sim::print(probes);
  fmt::print("kernels {}\nbound_us {:.0f}\n", totals.tasks, bound * kStepNanoseconds / 1000);
  return 0;
}

}  // namespace
}  // namespace hlu

int main(int argc, char** argv) {
  try {
    return hlu::run(argc, argv);
  } catch (const std::exception& error) {
    static_cast<void>(std::fprintf(stderr, "troth-hlu-sim: %s\n", error.what()));
    return 1;
  }
}
