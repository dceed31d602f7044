// Writes one domain's part of one checkpoint. It runs beside the workers and the agent, on a thread of its
// own.
#pragma once

#include <deque>

#include "runtime/job/archive.hpp"
#include "runtime/promise/thread_context.hpp"

namespace troth::runtime {

class Saver {
 public:
  // Requires: `epoch` has drained in every domain.
  Saver(Domain& domain, Archive& archive, Epoch epoch) : context_(domain), archive_(archive), epoch_(epoch) {}
  ~Saver();
  Saver(const Saver&) = delete;
  Saver& operator=(const Saver&) = delete;

  // Finds the cut. Returns false if a coroutine in it cannot be saved.
  bool scan();
  // Lets the domain free what it had kept for the cut. Call it once, whether or not there was a scan.
  void disarm();
  // These follow the scan. The share is of the new bytes that will soon die, going by how many young ones
  // have.
  [[nodiscard]] std::uint64_t new_bytes() const;
  [[nodiscard]] double fleeting_share() const;
  // Writes what is new, and `manifest` with its files and tasks filled in. Returns every file of the part,
  // the manifest last; or none, if `cancelled` came true. Throws if the disk does.
  std::vector<std::string> write(Disk& disk, Manifest manifest, const std::atomic<bool>& cancelled);

 private:
  // A record's head is copied at the scan. A value's bulk is only held, and is written from where it lies.
  struct Record {
    std::size_t head_bytes;
    Parcel* value;
  };
  struct NewFile {
    std::uint32_t id;
    ByteWriter heads;
    std::vector<Record> records;
  };

  bool keep(SavedAt saved, std::size_t bytes);
  SavedAt add(NewFile*& open, Bytes head, Parcel* value);
  void scan_value(Cell& cell);
  bool scan_task(Cell& cell);
  void write_file(Disk& disk, NewFile& file);
  void note_young_files();
  void retire_sparse_files();

  ThreadContext context_;
  Archive& archive_;
  const Epoch epoch_;
  ByteWriter scratch_;
  std::deque<NewFile> new_files_;
  // Tasks die sooner than values, so they go in files of their own.
  NewFile* open_values_ = nullptr;
  NewFile* open_tasks_ = nullptr;
  std::map<std::uint32_t, std::uint64_t> live_bytes_;  // by file
};

}  // namespace troth::runtime
