// List-schedules a binary graph of the H-LU with the program's own hints. See README.md.
#include <map>
#include <queue>
#include <random>

#include "hlu/binary_graph.hpp"

double setting(const char* name, double usual) { return getenv(name) ? atof(getenv(name)) : usual; }
const uint32_t kMachines = setting("M", 8), kCores = setting("C", 4);

namespace troth {
uint32_t machines() { return kMachines; }
uint32_t cores() { return kCores; }
place settled(place where) { return where; }
}  // namespace troth

using Ranked = std::pair<int64_t, uint32_t>;
using Queue = std::priority_queue<Ranked, std::vector<Ranked>, std::greater<>>;

struct Event {
  double time;
  enum { task_ends, value_arrives, link_is_free } kind;
  uint32_t subject, machine;
  bool operator<(const Event& other) const { return time > other.time; }
};

int main(int, char** argv) {
  const hlu::BinaryGraph graph(argv[1]);
  const hmatrix::Tree tree = graph.header.tree;
  const double latency = setting("LAT", 100), bandwidth = setting("BW", 2000);
  const double byte_cpu = setting("BC", 2.5) / 1000, message_cpu = setting("MC", 10);
  const bool uses_idle_cores = setting("FREE", 0);
  hmatrix::Hints hints;
  hints.narrow_strip = setting("NS", 0), hints.wide_strip = setting("WS", 0);
  hints.near_band = setting("NB", 0), hints.local_sweeps = setting("LSW", 0);
  hints.local_sums = setting("LSUM", 512);
  hints.fit_to_team();

  const size_t tasks = graph.tasks.size();
  std::vector<uint32_t> machine(tasks), missing(tasks);
  std::vector<int64_t> priority(tasks);
  std::vector<std::vector<uint32_t>> readers(graph.values.size());
  std::vector<Ranked> sources;  // They are released as the pivot nears.
  for (uint32_t task = 0; task < tasks; ++task) {
    const hmatrix::Site& site = graph.tasks[task].site;
    const troth::hints wishes = hints.of(tree, site);
    machine[task] = wishes.place.first % kMachines;
    priority[task] = *wishes.priority;
    missing[task] = graph.inputs_of(task).size();
    for (const uint32_t value : graph.inputs_of(task)) readers[value].push_back(task);
    const int64_t lead = std::clamp(2 * tree.range(site.block.rows).size(), 1024U, 8192U);
    if (missing[task] == 0) sources.push_back({tree.range(site.block.columns).begin - lead, task});
  }
  std::ranges::sort(sources, std::greater());
  if (setting("INH", 0)) {
    const int64_t step = setting("STEP", 25), trip = setting("TRIP", 200);
    for (uint32_t task = tasks; task--;)
      for (const uint32_t value : graph.outputs_of(task))
        for (const uint32_t reader : readers[value])
          priority[task] = std::min(priority[task],
                                    priority[reader] - step - (machine[reader] != machine[task] ? trip : 0));
  }

  std::priority_queue<Event> events;
  std::vector<Queue> ready(kMachines), outgoing(kMachines * kMachines);
  std::vector<uint32_t> idle(kMachines, kCores);
  std::vector<double> owed(kMachines);
  std::vector<bool> sending(outgoing.size());
  std::mt19937 dice(setting("SEED", 1));
  std::exponential_distribution<> jitter(1 / setting("JIT", 50));
  double now = 0, bytes = 0, work = 0;
  const auto size_of = [&](uint32_t value) { return graph.values[value].words() * 8.0; };
  const auto dispatch = [&](uint32_t at) {
    for (; idle[at] != 0 && !ready[at].empty(); ready[at].pop()) {
      const uint32_t task = ready[at].top().second;
      const double kernel = graph.tasks[task].steps * 1.233e-3, network = std::exchange(owed[at], 0);
      work += kernel;
      const bool pays = --idle[at] == 0 || !uses_idle_cores;
      events.push({now + kernel + 6 + (pays ? network : 0), Event::task_ends, task, at});
    }
  };
  const auto release = [&](int64_t column) {
    for (; !sources.empty() && sources.back().first <= column; sources.pop_back()) {
      const uint32_t task = sources.back().second;
      ready[machine[task]].push({priority[task], task});
      dispatch(machine[task]);
    }
  };
  const auto send = [&](uint32_t link) {
    if (sending[link] || outgoing[link].empty()) return;
    const uint32_t value = outgoing[link].top().second;
    outgoing[link].pop();
    sending[link] = true;
    bytes += size_of(value);
    owed[link / kMachines] += message_cpu + size_of(value) * byte_cpu;
    const double sent = now + size_of(value) / bandwidth;
    events.push({sent, Event::link_is_free, link, 0});
    events.push({sent + latency + jitter(dice), Event::value_arrives, value, link % kMachines});
  };
  const auto arrive = [&](uint32_t value, uint32_t at) {
    for (const uint32_t task : readers[value])
      if (machine[task] == at && --missing[task] == 0) ready[at].push({priority[task], task});
  };

  for (release(0); !events.empty() || !sources.empty();) {
    if (events.empty()) release(sources.back().first);
    const auto [time, kind, subject, at] = events.top();
    events.pop();
    now = time;
    if (kind == Event::link_is_free) {
      sending[subject] = false;
      send(subject);
      continue;
    }
    if (kind == Event::value_arrives) {
      owed[at] += message_cpu + size_of(subject) * byte_cpu;
      arrive(subject, at);
    } else {
      ++idle[at];
      for (const uint32_t value : graph.outputs_of(subject)) {
        arrive(value, at);
        std::map<uint32_t, int64_t> wanted;
        for (const uint32_t task : readers[value]) {
          if (machine[task] == at) continue;
          int64_t& soonest = wanted.try_emplace(machine[task], INT64_MAX).first->second;
          soonest = std::min(soonest, priority[task]);
        }
        for (const auto [to, soonest] : wanted) {
          outgoing[at * kMachines + to].push({soonest, value});
          send(at * kMachines + to);
        }
      }
      const hmatrix::Site& site = graph.tasks[subject].site;
      if (site.job == hmatrix::Job::sum && site.block.diagonal() && tree.is_leaf(site.block.rows) &&
          !graph.inputs_of(subject).empty())
        release(tree.range(site.block.rows).begin);
    }
    dispatch(at);
  }
  printf("%.3f s, %.3f times work / cores, %.2f GB\n", now / 1e6, now * kMachines * kCores / work, bytes / 1e9);
}
