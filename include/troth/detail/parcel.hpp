// The encoded form of a value or of a task's arguments, which the API writes and the runtime moves.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>
#include <type_traits>

#include "troth/detail/prefetch.hpp"

namespace troth::detail {

inline constexpr std::size_t max_value_bytes = std::size_t{2} << 30;

struct Cell;
struct Listing;

// Where a checkpoint holds a block, task or value. File 0 is nowhere.
struct alignas(8) SavedAt {
  std::uint32_t file = 0;
  std::uint32_t record = 0;
};

// Counted memory, whose bytes follow the header.
struct alignas(64) Block {
  std::atomic<std::uint32_t> references{1};
  std::uint32_t space = 0;  // of its name; 0 unless another domain gave it
  std::size_t size = 0;
  std::atomic<std::uint64_t> serial{0};  // of its name, which it gets when it is first saved or sent
  SavedAt saved;
  std::atomic<std::uint32_t> spilled_in{0};
  std::atomic<Listing*> listed{nullptr};  // where arrivals can find it, and add a reference
  std::atomic<std::uint64_t> sent_to{0};
  std::atomic<Block*> stub{nullptr};  // for its copy on the disk, whose readers can add a reference too

  std::byte* data() { return reinterpret_cast<std::byte*>(this + 1); }
  // The caller's reference is the only one, and no other can appear.
  [[nodiscard]] bool is_exclusive() const {
    return references.load(std::memory_order_acquire) == 1 &&
           listed.load(std::memory_order_relaxed) == nullptr &&
           stub.load(std::memory_order_relaxed) == nullptr;
  }
  // Its only holder is about to change its bytes, so no copy elsewhere stands for it any longer.
  void renew() {
    space = 0;
    serial.store(0, std::memory_order_relaxed);
    saved = {};
    spilled_in.store(0, std::memory_order_relaxed);
    sent_to.store(0, std::memory_order_relaxed);
  }
};

// A buffer's bytes. Those that arrived over the network share a block with the rest of their value.
struct Slice {
  Block* owner = nullptr;
  std::byte* data = nullptr;
  std::size_t size = 0;
};

enum class Role : std::uint8_t {
  future,       // passed on unread
  input,        // the task starts once it is set
  later_input,  // of the task that a table is being asked for
  scope,        // it says whether the task is still needed
  promise,      // whoever holds it must set it
  spent,        // a promise that has been set
};

struct Handle {
  Cell* cell = nullptr;  // null for an empty future
  Role role = Role::future;
  bool is_small = false;  // a guess from its type, which changes only how the value is sent
};

template <class T>
bool has_small_values() {
  if constexpr (requires { sizeof(T); }) {
    return std::is_trivially_copyable_v<T> && sizeof(T) <= 256;
  } else {
    return std::is_void_v<T>;
  }
}

// For a loop that updates the cells of `items` in turn, and has got to `index`. Each update would otherwise
// wait out its own cache miss.
template <class Item>
void prefetch_cell_ahead(std::span<Item> items, std::size_t index) {
  constexpr std::size_t distance = 8;
  if (index + distance < items.size()) prefetch_to_write(items[index + distance].cell);
}

struct ParcelShape {
  std::size_t handles = 0;
  std::size_t buffers = 0;
  std::size_t body_bytes = 0;
  std::size_t buffer_bytes = 0;
};

// Handles and buffers lie in tables beside the body, so the runtime counts them without knowing any type.
// A parcel holds one reference to each, and a value's parcel never changes once written.
struct Parcel {
  std::atomic<std::uint32_t> references{1};
  std::uint32_t handle_count = 0;
  std::uint32_t buffer_count = 0;
  std::uint32_t body_bytes = 0;
  std::uint32_t total_bytes = 0;       // body, buffers and large tables
  bool failed = false;                 // the body is an error message
  std::uint8_t marks = 0;              // the error ledger's if it has failed, and otherwise the recorder's
  std::uint16_t maker_kind = 0;        // for those who watch the job
  std::uint64_t maker = 0;             // the name of the task that wrote it
  std::uint64_t path_nanoseconds = 0;  // the longest chain of work that led to it
  std::byte* body = nullptr;
  Block* backing = nullptr;  // holds the body, unless that follows the tables

  std::span<Handle> handles() { return {reinterpret_cast<Handle*>(this + 1), handle_count}; }
  std::span<Slice> buffers() {
    return {reinterpret_cast<Slice*>(handles().data() + handle_count), buffer_count};
  }
};

}  // namespace troth::detail
