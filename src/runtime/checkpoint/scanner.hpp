// One thread's share of the scan for a checkpoint. It marks the records that the archive already has, and
// gathers the others into new files of its own.
//
// Each cell is in one share, but a block may be reached from several. Whichever thread first gives it a place
// in a new file writes it.
#pragma once

#include <deque>

#include "runtime/checkpoint/archive.hpp"
#include "runtime/store/spill.hpp"

namespace troth::runtime {

// A file is closed once it has this much, at most.
inline constexpr std::uint64_t full_file_bytes = std::uint64_t{32} << 20;
// An archive with too many files writes the smaller ones anew.
inline constexpr std::size_t tolerated_small_files = 256;
inline constexpr std::uint64_t small_file_bytes = full_file_bytes / 16;

// Of a cell's value or task, by its stamp.
[[nodiscard]] constexpr bool is_in_cut(Epoch stamp, Epoch cut) { return stamp != 0 && stamp <= cut; }
// About the size of its record.
[[nodiscard]] std::size_t record_bytes(const Parcel& parcel);
[[nodiscard]] std::size_t record_bytes(const Task& task);

// A data file whose records are not all written yet. A value's or task's record is copied at the scan. A
// block is only held, and is written from where it lies.
struct NewFile {
  struct Record {
    std::size_t bytes;
    Block* block;  // with a reference
  };

  // Writes the records that it has so far. Throws if the disk does.
  void write(ThreadContext& context);

  std::uint32_t id;
  RecordWriter out;
  std::uint32_t records = 0;
  std::uint64_t bytes = 0;  // without the records' sizes and checksums
  std::vector<ByteWriter> copies{};
  std::vector<Record> unwritten{};
  std::vector<BlockPlace> places{};  // of the written blocks that may be evicted
};

// A file of evicted blocks, which becomes a data file by getting a second name.
struct AdoptedFile {
  StoreFile* source;  // of which the scan is a user
  std::uint32_t id;
  DataFile data;
  std::uint64_t live_bytes = 0;
};

// What the scanners of one checkpoint share. No file enters or leaves the archive while they run.
class Scan {
 public:
  Scan(Domain& of_domain, Archive& of_archive, Epoch of_epoch)
      : domain(of_domain), archive(of_archive), epoch(of_epoch), last_old_file(of_archive.last_file) {}
  ~Scan();
  Scan(const Scan&) = delete;
  Scan& operator=(const Scan&) = delete;

  // Returns the id and name of a new file.
  std::pair<std::uint32_t, std::string> next_file();
  // Takes the record that evicting the block wrote, if its file is worth keeping. Requires: the block is
  // held.
  std::optional<SavedAt> adopt(Block& block);

  Domain& domain;
  Archive& archive;
  const Epoch epoch;
  const std::uint32_t last_old_file;
  std::map<std::uint32_t, AdoptedFile>
      adopted;  // by StoreFile::number; Store::lock guards it during the scan

 private:
  SpinLock lock_;
};

class Scanner {
 public:
  struct Found {
    std::deque<NewFile> new_files;
    std::map<std::uint32_t, std::uint64_t> kept_bytes;  // by old file
    std::vector<Cell*> sharing;                         // not saved yet: other cells may have their parcels
    std::vector<Spill*> spills;                         // each with a reference, and some more than once
    std::uint64_t memory_bytes = 0;                     // that a restore would take
    std::uint64_t newer_bytes = 0;                      // of values that were set after the cut
    bool has_coroutines = false;
    bool savable = true;
  };

  // It is number `share` of `shares`.
  Scanner(Scan& scan, std::size_t share, std::size_t shares)
      : scan_(scan), context_(scan.domain), share_(share), shares_(shares) {}
  ~Scanner();
  Scanner(const Scanner&) = delete;
  Scanner& operator=(const Scanner&) = delete;

  // These may write, and so throw. The last is for one scanner, after all have scanned their cells.
  void scan_cells();
  // The cells have one parcel, and no other cell of the cut has it.
  void save_shared_value(std::span<Cell* const> cells);
  void scan_overtaken();

  Found& found() { return found_; }

 private:
  bool keep(SavedAt saved, std::size_t bytes);
  SavedAt next_place(NewFile*& open);
  void add(NewFile& file, NewFile::Record record);
  SavedAt add_copy(NewFile*& open, Bytes record);
  void save_block(NewFile*& open, Block& block);
  void save_lasting_block(Block& block);
  void save_value(std::span<Cell* const> cells);
  void scan_values();
  void scan_task(Cell& cell);
  void limit_copies();

  Scan& scan_;
  ThreadContext context_;
  const std::size_t share_;
  const std::size_t shares_;
  Found found_;
  ByteWriter scratch_;
  std::vector<Cell*> found_values_;  // and not yet looked into
  std::uint64_t new_bytes_ = 0;
  std::size_t unwritten_bytes_ = 0;  // of copies
  // Tasks die sooner than values, so they go in files of their own.
  NewFile* open_values_ = nullptr;
  NewFile* open_tasks_ = nullptr;
  // A restore leaves large blocks on the disk, and would have to seek past each to get to the next value.
  NewFile* open_blocks_ = nullptr;
};

}  // namespace troth::runtime
