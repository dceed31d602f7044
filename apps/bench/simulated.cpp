// troth-bench-sim: the benchmarks that have no hints, on the real runtime and a simulated cluster.
#include <fmt/format.h>

#include "bench/options.hpp"
#include "bench/timed.hpp"
#include "sim/options.hpp"
#include "sim/simulation.hpp"
#include "sim/timeline.hpp"

namespace bench {
namespace {

namespace sim = troth::sim;

const std::map<std::string, Figure (*)(const Settings&)> benchmarks = {{"tree-search", tree_search},
                                                                       {"sweep", sweep},
                                                                       {"photos", photos},
                                                                       {"pagerank", pagerank},
                                                                       {"skewed-sort", skewed_sort},
                                                                       {"galaxy", galaxy},
                                                                       {"islands", islands},
                                                                       {"walkers", walkers},
                                                                       {"descent", descent},
                                                                       {"outbreak", outbreak},
                                                                       {"circuit", circuit},
                                                                       {"overlay", overlay},
                                                                       {"patches", patches},
                                                                       {"ledgers", ledgers},
                                                                       {"task-bench-metg", task_bench_metg}};

// Every simulated node is in this process.
Settings chosen;
double stretch = 1;

// The benchmark has checked its own answer.
bool print_figure(double figure) {
  fmt::print("figure {:.3f}\n", figure);
  return true;
}

bool print_timing(Timing timing) {
  fmt::print("{}\n", text_of(timing));
  return true;
}

troth::future<bool> root(const std::vector<std::string>& arguments) {
  if (const TimedProgram* program = timed_program(arguments.at(0)))
    return troth::spawn<print_timing>(program->run(chosen));
  return troth::spawn<print_figure>(benchmarks.at(arguments.at(0))(chosen));
}

int run(int argc, char** argv) {
  sim::Settings cluster{.domains = 32, .shape = {1, 8}, .monitored = false};
  std::string name;
  CLI::App app("Runs a benchmark of troth-bench on a simulated cluster. Its times are not measurements.",
               "troth-bench-sim");
  sim::add_cluster_options(app, cluster);
  std::vector<std::string> names;
  for (const auto& benchmark : benchmarks) names.push_back(benchmark.first);
  for (const TimedProgram& program : timed_programs()) names.emplace_back(program.name);
  app.add_option("name", name, "The benchmark")->required()->check(CLI::IsMember(names));
  app.add_option("--seed", cluster.seed, "For the simulator and the benchmark");
  add_work_options(app, chosen);
  app.add_option("--bytes", chosen.bytes, "As in troth-bench")->check(CLI::Range(8, 1 << 30));
  app.add_option("--stretch", stretch, "Tasks take this many times longer, so that fewer need simulating")
      ->check(CLI::Range(1.0, 1e6));
  CLI11_PARSE(app, argc, argv);
  chosen.seed = cluster.seed;
  chosen.workers = static_cast<int>(cluster.domains * cluster.shape.nodes * cluster.shape.workers);
  sim::print(sim::simulate(cluster, {.entry = &troth::detail::enter<root>,
                                     .arguments = {name},
                                     .result = "true",
                                     .tasks = UINT32_MAX,
                                     .counts_tasks = false}));
  return 0;
}

}  // namespace

double now_us() {
  return std::chrono::duration<double, std::micro>(sim::Timeline::current().now().time_since_epoch())
             .count() /
         stretch;
}

void burn(double us) { sim::spend(troth::Duration(std::llround(1000 * us * stretch))); }

}  // namespace bench

int main(int argc, char** argv) {
  try {
    return bench::run(argc, argv);
  } catch (const std::exception& error) {
    static_cast<void>(std::fprintf(stderr, "troth-bench-sim: %s\n", error.what()));
    return 1;
  }
}
