// The options that troth-bench and troth-bench-sim share.
#pragma once

#include <CLI/CLI.hpp>

#include "bench/benchmarks.hpp"

namespace bench {

template <class Choice>
void add_choice(CLI::App& app, const std::string& option, Choice& choice,
                const std::map<std::string, Choice>& named, const std::string& help) {
  app.add_option_function<std::string>(
         option, [&choice, named](const std::string& name) { choice = named.at(name); }, help)
      ->check(CLI::IsMember(named));
}

inline void add_work_options(CLI::App& app, Settings& settings) {
  app.add_option("--seconds", settings.seconds, "The work for each core, for tree-search")
      ->check(CLI::Range(0.001, 3600.0))
      ->capture_default_str();
  app.add_option("--work", settings.work_seconds,
                 "About the CPU seconds in all, for sweep and those after it, except uts")
      ->check(CLI::Range(0.001, 3600.0))
      ->capture_default_str();
  app.add_option("--task-us", settings.task_us, "The time of each task, for sweep and task-bench")
      ->check(CLI::Range(0.1, 1e9))
      ->capture_default_str();
  add_choice(app, "--tree", settings.tree,
             {{"T1", UtsTree::t1}, {"T1L", UtsTree::t1l}, {"T3", UtsTree::t3}, {"T3L", UtsTree::t3l}},
             "The tree of uts");
  app.add_option("--chunk", settings.chunk, "The nodes that a task of uts visits; 100 take about 10 us")
      ->check(CLI::Range(1, 1'000'000'000))
      ->capture_default_str();
  add_choice(app, "--pattern", settings.pattern,
             {{"stencil", Pattern::stencil},
              {"nearest", Pattern::nearest},
              {"fft", Pattern::fft},
              {"spread", Pattern::spread},
              {"tree", Pattern::tree}},
             "The graph of Task Bench");
  app.add_option("--width", settings.width, "The columns of Task Bench; by default one for each worker")
      ->check(CLI::Range(1, 1'000'000));
  app.add_flag("--placed", settings.placed, "Give each machine a block of Task Bench's columns");
  app.add_flag("--quick", settings.quick, "Do too little work for a true figure, to test the benchmark");
}

}  // namespace bench
