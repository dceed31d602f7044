#include "runtime/job/result_writer.hpp"

#include <bit>
#include <ranges>

#include "runtime/domain/error_ledger.hpp"
#include "runtime/promise/directory.hpp"
#include "runtime/store/block_store.hpp"

namespace troth::runtime {
namespace {

// Pieces on their way to the disk take up to this share of the budget, or this much.
constexpr std::size_t window_share = 8;
constexpr std::size_t most_window_bytes = std::size_t{256} << 20;
constexpr std::size_t most_window_pieces = 4096;

// The question lists addresses. The answer has the position and the size of each whose home is here.
Answer sizes_at_home(const Domain& domain, const Words& question) {
  Answer answer;
  std::uint64_t position = 0;
  for (ByteReader in(std::as_bytes(std::span(question))); !in.rest().empty(); ++position) {
    if (const auto bytes = Directory::bytes_at_home(domain, in.get<Address>()))
      answer.items.insert(answer.items.end(), {position, *bytes});
  }
  return answer;
}

}  // namespace

ResultWriter::ResultWriter(Worker& context, Host& host, Waves& waves)
    : context_(context), host_(host), waves_(waves) {
  const auto asked = std::make_shared<Words>();
  waves_.on(Inquiry::sizes, {[asked](const Words& question) { *asked = question; },
                             [asked, this] { return sizes_at_home(context_.domain(), *asked); }});
}

ResultWriter::~ResultWriter() {
  const Worker::Scope scope(context_);
  report_.reset();
}

void ResultWriter::start(Parcel& result) {
  const Worker::Scope scope(context_);
  report& decoded = report_.emplace(detail::decode_value<report>(result));
  own_bytes_ = decoded.text.size();
  for (std::size_t file = 0; file < decoded.files.size(); ++file) {
    own_bytes_ += decoded.files[file].bytes.size();
    for (future<buffer<char>>& piece : std::exchange(decoded.files[file].pieces, {})) {
      if (piece.valid()) {
        unmeasured_.push_back({file, detail::Access::take(piece)});
      } else {
        context_.domain().fail("a piece of the result's file '" + decoded.files[file].name +
                               "' is an empty future");
      }
    }
  }
}

void ResultWriter::measure() {
  const std::size_t count = std::min(unmeasured_.size(), most_window_pieces);
  Words addresses;
  for (Piece& piece : std::views::take(unmeasured_, count)) {
    piece.bytes = piece.cell->value_bytes.load();
    std::ranges::copy(std::bit_cast<std::array<std::uint64_t, 2>>(piece.cell->address),
                      std::back_inserter(addresses));
  }
  is_measuring_ = true;
  waves_.ask(Inquiry::sizes, addresses, [this, count](const Answer& sizes) {
    for (std::size_t i = 0; i < sizes.items.size(); i += 2)
      unmeasured_.at(sizes.items[i]).bytes = sizes.items.at(i + 1);
    for (std::size_t left = count; left != 0; --left, unmeasured_.pop_front()) {
      unfetched_.push_back(unmeasured_.front());
      unfetched_bytes_ += unmeasured_.front().bytes;
    }
    is_measuring_ = false;
  });
}

bool ResultWriter::has_room_for(const Piece& piece) const {
  const Budget& budget = context_.domain().budget;
  // This machine's own pieces may leave little room.
  const std::size_t free_bytes = budget.limit() - std::min(budget.firm(), budget.limit());
  const std::size_t window_bytes =
      std::min({budget.limit() / window_share, most_window_bytes, free_bytes / 2});
  const std::size_t pieces = fetched_.size() + writing_.size();
  return pieces == 0 || (pieces < most_window_pieces && bytes_in_window_ + piece.bytes <= window_bytes);
}

// A task does it, so that the budget finds room for the piece as for any input.
void ResultWriter::fetch(Piece piece) {
  Domain& domain = context_.domain();
  Parcel* const arguments = context_.new_parcel({.handles = 1});
  arguments->handles()[0] = {piece.cell, Role::input};
  Task& task = context_.new_task({.kind = forward_kind}, *arguments);
  task.result = &context_.new_cell(domain.index, 2);
  fetched_.push_back({piece.file, task.result, piece.bytes});
  unfetched_bytes_ -= piece.bytes;
  bytes_in_window_ += piece.bytes;
  context_.admit(task, domain.cut.epoch.load());
}

// Returns false if the piece is damaged, which ends the attempt.
bool ResultWriter::append(const Piece& piece) {
  ThreadContext context(context_.domain());
  Parcel& value = *piece.cell->value;
  if (is_evictable(value) && !BlockStore(context).pin(value)) return false;
  const Slice& bytes = value.buffers().front();
  host_.append_to_result(*report_, piece.file, {bytes.data, bytes.size});
  context.unpin(*piece.cell, value);
  return true;
}

void ResultWriter::tend() {
  if (!has_pieces_left()) return;
  Domain& domain = context_.domain();
  if (!is_busy_.load()) {
    for (const Piece& written : std::exchange(writing_, {})) {
      context_.release(*written.cell);
      bytes_in_window_ -= written.bytes;
    }
    for (; !fetched_.empty() && fetched_.front().cell->is_set(); fetched_.pop_front()) {
      const Parcel& value = *fetched_.front().cell->value;
      if (value.failed) return domain.fail(abridged(message_of(value), domain.failure.size() - 1));
      path_ = std::max(path_, Duration(value.path_nanoseconds));
      writing_.push_back(fetched_.front());
    }
    if (!writing_.empty()) {
      is_busy_.store(true);
      host_.in_background([this, bytes = bytes_in_window_ + unfetched_bytes_] {
        prepare_files(bytes);
        if (std::ranges::all_of(writing_, [this](const Piece& piece) { return append(piece); }))
          is_busy_.store(false);
      });
    }
  }
  if (!is_measuring_ && !unmeasured_.empty() && unfetched_.size() < most_window_pieces) measure();
  for (; !unfetched_.empty() && has_room_for(unfetched_.front()); unfetched_.pop_front())
    fetch(unfetched_.front());
}

void ResultWriter::prepare_files(std::uint64_t piece_bytes) {
  host_.expect_result(piece_bytes + (has_begun_ ? report_->text.size() : own_bytes_));
  if (!std::exchange(has_begun_, true)) host_.begin_result(*report_);
}

void ResultWriter::finish(Totals totals) {
  totals.path = std::max(totals.path, path_);
  if (context_.domain().has_failed()) return;
  host_.in_background([this, totals] {
    prepare_files(0);
    host_.finished(*report_, totals);
  });
}

}  // namespace troth::runtime
