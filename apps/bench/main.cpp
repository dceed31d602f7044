// troth-bench NAME: a job that checks its own answer, and whose result is a figure or three.
#include <fmt/core.h>

#include "bench/measure.hpp"
#include "bench/options.hpp"
#include "bench/timed.hpp"

namespace bench {
namespace {

struct Benchmark {
  const char* name;
  Figure (*run)(const Settings&);
  const char* meaning;
  std::uint32_t least_nodes = 1;
  bool part_of_all = true;
};

const std::vector<Benchmark> benchmarks = {
    {"empty", empty, "CPU ns a task, for recursive fib with futures"},
    {"coroutine", coroutine, "CPU ns a task, for recursive fib with co_await"},
    {"forward", forward, "ns a task, for a million tail calls"},
    {"fan-in", fan_in, "CPU ns an input, with its task, for tasks of 500 inputs"},
    {"spawn-loop", spawn_loop, "ns a task, for a million spawned by one loop and then summed"},
    {"long-chain", long_chain, "ns a task, to build and then run a chain of a million"},
    {"short-tasks", short_tasks, "percent efficiency, for a tree of 2 us tasks"},
    {"wait-local", wait_local, "CPU ns a wait on an unset 8-byte value of the same node"},
    {"wait-remote", wait_remote, "CPU ns a wait on an unset 8-byte value of the next node", 2},
    {"hop", hop, "us a hop, for a chain that moves to the next node at each task"},
    {"wake-median", wake_median, "us from a set on one node to the wake on the next, median", 2},
    {"wake-p99", wake_p99, "us from a set on one node to the wake on the next, 99th percentile", 2},
    {"metg", metg, "kernel us at which a stencil keeps 50% efficiency"},
    {"tiled-lu", tiled_lu, "percent efficiency, for 48 x 48 tiles and 50 us kernels"},
    {"tree-search", tree_search, "percent efficiency, for a lopsided tree of 1 to 50 us nodes"},
    {"hot", hot, "ms from the set of a value to the last of its reads, spread over the nodes"},
    {"pass-buffer", pass_buffer, "us to fill a buffer and read it on the next node"},
    {"pass-vector", pass_vector, "us to fill a vector and read it on the next node"},
    {"pass-string", pass_string, "us to fill a string and read it on the next node"},
    {"stream", stream, "GB/s of buffers that are filled and read on the next node, many at once", 1, false},
    {"task-bench-metg", task_bench_metg, "task us at which a --pattern keeps 50% efficiency", 1, false},
    {"sweep", sweep, "seconds, for one loop of equal tasks", 1, false},
    {"photos", photos, "seconds, for small families that pass on a value of --bytes", 1, false},
    {"pagerank", pagerank, "seconds, for rounds over a power-law graph", 1, false},
    {"skewed-sort", skewed_sort, "seconds, for a sample sort of uneven shards", 1, false},
    {"galaxy", galaxy, "seconds, for walks over a tree of futures", 1, false},
    {"islands", islands, "seconds, for coroutines that follow each other's streams", 1, false},
    {"walkers", walkers, "seconds, for long-lived coroutines that do uneven work themselves", 1, false},
    {"descent", descent, "times its bound, for rounds that each copy a large model", 1, false},
    {"outbreak", outbreak, "times its bound, for a coroutine that hands out copies of a large state", 1,
     false},
    {"circuit", circuit, "times its bound, for ticks of a graph of 2 to 10 us gates", 1, false},
    {"overlay", overlay, "times its bound, for pipelined sums of trees of 5 us nodes", 1, false},
    {"patches", patches, "times its bound, for rounds that update many large buffers", 1, false},
    {"ledgers", ledgers, "times its bound, for queries that scan a few of many large tables", 1, false},
};

struct Request {
  std::string name;
  Settings settings;
  std::string help;  // if that is what was asked for
};

Request parse(std::vector<std::string> arguments) {
  Request request;
  std::vector<std::string> names = {"all"};
  std::string list = "Benchmarks (`all` prints a table of the short ones that fit the cluster):";
  for (const Benchmark& benchmark : benchmarks) {
    names.emplace_back(benchmark.name);
    list += fmt::format("\n  {:17}{}", benchmark.name, benchmark.meaning);
  }
  list += "\nThese give their seconds, and those of their work and of their longest chain:";
  for (const TimedProgram& program : timed_programs()) {
    names.emplace_back(program.name);
    list += fmt::format("\n  {:17}{}", program.name, program.meaning);
  }
  const std::map<std::string, Attach> modes = {{"before", Attach::before},
                                               {"after", Attach::after},
                                               {"mixed", Attach::mixed},
                                               {"nested", Attach::nested}};
  std::string mode = "before";

  CLI::App app("Times one way of using Troth.", "troth-bench");
  app.footer(list);
  app.add_option("name", request.name, "The benchmark")
      ->required()
      ->check(CLI::IsMember(names).description(""));
  app.add_option("--bytes", request.settings.bytes,
                 "The value's size for hot, photos, stream and pass-*, such as 8 or 256MiB")
      ->check(CLI::Range(8, 1 << 30))
      ->transform(CLI::AsSizeValue(false))
      ->capture_default_str();
  app.add_option("--readers", request.settings.readers, "The number of readers, for hot")
      ->check(CLI::Range(1, 100'000'000))
      ->capture_default_str();
  app.add_option("--mode", mode, "When the readers of hot attach")
      ->check(CLI::IsMember(modes))
      ->capture_default_str();
  add_work_options(app, request.settings);
  app.add_option("--walkers", request.settings.walkers, "The number of coroutines, for walkers")
      ->check(CLI::Range(1, 1'000'000))
      ->capture_default_str();
  app.add_flag("--any-worker", request.settings.any_worker, "Let the walkers change workers");
  app.add_option("--seed", request.settings.seed, "The shape of tree-search and of the irregular programs")
      ->capture_default_str();
  try {
    std::ranges::reverse(arguments);  // CLI11 takes them from the back
    app.parse(arguments);
  } catch (const CLI::CallForHelp&) {
    request.help = app.help();
  }
  request.settings.mode = modes.at(mode);
  return request;
}

troth::task<std::string> root(std::vector<std::string> arguments) {
  Request request = parse(std::move(arguments));
  if (!request.help.empty()) co_return request.help;
  request.settings.workers = co_await cluster_workers();
  if (const TimedProgram* program = timed_program(request.name))
    co_return text_of(co_await program->run(request.settings));
  std::string table;
  for (const Benchmark& benchmark : benchmarks) {
    const bool fits = troth::nodes() >= benchmark.least_nodes;
    const bool named = request.name == benchmark.name;
    if (named && !fits) throw std::runtime_error(request.name + " needs at least two nodes");
    if (!named && !(fits && benchmark.part_of_all && request.name == "all")) continue;
    const double figure = co_await benchmark.run(request.settings);
    if (named) co_return fmt::format("{:.3f}", figure);
    table += fmt::format("{}{:13}{:12.3f}  {}", table.empty() ? "" : "\n", benchmark.name, figure,
                         benchmark.meaning);
  }
  co_return table;
}

}  // namespace
}  // namespace bench

int main(int argc, char** argv) { return troth::run<bench::root>(argc, argv); }
