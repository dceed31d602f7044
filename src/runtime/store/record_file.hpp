// A file of checked records, which never change once they are written.
//
// It is a version tag, and then for each record its size with a check of its own, its bytes and their
// checksum. The file's seed and the record's index seed both, so neither one record nor one file can pass for
// another.
#pragma once

#include <xxhash.h>

#include "base/clock.hpp"
#include "runtime/domain/disk.hpp"

namespace troth::runtime {

struct RecordFile {
  std::string name;
  std::uint64_t seed = 0;  // from its first name, and when it was made
  std::uint64_t bytes = 0;
  std::uint32_t records = 0;

  // Another life of a job's id has files of the same names.
  static RecordFile named(std::string name, Instant now);
};

struct RecordPlace {
  std::uint64_t offset = 0;
  std::uint32_t index = 0;
};

class RecordReader;

class RecordWriter {
 public:
  // It goes on after the records that `file` has.
  RecordWriter(Disk& disk, RecordFile file);

  // Both parts make one record. A large `bulk` is written from where it lies.
  void add(Bytes head, Bytes bulk = {});
  // The bulk is the rest of the record that `in` has begun, which it ends. Throws what `in` does, and then
  // the file must not be used. Returns what its own disk threw, if anything.
  [[nodiscard]] std::exception_ptr add_from(Bytes head, RecordReader& in);
  // Of the next record.
  [[nodiscard]] RecordPlace place() const { return {file_.bytes + staged_.size(), file_.records}; }
  // Call it after the last record. More may follow.
  void flush();
  [[nodiscard]] const RecordFile& file() const { return file_; }

 private:
  void begin(std::uint64_t size);
  void end() { staged_.put(std::uint64_t{XXH3_64bits_digest(&checksum_)}); }
  void emit(Bytes bytes);
  void write_staged();

  Disk& disk_;
  RecordFile file_;
  ByteWriter staged_;
  XXH3_state_t checksum_{};
};

// Throws Malformed if the file is damaged. What read() gave may be believed only once end() has returned.
class RecordReader {
 public:
  // From the first record, or from one that place() has named.
  RecordReader(Disk& disk, const RecordFile& file, RecordPlace from = {});

  [[nodiscard]] RecordPlace place() const { return {offset_ - buffered_.size(), index_}; }
  // Only the next record is wanted, and it has this size. Requires: nothing has been read.
  void expect(std::size_t size);
  // Returns the size of the next record, which is already checked.
  std::uint64_t begin();
  [[nodiscard]] std::uint64_t left() const { return left_; }
  void read(std::span<std::byte> into);
  template <class T>
  T get() {
    T value;
    read(std::as_writable_bytes(std::span(&value, 1)));
    return value;
  }
  // One of these ends each record. The first checks all of it, and the second none.
  void end();
  void skip();

 private:
  void fetch(std::span<std::byte> into);
  std::uint64_t fetch_word();

  Disk& disk_;
  const RecordFile& file_;
  Disk::Reader read_;
  std::uint64_t offset_;  // of what follows the buffered bytes
  std::uint32_t index_;
  std::uint64_t left_ = 0;
  std::size_t expected_bytes_ = 0;
  std::vector<std::byte> buffer_;
  Bytes buffered_;
  XXH3_state_t checksum_{};
};

// Reads every record, and throws as a RecordReader does.
void check_records(Disk& disk, const RecordFile& file);

}  // namespace troth::runtime
