#include "runtime/task/lingerers.hpp"

#include "base/plant.hpp"
#include "runtime/store/record_file.hpp"
#include "runtime/task/cut.hpp"
#include "runtime/task/worker.hpp"

namespace troth::runtime {

// A lingerer of this domain's.
struct Seat final : Errand {
  void run_on(Worker& worker) override;

  std::uint64_t name = 0;
  SpinLock lock;  // orders the next two
  std::atomic<bool> is_awaited{true};
  Task* held = nullptr;
  SharedVector<char> file;  // of its value; it never changes once that is no longer awaited
  std::atomic<Epoch> taken_in{0};
};

namespace {

constexpr std::chrono::milliseconds seated_nap{1};

std::span<Seat> seats_of(const Domain& domain) { return {domain.seats, domain.seat_count}; }

Seat* find_seat(const Domain& domain, std::uint64_t name) {
  const auto seat = std::ranges::lower_bound(seats_of(domain), name, {}, &Seat::name);
  return seat != seats_of(domain).end() && seat->name == name ? &*seat : nullptr;
}

// A machine that was given up may have a second lingerer of that name.
std::optional<DomainIndex> domain_of_lingerer(const Domain& domain, std::uint64_t name) {
  const auto found = std::ranges::equal_range(domain.attempt.lingerers, name, {}, &Attempt::Lingerer::name);
  if (found.empty()) return std::nullopt;
  return find_seat(domain, name) != nullptr ? domain.index : found.front().domain;
}

void add_parcel(XXH3_state_t& hash, Parcel& parcel) {
  const auto add_bytes = [&](const void* data, std::uint64_t size) {
    XXH3_128bits_update(&hash, &size, sizeof size);
    XXH3_128bits_update(&hash, data, size);
  };
  std::vector<std::uint8_t> roles;
  for (const Handle& handle : parcel.handles())
    roles.push_back(handle.cell != nullptr ? static_cast<std::uint8_t>(handle.role) : empty_handle);
  add_bytes(roles.data(), roles.size());
  add_bytes(&parcel.buffer_count, sizeof parcel.buffer_count);
  add_bytes(parcel.body, parcel.body_bytes);
  for (const Slice& slice : parcel.buffers()) add_bytes(slice.data, slice.size);
}

// Returns null if the file is damaged, or of a task that read something else.
Parcel* read_lingered(Worker& worker, const RecordFile& file, const Fingerprint& of_task) {
  Parcel* value = nullptr;
  try {
    RecordReader in(*worker.domain().attempt.envelopes, file);
    std::vector<std::byte> bytes(in.begin());
    in.read(bytes);
    in.end();
    ByteReader head(bytes);
    if (head.get<Fingerprint>() != of_task && !planted<"lingerer-of-other-inputs">) return nullptr;
    value = &read_shape(worker, head);
    bind_slices(*value, [&](std::size_t /*offset*/, Slice& slice) {
      if (slice.size >= Budget::notable_bytes) worker.note_allocation(slice.size);
      slice.owner = worker.new_block(slice.size);
      slice.data = slice.owner->data();
    });
    visit_bulk(*value, [&](std::size_t /*offset*/, const Slice& slice) {
      in.begin();
      in.read({slice.data, slice.size});
      in.end();
    });
    return value;
  } catch (const std::exception&) {
    if (value != nullptr) worker.release(*value);
    return nullptr;
  }
}

}  // namespace

Fingerprint fingerprint_of(const TaskSpec& spec, Parcel& arguments, std::span<Parcel* const> inputs) {
  XXH3_state_t hash{};
  XXH3_128bits_reset(&hash);
  XXH3_128bits_update(&hash, &spec.kind, sizeof spec.kind);
  add_parcel(hash, arguments);
  for (Parcel* const input : inputs) add_parcel(hash, *input);
  const XXH128_hash_t digest = XXH3_128bits_digest(&hash);
  return {digest.low64, digest.high64};
}

void write_lingered(const Domain& domain, std::uint64_t name, const Fingerprint& of_task, Parcel& value) {
  RecordWriter out(*domain.attempt.envelopes, {launch::lingered_file(name), name});
  ByteWriter head;
  head.put(of_task);
  write_shape(head, value);
  out.add(head.bytes());
  visit_bulk(value, [&](std::size_t /*offset*/, const Slice& slice) {
    out.add({}, {slice.data, slice.size});
  });
  out.flush();
}

void Seat::run_on(Worker& worker) {
  Domain& domain = worker.domain();
  WorkerState& thread = worker.thread();
  thread.is_seated.store(true);
  Duration time{};
  while (is_awaited.load() && !(domain.uplink.sealed.load() && domain.scheduler.is_paused())) {
    worker.follow_epoch();
    if (Task* const bound = domain.scheduler.is_paused() ? nullptr : thread.bound.pop(worker)) {
      worker.run(*bound);
      worker.share_successor();
      continue;
    }
    thread.task.store(nullptr, relaxed);
    const Instant before = domain.clock.now();
    domain.clock.sleep(seated_nap);
    time += domain.clock.now() - before;
  }
  thread.work_nanoseconds.add(time.count());
  thread.is_seated.store(false);
}

void seat_lingerers(ThreadContext& context) {
  Domain& domain = context.domain();
  const std::vector<Attempt::Lingerer>& all = domain.attempt.lingerers;
  const auto count =
      static_cast<std::size_t>(std::ranges::count(all, domain.index, &Attempt::Lingerer::domain));
  if (count == 0) return;
  domain.seats = static_cast<Seat*>(context.allocate(count * sizeof(Seat)));
  for (const Attempt::Lingerer& each : all) {
    if (each.domain != domain.index) continue;
    Seat& seat = *new (&domain.seats[domain.seat_count++]) Seat;
    seat.name = each.name;
    if (!planted<"lingerer-without-a-seat">) seat.send_to(context, each.worker % domain.scheduler.workers());
  }
}

void hear_of_lingerers(Worker& context, const launch::LingererNews& news) {
  context.domain().budget.count_lingering(news.memory_bytes);
  for (Seat& seat : seats_of(context.domain())) {
    if (!seat.is_awaited.load() || std::ranges::count(news.awaited, seat.name) != 0) continue;
    for (const auto& [name, file] : news.values) {
      if (name == seat.name) std::ranges::copy(file, seat.file.extend(context, file.size()));
    }
    const std::lock_guard hold(seat.lock);
    seat.is_awaited.store(false);
    if (seat.held != nullptr) context.make_ready(*seat.held);
  }
}

void free_seats(ThreadContext& context) {
  const std::span<Seat> seats = seats_of(context.domain());
  for (Seat& seat : seats) seat.file.free(context);
  if (!seats.empty()) context.deallocate(seats.data(), seats.size_bytes());
}

bool awaits_lingerer(const Domain& domain, const Task& task) {
  const Seat* const seat = find_seat(domain, task.spec.name);
  return seat != nullptr && seat->is_awaited.load() && seat->held == &task;
}

std::vector<std::pair<std::uint64_t, Epoch>> taken_values(const Domain& domain) {
  std::vector<std::pair<std::uint64_t, Epoch>> taken;
  for (const Seat& seat : seats_of(domain)) {
    if (const Epoch epoch = seat.taken_in.load(); epoch != 0) taken.emplace_back(seat.name, epoch);
  }
  return taken;
}

void steer_to_lingerer(const Domain& domain, Task& task) {
  const std::optional<DomainIndex> there = domain_of_lingerer(domain, task.spec.name);
  if (!there || task.spec.kind <= receive_kind || (task.spec.flags & TaskSpec::group) != 0) return;
  if (std::exchange(task.start_domain, *there) != *there) task.node = any_node;
  task.spec.flags |= TaskSpec::pinned;
  task.spec.make_prompt();
}

bool Worker::yields_to_lingerer(Task& task) {
  const std::optional<DomainIndex> there = domain_of_lingerer(domain(), task.spec.name);
  if (!there || (*there != domain().index && planted<"lingerer-known-only-at-home">)) return false;
  if (*there != domain().index) {
    follow_epoch();
    let_go_of(*this, task, epoch_);
    task.saved = {};
    steer_to_lingerer(domain(), task);
    submit(task, epoch_);
  } else {
    Seat& seat = *find_seat(domain(), task.spec.name);
    const std::lock_guard hold(seat.lock);
    if (!seat.is_awaited.load() || seat.held != nullptr || planted<"lingerer-not-awaited">) return false;
    for (Waiter& input : task.waiters()) unpin(*input.cell, *std::exchange(task.value_for(input), nullptr));
    seat.held = &task;
  }
  meter_.discard();
  return true;
}

bool Worker::returns_lingered(Task& task) {
  Seat* const seat = find_seat(domain(), task.spec.name);
  if (seat == nullptr || seat->is_awaited.load() || task.coroutine != nullptr) return false;
  const WithoutTraps without_traps;
  const RecordFile file{{seat->file.items().begin(), seat->file.items().end()}, seat->name, UINT32_MAX};
  Parcel* const value =
      file.name.empty()
          ? nullptr
          : read_lingered(*this, file, fingerprint_of(task.spec, *task.arguments, task.inputs()));
  if (value != nullptr) {
    meter_.discard();
    meter_.depend_on(value->path_nanoseconds);
    return_value(*value);
    if (value->failed) domain().errors.note_thrown(*this, *value);
  }
  seat->taken_in.store(domain().cut.epoch.load());
  return value != nullptr;
}

}  // namespace troth::runtime
