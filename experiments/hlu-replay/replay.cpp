// A discrete-event stand-in for the runtime. It runs troth-hlu's own tasks on one thread, in simulated time,
// on machines joined by a slow network. README.md states the model. Times are in microseconds.

#include "replay.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <queue>
#include <troth/troth.hpp>
#include <vector>

#include "hmatrix/seafloor.hpp"

double replay::setting(const char* name, double otherwise) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::atof(text) : otherwise;
}

namespace troth::detail {
namespace {

using replay::setting;
const uint32_t kMachines = static_cast<uint32_t>(setting("MACHINES", 32));
const int kCores = static_cast<int>(setting("CORES", 8));
const double kLatency = setting("LATENCY_US", 650);
const double kSlowShare = setting("SLOW_SHARE", 0.01);  // Of the time, during which a link is stalled.
const double kSlowDelay = setting("SLOW_US", 12000);
const double kLinkPerByte = 1 / setting("MB_PER_S", 400);
const double kCpuPerByte = setting("NS_PER_BYTE", 5) / 1000;
const double kCpuPerMessage = setting("MESSAGE_US", 0.5);
const double kCpuPerPacket = setting("PACKET_US", 20);
const double kPacketWindow = setting("WINDOW_US", 300);
const bool kFifo = setting("FIFO", 0) != 0;
const double kVerbosity = setting("VERBOSE", 0);
constexpr double kBin = 5e5;

// How the time up to some moment was spent, along the chain of events that came last.
struct Chain {
  float compute = 0;
  float queue = 0;
  float network = 0;
  uint32_t hops = 0;
  uint32_t step = 0;  // Its last task, in `steps`.
};

// A task that ran. They are kept only for VERBOSE.
struct Step {
  Chain before;
  double start = 0;
  int64_t priority = 0;
  uint16_t kind = 0;
  uint8_t machine = 0;
};

struct Team {
  uint16_t first = 0;
  uint16_t count = 1;
};

struct Task;

}  // namespace

struct Cell {
  uint32_t references = 1;
  uint8_t home = 0;
  uint64_t present = 0;  // One bit a machine.
  uint64_t requested = 0;
  Parcel* value = nullptr;
  bool published = false;
  std::vector<Task*> waiting;
  std::vector<std::pair<uint8_t, int64_t>> subscribers;
};

namespace {

struct Task {
  uint32_t kind = 0;
  uint32_t missing = 0;
  uint8_t machine = 0;
  Team team;
  place where;
  int64_t priority = 0;
  double ready_at = 0;
  Chain chain;
  Parcel* arguments = nullptr;
  Cell* result = nullptr;
  Cell* forwarded = nullptr;  // If set, the task only copies this value into its result.
  std::vector<Task*> spawned;
  std::vector<Cell*> set;
};

enum class What : uint8_t { finish, task, subscribe, value, set, link_free };

struct Event {
  double time = 0;
  What what = What::finish;
  uint8_t from = 0;
  uint8_t to = 0;
  int64_t priority = 0;
  void* subject = nullptr;
  size_t bytes = 0;
  Chain chain;
};

struct Ready {
  int64_t priority;
  uint64_t order;
  Task* task;
  bool operator<(const Ready& other) const {
    return priority != other.priority ? priority > other.priority : order < other.order;
  }
};

constexpr auto kLater = [](const Event& a, const Event& b) { return a.time > b.time; };
constexpr auto kLessUrgent = [](const Event& a, const Event& b) { return a.priority > b.priority; };

struct Machine {
  int idle = kCores;
  bool sending = false;
  double debt = 0;  // CPU time owed to the network.
  double receiving_until = 0;
  double kernel_time = 0;
  double bytes_in = 0;
  std::priority_queue<Ready> ready;
  std::priority_queue<Event, std::vector<Event>, decltype(kLessUrgent)> outbox;
  std::array<double, 64> packet_opened{};
};

struct KindTotals {
  TaskKind kind;
  uint64_t tasks = 0;
  double bytes = 0;  // Fetched on behalf of its tasks.
  Chain waited;      // By those of its tasks that are on the last chain.

  [[nodiscard]] std::string name() const { return std::string(kind.name.substr(kind.name.rfind(':') + 1)); }
};

std::vector<KindTotals>& kinds() {
  static std::vector<KindTotals> all;
  return all;
}

std::vector<Machine> cluster(kMachines);
std::priority_queue<Event, std::vector<Event>, decltype(kLater)> events;
std::vector<double> busy;  // Kernel time in each bin.
std::vector<Step> steps(1);
double now = 0;
Task* running = nullptr;
double spent = 0;
bool hollow = false;
uint64_t order = 0, kernels = 0, messages = 0, packets = 0, pending = 0, most_pending = 0;
double bytes_sent = 0, network_cpu = 0, live = 0, most_live = 0, copies = 0, most_copies = 0;

size_t wire_size(const Parcel& parcel) { return 32 + parcel.total_bytes + 12 * size_t{parcel.handle_count}; }

uint8_t resolve(place where, Team team, uint8_t here) {
  if (where.by == place::rule::machine || where.by == place::rule::node)
    return team.first + where.first % team.count;
  if (where.by != place::rule::tile) return here;
  auto rows = static_cast<uint32_t>(std::sqrt(team.count));
  while (team.count % rows != 0) --rows;
  const uint32_t columns = team.count / rows;
  return team.first + where.first % rows * columns + where.second % columns;
}

void charge(Machine& machine, double cost) {
  machine.debt += cost;
  network_cpu += cost;
}

// Puts a message on the wire. `message.time` is when it was queued.
void transmit(Event message, double leaves) {
  Machine& from = cluster[message.from];
  Machine& to = cluster[message.to];
  double cost = kCpuPerMessage + kCpuPerByte * static_cast<double>(message.bytes);
  if (leaves >= from.packet_opened[message.to]) {
    ++packets;
    cost += kCpuPerPacket;
    from.packet_opened[message.to] = leaves + kPacketWindow;
  }
  charge(from, cost);
  charge(to, cost);
  to.receiving_until =
      std::max(to.receiving_until, leaves) + kLinkPerByte * static_cast<double>(message.bytes);
  const auto period = static_cast<uint64_t>(leaves / kSlowDelay);
  const bool stalled = hmatrix::fraction(hmatrix::mix(period, message.from * 64 + message.to)) < kSlowShare;
  const double arrives =
      kLatency + std::max(to.receiving_until, stalled ? static_cast<double>(period + 1) * kSlowDelay : 0);
  message.chain.network += static_cast<float>(arrives - message.time);
  ++message.chain.hops;
  message.time = arrives;
  events.push(message);
  ++messages;
  bytes_sent += static_cast<double>(message.bytes);
  to.bytes_in += static_cast<double>(message.bytes);
}

void drain(uint8_t index) {
  Machine& machine = cluster[index];
  machine.sending = !machine.outbox.empty();
  if (!machine.sending) return;
  const Event message = machine.outbox.top();
  machine.outbox.pop();
  transmit(message, now);
  events.push({now + kLinkPerByte * static_cast<double>(message.bytes), What::link_free, index, index});
}

void send(What what, uint8_t from, uint8_t to, int64_t priority, void* subject, size_t bytes,
          const Chain& chain) {
  if (what != What::task) retain(static_cast<Cell*>(subject));
  Event message{now, what, from, to, priority, subject, bytes, chain};
  if (kFifo) message.priority = static_cast<int64_t>(++order);
  if (bytes < 2048 && !kFifo) return transmit(message, now);
  cluster[from].outbox.push(message);
  if (!cluster[from].sending) drain(from);
}

void make_ready(Task* task, const Chain& chain) {
  task->chain = chain;
  task->ready_at = now;
  cluster[task->machine].ready.push({task->priority, ++order, task});
}

void deliver(Cell* cell, uint8_t machine, const Chain& chain) {
  if ((cell->present >> machine) % 2 != 0) return;
  if (cell->present != 0)
    most_copies = std::max(most_copies, copies += static_cast<double>(cell->value->total_bytes));
  cell->present |= uint64_t{1} << machine;
  std::erase_if(cell->waiting, [&](Task* task) {
    if (task->machine != machine) return false;
    if (--task->missing == 0) make_ready(task, chain);
    return true;
  });
  if (cell->waiting.empty()) cell->waiting = std::vector<Task*>();
}

void push(Cell* cell, uint8_t to, int64_t priority, const Chain& chain) {
  if ((cell->present >> to) % 2 != 0) return;
  for (const Task* task : cell->waiting) {
    if (task->machine != to) continue;
    kinds()[task->kind].bytes += static_cast<double>(wire_size(*cell->value));
    break;
  }
  send(What::value, cell->home, to, priority, cell, wire_size(*cell->value), chain);
}

void publish(Cell* cell, const Chain& chain) {
  cell->published = true;
  deliver(cell, cell->home, chain);
  for (const auto& [machine, priority] : std::exchange(cell->subscribers, {}))
    push(cell, machine, priority, chain);
}

void wait_for(Task* task, Cell* cell, const Chain& chain) {
  const uint64_t bit = uint64_t{1} << task->machine;
  if ((cell->present & bit) != 0) return;
  ++task->missing;
  cell->waiting.push_back(task);
  if (cell->home == task->machine || (cell->requested & bit) != 0) return;
  cell->requested |= bit;
  send(What::subscribe, task->machine, cell->home, task->priority, cell, 24, chain);
}

void arrive(Task* task, const Chain& chain) {
  if (task->forwarded != nullptr) {
    wait_for(task, task->forwarded, chain);
  } else {
    for (const Handle& handle : task->arguments->handles()) {
      if (handle.role == Role::input) wait_for(task, handle.cell, chain);
    }
  }
  if (task->missing == 0) make_ready(task, chain);
}

void run(Task* task) {
  running = task;
  spent = 0;
  double overhead = 1;
  if (task->forwarded != nullptr) {
    ++task->forwarded->value->references;
    return_value(task->forwarded->value);
    release(task->forwarded);
  } else {
    static std::vector<Parcel*> inputs;
    inputs.clear();
    for (const Handle& handle : task->arguments->handles()) {
      if (handle.role == Role::input) inputs.push_back(handle.cell->value);
    }
    kinds()[task->kind].kind.invoke({task->arguments, inputs.data()});
    ++kinds()[task->kind].tasks;
    overhead = 0.5 + 0.03 * task->arguments->handle_count + 0.4 * static_cast<double>(task->spawned.size());
    release(task->arguments);
  }
  kernels += spent > 0 ? 1 : 0;
  cluster[task->machine].kernel_time += spent;
  const auto bin = static_cast<size_t>(now / kBin);
  if (busy.size() <= bin) busy.resize(bin + 1);
  busy[bin] += spent;
  task->chain.queue += static_cast<float>(now - task->ready_at);
  if (kVerbosity > 0) {
    steps.push_back({task->chain, now, task->priority, static_cast<uint16_t>(task->kind), task->machine});
    task->chain.step = steps.size() - 1;
  }
  task->chain.compute += static_cast<float>(spent + overhead);
  events.push({now + spent + overhead, What::finish, task->machine, task->machine, 0, task});
}

void finish(Task* task) {
  for (Cell* cell : task->set) {
    if (cell->home == task->machine) {
      publish(cell, task->chain);
    } else {
      deliver(cell, task->machine, task->chain);
      send(What::set, task->machine, cell->home, task->priority, cell, wire_size(*cell->value), task->chain);
    }
    release(cell);
  }
  for (Task* child : task->spawned) {
    if (child->machine == task->machine) {
      arrive(child, task->chain);
    } else {
      send(What::task, task->machine, child->machine, child->priority, child, wire_size(*child->arguments),
           task->chain);
    }
  }
  release(task->result);
  --pending;
  delete task;
}

void dispatch(uint8_t index) {
  Machine& machine = cluster[index];
  for (; machine.idle > 0; --machine.idle) {
    if (machine.debt >= 100) {
      const double paid = std::min(machine.debt, 200.0);
      machine.debt -= paid;
      events.push({now + paid, What::finish, index, index});
    } else if (!machine.ready.empty()) {
      Task* task = machine.ready.top().task;
      machine.ready.pop();
      run(task);
    } else {
      break;
    }
  }
}

void handle(const Event& event) {
  auto* cell = static_cast<Cell*>(event.subject);
  switch (event.what) {
    case What::finish:
      ++cluster[event.to].idle;
      if (event.subject != nullptr) finish(static_cast<Task*>(event.subject));
      return;
    case What::task:
      return arrive(static_cast<Task*>(event.subject), event.chain);
    case What::link_free:
      return drain(event.to);
    case What::subscribe:
      cell->published ? push(cell, event.from, event.priority, event.chain)
                      : static_cast<void>(cell->subscribers.emplace_back(event.from, event.priority));
      break;
    case What::value:
      deliver(cell, event.to, event.chain);
      break;
    case What::set:
      publish(cell, event.chain);
      break;
  }
  release(cell);
}

Entry job_entry = nullptr;
std::vector<std::string> job_arguments;
future<report> enter_job() { return job_entry(job_arguments); }

void print_report(const Chain& chain) {
  double work = 0, most_work = 0, most_in = 0;
  for (const Machine& machine : cluster) {
    work += machine.kernel_time;
    most_work = std::max(most_work, machine.kernel_time);
    most_in = std::max(most_in, machine.bytes_in);
  }
  const double cores = kMachines * kCores;
  const auto each = [](double total) { return total / static_cast<double>(kernels); };
  std::printf(
      "%.2f s = %.3f x work/cores | chain: compute %.2f queue %.2f network %.2f hops %u | imbalance %.2f | "
      "a task: %.0f B %.2f messages %.2f packets %.0f us network CPU | most in %.2f GB | "
      "peak: pending %.2fM live %.2f GB copies %.2f GB\n",
      now / 1e6, now * cores / work, chain.compute / 1e6, chain.queue / 1e6, chain.network / 1e6, chain.hops,
      most_work * kMachines / work, each(bytes_sent), each(messages), each(packets), each(network_cpu),
      most_in / 1e9, static_cast<double>(most_pending) / 1e6, most_live / 1e9, most_copies / 1e9);
  if (kVerbosity == 0) return;
  std::printf("kernel share of the cores each %.1f s:", kBin / 1e6);
  for (const double time : busy) std::printf(" %.0f", 100 * time / kBin / cores);
  std::printf("\n");
  for (uint32_t at = chain.step; at != 0; at = steps[at].before.step) {
    const Step& step = steps[at];
    const Chain& earlier = steps[step.before.step].before;
    KindTotals& totals = kinds()[step.kind];
    totals.waited.queue += step.before.queue - earlier.queue;
    totals.waited.network += step.before.network - earlier.network;
    totals.waited.hops += step.before.hops - earlier.hops;
    if (kVerbosity < 2) continue;
    std::printf("step %9.0f machine %2d priority %7ld queue %5.0f network %5.0f hops %u %s\n", step.start,
                step.machine, step.priority, step.before.queue - earlier.queue,
                step.before.network - earlier.network, step.before.hops - earlier.hops,
                totals.name().c_str());
  }
  for (const KindTotals& totals : kinds()) {
    if (totals.tasks < 100) continue;
    std::printf("%26s %9lu tasks, fetched %5.0f B a kernel; on the chain: queue %.2f network %.2f hops %u\n",
                totals.name().c_str(), totals.tasks, each(totals.bytes), totals.waited.queue / 1e6,
                totals.waited.network / 1e6, totals.waited.hops);
  }
}

[[noreturn]] void unsupported(const char* what) {
  std::fprintf(stderr, "the replay met %s\n", what);
  std::abort();
}

}  // namespace

uint32_t register_kind(const TaskKind& kind) {
  kinds().push_back({kind});
  return kinds().size() - 1;
}

void* allocate(size_t bytes) { return std::malloc(bytes); }
void deallocate(void* memory, size_t /*bytes*/) noexcept { std::free(memory); }

Block* new_block(size_t bytes) {
  most_live = std::max(most_live, live += static_cast<double>(bytes));
  const size_t real = std::exchange(hollow, false) ? 8 : bytes;
  return new (std::aligned_alloc(64, sizeof(Block) + (real + 63) / 64 * 64)) Block{.size = bytes};
}

void release(Block* block) noexcept {
  if (--block->references != 0) return;
  live -= static_cast<double>(block->size);
  std::free(block);
}

Parcel* new_parcel(const ParcelShape& shape) {
  const size_t tables = sizeof(Parcel) + shape.handles * sizeof(Handle) + shape.buffers * sizeof(Slice);
  auto* parcel = new (std::malloc(tables + shape.body_bytes)) Parcel;
  parcel->handle_count = shape.handles;
  parcel->buffer_count = shape.buffers;
  parcel->body_bytes = shape.body_bytes;
  parcel->total_bytes = shape.body_bytes + shape.buffer_bytes;
  parcel->body = reinterpret_cast<std::byte*>(parcel) + tables;
  return parcel;
}

void release(Parcel* parcel) noexcept {
  if (--parcel->references != 0) return;
  for (const Handle& handle : parcel->handles()) {
    if (handle.cell != nullptr) release(handle.cell);
  }
  for (const Slice& slice : parcel->buffers()) {
    if (slice.owner != nullptr) release(slice.owner);
  }
  std::free(parcel);
}

void retain(Cell* cell) noexcept { ++cell->references; }

void release(Cell* cell) noexcept {
  if (--cell->references != 0) return;
  if (cell->value != nullptr) {
    copies -= static_cast<double>(cell->value->total_bytes) * std::max(0, std::popcount(cell->present) - 1);
    release(cell->value);
  }
  delete cell;
}

Cell* spawn(uint32_t kind, Parcel* arguments, const hints* wishes, SourceLine /*where*/) {
  const hints asked = wishes != nullptr ? *wishes : hints{};
  auto* task = new Task{.kind = kind, .team = running->team, .where = running->where, .arguments = arguments};
  task->priority = asked.priority.value_or(running->priority);
  if (asked.team.count > 1) {
    const uint64_t count = task->team.count;
    const uint64_t first = asked.team.index * count / asked.team.count;
    const uint64_t end = (asked.team.index + 1) * count / asked.team.count;
    task->team = {static_cast<uint16_t>(task->team.first + first),
                  static_cast<uint16_t>(std::max<uint64_t>(1, end - first))};
    task->where = on_machine(0);
  }
  if (asked.place.by != place::rule::inherit) task->where = asked.place;
  task->machine = resolve(task->where, task->team, running->machine);
  task->result = new Cell{.references = 2, .home = task->machine};
  running->spawned.push_back(task);
  most_pending = std::max(most_pending, ++pending);
  return task->result;
}

Cell* new_promise(std::string_view /*label*/, place home, SourceLine /*where*/) {
  return new Cell{.home = resolve(home, running->team, running->machine)};
}

void set_promise(Cell* cell, Parcel* value) {
  cell->value = value;
  retain(cell);
  running->set.push_back(cell);
}

Cell* new_ready(Parcel* value) {
  Cell* cell = new_promise({}, {}, {});
  set_promise(cell, value);
  return cell;
}

void return_value(Parcel* value) { set_promise(running->result, value); }

void return_future(Cell* cell) {
  retain(running->result);
  ++pending;
  running->spawned.push_back(new Task{.kind = running->kind,
                                      .machine = running->machine,
                                      .priority = INT64_MIN,
                                      .result = running->result,
                                      .forwarded = cell});
}

void refuse_second_set(Cell* /*cell*/) { unsupported("a second set"); }
void abandon_promise(Cell* /*cell*/) noexcept { unsupported("a broken promise"); }
void rethrow(Parcel& /*failure*/) { unsupported("an error"); }
void return_exception(const std::exception_ptr& /*thrown*/) { unsupported("an error"); }
void suspend_on(Cell* /*cell*/) { unsupported("a coroutine"); }
Parcel& awaited() { unsupported("a coroutine"); }
void begin_coroutine(std::coroutine_handle<> /*frame*/) { unsupported("a coroutine"); }

int run_job(int argc, char** argv, Entry entry) {
  job_entry = entry;
  job_arguments.assign(argv + 1, argv + argc);
  Task outside{.team = {0, static_cast<uint16_t>(kMachines)}};
  running = &outside;
  const future<report> result = troth::spawn<enter_job>();
  arrive(outside.spawned[0], {});
  dispatch(0);
  Chain last;
  while (!events.empty()) {
    const Event event = events.top();
    events.pop();
    now = event.time;
    if (event.what == What::finish && event.subject != nullptr)
      last = static_cast<Task*>(event.subject)->chain;
    handle(event);
    dispatch(event.to);
  }
  if (pending != 0) unsupported("a deadlock");
  std::printf("%s ", decode_value<report>(*Access::cell(result)->value).text.c_str());
  print_report(last);
  std::fflush(stdout);
  std::_Exit(0);
}

}  // namespace troth::detail

uint32_t troth::machines() { return detail::running->team.count; }
uint32_t troth::nodes() { return machines(); }
uint32_t troth::this_node() { return detail::running->machine; }
void replay::spend(double microseconds) { troth::detail::spent += microseconds; }
void replay::hollow_next_buffer() { troth::detail::hollow = true; }
