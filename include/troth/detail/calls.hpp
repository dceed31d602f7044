// Every call from the API's templates into the runtime. "Takes" means that a reference changes hands.
#pragma once

#include <array>
#include <exception>
#include <memory>
#include <string_view>

#include "troth/detail/parcel.hpp"
#include "troth/hints.hpp"

namespace troth::detail {

struct Decoded;
struct Frame;

// The line of the user's program that made a promise.
struct SourceLine {
  const char* file;
  std::uint32_t line;

  // Not an aggregate, so that braces never mean one of these.
  constexpr explicit SourceLine(const char* in, std::uint32_t at) : file(in), line(at) {}

  static constexpr SourceLine here(const char* file = __builtin_FILE(),
                                   std::uint32_t line = __builtin_LINE()) {
    return SourceLine(file, line);
  }
};

// A task's arguments, and the values of its inputs in the order of their handles.
struct Invocation {
  Parcel* arguments;
  Parcel* const* inputs;
};

struct TaskKind {
  void (*invoke)(Invocation);
  std::string_view name;
  bool coroutine = false;
  bool forwards = false;            // it returns a future
  bool (*gives_small)() = nullptr;  // as Handle::is_small, unless it returns nothing
  // Set if this is no task but a type that a troth::any holds, which every node must number alike too.
  const void* type = nullptr;
};

// Called as the task's code is loaded; see runtime/task/task_kinds.hpp.
std::uint32_t register_kind(const TaskKind& kind);
const void* registered_type(std::uint32_t number);

void* allocate(std::size_t bytes);
void deallocate(void* memory, std::size_t bytes) noexcept;
Block* new_block(std::size_t bytes);
// Returns a new reference to a copy of `original`. That is `latest`, which is first replaced if it differs.
Slice share_snapshot(const Slice& original, Block*& latest);
// For a block that is not exclusive. Returns true if only the runtime's tables had it, and have let it go.
bool take_from_cache(Block& block);
Parcel* new_parcel(const ParcelShape& shape);
void retain(Cell* cell) noexcept;
void release(Cell* cell) noexcept;
void release(Block* block) noexcept;
void release(Parcel* parcel) noexcept;
// Destroys it. What it holds of the same kind is destroyed by a loop, so a long list does not use stack.
void drop(Decoded* object) noexcept;

// Counts, by 1 or -1, the program's objects that hold this memory; see runtime/task/held_memory.hpp.
extern std::atomic<bool> counts_held_memory;
void count_holders(const void* memory, std::size_t bytes, int change) noexcept;
inline void note_held(const void* memory, std::size_t bytes, int change) noexcept {
  if (counts_held_memory.load(std::memory_order_relaxed)) count_holders(memory, bytes, change);
}

// Takes `arguments`. `wishes` may be null.
Cell* spawn(std::uint32_t kind, Parcel* arguments, const hints* wishes, SourceLine where);
// Null cells are passed over.
void prefetch_values(std::span<Cell* const> cells, const hints& wishes);
// Takes `value`.
Cell* new_ready(Parcel* value);
Cell* new_promise(std::string_view label, place home, SourceLine where);
// The two futures of a Table.
std::array<Cell*, 2> new_table();
// Takes `value`.
void set_promise(Cell* cell, Parcel* value);
[[noreturn]] void refuse_second_set(Cell* cell);
// Takes `cell`, a promise that will never be set.
void abandon_promise(Cell* cell) noexcept;
// Throws the error that a failed parcel holds.
[[noreturn]] void rethrow(Parcel& failure);
[[noreturn]] void refuse_mismatch();

// Memory from malloc that is about to be filled. At this size it comes fresh from the kernel.
inline constexpr std::size_t large_copy_bytes = std::size_t{4} << 20;
void expect_large_copy(void* memory, std::size_t bytes) noexcept;

// The value of the running task's input.
Parcel& input_value(std::size_t index);
// Whether the running task is the last that can read this input. If so, it may empty the parcel.
bool take_input(std::size_t index);
// If not: it now has references of its own to the input's buffers, so the runtime may yet empty the parcel.
void spare_input(std::size_t index);
// The input as `decoder` makes it, in a copy of about `bytes` that other tasks share. Null if it is not worth
// one.
using Decoder = std::shared_ptr<const void> (*)(Parcel&);
const void* share_input(std::size_t index, std::size_t bytes, Decoder decoder);
// The same for a coroutine, which may keep the copy after the value has gone. `awaited_input` is the value
// with which it is resuming.
inline constexpr std::size_t awaited_input = SIZE_MAX;
std::shared_ptr<const void> keep_input(std::size_t index, Parcel& value, std::size_t bytes, Decoder decoder);

// Puts the thread in the floating-point mode in which every task starts.
void reset_float_mode() noexcept;
// Whether it is still in that mode, and has raised no flag.
bool has_first_float_mode() noexcept;

// A replay compares `part` of a parcel that is being written by digest(elements, bytes), and not by its
// bytes. It is a stretch of the body, or an entry in the table of buffers.
using Digester = std::uint64_t (*)(const void*, std::size_t);
void note_padded(Parcel& parcel, std::span<const std::byte> part, const void* elements, std::size_t bytes,
                 Digester digest);

// How the running task ends. The first two take their argument.
void return_value(Parcel* value);
void return_future(Cell* cell);
void return_exception(const std::exception_ptr& thrown);

void* allocate_frame(std::size_t bytes);
void begin_coroutine(Frame& root);
// The running coroutine is suspending on `cell`. Its next step is given the value.
void suspend_on(Cell* cell);

}  // namespace troth::detail
