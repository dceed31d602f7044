// Replays the H-LU's kernels on a model of `troth-hlu-sim --cluster shared`, with some of them on several
// machines. The graph is known, nothing is attached or released, and a reader takes whichever copy comes
// first. See README.md. Times are in ms.
#include <cmath>
#include <map>
#include <numeric>
#include <queue>

#include "hlu/binary_graph.hpp"
#include "sim/stalls.hpp"

namespace {

using hmatrix::Job;
using std::vector;
using troth::sim::Dice;
using troth::sim::mix;

std::map<std::string, std::string> options;
double option(const char* name, double usual) {
  return options.contains(name) ? std::stod(options[name]) : usual;
}

struct Kernel {
  Job job;
  int block_row, block_column, size, block_side, side, row, column, progress;
  int after = 0;  // the rows that must be factored before it can run
  float ms, priority, slack = 0;
};

struct Graph : hlu::BinaryGraph {
  vector<Kernel> kernels;
  vector<int> pivots;
  int unknowns = header.tree.unknowns;

  explicit Graph(const std::string& path) : BinaryGraph(path) {
    pivots.resize(unknowns / 64);
    for (const hlu::SitedTask& task : tasks) {
      const hmatrix::Site& site = task.site;
      const hmatrix::Range rows = header.tree.range(site.block.rows);
      Kernel k{site.job,         int(rows.begin),      int(header.tree.range(site.block.columns).begin),
               int(rows.size()), int(site.block.side), int(site.side),
               int(site.row),    int(site.column),     int(site.progress)};
      k.ms = task.steps * 1.233e-6;
      k.priority = k.job == Job::solve_backwards ? 3 * unknowns - k.progress
                   : k.job != Job::solve         ? k.block_row + k.block_column
                   : k.size == unknowns          ? 2 * k.progress + 16384
                                                 : k.block_row + k.progress;
      if (k.job == Job::sum && k.size == 64 && k.block_row == k.block_column)
        pivots[k.block_row / 64] = kernels.size();
      kernels.push_back(k);
    }
    for (int t = 0; t < size(); ++t) {
      for (const int value : inputs_of(t)) {
        const int maker = values[value].task;
        const Kernel& from = kernels[maker];
        kernels[t].after = std::max(kernels[t].after,
                                    pivots[from.block_row / 64] == maker ? from.block_row + 64 : from.after);
      }
    }
    find_slack(option("pace", 2.5));
    // Priorities that follow the real edges: a kernel is this many rows ahead of each reader.
    const float lead = option("inherit", 0);
    for (int t = lead != 0 ? size() : 0; t--;) {
      for (const int v : inputs_of(t)) {
        float& priority = kernels[values[v].task].priority;
        priority = std::min(priority, kernels[t].priority - lead);
      }
    }
  }
  int size() const { return kernels.size(); }

  // With the pivots pinned at the pace, free cores and a free network.
  void find_slack(double pace) {
    vector<double> early(size()), late(size(), 1e9), pinned(size(), -1);
    const auto forward = [&] {
      for (int t = 0; t < size(); ++t) {
        early[t] = pinned[t] >= 0 ? pinned[t] : -1e9;
        for (const int v : inputs_of(t))
          early[t] = std::max(early[t], early[values[v].task] + kernels[values[v].task].ms);
      }
    };
    pinned[pivots[0]] = 0;
    forward();
    const double spare = pace - early[pivots.back()] / pivots.size();
    for (size_t k = 0; k < pivots.size(); ++k) pinned[pivots[k]] = early[pivots[k]] + k * spare;
    forward();
    for (int t = size(); t--;) {
      late[t] = pinned[t] >= 0 ? pinned[t] : late[t] - kernels[t].ms;
      for (const int v : inputs_of(t)) late[values[v].task] = std::min(late[values[v].task], late[t]);
      kernels[t].slack = late[t] - early[t];
    }
  }
};

class Model {
 public:
  Model(const Graph& graph, uint64_t seed) : g(graph), seed(seed), dice(seed) {
    for (int m = 0; m < M; ++m)
      machines.push_back({.slowness = 1 + 0.4 * dice.fraction()}), ranked.push_back(m);
    if (option("ranked", 1)) {
      std::ranges::sort(ranked, {}, [&](int m) {
        return stalls.own_share(seed, m) *
               (stalls.is_noisy(seed, m, instant(1000)) ? stalls.noisy_factor : 1);
      });
    }
    lay_out();
  }

  void run() {
    release(0);
    for (;;) {
      for (const int m : std::exchange(touched, {})) dispatch(m);
      if (events.empty()) return;
      const Event event = events.top();
      events.pop();
      now = event.at;
      switch (event.type) {
        case kFinish:
          finish(event.id);
          break;
        case kCore:
          ++machines[event.id].free, touched.push_back(event.id);
          break;
        case kPort:
          machines[event.id].sending = false, send(event.id);
          break;
        case kPipe:
          send(event.id);
          break;
        case kLand:
          land(event.id, event.from);
          break;
        case kArrive:
          arrive(event.id, event.from);
          break;
      }
    }
  }

  // The pace, MB and core-ms a pivot, and the last chain's running, queueing, flying and flights.
  vector<double> figures() const {
    double running = 0, queued = 0, flying = 0, flights = 0, queued_wide = 0;
    for (int r = last_run; r >= 0; r = runs[r].cause) {
      const Run& run = runs[r];
      running += run.end - run.start, queued += run.start - run.ready;
      if (place_of(g.kernels[run.kernel]) < 0) queued_wide += run.start - run.ready;
      if (run.cause >= 0 && runs[run.cause].machine != run.machine)
        flying += run.ready - runs[run.cause].end, ++flights;
    }
    vector<double> all{runs[last_run].end, bytes / 1e6, work, running, queued, flying, flights, queued_wide};
    for (double& each : all) each /= g.pivots.size();
    return all;
  }

 private:
  enum Type { kFinish, kCore, kPort, kPipe, kLand, kArrive };
  struct Event {
    double at;
    int type, id, from = -1;
    bool operator<(const Event& other) const { return at > other.at; }
  };
  using Queue =
      std::priority_queue<std::tuple<float, int, int>, vector<std::tuple<float, int, int>>, std::greater<>>;
  struct Machine {
    double slowness, debt = 0, receiving_until = 0;
    int free = option("cores", 8);
    bool sending = false;
    Queue ready;
    vector<int> busy_pipes;
  };
  struct Pipe {
    Queue queue;
    double free_at = 0, last_arrival = 0;
  };
  struct Run {
    int kernel, machine, missing, cause = -1;
    double ready = 0, start = 0, end = 0;
  };
  struct Need {
    int value, machine;
    float priority;
    bool met = false;
    vector<int> readers;
  };

  static troth::Instant instant(double ms) { return troth::Instant(troth::Duration(int64_t(ms * 1e6))); }
  double after_stall(int m, double at) const {
    return std::max(at, stalls.passes_at(seed, m, instant(at)).time_since_epoch().count() * 1e-6);
  }
  static int seat(int turn, int seats) { return (turn + mix(seats, turn / seats) % seats) % seats; }

  // As hmatrix::Hints. A narrow place is from 0 up, and a wide one from -1 down.
  int place_of(const Kernel& k) const {
    const auto wide = [&](int side, int row) { return -1 - (2 * (row / wide_strip) + side); };
    const auto narrow = [&](int side, int row, int column) {
      if (row > column + distant) return wide(side, row);
      return roles * (row / strip) +
             (row / strip == column / strip ? 0 : roles % 2 + side + 2 * (row % strip * (roles / 2) / strip));
    };
    if (k.job == Job::other) return narrow(k.side, k.row, k.column);
    if (k.job == Job::sum ? k.size <= 512
                          : k.size == 64 || (k.size <= 128 && k.block_row - k.block_column <= 2048))
      return narrow(k.block_side, k.block_row, k.block_column);
    return k.size <= strip ? narrow(k.side, k.row, k.column) : wide(k.side, k.row);
  }
  int machine_of(int place) const {
    return ranked[place >= 0 ? seat(place, soon) : wide_from + seat(-1 - place, used - wide_from)];
  }

  // The first is the one that runs it today.
  vector<int> machines_of(const Kernel& k) const {
    const int place = place_of(k);
    vector<int> all{machine_of(place)};
    const auto add = [&](int m) {
      if (std::ranges::find(all, m) == all.end()) all.push_back(m);
    };
    const bool is_due = k.job <= Job::solve && k.size <= strip && k.block_row - k.after < lead;
    if (place >= 0 && (k.slack < hedge || is_due))
      add(ranked[twins != 0 ? soon + seat(place, twins) : (seat(place, soon) + soon / 2) % soon]);
    const bool in_tile =
        k.job <= Job::solve && k.size <= strip && k.block_row / strip == k.block_column / strip;
    if (in_tile && k.block_row / strip * strip - k.after < fresh) {
      for (int back = 1; back <= readers; ++back) add(machine_of(roles * (k.block_row / strip + 2) - back));
    }
    if (place >= 0 && k.slack < beside) add(machine_of(place & ~1));
    if (place >= 0 && k.slack < onward) add(machine_of(place % 2 == 1 ? place - 1 : place + 3));
    return all;
  }

  void lay_out() {
    needs_of.resize(g.values.size());
    for (int t = 0; t < g.size(); ++t) {
      first_run.push_back(runs.size());
      for (const int m : machines_of(g.kernels[t])) {
        for (const int v : g.inputs_of(t)) {
          auto found = std::ranges::find(needs_of[v], m, [&](int n) { return needs[n].machine; });
          if (found == needs_of[v].end()) {
            found = needs_of[v].insert(found, needs.size());
            needs.push_back({v, m, 1e30F});
          }
          needs[*found].readers.push_back(runs.size());
          needs[*found].priority = std::min(needs[*found].priority, g.kernels[t].priority);
        }
        if (g.inputs_of(t).empty()) roots.push_back(runs.size());
        runs.push_back({t, m, std::max<int>(1, g.inputs_of(t).size())});
      }
    }
    first_run.push_back(runs.size());
    std::ranges::stable_sort(roots, std::greater<>(),
                             [&](int r) { return g.kernels[runs[r].kernel].block_column; });
  }

  // Assembly runs only so far ahead of the pivot.
  void release(int row) {
    for (; !roots.empty() && g.kernels[runs[roots.back()].kernel].block_column <= row + 8192;
         roots.pop_back())
      satisfy(roots.back(), -1);
  }
  void satisfy(int r, int by) {
    Run& run = runs[r];
    if (--run.missing != 0) return;
    run.ready = now, run.cause = by;
    machines[run.machine].ready.push({g.kernels[run.kernel].priority, r, 0});
    touched.push_back(run.machine);
  }
  void charge(int m, double size) { machines[m].debt += size * cpu + message, touched.push_back(m); }

  void dispatch(int m) {
    Machine& machine = machines[m];
    for (; machine.free != 0; --machine.free) {
      if (machine.debt > 0) {
        const double part = std::min(machine.debt, 0.2);
        machine.debt -= part;
        events.push({now + part, kCore, m});
        continue;
      }
      if (machine.ready.empty()) return;
      const int r = std::get<1>(machine.ready.top());
      machine.ready.pop();
      const double ms = 0.006 + g.kernels[runs[r].kernel].ms * machine.slowness;
      runs[r].start = now, work += ms;
      events.push({runs[r].end = after_stall(m, now + ms), kFinish, r});
    }
  }

  bool runs_on(int t, int m) const {
    return std::any_of(&runs[first_run[t]], &runs[0] + first_run[t + 1],
                       [&](const Run& run) { return run.machine == m; });
  }
  void finish(int r) {
    const int t = runs[r].kernel, m = runs[r].machine;
    ++machines[m].free, touched.push_back(m);
    if (t == g.size() - 1 && last_run < 0) last_run = r;
    if (g.pivots[g.kernels[t].block_row / 64] == t) release(g.kernels[t].block_row);
    for (const int v : g.outputs_of(t)) {
      for (const int n : needs_of[v]) {
        const int to = needs[n].machine;
        if (to == m) arrive(n, r);
        if (runs_on(t, to) || (r != first_run[t] && !all_send)) continue;
        Pipe& pipe = pipes[m * M + to];
        if (pipe.queue.empty()) machines[m].busy_pipes.push_back(m * M + to);
        pipe.queue.push({needs[n].priority, n, r});
      }
    }
    send(m);
  }

  double size_of(int n) const { return 100 + g.values[needs[n].value].words() * 8 / shrink; }
  void send(int m) {
    Machine& machine = machines[m];
    if (machine.sending) return;
    int* best = nullptr;
    for (int& p : machine.busy_pipes) {
      if (pipes[p].free_at - buffer <= now &&
          (best == nullptr || pipes[p].queue.top() < pipes[*best].queue.top()))
        best = &p;
    }
    if (best == nullptr) return;
    Pipe& pipe = pipes[*best];
    const int to = *best % M;
    vector<std::pair<int, int>> packet;
    double size = 0;
    for (; !pipe.queue.empty() && size < 100e3; pipe.queue.pop()) {
      const auto [priority, n, r] = pipe.queue.top();
      if (!(cancels && needs[n].met)) packet.push_back({n, r}), size += size_of(n);
    }
    if (pipe.queue.empty()) *best = machine.busy_pipes.back(), machine.busy_pipes.pop_back();
    if (packet.empty()) return send(m);
    charge(m, size), bytes += size;
    machine.sending = true, pipe.free_at = std::max(pipe.free_at, now) + size * pipe_ms;
    events.push({now + 0.012 + size * port_ms, kPort, m});
    events.push({std::max(now, pipe.free_at - buffer), kPipe, m});
    const double arrival =
        after_stall(m, now) + pipe.free_at - now + latency - jitter * std::log(1 - dice.fraction());
    pipe.last_arrival = std::max(pipe.last_arrival, arrival);
    for (const auto& [n, r] : packet) events.push({after_stall(to, pipe.last_arrival), kLand, n, r});
  }
  void land(int n, int r) {
    Machine& machine = machines[needs[n].machine];
    charge(needs[n].machine, size_of(n));
    events.push({machine.receiving_until = std::max(machine.receiving_until, now) + size_of(n) * port_ms,
                 kArrive, n, r});
  }
  void arrive(int n, int r) {
    if (std::exchange(needs[n].met, true)) return;
    for (const int reader : needs[n].readers) satisfy(reader, r);
  }

  const Graph& g;
  const uint64_t seed;
  Dice dice;
  const int M = 32, soon = option("soon", 12), twins = option("twins", 0),
            wide_from = option("wide_from", soon);
  const int used = option("used", 28), strip = option("strip", 256), lead = option("lead", -1e9);
  const int wide_strip = option("wide", 4096), distant = option("distant", 8192), roles = option("roles", 2);
  const int fresh = option("fresh", -1e9), readers = option("readers", roles / 2 * 2);
  const double hedge = option("hedge", -1), beside = option("beside", -1), onward = option("onward", -1);
  const bool all_send = option("all_send", 1), cancels = option("cancels", 0);
  const double latency = option("latency", 0.75), jitter = option("jitter", 0.75),
               shrink = option("shrink", 1);
  const double pipe_ms = 1e-3 / option("pipe", 100), port_ms = 1e-3 / option("port", 800),
               buffer = 262144 * pipe_ms;
  const double cpu = option("cpu", 4) * 1e-6, message = option("message_us", 35) * 1e-3;
  const troth::sim::Stalls stalls{.share = option("stalls", 0.012),
                                  .spread = 4,
                                  .mean = std::chrono::microseconds(2500),
                                  .noisy_factor = 5,
                                  .spell = std::chrono::seconds(8)};
  vector<Machine> machines;
  vector<int> ranked, first_run, roots, touched;
  vector<Pipe> pipes = vector<Pipe>(M * M);
  vector<Run> runs;
  vector<Need> needs;
  vector<vector<int>> needs_of;
  std::priority_queue<Event> events;
  double now = 0, bytes = 0, work = 0;
  int last_run = -1;
};

}  // namespace

int main(int argc, char** argv) {
  for (const std::string argument : std::span(argv + 2, argc - 2))
    options[argument.substr(0, argument.find('='))] = argument.substr(argument.find('=') + 1);
  const Graph graph(argv[1]);
  const int seeds = option("seeds", 3);
  vector<double> mean(8);
  for (int seed = 1; seed <= seeds; ++seed) {
    Model model(graph, seed);
    model.run();
    const vector<double> figures = model.figures();
    std::printf("%.2f ", figures[0]);
    for (size_t i = 0; i < mean.size(); ++i) mean[i] += figures[i] / seeds;
  }
  std::printf(
      "| %.3f ms, %.1f MB, %.0f core-ms a pivot | chain: runs %.2f, queues %.2f (%.2f wide), flies %.2f in "
      "%.2f flights\n",
      mean[0], mean[1], mean[2], mean[3], mean[4], mean[7], mean[5], mean[6]);
}
