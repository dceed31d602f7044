#include "runtime/inspect/inspector.hpp"

#include <fmt/format.h>

#include <sstream>

#include "runtime/domain/profile.hpp"

namespace troth::runtime {
namespace {

using Json = nlohmann::json;

constexpr std::size_t most_listed = 5;
constexpr std::size_t most_remembered = 16;
// The search for hot promises goes on all through a job, and `troth why` is rare.
constexpr std::size_t progress_samples = 1024;
constexpr std::size_t progress_waiters = 256;
constexpr std::size_t survey_samples = 32768;
constexpr std::size_t survey_waiters = 2'000'000;
constexpr std::size_t longest_trail = 1'000'000;

double seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

std::string id_of(const Address& address) {
  return fmt::format("{:x}.{:x}.{:x}.{:x}", address.home, address.creator, address.slot, address.generation);
}

Address address_of(const std::string& id) {
  Address address;
  char dot = 0;
  std::istringstream(id) >> std::hex >> address.home >> dot >> address.creator >> dot >> address.slot >>
      dot >> address.generation;
  return address;
}

}  // namespace

Inspector::Inspector(const Domain& domain)
    : domain_(domain),
      peek_(domain),
      threads_(domain.scheduler.workers(), {.unchanged_since = domain.clock.now()}),
      observed_at_(domain.clock.now()),
      moved_at_(observed_at_) {}

std::uint32_t Inspector::node_number(std::uint32_t node) const {
  return domain_.attempt.topology.node_number({domain_.index, node});
}

Json Inspector::observe_nodes() {
  const Instant now = domain_.clock.now();
  const double interval = std::max(1e-6, seconds(now - std::exchange(observed_at_, now)));
  const std::int64_t finished = domain_.total(&WorkerState::finished);
  task_rate_ = static_cast<double>(finished - std::exchange(finished_, finished)) / interval;
  longest_task_seconds_ = 0;

  const Topology::Shape shape = domain_.attempt.topology.shape(domain_.index);
  Json nodes = Json::array();
  for (std::uint32_t node = 0; node < shape.nodes; ++node) {
    std::int64_t tasks = 0;
    std::size_t ready = 0;
    double busy = 0;
    for (std::uint32_t index = node * shape.workers; index < (node + 1) * shape.workers; ++index) {
      const WorkerState& thread = domain_.scheduler.threads()[index];
      ThreadRecord& before = threads_[index];
      const ThreadRecord seen{thread.task.load(std::memory_order_relaxed), thread.work_nanoseconds.get(),
                              now};
      tasks += thread.finished.get();
      ready += thread.queue.size() + thread.tied.size() + thread.bound.size() + thread.dealt.size();
      if (seen.task == before.task && seen.work_nanoseconds == before.work_nanoseconds) {
        if (!peek_.running_on(thread) && !thread.is_seated.load()) continue;
        busy += 1;
        longest_task_seconds_ = std::max(longest_task_seconds_, seconds(now - before.unchanged_since));
        continue;
      }
      busy += std::min(1.0, seconds(Duration(seen.work_nanoseconds - before.work_nanoseconds)) / interval);
      before = seen;
      moved_at_ = now;
    }
    nodes.push_back({{"node", node_number(node)},
                     {"workers", shape.workers},
                     {"tasks", tasks},
                     {"ready", ready},
                     {"busy", busy / shape.workers}});
  }
  return nodes;
}

Json Inspector::hot_promises() {
  const std::vector<CellSight> crowded = peek_.crowded(std::exchange(hot_, {}), progress_samples, ++turn_);
  Json hot = Json::array();
  for (const CellSight& promise : std::span(crowded).first(std::min(crowded.size(), most_remembered))) {
    hot_.push_back(promise.at);
    if (hot.size() == most_listed) continue;
    const std::size_t readers =
        promise.set ? promise.references : peek_.waiters(promise, progress_waiters).count;
    if (readers == 0) continue;
    hot.push_back(describe_promise(promise));
    hot.back()["readers"] = readers;
  }
  return hot;
}

Json Inspector::describe_promise(const CellSight& promise) const {
  Json words{{"id", id_of(promise.address)}, {"set", promise.set}, {"label", ""}, {"maker", ""}};
  if (promise.address.home >> 16 == domain_.attempt.number) words["home"] = promise.address.home & 0xffff;
  if (const auto origin = peek_.origin(promise)) {
    words.update({{"own", true},
                  {"label", std::string_view(origin->label.data(), origin->label_size)},
                  {"maker", describe_briefly(origin->maker, origin->site)}});
  } else if (const auto producer = peek_.setter(promise)) {
    words["maker"] = describe_briefly(producer->spec.kind, producer->spec.site);
  } else if (const auto kind = peek_.maker_kind(promise)) {
    words["maker"] = describe_briefly(*kind, {});
  }
  return words;
}

std::optional<std::uint32_t> Inspector::thread_of(const TaskSight& task) const {
  for (std::uint32_t index = 0; index < threads_.size(); ++index) {
    const WorkerState& thread = domain_.scheduler.threads()[index];
    if (thread.task.load(std::memory_order_relaxed) == task.at && peek_.running_on(thread)) return index;
  }
  return std::nullopt;
}

std::size_t Inspector::tied_to(std::uint32_t node) const {
  const std::uint32_t workers = domain_.attempt.topology.shape(domain_.index).workers;
  std::size_t tasks = 0;
  for (const WorkerState& thread : domain_.scheduler.threads().subspan(std::size_t{node} * workers, workers))
    tasks += thread.tied.size() + thread.bound.size() + thread.dealt.size();
  return tasks;
}

Json Inspector::describe_task(const TaskSight& task) const {
  Json words{{"task", describe_briefly(task.spec.kind, task.spec.site)},
             {"node", node_number(task.node)},
             {"state", task.held ? "held" : "ready"}};
  if (peek_.first_unset_input(task)) {
    words["state"] = "waiting";
  } else if (const auto index = thread_of(task)) {
    const WorkerState& thread = domain_.scheduler.threads()[*index];
    const ThreadRecord& before = threads_[*index];
    const bool same = before.task == task.at && before.work_nanoseconds == thread.work_nanoseconds.get();
    words.update(
        {{"node", node_number(domain_.scheduler.node_of(*index))},
         {"state", thread.state.load(std::memory_order_relaxed) == WorkerState::blocked ? "held" : "running"},
         {"seconds", same ? seconds(domain_.clock.now() - before.unchanged_since) : 0},
         {"tied", tied_to(domain_.scheduler.node_of(*index))}});
  }
  return words;
}

Json Inspector::answer(const Json& question) {
  if (question.contains("spending")) return {{"spending", spending()}};
  if (!question.contains("promises")) return survey();
  Json promises = Json::array();
  for (const Json& id : question["promises"]) promises.push_back(about(id, question.value("follow", false)));
  return {{"promises", promises}};
}

launch::Spending Inspector::spending() const {
  launch::Spending spent = spending_of(Profile::sum_of(domain_.profiles), sampler_.moments());
  spent.is_driven = domain_.attempt.is_driven;
  std::int64_t path = 0;
  for (const WorkerState& thread : domain_.scheduler.worker_threads())
    path = std::max(path, thread.path_nanoseconds.get());
  spent.sums = {{"workers", domain_.scheduler.workers()},
                {"tasks", domain_.total(&WorkerState::finished)},
                {"runtime_seconds", seconds(Duration(domain_.total(&WorkerState::runtime_nanoseconds)))},
                {"network_bytes", domain_.network_bytes.get()},
                {"network_packets", domain_.network_packets.get()}};
  spent.peaks = {{"run_seconds", seconds(domain_.clock.now() - began_at_)},
                 {"path_seconds", seconds(Duration(path))},
                 {"longest_task_seconds", longest_task_seconds_},
                 {"moves", observed_at_ - moved_at_ < std::chrono::seconds(1) ? 1 : 0}};
  return spent;
}

Json Inspector::survey() {
  std::vector<Json> running;
  for (const WorkerState& thread : domain_.scheduler.worker_threads()) {
    const auto task = peek_.running_on(thread);
    if (Json words = task ? describe_task(*task) : Json(); words.contains("seconds"))
      running.push_back(std::move(words));
  }
  const std::size_t busy = running.size();
  std::ranges::sort(running, std::greater(), [](const Json& task) { return task["seconds"].get<double>(); });
  running.resize(std::min(running.size(), most_listed));

  Json crowded = Json::array();
  for (const CellSight& promise : peek_.crowded(hot_, survey_samples, ++turn_)) {
    if (crowded.size() == most_listed) break;
    if (promise.set || peek_.waiters(promise, 2).count == 0) continue;
    crowded.push_back({{"id", id_of(promise.address)}, {"readers", promise.references}});
  }
  const Scheduler& scheduler = domain_.scheduler;
  return {{"workers", scheduler.workers()},
          {"busy", std::max<std::size_t>(
                       busy, scheduler.workers() - std::min(scheduler.workers(), scheduler.idle_workers()))},
          {"unfinished", std::max<std::int64_t>(0, domain_.total(&WorkerState::unfinished))},
          {"ready", scheduler.ready_tasks()},
          {"held", domain_.budget.held_tasks()},
          {"memory_bytes", domain_.budget.used()},
          {"budget_bytes", domain_.budget.limit()},
          {"task_rate", task_rate_},
          {"still_seconds", seconds(observed_at_ - moved_at_)},
          {"running", running},
          {"crowded", crowded}};
}

std::optional<CellSight> Inspector::find(const Address& address) const {
  const std::span<const Cell> cells = domain_.cells.touched();
  const bool in_own_slot = address.creator == domain_.space && address.slot < cells.size();
  auto found = in_own_slot ? peek_.cell(&cells[address.slot]) : std::nullopt;
  if (!found || found->address != address) {
    const LockedLink link = domain_.links.index.find(address);
    found = peek_.cell(link ? &link.cell() : nullptr);
  }
  // A restored promise that no peer knows has no link, and is not in the slot that its address names.
  if (!found && address != root_address && address.creator >> 16 != domain_.attempt.number) {
    domain_.cells.each([&](const Cell& cell) {
      if (const auto seen = peek_.cell(&cell); seen && seen->address == address) found = seen;
    });
  }
  return found && found->address == address ? found : std::nullopt;
}

Json Inspector::about(const std::string& id, bool follow) const {
  const auto promise = find(address_of(id));
  if (!promise) return nullptr;
  Json words = describe_promise(*promise);
  if (follow) {
    if (Json trail = trail_from(*promise); !trail.is_null()) words["trail"] = std::move(trail);
    return words;
  }
  const Peek::Waiters waiters = peek_.waiters(*promise, survey_waiters);
  words["readers"] = waiters.count;
  if (waiters.newest)
    words["reader"] = describe_briefly(waiters.newest->spec.kind, waiters.newest->spec.site);
  return words;
}

// Goes from a promise to its setter, to what that waits for, and so on, for as long as they are here.
Json Inspector::trail_from(const CellSight& start) const {
  const auto describe_step = [this](const CellSight& promise, const TaskSight& setter) {
    return Json{{"promise", describe_promise(promise)}, {"setter", describe_task(setter)}};
  };
  Json own_promises = Json::array();
  std::optional<std::pair<CellSight, TaskSight>> last;
  std::optional<CellSight> next = start;
  // Brent's method: a cycle that does not pass the start comes back to a mark that moves ever more seldom.
  const Cell* mark = start.at;
  std::size_t tasks = 0;
  while (next && !next->set && tasks < longest_trail) {
    const auto setter = peek_.setter(*next);
    if (!setter) break;
    last.emplace(*next, *setter);
    if (own_promises.size() < most_listed && peek_.origin(*next))
      own_promises.push_back(describe_step(*next, *setter));
    next = peek_.first_unset_input(*setter);
    ++tasks;
    if (!next || next->at == start.at || next->at == mark) break;
    if (std::has_single_bit(tasks)) mark = next->at;
  }
  if (!last) return nullptr;
  Json trail{{"tasks", tasks}, {"own", own_promises}, {"last", describe_step(last->first, last->second)}};
  if (next) trail["next"] = describe_promise(*next);
  return trail;
}

}  // namespace troth::runtime
