// How a table gives everyone the future of one task.
//
// All of its state is tasks of the runtime's own, so checkpoints and restores need nothing more. An *ask*
// looks its key up, and forwards the answer. If the key is new to its domain it makes an *entry*, and then
// either asks the key's home or, if it is there, spawns the program's task. So a home hears of a key once
// from each domain. An entry holds the answer, and waits for the table's gate to be dropped; see
// dropping.hpp.
#include <xxhash.h>

#include "runtime/domain/names.hpp"
#include "runtime/place/route.hpp"
#include "runtime/task/worker.hpp"

namespace troth::runtime {
namespace {

struct KeyedEntry {
  Parcel& parcel;
  std::size_t naming_bytes;  // the key begins with these, which are the same whoever asks, and in every run
};

// A future counts by its address, which is never issued twice. The table's own are the last two handles.
KeyedEntry make_entry(ThreadContext& context, std::uint32_t kind, Parcel& arguments) {
  const std::array head{kind, arguments.body_bytes, arguments.buffer_count};
  std::size_t bytes = sizeof head + arguments.body_bytes + arguments.handle_count * sizeof(Address);
  for (const Slice& slice : arguments.buffers()) bytes += sizeof slice.size + slice.size;
  Parcel& entry = *context.new_parcel({.handles = 2, .body_bytes = bytes + 1});
  std::byte* next = entry.body;
  const auto put = [&](const void* from, std::size_t size) {
    next = std::copy_n(static_cast<const std::byte*>(from), size, next);
  };
  put(head.data(), sizeof head);
  put(arguments.body, arguments.body_bytes);
  for (const Slice& slice : arguments.buffers()) {
    put(&slice.size, sizeof slice.size);
    put(slice.data, slice.size);
  }
  const std::size_t naming_bytes = next - entry.body;
  for (const Handle& handle : arguments.handles()) {
    const Address address = handle.cell != nullptr ? handle.cell->address : Address{};
    put(&address, sizeof address);
  }
  return {entry, naming_bytes};
}

}  // namespace

void Worker::answer(Task& ask) {
  const std::uint32_t kind = ask.spec.ordinal;
  const auto [entry, naming_bytes] = make_entry(*this, kind, *ask.arguments);
  const std::uint64_t hash = Memos::hash_of(entry);
  const troth::place home = on_node(hash);
  const bool has_travelled = (ask.spec.flags & TaskSpec::routed) != 0;
  const DomainIndex there = has_travelled ? domain().index : domain().locate({}, home).domain;
  const bool is_home = there == domain().index;
  // After a restore an ask may meet the entry that sent it, and must not then wait for itself.
  entry.body[entry.body_bytes - 1] = std::byte{is_home};
  Cell& closed = *ask.arguments->handles().back().cell;
  retain(closed);
  Cell& fresh = new_cell(there, 1);
  entry.handles()[Memos::closed] = {&closed, Role::input};
  entry.handles()[Memos::answer] = {&fresh, Role::future};

  if (Cell* const known = domain().memos.find_or_add(*this, entry, hash)) {
    release(entry);
    returned_future_ = known;
    if (domain().cut.epoch.load(std::memory_order_acquire) == epoch_) return;
    // The entry may be too new for the checkpoint that this task's effects are in, so another task asks.
    release(*known);
    Task& again = allocate_next(ask, ask.spec, false);
    again.result = returned_future_ = &new_cell(domain().index, 2);
    return admit(again, epoch_);
  }

  TaskSpec at_home = ask.spec;
  at_home.place = home;
  at_home.team = {};
  at_home.flags |= TaskSpec::routed | TaskSpec::pinned;
  Task& next = allocate_next(ask, is_home ? ask.spec : at_home, is_home);
  if (is_home) {
    next.spec.name = XXH3_64bits(entry.body, naming_bytes);
    next.spec.kind = kind;
    next.spec.site = {};
    next.spec.ordinal = 0;
    next.spec.flags = TaskSpec::unsure;
  }
  route(*this, next);
  fresh.references.fetch_add(2, relaxed);
  next.result = returned_future_ = &fresh;

  // At its home it has that place, so that it follows the asks after a loss.
  Task& keeper = new_task((is_home ? at_home : ask.spec).on_duty(Duty::entry), entry);
  keeper.spec.priority = 0;
  keeper.result = &new_cell(domain().index, 1);
  admit(keeper, epoch_);
  submit(next, epoch_);
}

// It takes the ask's arguments.
Task& Worker::allocate_next(Task& ask, const TaskSpec& spec, bool awaits_inputs) {
  for (Handle& handle : ask.arguments->handles()) {
    if (awaits_inputs && handle.role == Role::later_input) handle.role = Role::input;
  }
  return new_task(spec, *std::exchange(ask.arguments, nullptr));
}

void Worker::turn_into_ask(Task& task) const {
  task.spec.ordinal = task.spec.kind;
  task.spec.flags = 0;
  if (task.spec.place.by != place::rule::anywhere) task.spec.place = anywhere();
  task.spec = task.spec.on_duty(Duty::ask);
  task.start_domain = static_cast<std::uint16_t>(domain().index);
  task.node = any_node;
}

std::array<Cell*, 2> Worker::make_table() {
  Cell& open = make_cell(domain().index, is_muted() ? 1 : 2);
  Cell& closed = make_cell(domain().index, is_muted() ? 1 : 2);
  if (!is_muted())
    admit_gate(*this, task_->spec, Duty::table, {open, new_cell(domain().index, 1), closed}, epoch_);
  return {&open, &closed};
}

}  // namespace troth::runtime
