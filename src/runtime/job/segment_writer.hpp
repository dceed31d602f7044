// Has the pieces of a large result written where they lie. Domain 0 names them in waves, and each home
// appends its own to its segment, in the background.
#pragma once

#include "runtime/domain/thread_context.hpp"
#include "runtime/job/host.hpp"
#include "runtime/job/waves.hpp"

namespace troth::runtime {

// Calls `use` with the bytes of a piece whose home is here. Returns false if it was evicted and is damaged,
// which ends the attempt. For any thread.
bool with_bytes_of(Domain& domain, Cell& piece, const std::function<void(Bytes)>& use);

class SegmentWriter {
 public:
  // Pieces are numbered in the order of the result's files.
  struct Wanted {
    Address address;
    std::uint64_t piece;
  };

  SegmentWriter(Domain& domain, Host& host, Waves& waves);

  // The rest are for domain 0, one at a time.
  // Requires: each piece is set and has not failed, and domain 0 keeps its handle until `then`.
  void write(std::span<const Wanted> pieces, std::function<void()> then);
  // For a piece that it has fetched. Call it in the background.
  void append(std::uint64_t piece, Bytes bytes);
  // `ends` has, for each file, the number of the first piece after it.
  void close(std::vector<std::uint64_t> ends, std::function<void(Segments)> then);

 private:
  struct Written {
    std::uint64_t piece;
    launch::Extent extent;  // with the domain in place of the segment
  };

  // Returns how many of the pieces are here.
  std::size_t write_own(const Words& question);
  void close_own();

  Domain& domain_;
  Host& host_;
  Waves& waves_;
  std::atomic<bool> is_busy_{false};  // the background has `unreported_`
  Words unreported_;                  // the rows of this domain's next answer
  std::vector<Written> written_;      // by all, in domain 0
};

}  // namespace troth::runtime
