// A *bundle* is a file of tasks or values with all that their futures lead to. It numbers its promises
// afresh and names nothing outside itself, so it means the same in any attempt of any group of the job.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "runtime/promise/dataflow.hpp"
#include "runtime/store/record_file.hpp"

namespace troth::runtime {

// Groups' results all come to one domain, and may take one part in this many of its budget.
inline constexpr std::size_t results_share = 2;

// The values that some futures lead to, as far as this domain has them. Copies are pinned while it lasts.
// A home's value may be cold, or turn so: all together might not fit in memory.
class Reach {
 public:
  // The values are those of that many `groups`.
  Reach(ThreadContext& context, std::span<Cell* const> roots, std::size_t groups = 1);
  ~Reach();
  Reach(const Reach&) = delete;
  Reach& operator=(const Reach&) = delete;

  // In the order in which they were found, which depends on nothing but the values. Null for one that is
  // missing.
  [[nodiscard]] std::span<Parcel* const> values() const { return values_; }
  [[nodiscard]] std::uint32_t number_of(const Cell& cell) const { return numbers_.at(&cell); }
  [[nodiscard]] std::span<Cell* const> missing() const { return missing_; }
  [[nodiscard]] bool has_failures() const { return has_failures_; }
  // About what they take of the budget of whoever reads them.
  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }
  // They hold no right to set a promise, and are small enough to gather in one domain.
  [[nodiscard]] bool can_travel() const { return can_travel_; }

 private:
  ThreadContext& context_;
  std::vector<Cell*> cells_;
  std::vector<Parcel*> values_;
  std::vector<Cell*> missing_;
  boost::unordered_flat_map<const Cell*, std::uint32_t> numbers_;
  std::uint64_t bytes_ = 0;
  bool has_failures_ = false;
  bool can_travel_ = true;
};

// Brings missing values from other domains, a level for each time that the job is quiet.
class Gathering {
 public:
  // Returns whether it asked for any that it had not asked for before. If not, they are unset or do not fit.
  bool ask(Dataflow& flow, const Reach& reach);
  void end_round() { ++rounds_; }

 private:
  std::set<std::uint64_t> asked_;
  unsigned rounds_ = 0;
};

// It takes parcels that are not pinned, and reads cold blocks back one at a time. It throws what the disk
// does, or DamagedFile, having ended the attempt.
class BundleWriter {
 public:
  using Numbering = std::function<std::uint32_t(const Cell&)>;

  // Without times, equal tasks and values give equal files.
  BundleWriter(ThreadContext& context, const std::string& name, bool keeps_times)
      : context_(context), out_(*context.domain().attempt.bundles, {name}), keeps_times_(keeps_times) {}
  ~BundleWriter();
  BundleWriter(const BundleWriter&) = delete;
  BundleWriter& operator=(const BundleWriter&) = delete;

  void put(const ByteWriter& record) { out_.add(record.bytes()); }
  void put(Parcel& parcel, const Numbering& number_of);
  // Requires: none is missing.
  void put(const Reach& reach);
  // Returns the file's size.
  std::uint64_t flush() {
    out_.flush();
    return out_.file().bytes;
  }

 private:
  // They last until the next call.
  Bytes bytes_of(const Slice& slice);
  void let_go();

  ThreadContext& context_;
  RecordWriter out_;
  const bool keeps_times_;
  // Each is written once. It is known by its block, offset and size, since a cold one has no address.
  std::map<std::tuple<BlockName, std::size_t, std::size_t>, std::uint32_t> slices_;
  std::uint32_t written_ = 0;  // slices
  std::vector<Slice> held_;    // of the parcel that is being written
  Block* read_back_ = nullptr;
};

// It reads in the order of writing. If it throws, what it had made is never freed, so the attempt must end.
class BundleReader {
 public:
  BundleReader(Dataflow& flow, const std::string& name)
      : flow_(flow), file_{.name = name, .bytes = UINT64_MAX}, in_(*flow.domain().attempt.bundles, file_) {}
  ~BundleReader();
  BundleReader(const BundleReader&) = delete;
  BundleReader& operator=(const BundleReader&) = delete;

  // It lasts until the next is read.
  ByteReader record();
  Parcel& parcel(std::span<Cell* const> cells);
  // New promises with the values of a Reach, by number, each with a reference. The values are pinned while
  // the reader lasts.
  std::vector<Cell*> values(Epoch epoch);

 private:
  Dataflow& flow_;
  const RecordFile file_;
  RecordReader in_;
  std::vector<std::byte> record_;
  std::vector<Block*> blocks_;
  std::vector<Parcel*> pinned_;
};

}  // namespace troth::runtime
