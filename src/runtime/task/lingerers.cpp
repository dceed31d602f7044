#include "runtime/task/lingerers.hpp"

#include "base/plant.hpp"
#include "runtime/store/record_file.hpp"
#include "runtime/task/cut.hpp"
#include "runtime/task/task_kinds.hpp"
#include "runtime/task/worker.hpp"

namespace troth::runtime {

// A lingerer of this domain's.
struct Seat final : Errand {
  void run_on(Worker& worker) override;

  std::uint64_t name = 0;
  SpinLock lock;  // orders the next four
  std::atomic<bool> is_awaited{true};
  SharedVector<Task*> held;
  bool is_occupied = false;
  Task* handed =
      nullptr;  // to its worker, since a paused domain starts no task, and its final cut wants the value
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

// A machine that was given up may have a second lingerer that `fits`, so this domain's own comes first.
const Attempt::Lingerer* find_lingerer(const Domain& domain, const auto& candidates, const auto& fits) {
  const Attempt::Lingerer* found = nullptr;
  for (const Attempt::Lingerer& each : candidates) {
    if (fits(each) && (found == nullptr || each.domain == domain.index)) found = &each;
  }
  return found;
}

const Attempt::Lingerer* lingerer_named(const Domain& domain, std::uint64_t name) {
  return find_lingerer(domain,
                       std::ranges::equal_range(domain.attempt.lingerers, name, {}, &Attempt::Lingerer::name),
                       [](const Attempt::Lingerer&) { return true; });
}

// The one whose rerun the task is. Requires: its inputs are pinned.
const Attempt::Lingerer* lingerer_of(const Domain& domain, Task& task) {
  if (const Attempt::Lingerer* const named = lingerer_named(domain, task.spec.name)) return named;
  if (!is_let_linger(task.spec.kind) || (task.spec.flags & TaskSpec::group) != 0 ||
      planted<"lingerer-known-only-by-name">)
    return nullptr;
  std::optional<Fingerprint> own;
  return find_lingerer(domain, domain.attempt.lingerers, [&](const Attempt::Lingerer& each) {
    if (each.kind != task.spec.kind) return false;
    if (!own) own = Fingerprinter().of(task.spec, *task.arguments, task.inputs());
    return each.call == own->front();
  });
}

void steer(Task& task, const Attempt::Lingerer& lingerer) {
  if (task.spec.kind <= receive_kind || (task.spec.flags & TaskSpec::group) != 0) return;
  if (std::exchange(task.start_domain, lingerer.domain) != lingerer.domain) task.node = any_node;
  task.spec.flags |= TaskSpec::pinned;
  task.spec.make_prompt();
}

Fingerprint hash_of_bytes(Bytes bytes) {
  const XXH128_hash_t digest = XXH3_128bits(bytes.data(), bytes.size());
  return {digest.low64, digest.high64};
}

// A value's file has each of its blocks once, from the first byte that it uses to the last. So it takes no
// more memory when it is read than when it was made.
struct Stretch {
  std::uint32_t number;
  std::size_t begin;
  std::size_t end;
};

std::map<Block*, Stretch> stretches_of(Parcel& value) {
  std::map<Block*, Stretch> all;
  visit_bulk(value, [&](std::size_t /*offset*/, const Slice& slice) {
    const std::size_t begin = offset_in_block(slice) / bulk_alignment * bulk_alignment;
    Stretch& stretch =
        all.try_emplace(slice.owner, Stretch{static_cast<std::uint32_t>(all.size()), begin, 0}).first->second;
    stretch.begin = std::min(stretch.begin, begin);
    stretch.end = std::max(stretch.end, offset_in_block(slice) + slice.size);
  });
  return all;
}

// Returns null if the file is damaged, or of a task that read something else.
Parcel* read_lingered(Worker& worker, const RecordFile& file, const Fingerprint& of_task) {
  Parcel* value = nullptr;
  std::vector<Block*> blocks;
  try {
    RecordReader in(*worker.domain().attempt.envelopes, file);
    std::vector<std::byte> bytes(in.begin());
    in.read(bytes);
    in.end();
    ByteReader head(bytes);
    if (head.get<Fingerprint>() != of_task && !planted<"lingerer-of-other-inputs">) return nullptr;
    value = &read_shape(worker, head);
    bind_slices(*value, [&](std::size_t /*offset*/, Slice& slice) {
      const auto number = head.get<std::uint32_t>();
      if (number == blocks.size()) {
        const std::size_t size = in.begin();
        if (size >= Budget::notable_bytes) worker.note_allocation(size);
        in.read({blocks.emplace_back(worker.new_block(size))->data(), size});
        in.end();
      }
      slice.data = blocks.at(number)->data() + head.get<std::uint64_t>();
      slice.owner = ThreadContext::retain(*blocks[number]);
    });
  } catch (const std::exception&) {
    if (value != nullptr) worker.release(*std::exchange(value, nullptr));
  }
  for (Block* const block : blocks) worker.release(*block);
  return value;
}

}  // namespace

Fingerprint Fingerprinter::of_shared(Bytes bytes) {
  const auto [entry, is_new] = known_.try_emplace({bytes.data(), bytes.size()});
  if (is_new) entry->second = hash_of_bytes(bytes);
  return entry->second;
}

Fingerprint Fingerprinter::of(const TaskSpec& spec, Parcel& arguments, std::span<Parcel* const> inputs) {
  ByteWriter all;
  const auto add = [&](Parcel& parcel) {
    all.put(parcel.handle_count);
    for (const Handle& handle : parcel.handles())
      all.put(handle.cell != nullptr ? static_cast<std::uint8_t>(handle.role) : empty_handle);
    all.put(parcel.buffer_count);
    const Bytes body(parcel.body, parcel.body_bytes);
    all.put(&parcel == &arguments ? hash_of_bytes(body) : of_shared(body));
    for (const Slice& slice : parcel.buffers()) all.put(of_shared({slice.data, slice.size}));
  };
  all.put(spec.kind);
  add(arguments);
  for (Parcel* const input : inputs) add(*input);
  return hash_of_bytes(all.bytes());
}

void write_lingered(const Domain& domain, std::uint64_t name, const Fingerprint& of_task, Parcel& value) {
  RecordWriter out(*domain.attempt.envelopes, {launch::lingered_file(name), name});
  ByteWriter head;
  head.put(of_task);
  write_shape(head, value);
  const std::map<Block*, Stretch> stretches = stretches_of(value);
  std::vector<Bytes> bulk(stretches.size());
  visit_bulk(value, [&](std::size_t /*offset*/, const Slice& slice) {
    const auto& [number, begin, end] = stretches.at(slice.owner);
    head.put(number);
    head.put(std::uint64_t{offset_in_block(slice) - begin});
    bulk[number] = {slice.owner->data() + begin, end - begin};
  });
  out.add(head.bytes());
  for (const Bytes bytes : bulk) out.add({}, bytes);
  out.flush();
}

void Seat::run_on(Worker& worker) {
  Domain& domain = worker.domain();
  WorkerState& thread = worker.thread();
  thread.is_seated.store(true);
  {
    const std::lock_guard hold(lock);
    is_occupied = true;
  }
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
  std::unique_lock hold(lock);
  is_occupied = false;
  if (handed == nullptr || domain.uplink.sealed.load()) return;
  hold.unlock();
  worker.run(*handed);
  worker.share_successor();
  hold.lock();
  handed = nullptr;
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
    const bool hands_over = seat.is_occupied && !seat.file.empty() && context.domain().scheduler.is_paused();
    for (Task* const task : seat.held.items()) {
      if (hands_over && task->spec.name == seat.name && seat.handed == nullptr) {
        seat.handed = task;
      } else {
        context.make_ready(*task);
      }
    }
  }
}

void free_seats(ThreadContext& context) {
  const std::span<Seat> seats = seats_of(context.domain());
  for (Seat& seat : seats) {
    seat.held.free(context);
    seat.file.free(context);
  }
  if (!seats.empty()) context.deallocate(seats.data(), seats.size_bytes());
}

bool awaits_lingerer(const Domain& domain, const Task& task) {
  return std::ranges::any_of(seats_of(domain), [&](const Seat& seat) {
    return seat.handed == &task ||
           (seat.is_awaited.load() && std::ranges::count(seat.held.items(), &task) != 0);
  });
}

bool passes_lingerer(const Domain& domain, Epoch epoch) {
  return std::ranges::any_of(seats_of(domain), [&](Seat& seat) {
    const std::lock_guard hold(seat.lock);
    return (seat.is_awaited.load() && !seat.held.empty()) || seat.handed != nullptr ||
           seat.taken_in.load() > epoch;
  });
}

std::vector<std::pair<std::uint64_t, Epoch>> taken_values(const Domain& domain) {
  std::vector<std::pair<std::uint64_t, Epoch>> taken;
  for (const Seat& seat : seats_of(domain)) {
    if (const Epoch epoch = seat.taken_in.load(); epoch != 0) taken.emplace_back(seat.name, epoch);
  }
  return taken;
}

void steer_to_lingerer(const Domain& domain, Task& task) {
  if (const Attempt::Lingerer* const lingerer = lingerer_named(domain, task.spec.name))
    steer(task, *lingerer);
}

bool Worker::yields_to_lingerer(Task& task) {
  const Attempt::Lingerer* const lingerer = lingerer_of(domain(), task);
  if (lingerer == nullptr) return false;
  if (lingerer->domain != domain().index) {
    if (planted<"lingerer-known-only-at-home">) return false;
    follow_epoch();
    let_go_of(*this, task, epoch_);
    task.saved = {};
    steer(task, *lingerer);
    submit(task, epoch_);
  } else {
    Seat& seat = *find_seat(domain(), lingerer->name);
    const std::lock_guard hold(seat.lock);
    if (!seat.is_awaited.load() || planted<"lingerer-not-awaited">) return false;
    for (Waiter& input : task.waiters()) unpin(*input.cell, *std::exchange(task.value_for(input), nullptr));
    *seat.held.extend(*this) = &task;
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
          : read_lingered(*this, file, Fingerprinter().of(task.spec, *task.arguments, task.inputs()));
  if (value != nullptr) {
    meter_.discard();
    meter_.depend_on(value->path_nanoseconds);
    return_value(*value);
  }
  seat->taken_in.store(domain().cut.epoch.load());
  return value != nullptr;
}

}  // namespace troth::runtime
