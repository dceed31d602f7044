// Moves blocks between memory and files of checked records. The stubs that result are in domain/store.hpp.
#pragma once

#include <functional>
#include <optional>

#include "runtime/domain/thread_context.hpp"
#include "runtime/store/record_file.hpp"

namespace troth::runtime {

// How much reading all of these back would add to memory. It is at least 1 if any is cold.
std::size_t cold_bytes_of(Store& store, std::span<Parcel* const> parcels);
// The same for what a task needs in order to go on, and has here.
std::size_t cold_bytes_of(Store& store, Task& task);

// For a task that is routed but not yet submitted. Cold arguments cannot be sent, so either they are read
// back, or the task is to start here. One that must not run here is then *leaving*: a worker sends it once
// there is room.
void warm_or_keep_here(ThreadContext& context, Task& task);

// It costs nothing to make.
class BlockStore {
 public:
  explicit BlockStore(ThreadContext& context)
      : context_(context), domain_(context.domain()), store_(domain_.store), stubs_(context) {}

  // Any thread may call these. Those that read throw DamagedFile, having ended the attempt.
  // The stub's block, with a reference.
  Block& read(Block& stub);
  // Adds the record of a block or a stub, which takes little memory.
  void copy(Block& block, RecordWriter& out);
  // Adds a pin, reading back what is cold. Returns false, instead of throwing. Requires: as try_pin().
  bool pin(Parcel& parcel);

  // A checkpoint has this whole file, so its blocks need not be written in order to be evicted.
  void note_saved(std::uint32_t id, const RecordFile& file, std::span<const BlockPlace> places,
                  bool is_inherited);
  void forget_saved_unless(const std::function<bool(std::uint32_t id)>& stays);

  // The rest are for one thread at a time.
  // Makes the caller a user of that file. Returns null if it is not known, and throws if it has gone.
  StoreFile* use_saved(std::uint32_t id);
  // Gives each a stub. Returns false if the disk has no room for some.
  bool write(std::span<Block* const> blocks);
  // Whether so much of its own files is dead that compact() is due.
  [[nodiscard]] bool is_sparse() const;
  // Moves what lives in the emptiest files to a new one. Returns false if that frees nothing.
  bool compact();
  // About the most that goes into one file.
  [[nodiscard]] std::size_t batch_bytes() const;

  // Reads all of a file that is in use. If it is damaged, this throws and the attempt ends.
  void check(const StoreFile& file);

 private:
  void noting_damage(const StoreFile& file, const std::function<void(const RecordFile&)>& read);
  void with_record(Block& stub, const std::function<void(RecordReader&)>& use);
  bool find_saved(Block& block);
  bool write_file(std::span<Block* const> blocks, std::uint64_t freed_bytes);

  ThreadContext& context_;
  Domain& domain_;
  Store& store_;
  Stubs stubs_;
};

}  // namespace troth::runtime
