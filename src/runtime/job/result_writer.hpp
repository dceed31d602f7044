// Writes a job's result in the background, in domain 0. The pieces of its files are fetched a few ahead of
// the disk and dropped once written, so they may add up to far more than one value or one machine can hold.
// Their homes are first asked for their sizes, since one piece says nothing of the next.
#pragma once

#include <deque>

#include "runtime/job/host.hpp"
#include "runtime/job/waves.hpp"
#include "runtime/task/worker.hpp"

namespace troth::runtime {

class ResultWriter {
 public:
  // `context` is the agent's, and so are all calls.
  ResultWriter(Worker& context, Host& host, Waves& waves);
  ~ResultWriter();
  ResultWriter(const ResultWriter&) = delete;
  ResultWriter& operator=(const ResultWriter&) = delete;

  [[nodiscard]] bool has_started() const { return report_.has_value(); }
  // Takes handles of its own, so `result` may then go. Requires: the job is quiet, so every piece is set.
  void start(Parcel& result);
  void tend();
  [[nodiscard]] bool has_pieces_left() const {
    return !unmeasured_.empty() || !unfetched_.empty() || !fetched_.empty() || !writing_.empty();
  }
  // Requires: no pieces are left.
  void finish(Totals totals);

 private:
  struct Piece {
    std::size_t file;
    Cell* cell;  // with a reference
    std::size_t bytes = 0;
  };

  void measure();
  [[nodiscard]] bool has_room_for(const Piece& piece) const;
  void fetch(Piece piece);
  bool append(const Piece& piece);
  void prepare_files(std::uint64_t piece_bytes);

  Worker& context_;
  Host& host_;
  Waves& waves_;
  std::optional<report> report_;
  std::deque<Piece> unmeasured_;
  std::deque<Piece> unfetched_;
  std::deque<Piece> fetched_;  // each cell is a copy whose home is here, and may not be set yet
  std::vector<Piece> writing_;
  std::atomic<bool> is_busy_{false};  // the background has `writing_` and `has_begun_`
  bool has_begun_ = false;
  bool is_measuring_ = false;
  std::uint64_t own_bytes_ = 0;  // of the report, apart from its pieces
  std::uint64_t unfetched_bytes_ = 0;
  std::size_t bytes_in_window_ = 0;  // of `fetched_` and `writing_`
  Duration path_{};                  // the longest chain of work that led to a piece
};

}  // namespace troth::runtime
