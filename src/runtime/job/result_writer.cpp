#include "runtime/job/result_writer.hpp"

#include "runtime/task/error_ledger.hpp"

namespace troth::runtime {
namespace {

// Pieces on their way to the disk take up to this share of the budget, or this much.
constexpr std::size_t window_share = 8;
constexpr std::size_t most_window_bytes = std::size_t{256} << 20;
constexpr std::size_t most_window_pieces = 4096;

}  // namespace

ResultWriter::~ResultWriter() {
  const Worker::Scope scope(context_);
  report_.reset();
}

void ResultWriter::start(Parcel& result) {
  const Worker::Scope scope(context_);
  report& decoded = report_.emplace(detail::decode_value<report>(result));
  for (std::size_t file = 0; file < decoded.files.size(); ++file) {
    for (future<buffer<char>>& piece : std::exchange(decoded.files[file].pieces, {})) {
      if (piece.valid()) {
        unfetched_.push_back({file, detail::Access::take(piece)});
      } else {
        context_.domain().fail("a piece of the result's file '" + decoded.files[file].name +
                               "' is an empty future");
      }
    }
  }
}

// A task does it, so that the budget finds room for the piece as for any input.
void ResultWriter::fetch(Piece piece) {
  Domain& domain = context_.domain();
  Parcel* const arguments = context_.new_parcel({.handles = 1});
  arguments->handles()[0] = {piece.cell, Role::input};
  Task& task = context_.new_task({.kind = forward_kind}, *arguments);
  task.result = &context_.new_cell(domain.index, 2);
  fetched_.push_back({piece.file, task.result});
  context_.admit(task, domain.cut.epoch.load());
}

void ResultWriter::tend() {
  if (!has_pieces_left()) return;
  Domain& domain = context_.domain();
  if (!is_busy_.load()) {
    for (const Piece& written : std::exchange(writing_, {})) context_.release(*written.cell);
    for (; !fetched_.empty() && fetched_.front().cell->is_set(); fetched_.pop_front()) {
      const Parcel& value = *fetched_.front().cell->value;
      if (value.failed) return domain.fail(abridged(message_of(value), domain.failure.size() - 1));
      largest_piece_bytes_ = std::max<std::size_t>({largest_piece_bytes_, value.total_bytes, 1});
      path_ = std::max(path_, Duration(value.path_nanoseconds));
      writing_.push_back(fetched_.front());
    }
    if (!writing_.empty()) {
      is_busy_.store(true);
      host_.in_background([this] {
        begin_files();
        for (const Piece& piece : writing_) {
          const Slice& bytes = piece.cell->value->buffers().front();
          host_.append_to_result(*report_, piece.file, {bytes.data, bytes.size});
        }
        is_busy_.store(false);
      });
    }
  }
  const std::size_t window_bytes = std::min(domain.budget.limit() / window_share, most_window_bytes);
  const std::size_t window =
      largest_piece_bytes_ == 0
          ? 1
          : std::clamp<std::size_t>(window_bytes / largest_piece_bytes_, 1, most_window_pieces);
  for (; !unfetched_.empty() && fetched_.size() + writing_.size() < window; unfetched_.pop_front())
    fetch(unfetched_.front());
}

void ResultWriter::begin_files() {
  if (!std::exchange(has_begun_, true)) host_.begin_result(*report_);
}

void ResultWriter::finish(Totals totals) {
  totals.path = std::max(totals.path, path_);
  if (context_.domain().has_failed()) return;
  host_.in_background([this, totals] {
    begin_files();
    host_.finished(*report_, totals);
  });
}

}  // namespace troth::runtime
