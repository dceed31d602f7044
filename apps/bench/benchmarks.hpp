// Every benchmark is a function that starts a task, whose result is the figure. main.cpp gives the units.
#pragma once

#include <troth/troth.hpp>

#include "bench/workload.hpp"

namespace bench {

// When the readers of a hot value attach. `nested` ones find its future inside another hot value.
enum class Attach { before, after, mixed, nested };

enum class UtsTree : std::uint8_t { t1, t1l, t3, t3l, small };
enum class Pattern : std::uint8_t { stencil, nearest, fft, spread, tree };

struct Settings {
  bool quick = false;  // a hundredth of the work, for tests
  UtsTree tree = UtsTree::t1;
  Pattern pattern = Pattern::stencil;
  bool placed = false;  // Task Bench's hint
  int chunk = 1;        // nodes of UTS for each task
  std::size_t bytes = hot_bytes;
  std::size_t readers = hot_readers;
  Attach mode = Attach::before;
  double seconds = 2;        // of work for each core, in the tree search
  double work_seconds = 60;  // of work in all, in the irregular programs
  double task_us = 100;      // in the sweep and Task Bench
  Word walkers = 64;
  bool any_worker = false;  // the walkers' hint
  Word seed = 1;
  int workers = 0;  // in the whole cluster
  int width = 0;    // of Task Bench, or 0 for a column for each worker

  [[nodiscard]] int scaled(int count) const { return quick ? std::max(1, count / 100) : count; }
};

using Figure = troth::future<double>;

Figure empty(const Settings& settings);
Figure coroutine(const Settings& settings);
Figure forward(const Settings& settings);
Figure fan_in(const Settings& settings);
Figure spawn_loop(const Settings& settings);
Figure long_chain(const Settings& settings);
Figure short_tasks(const Settings& settings);

Figure wait_local(const Settings& settings);
Figure wait_remote(const Settings& settings);
Figure hop(const Settings& settings);
Figure wake_median(const Settings& settings);
Figure wake_p99(const Settings& settings);

Figure metg(const Settings& settings);
Figure task_bench_metg(const Settings& settings);
Figure tiled_lu(const Settings& settings);
Figure tree_search(const Settings& settings);

Figure hot(const Settings& settings);
Figure pass_buffer(const Settings& settings);
Figure pass_vector(const Settings& settings);
Figure pass_string(const Settings& settings);
Figure stream(const Settings& settings);

Figure sweep(const Settings& settings);
Figure photos(const Settings& settings);
Figure pagerank(const Settings& settings);
Figure skewed_sort(const Settings& settings);
Figure galaxy(const Settings& settings);
Figure islands(const Settings& settings);
Figure walkers(const Settings& settings);

Figure descent(const Settings& settings);
Figure outbreak(const Settings& settings);
Figure circuit(const Settings& settings);
Figure overlay(const Settings& settings);
Figure patches(const Settings& settings);
Figure ledgers(const Settings& settings);

}  // namespace bench
