// Reads the records that stamps.patch dumps. It prints the last chain, with each flight in its parts, and each
// tier's load.
#include <algorithm>
#include <cstdio>
#include <fstream>
#include <map>
#include <string>
#include <vector>

#include "launch/trace.hpp"

using Record = troth::launch::TraceRecord;
using Time = std::int64_t;
constexpr std::uint16_t value_came = 0xfff0, task_came = 0xfff1;
constexpr int machines = 32, workers = 8;

Time end_of(const Record& r) { return r.start + r.duration; }
Time ready_of(const Record& r) { return r.start - Time{r.queued_us} * 1000; }

std::string short_name(const std::string& name) {
  std::string bare;
  int depth = 0;
  for (char c : name) c == '<' ? ++depth : c == '>' ? --depth : depth == 0 ? (bare += c, 0) : 0;
  return bare.substr(bare.rfind(':') + 1);
}

struct Sums : std::map<std::string, std::vector<Time>> {
  void print(double pivots, std::size_t most) {
    std::vector<std::pair<double, std::string>> rows;
    for (auto& [name, times] : *this) {
      double sum = 0;
      for (Time t : times) sum += t;
      std::ranges::sort(times);
      char line[200];
      snprintf(line, sizeof line, "%6.3f %6zu x med %5ld p90 %6ld %s", sum / 1e6 / pivots, times.size(),
               times[times.size() / 2] / 1000, times[times.size() * 9 / 10] / 1000, name.c_str());
      rows.emplace_back(-sum, line);
    }
    if (rows.size() > most) std::ranges::sort(rows), rows.resize(most);
    for (auto& row : rows) puts(row.second.c_str());
    puts("");
  }
};

int main(int argc, char** argv) {
  std::ifstream in(argv[1]);
  std::vector<std::string> kinds;
  for (std::string line; getline(in, line) && !line.empty();) kinds.push_back(short_name(line));
  std::vector<Record> tasks, came;
  for (Record r; in.read(reinterpret_cast<char*>(&r), sizeof r);) (r.kind >= value_came ? came : tasks).push_back(r);
  std::vector<Record> pivots;
  for (auto& r : tasks)
    if (kinds[r.kind] == "factorize_dense") pivots.push_back(r);
  std::ranges::sort(pivots, {}, &Record::start);
  const std::size_t skipped = std::min<std::size_t>(256, pivots.size() / 4);
  const Time begin = pivots[skipped].start, end = pivots.back().start;
  const double count = pivots.size() - skipped;
  printf("%.3f ms a pivot\n", (end - begin) / 1e6 / count);

  // A machine is in the first tier while it has had a pivot within half a second.
  constexpr Time step = 250'000;
  const auto bin = [&](Time t) { return std::clamp<Time>((t - begin + step) / step, 0, (end - begin) / step + 1); };
  const std::size_t bins = bin(end + step) + 1;
  std::vector<std::vector<int>> busy(machines, std::vector<int>(bins)), queued = busy, first = busy;
  for (auto& r : tasks) {
    ++busy[r.seat][bin(r.start)], --busy[r.seat][bin(end_of(r))];
    ++queued[r.seat][bin(ready_of(r))], --queued[r.seat][bin(r.start)];
  }
  for (auto& r : pivots) ++first[r.seat][bin(r.start - 500'000'000)], --first[r.seat][bin(r.start + 500'000'000)];
  for (auto* table : {&busy, &queued, &first})
    for (auto& row : *table)
      for (std::size_t i = 1; i < bins; ++i) row[i] += row[i - 1];
  puts("eighth: idle%, beside a queue%; each tier: machines, busy%, of them full%, with over 64 queued%, queued");
  for (int eighth = 0; eighth < 8; ++eighth) {
    double idle = 0, beside = 0, all = 0, n = 0, tier[2][5] = {};
    for (std::size_t i = eighth * (bins - 1) / 8; i < (eighth + 1) * (bins - 1) / 8; ++i, ++n) {
      int free = 0, waiting = 0;
      for (int m = 0; m < machines; ++m) {
        const int b = busy[m][i], q = queued[m][i];
        free += workers - b, waiting += q;
        double* t = tier[first[m][i] == 0];
        t[0] += 1, t[1] += b, t[2] += q >= workers, t[3] += q > 64, t[4] += q;
      }
      idle += free, beside += std::min(free, waiting), all += machines * workers;
    }
    printf("%d: %2.0f %2.0f", eighth, 100 * idle / all, 100 * beside / all);
    for (auto& t : tier)
      printf(" | %4.1f %2.0f %2.0f %2.0f %5.0f", t[0] / n, 100 * t[1] / t[0] / workers, 100 * t[2] / t[0], 100 * t[3] / t[0], t[4] / n);
    puts("");
  }

  Sums work;
  for (std::size_t i = 0; i < tasks.size(); i += 7) {
    const Record& r = tasks[i];
    if (r.start < begin || r.start > end) continue;
    const Time ahead = r.priority - std::ranges::upper_bound(pivots, r.start, {}, &Record::start)[-1].priority;
    const std::string tier = first[r.seat][bin(r.start)] != 0 ? "work 1 " : "work 2 ";
    work[tier + kinds[r.kind]].push_back(r.duration);
    work[tier + (ahead < 512 ? "<512" : ahead < 2048 ? "<2048" : ahead < 8192 ? "<8192" : "more")].push_back(r.duration);
  }
  work.print(count / 7, 26);

  std::ranges::sort(tasks, {}, &Record::task);
  std::ranges::sort(came, {}, [](auto& r) { return std::tuple(r.task, r.seat, r.kind, r.start); });
  const auto find = [&](std::uint64_t name) -> const Record* {
    const auto found = std::ranges::lower_bound(tasks, name, {}, &Record::task);
    return found != tasks.end() && found->task == name ? &*found : nullptr;
  };
  const auto arrival = [&](std::uint64_t name, const Record& reader, std::uint16_t kind) -> const Record* {
    auto found = std::ranges::upper_bound(came, std::tuple(name, reader.seat, kind, ready_of(reader) + 2000), {},
                                          [](auto& r) { return std::tuple(r.task, r.seat, r.kind, r.start); });
    if (found == came.begin()) return nullptr;
    --found;
    return found->task == name && found->seat == reader.seat && found->kind == kind ? &*found : nullptr;
  };
  const auto size_of = [](const Record& r) {
    return std::string(r.received_bytes < 4096 ? "0-4k" : r.received_bytes < 40000 ? "4-40k" : "40k+");
  };
  const auto wire_of = [](const Record& r) { return r.start - Time((r.after >> 32) + (r.after & 0xffffffff)) * 1000 - Time(r.parent); };
  Sums top, parts, edges, queues, wires;
  auto moved = std::vector(machines, std::vector<Time>(bins));  // bytes in and out, up to each bin
  for (auto& r : came) {
    moved[r.seat][bin(r.parent)] += r.received_bytes;
    moved[r.queued_us >> 8][bin(r.parent)] += r.received_bytes;
  }
  for (auto& row : moved)
    for (std::size_t i = 1; i < bins; ++i) row[i] += row[i - 1];
  for (std::size_t i = 0; i < came.size(); i += 4) {
    const Record& r = came[i];
    if (r.parent == 0 || r.start < begin || r.start > end) continue;
    const int from = r.queued_us >> 8;
    const std::size_t at = std::max<std::size_t>(bin(r.parent), 16);
    const Time bytes = std::max(moved[from][at] - moved[from][at - 16], moved[r.seat][at] - moved[r.seat][at - 16]);
    const int full = (queued[from][at] >= workers) + (queued[r.seat][at] >= workers);
    wires["any wire, " + std::to_string(full) + " ends full, MB/s " +
          (bytes < 200'000 ? "a <50" : bytes < 600'000 ? "b <150" : bytes < 1'200'000 ? "c <300" : "d more")].push_back(wire_of(r));
  }
  std::vector<std::string> steps;
  for (const Record* task = find(pivots.back().task); task != nullptr && task->start > begin;) {
    const Record *parent = find(task->parent), *maker = find(task->after), *cause = parent;
    const Record *value = arrival(task->after, *task, value_came), *self = arrival(task->task, *task, task_came);
    if (parent == nullptr) break;
    const Time ready = ready_of(*task), spawned = self != nullptr ? self->start : end_of(*parent);
    std::string how = self != nullptr ? "spawn flight" : "local";
    const Record* flight = self;
    if (task->arrival == Record::stolen) {
      how = "stolen";
      flight = nullptr;
      if (maker != nullptr && end_of(*maker) > end_of(*parent)) cause = maker;
    } else if (value != nullptr && maker != nullptr && value->start >= std::min(spawned, ready - 50'000)) {
      flight = value;
      const Time attached = value->start - value->duration;
      if (end_of(*maker) > attached || (value->queued_us & 3) == 0) {
        cause = maker;
        how = (value->queued_us & 1) != 0 ? "attach just late" : end_of(*maker) > parent->start ? "flight" : "flight, before its reader";
        if (maker->arrival == Record::stolen) how = "flight from a thief";
      } else {
        how = attached >= parent->start ? "late fetch" : "late prefetch";
      }
      if ((value->queued_us & 2) != 0) how += ", relayed";
    } else if (maker != nullptr && end_of(*maker) > spawned) {
      cause = maker;
      flight = nullptr;
      how = maker->seat == task->seat ? "local" : "set or subscribed";
    }
    const Time gap = ready - end_of(*cause);
    const bool is_first = first[task->seat][bin(task->start)] != 0;
    const std::string tier = is_first && first[cause->seat][bin(task->start)] != 0 ? "1 " : "2 ";
    top[tier + how].push_back(gap);
    top[tier + "running"].push_back(task->duration);
    const bool is_full = busy[task->seat][bin((ready + task->start) / 2)] >= workers - 1;
    const Time wait = task->start - ready;
    top[tier + (is_full ? "queued, 7 or 8 running" : "queued, fewer running")].push_back(wait);
    queues[kinds[task->kind] + (wait > 1'000'000 ? " over 1 ms" : "")].push_back(wait);
    if (how != "local") edges[tier + how + ": " + kinds[cause->kind] + " > " + kinds[task->kind]].push_back(gap);
    if (flight != nullptr && flight->parent != 0) {
      const std::string name = tier + (how.starts_with("late") ? "late " : "early ");
      parts[name + "a before the write"].push_back(Time(flight->parent) - end_of(*cause));
      parts[name + "b wire " + size_of(*flight)].push_back(wire_of(*flight));
      parts[name + "c in the socket"].push_back(Time(flight->after >> 32) * 1000);
      parts[name + "d read to ready"].push_back(Time(flight->after & 0xffffffff) * 1000 + ready - flight->start);
    }
    const Time due = std::ranges::upper_bound(pivots, task->start, {}, &Record::start)[-1].priority;
    char line[200];
    snprintf(line, sizeof line, "m%-2d %+6ld gap %5ld q %4ld run %4ld %s %s %uB", task->seat, task->priority - due, gap / 1000, wait / 1000,
             task->duration / 1000, kinds[task->kind].c_str(), how == "local" ? "" : how.c_str(), flight ? flight->received_bytes : 0);
    steps.push_back(line);
    const Time ahead = task->priority - due;
    if (how != "local") wires[std::string("chain ") + (ahead < 512 ? "a <512" : ahead < 2048 ? "b <2048" : ahead < 8192 ? "c <8192" : "d more") + " ahead"].push_back(gap);
    task = cause;
  }
  top.print(count, 99), parts.print(count, 99), edges.print(count, 18), queues.print(count, 6), wires.print(count, 99);
  if (argc > 2)
    for (std::size_t i = std::min<std::size_t>(steps.size(), atoi(argv[2])); i-- > 0;) puts(steps[i + (steps.size() > 9000 ? 4000 : 0)].c_str());
}
