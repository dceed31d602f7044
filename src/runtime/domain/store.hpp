// What a domain knows of its blocks that are on the disk. Reading and writing are in store/block_store.hpp.
//
// A *stub* stands for such a block. It is a Block with the same name and size, and a place in a file instead
// of the bytes. So whatever only names, counts or saves blocks takes a stub as it is.
//
// Invariants:
// 1. A block holds its stub, and so is written once however often it is evicted.
// 2. A stub points to its block without holding it, so all who read it back share one copy. That block's
// count
//    is never raised from 0, and only its one holder may part it from its stub.
// 3. A slice of a stub is *cold*. Its pointer is no address, so to read through it is a crash and never a
//    wrong answer.
#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <string>

#include "runtime/domain/cell.hpp"
#include "runtime/domain/shared_vector.hpp"

namespace troth::runtime {

class ThreadContext;

// A smaller block would leave about as much in memory as it freed.
inline constexpr std::size_t least_evicted_bytes = 2048;

inline constexpr std::uintptr_t cold_pointer_bit = std::uintptr_t{1} << 63;

inline bool is_stub(const Block& block) { return block.stub.load(relaxed) == &block; }
inline bool is_cold(const Slice& slice) {
  return (reinterpret_cast<std::uintptr_t>(slice.data) & cold_pointer_bit) != 0;
}
inline std::size_t offset_in_block(const Slice& slice) {
  return is_cold(slice) ? reinterpret_cast<std::uintptr_t>(slice.data) & ~cold_pointer_bit
                        : slice.data - slice.owner->data();
}
inline std::byte* pointer_into(Block& block, std::size_t offset) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return is_stub(block) ? reinterpret_cast<std::byte*>(cold_pointer_bit | offset) : block.data() + offset;
}
// Adds a reference, unless the block has none left.
inline bool retain_if_alive(Block& block) {
  std::uint32_t count = block.references.load(relaxed);
  while (count != 0 && !block.references.compare_exchange_weak(count, count + 1, std::memory_order_acquire)) {
  }
  return count != 0;
}

struct StoreFile;
using PlainLink = boost::intrusive::link_mode<boost::intrusive::normal_link>;

// Where a block's record begins. No file has one that begins past 4 GiB.
struct BlockPlace {
  std::uint32_t index = 0;
  std::uint32_t offset = 0;
};

// What follows a stub's header. Store::lock guards it.
struct Stored : boost::intrusive::list_base_hook<PlainLink> {
  static Stored& of(Block& stub) { return *reinterpret_cast<Stored*>(stub.data()); }
  Block& stub() { return *(reinterpret_cast<Block*>(this) - 1); }

  StoreFile* file = nullptr;
  BlockPlace place;
  Block* block = nullptr;
  bool is_being_read = false;
};

// A file of checked records. While it has users it has a name of the domain's own, so a checkpoint's file
// outlasts that checkpoint. Store::lock guards what changes.
struct StoreFile : boost::intrusive::list_base_hook<PlainLink>, boost::intrusive::set_base_hook<PlainLink> {
  struct SavedId {
    using type = std::uint32_t;
    type operator()(const StoreFile& file) const { return file.saved_id; }
  };

  std::uint64_t seed = 0;
  std::uint64_t bytes = 0;
  std::uint64_t live_bytes = 0;
  std::uint32_t records = 0;
  std::uint32_t number = 0;  // of its own name, which is new each time that it gets users
  std::uint32_t users = 0;   // stubs, and threads that read or fill it
  boost::intrusive::list<Stored> stubs;

  // For one that a checkpoint wrote.
  std::uint32_t saved_id = 0;  // as SavedAt::file, until the archive drops it
  bool is_inherited = false;   // from an earlier attempt
  std::array<char, 256> saved_name{};
  SharedVector<BlockPlace> places;  // of the blocks that may be evicted, in order
};

// A peer waits to pull the value of this home, on which it holds a reference.
struct Recall {
  Cell* home;
  std::int64_t priority;
  std::uint32_t peer;
  std::uint32_t pull;
};

// The first block that could not be read back. It ends the attempt.
struct StoreDamage {
  std::array<char, 256> inherited_file{};
  std::array<char, 512> why{};
  bool is_unreadable = false;  // as DamagedFile::unreadable()
};

struct Store {
  // It holds nobody up that this is seldom written and often read.
  alignas(64) std::atomic<bool> is_used{false};
  // Advances by one for each 64th of the budget that is set or read back. Values are dated by it.
  std::atomic<std::uint32_t> turnover{0};
  std::span<std::atomic<std::uintptr_t>> resting;  // by the slot of a cell; see resting.hpp

  alignas(64) std::atomic<std::uint64_t> cold_bytes{0};  // of stubs that have no block
  std::atomic<std::uint64_t> own_bytes{0};               // of the files that no checkpoint has
  std::atomic<std::uint64_t> own_live_bytes{0};
  std::atomic<std::uint64_t> evicted_bytes{0};  // these three only grow
  std::atomic<std::uint64_t> written_bytes{0};
  std::atomic<std::uint64_t> read_bytes{0};

  // See budget/disk_worker.hpp.
  alignas(64) std::atomic<std::size_t> wanted_bytes{0};  // by one who fails the job unless room is made
  std::atomic<std::uint32_t> futile_searches{0};
  std::atomic<std::uint64_t> lacked_disk_bytes{0};  // the free space that the last write needed, if it failed
  std::atomic<std::uint32_t> recall_count{0};       // until they are answered
  std::atomic<bool> is_busy{false};
  std::atomic<bool> is_damaged{false};

  alignas(64) SpinLock lock;  // guards the rest, and is the last to be taken
  boost::intrusive::list<StoreFile> own_files;
  boost::intrusive::set<StoreFile, boost::intrusive::key_of_value<StoreFile::SavedId>> saved_files;
  std::uint32_t last_number = 0;
  SharedVector<Recall> recalls;
  StoreDamage damage;

  // Whether it may yet let a task go on, here or elsewhere, or end the attempt.
  [[nodiscard]] bool is_active() const {
    return recall_count.load() != 0 || is_busy.load() || is_damaged.load();
  }
};

// One thread's view of its domain's stubs, which costs nothing to make.
class Stubs {
 public:
  explicit Stubs(ThreadContext& context);

  // These three require that the caller is a user of the file. The first returns a reference.
  Block& create(const BlockName& name, std::size_t bytes, StoreFile& file, BlockPlace place);
  // Requires: the block has no stub.
  void attach(Block& block, StoreFile& file, BlockPlace place);
  void move(Block& stub, StoreFile& file, BlockPlace place);

  // Parts the block from its stub if the caller has its only reference.
  void make_exclusive(Block& block);
  // Frees a stub, or a block that has one. Requires: it has no references.
  [[gnu::noinline]] void destroy(Block& block);

  void stop_using(StoreFile& file);
  // The archive no longer has the file with this SavedAt::file.
  void forget_saved(std::uint32_t id);
  [[nodiscard]] std::string file_name(std::uint32_t number) const;

 private:
  // These require the lock. The last returns the stub, whose reference is now the caller's.
  void enter(Stored& stored, StoreFile& file, BlockPlace place);
  StoreFile& leave(Stored& stored);
  Block& detach(Block& block);

  void free(StoreFile& file);

  ThreadContext& context_;
  Store& store_;
};

}  // namespace troth::runtime
