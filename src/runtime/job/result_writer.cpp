#include "runtime/job/result_writer.hpp"

#include "runtime/domain/error_ledger.hpp"
#include "runtime/promise/directory.hpp"

namespace troth::runtime {
namespace {

// Pieces on their way to the disk take up to this share of the budget, or this much.
constexpr std::size_t window_share = 8;
constexpr std::size_t most_window_bytes = std::size_t{256} << 20;
constexpr std::size_t most_window_pieces = 4096;
constexpr std::size_t most_wave_pieces = 16384;
// A segment costs two syncs and a row in the job's record, whose size is bounded.
constexpr std::uint64_t least_segmented_bytes = std::uint64_t{64} << 20;
constexpr std::uint64_t least_segment_bytes = std::uint64_t{1} << 20;
constexpr std::size_t most_segments = 1024;

// What a home says of a piece for which it has a value.
struct Measured {
  std::uint64_t position;  // in the question, which lists addresses
  std::uint64_t path_nanoseconds;
  std::uint32_t bytes;
  DomainIndex home;
};

Answer sizes_at_home(const Domain& domain, const Words& question) {
  Answer answer;
  for (std::uint64_t position = 0; const Address& address : rows_in<Address>(question)) {
    const Cell* const cell = Directory::cell_at_home(domain, address);
    if (cell != nullptr && cell->is_set() && !cell->value->failed) {
      add_row(answer.items, Measured{position, static_cast<std::uint64_t>(cell->value->path_nanoseconds),
                                     cell->value_bytes.load(), domain.index});
    }
    ++position;
  }
  return answer;
}

}  // namespace

ResultWriter::ResultWriter(Worker& context, Host& host, Waves& waves)
    : context_(context), host_(host), waves_(waves), segment_writer_(context.domain(), host, waves) {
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
        unfetched_.push_back({unfetched_.size(), detail::Access::take(piece)});
      } else {
        context_.domain().fail("a piece of the result's file '" + decoded.files[file].name +
                               "' is an empty future");
      }
    }
    ends_.push_back(unfetched_.size());
  }
  measure(0);
}

void ResultWriter::measure(std::size_t first) {
  is_asking_ = first < unfetched_.size();
  if (!is_asking_) return choose_writers();
  Words addresses;
  for (std::size_t next = first; next < std::min(unfetched_.size(), first + most_wave_pieces); ++next) {
    unfetched_[next].bytes = unfetched_[next].cell->value_bytes.load();
    add_row(addresses, unfetched_[next].cell->address);
  }
  waves_.ask(Inquiry::sizes, addresses, [this, first](const Answer& answer) {
    for (const Measured& found : rows_in<Measured>(answer.items)) {
      Piece& piece = unfetched_.at(first + found.position);
      piece.bytes = found.bytes;
      piece.home = found.home;
      path_ = std::max(path_, Duration(found.path_nanoseconds));
    }
    measure(first + most_wave_pieces);
  });
}

void ResultWriter::choose_writers() {
  std::map<DomainIndex, std::uint64_t> shares;
  for (const Piece& piece : unfetched_) {
    unfetched_bytes_ += piece.bytes;
    if (piece.home) shares[*piece.home] += piece.bytes;
  }
  has_open_segments_ = host_.takes_segments() && unfetched_bytes_ > least_segmented_bytes;
  if (!has_open_segments_) return;
  std::multimap<std::uint64_t, DomainIndex, std::greater<>> by_share;
  for (const auto& [home, bytes] : shares) by_share.emplace(bytes, home);
  for (const auto& [bytes, home] : by_share) {
    if (bytes >= least_segment_bytes && at_homes_.size() < most_segments) at_homes_[home] = {};
  }
  std::erase_if(unfetched_, [this](const Piece& piece) {
    if (!piece.home || !at_homes_.contains(*piece.home)) return false;
    at_homes_[*piece.home].push_back(piece);
    unfetched_bytes_ -= piece.bytes;
    return true;
  });
}

// Every home has a share of each wave, however the pieces are ordered.
void ResultWriter::write_at_homes() {
  std::vector<SegmentWriter::Wanted> wanted;
  std::vector<Cell*> cells;
  for (auto& [home, pieces] : at_homes_) {
    const std::size_t most = wanted.size() + most_wave_pieces / at_homes_.size();
    for (std::size_t bytes = 0; !pieces.empty() && bytes < window_bytes() && wanted.size() < most;
         pieces.pop_front()) {
      wanted.push_back({pieces.front().cell->address, pieces.front().number});
      cells.push_back(pieces.front().cell);
      bytes += pieces.front().bytes;
    }
  }
  std::erase_if(at_homes_, [](const auto& each) { return each.second.empty(); });
  is_asking_ = true;
  segment_writer_.write(wanted, [this, cells] {
    for (Cell* const cell : cells) context_.release(*cell);
    is_asking_ = false;
    if (!at_homes_.empty()) write_at_homes();
  });
}

std::size_t ResultWriter::window_bytes() const {
  return std::min(context_.domain().budget.limit() / window_share, most_window_bytes);
}

bool ResultWriter::has_room_for(const Piece& piece) const {
  const Budget& budget = context_.domain().budget;
  // This machine's own pieces may leave little room.
  const std::size_t free_bytes = budget.limit() - std::min(budget.firm(), budget.limit());
  const std::size_t pieces = fetched_.size() + writing_.size();
  return pieces == 0 || (pieces < most_window_pieces &&
                         bytes_in_window_ + piece.bytes <= std::min(window_bytes(), free_bytes / 2));
}

// A task does it, so that the budget finds room for the piece as for any input.
void ResultWriter::fetch(Piece piece) {
  Domain& domain = context_.domain();
  Parcel* const arguments = context_.new_parcel({.handles = 1});
  arguments->handles()[0] = {piece.cell, Role::input};
  Task& task = context_.new_task({.kind = forward_kind}, *arguments);
  task.result = &context_.new_cell(domain.index, 2);
  fetched_.push_back({piece.number, task.result, piece.bytes});
  unfetched_bytes_ -= piece.bytes;
  bytes_in_window_ += piece.bytes;
  context_.admit(task, domain.cut.epoch.load());
}

// Returns false if the piece is damaged, which ends the attempt.
bool ResultWriter::append(const Piece& piece) {
  return with_bytes_of(context_.domain(), *piece.cell, [&](Bytes bytes) {
    if (has_open_segments_) return segment_writer_.append(piece.number, bytes);
    const auto file = std::ranges::upper_bound(ends_, piece.number) - ends_.begin();
    host_.append_to_result(*report_, static_cast<std::size_t>(file), bytes);
  });
}

void ResultWriter::tend() {
  if (is_asking_ || !has_pieces_left()) return;
  if (!at_homes_.empty()) return write_at_homes();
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
        has_open_segments_ ? host_.expect_result(bytes) : prepare_files(bytes);
        if (std::ranges::all_of(writing_, [this](const Piece& piece) { return append(piece); }))
          is_busy_.store(false);
      });
    }
  }
  for (; !unfetched_.empty() && has_room_for(unfetched_.front()); unfetched_.pop_front())
    fetch(unfetched_.front());
  if (!has_open_segments_ || !fetched_.empty() || !writing_.empty()) return;
  // The conductor looks for the last piece to go during this call.
  is_asking_ = has_open_segments_ = !segments_;
  if (segments_) return;
  segment_writer_.close(ends_, [this](Segments segments) {
    segments_ = std::move(segments);
    is_asking_ = false;
  });
}

void ResultWriter::prepare_files(std::uint64_t piece_bytes) {
  host_.expect_result(piece_bytes + (has_begun_ ? report_->text.size() : own_bytes_));
  if (!std::exchange(has_begun_, true)) host_.begin_result(*report_);
}

void ResultWriter::finish(Totals totals) {
  totals.path = std::max(totals.path, path_);
  if (segments_) totals.segments = std::move(*segments_);
  if (context_.domain().has_failed()) return;
  host_.in_background([this, totals] {
    prepare_files(0);
    host_.finished(*report_, totals);
  });
}

}  // namespace troth::runtime
