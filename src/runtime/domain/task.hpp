// The record of an unfinished task. It lives in the domain's heap, so any node of the domain may run it.
#pragma once

#include <algorithm>
#include <span>

#include "runtime/domain/cell.hpp"
#include "runtime/domain/float_mode.hpp"
#include "runtime/domain/handle_order.hpp"
#include "runtime/domain/history.hpp"
#include "runtime/domain/logical_machines.hpp"
#include "troth/detail/calls.hpp"

namespace troth::runtime {

inline constexpr std::uint32_t any_node = UINT32_MAX;
inline constexpr std::uint32_t any_worker = UINT32_MAX;

inline constexpr std::uint32_t forward_kind =
    0;  // passes its one input on as its result, unless it has a Duty

// See task/dropping.hpp, task/asks.cpp and driver/remotes.hpp.
enum class Duty : std::uint8_t { none, gate, table, ask, entry, name };

// What a task is, apart from its arguments. It has no padding, and is sent and saved as it is.
struct TaskSpec {
  // It is only passing through this domain; see warm_or_keep_here().
  static constexpr std::uint16_t leaving = 0x800;
  static constexpr std::uint16_t pinned = 1;
  static constexpr std::uint16_t routed = 2;  // it starts where its team and place say
  static constexpr std::uint16_t errand = 4;  // it is none of the program's; see Errand
  static constexpr std::uint16_t roams = 8;   // hints::any_worker
  // Its arguments end with what an earlier run did; see task/saved_segment.hpp.
  static constexpr std::uint16_t begun = 128;
  static constexpr std::uint16_t group = 256;  // see job/groups.hpp
  // With `group`, these are hints::may_group.
  static constexpr std::uint16_t leads = 512;
  static constexpr std::uint16_t follows = 1024;
  static constexpr std::uint16_t first_duty = 16;
  static constexpr std::uint16_t duties = 7 * first_duty;
  static constexpr std::uint16_t unranked = 0x1000;  // its job gives priorities, so a 0 is one of those
  static constexpr std::uint16_t unsure = 0x2000;    // whether it runs at all can depend on timing
  static constexpr std::uint16_t scoped = 0x4000;    // it has a handle in Role::scope
  static constexpr std::uint16_t watched = 0x8000;   // by the Sweeper, while it waits for its inputs

  std::uint64_t name = 0;  // from its parent's name and its ordinal, so the same in every run
  std::int64_t priority = 0;
  troth::place place = anywhere();
  Team team;
  Site site;
  std::uint32_t kind = 0;
  std::uint32_t ordinal = 0;
  std::uint16_t flags = 0;
  std::uint8_t depth = 0;      // of spawning; this and the next are the Placer's
  std::uint8_t rank_bits = 0;  // if not 0, the priority is a rank of this length, and not the program's

  [[nodiscard]] bool has_given_priority() const { return priority != 0 && rank_bits == 0; }
  [[nodiscard]] bool shows_priorities() const { return has_given_priority() || (flags & unranked) != 0; }
  // Only its record then says which node it belongs to.
  [[nodiscard]] bool is_pinned_to_spawner() const { return (flags & (pinned | routed)) == pinned; }
  [[nodiscard]] bool keeps_worker() const { return (flags & roams) == 0; }
  [[nodiscard]] Duty duty() const { return static_cast<Duty>((flags & duties) / first_duty); }
  [[nodiscard]] TaskSpec on_duty(Duty duty) const {
    TaskSpec spec = *this;
    spec.kind = forward_kind;
    spec.flags = (flags & ~duties) | static_cast<std::uint16_t>(duty) * first_duty;
    return spec;
  }
  // As a rank, or the job would count as one that gives priorities.
  void make_prompt() {
    priority = INT64_MIN + 1;
    rank_bits = 1;
  }
};
static_assert(std::has_unique_object_representations_v<TaskSpec>);

// The state of a coroutine that has started, and so belongs to one node.
struct Coroutine {
  detail::Frame* frame = nullptr;
  FloatMode float_mode;  // as it left it
  Waiter waiter;         // for what it awaits
  Parcel* awaited = nullptr;
  HandleOrder* handle_order = nullptr;
  std::uint32_t children = 0;
  std::uint32_t worker = any_worker;  // the only one that may resume it
  // These five are that worker's; see task/residents.hpp.
  Coroutine* older = nullptr;
  Coroutine* newer = nullptr;
  std::uint64_t parent = 0;
  std::uint32_t began_at = 0;  // Domain::microseconds
  std::uint32_t dealt = 0;     // starts that went elsewhere while it was the newest
  std::uint64_t path_nanoseconds = 0;
  std::uint64_t spawned_nanoseconds = 0;  // the work expected of its children's families
  History history;
  Parcel* scopes = nullptr;
};

struct alignas(64) Task {
  TaskSpec spec;
  Cell* result = nullptr;
  Parcel* arguments = nullptr;
  Coroutine* coroutine = nullptr;
  SavedAt saved;
  // Values that it still waits for. Once it is ready: the position, from 1, of the input that came last.
  std::atomic<std::uint32_t> missing{0};
  std::uint32_t input_count = 0;
  std::uint32_t node = any_node;  // where it would like to run, within its domain
  union {
    Epoch spawned_in = 0;    // while its parent keeps it back
    std::uint32_t ready_at;  // Domain::microseconds when it was queued
  };
  std::uint32_t reserved_bytes = 0;  // of the budget: what it is held for, or has been given
  std::uint32_t argument_bytes = 0;  // about the size of their parcel, for prefetching
  std::uint16_t start_domain = 0;
  bool pins_on_wake = false;         // an input was evicted under it once, and must not be again
  std::atomic<bool> blocked{false};  // it is held in the middle of an allocation
  std::uint32_t letter = 0;          // its serial, once it has been posted; see task/letters.hpp

  static std::size_t bytes_for(std::size_t inputs) {
    return sizeof(Task) + inputs * (sizeof(Waiter) + sizeof(void*));
  }
  // One waiter and one value for each input follow the record.
  std::span<Waiter> waiters() { return {reinterpret_cast<Waiter*>(this + 1), input_count}; }
  std::span<Parcel*> inputs() {
    return {reinterpret_cast<Parcel**>(waiters().data() + input_count), input_count};
  }

  // The first few waiters come too if `wide`, at the risk of taking lines from the next object in memory.
  void prefetch_record(bool wide) const { wide ? prefetch_to_write<5>(this) : prefetch_to_write<2>(this); }

  // For its own thread, while it runs. A task that lingers is given another; see job/lingering.hpp.
  Cell& present_result() { return *std::atomic_ref(result).load(std::memory_order_acquire); }
  // The values that it needs in order to go on.
  std::span<Waiter> awaited() { return coroutine != nullptr ? std::span(&coroutine->waiter, 1) : waiters(); }
  Parcel*& value_for(Waiter& waiter) {
    return coroutine != nullptr ? coroutine->awaited : inputs()[&waiter - waiters().data()];
  }
  // Several replays may do this at once.
  void hold(Origin& promise) const {
    std::atomic_ref(promise.holder).store(this, std::memory_order_relaxed);
    std::atomic_ref(promise.holder_name).store(spec.name, std::memory_order_relaxed);
  }
  [[nodiscard]] std::uint32_t only_worker() const {
    return coroutine != nullptr ? coroutine->worker : any_worker;
  }
  [[nodiscard]] bool tied_to_node() const {
    return coroutine != nullptr || (spec.flags & (TaskSpec::pinned | TaskSpec::leaving)) != 0;
  }
  // None unless it may be dropped; see task/dropping.hpp. Its own is the last.
  [[nodiscard]] std::span<Handle> scopes() const {
    if ((spec.flags & TaskSpec::scoped) == 0) return {};
    if (coroutine != nullptr && coroutine->scopes != nullptr) return coroutine->scopes->handles();
    const std::span<Handle> handles = arguments->handles();
    const auto is_scope = [](const Handle& handle) { return handle.role == Role::scope; };
    const auto own = std::find_if(handles.rbegin(), handles.rend(), is_scope);
    return {std::find_if_not(own, handles.rend(), is_scope).base(), own.base()};
  }
  [[nodiscard]] Cell* scope() const {
    return (spec.flags & TaskSpec::scoped) != 0 ? scopes().back().cell : nullptr;
  }
  // Whether it has yet to repeat what it had done before a restore.
  [[nodiscard]] bool has_begun() const {
    const History::Store* const store = coroutine != nullptr ? coroutine->history.store : nullptr;
    return (spec.flags & TaskSpec::begun) != 0 || (store != nullptr && store->begun != nullptr);
  }
  // A scope that is kept gets an empty value.
  [[nodiscard]] bool is_in_dropped_scope() const {
    return std::ranges::any_of(scopes(), [](const Handle& scope) {
      return scope.cell->is_set() && scope.cell->value_bytes.load(relaxed) != 0;
    });
  }
  [[nodiscard]] std::size_t input_bytes() {
    std::size_t bytes = arguments->total_bytes;
    for (const Waiter& waiter : waiters()) bytes += waiter.cell->value_bytes.load(std::memory_order_relaxed);
    return bytes;
  }
};
static_assert(sizeof(Task) == 128);

}  // namespace troth::runtime
