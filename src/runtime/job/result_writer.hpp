// Writes a job's result in the background, in domain 0. The homes of its files' pieces are first asked for
// their sizes. If the result is large, those that have much of it write their own segments. Other pieces are
// fetched a few ahead of the disk. Each is dropped once written.
#pragma once

#include <deque>

#include "runtime/job/segment_writer.hpp"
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
    return is_asking_ || has_open_segments_ || !unfetched_.empty() || !fetched_.empty() || !writing_.empty();
  }
  // Requires: no pieces are left.
  void finish(Totals totals);

 private:
  struct Piece {
    std::uint64_t number;
    Cell* cell;  // with a reference
    std::size_t bytes = 0;
    std::optional<DomainIndex> home{};  // if that has a value for it
  };

  void measure(std::size_t first);
  void choose_writers();
  void write_at_homes();
  [[nodiscard]] std::size_t window_bytes() const;
  [[nodiscard]] bool has_room_for(const Piece& piece) const;
  void fetch(Piece piece);
  bool append(const Piece& piece);
  void prepare_files(std::uint64_t piece_bytes);

  Worker& context_;
  Host& host_;
  Waves& waves_;
  SegmentWriter segment_writer_;
  std::optional<Segments> segments_;  // once they are closed
  std::optional<report> report_;
  std::vector<std::uint64_t> ends_;  // for each file, the number of the first piece after it
  std::map<DomainIndex, std::deque<Piece>> at_homes_;  // those that their homes are yet to write
  std::deque<Piece> unfetched_;
  std::deque<Piece> fetched_;  // each cell is a copy whose home is here, and may not be set yet
  std::vector<Piece> writing_;
  std::atomic<bool> is_busy_{false};  // the background has `writing_` and `has_begun_`
  bool has_begun_ = false;
  bool is_asking_ = false;  // a wave is under way
  bool has_open_segments_ = false;
  std::uint64_t own_bytes_ = 0;  // of the report, apart from its pieces
  std::uint64_t unfetched_bytes_ = 0;
  std::size_t bytes_in_window_ = 0;  // of `fetched_` and `writing_`
  Duration path_{};                  // the longest chain of work that led to a piece
};

}  // namespace troth::runtime
