// Writes one domain's part of one checkpoint. It runs beside the workers and the agent, on a thread of its
// own.
#pragma once

#include <deque>

#include "runtime/checkpoint/archive.hpp"
#include "runtime/store/spill.hpp"

namespace troth::runtime {

class Saver {
 public:
  // Requires: `epoch` has drained in every domain.
  Saver(Domain& domain, Archive& archive, Epoch epoch) : context_(domain), archive_(archive), epoch_(epoch) {}
  ~Saver();
  Saver(const Saver&) = delete;
  Saver& operator=(const Saver&) = delete;

  // Finds the cut. Returns false if a coroutine in it cannot be saved. It may write, and so throw.
  bool scan();
  // These follow the scan. The share is of the new bytes that will soon die, going by how many young ones
  // have.
  [[nodiscard]] std::uint64_t new_bytes() const;
  [[nodiscard]] double fleeting_share() const;
  // Writes what is new, and `manifest` with its files and tasks filled in. The part has no files if
  // `cancelled` came true. Throws if the disk does.
  SavedPart write(Manifest manifest, const std::atomic<bool>& cancelled);

 private:
  // A value's or task's record is copied at the scan. A block is only held, and is written from where it
  // lies.
  struct Record {
    std::size_t bytes;
    Block* block;
  };
  struct NewFile {
    std::uint32_t id;
    RecordWriter out;
    ByteWriter copies;
    std::vector<Record> unwritten;
  };

  std::string next_file_name();
  bool keep(SavedAt saved, std::size_t bytes);
  SavedAt add(NewFile*& open, Bytes record, Block* block);
  void save_block(NewFile*& open, Block& block);
  void save_spill(Spill& spill);
  void save_value(std::span<Cell* const> cells);
  void scan_values();
  void scan_shared_values();
  void limit_copies();
  bool scan_task(Cell& cell);
  void scan_overtaken();
  void write_records(NewFile& file);
  void note_young_files();
  void retire_sparse_files();

  ThreadContext context_;
  Archive& archive_;
  const Epoch epoch_;
  ByteWriter scratch_;
  std::vector<Cell*> found_values_;  // and not yet looked into
  std::vector<Cell*> sharing_;       // whose parcels other cells may have too
  std::deque<NewFile> new_files_;
  std::vector<Spill*> new_spills_;   // each with a reference
  std::size_t unwritten_bytes_ = 0;  // of copies
  std::uint64_t memory_bytes_ = 0;
  bool has_coroutines_ = false;
  // Tasks die sooner than values, so they go in files of their own.
  NewFile* open_values_ = nullptr;
  NewFile* open_tasks_ = nullptr;
  std::map<std::uint32_t, std::uint64_t> live_bytes_;  // by file
};

}  // namespace troth::runtime
