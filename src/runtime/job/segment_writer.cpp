#include "runtime/job/segment_writer.hpp"

#include "runtime/promise/directory.hpp"
#include "runtime/store/block_store.hpp"

namespace troth::runtime {

bool with_bytes_of(Domain& domain, Cell& piece, const std::function<void(Bytes)>& use) {
  ThreadContext context(domain);
  Parcel& value = *piece.value;
  if (is_evictable(value) && !BlockStore(context).pin(value)) return false;
  const Slice& bytes = value.buffers().front();
  use({bytes.data, bytes.size});
  context.unpin(piece, value);
  return true;
}

SegmentWriter::SegmentWriter(Domain& domain, Host& host, Waves& waves)
    : domain_(domain), host_(host), waves_(waves) {
  const auto found = std::make_shared<std::uint64_t>();
  const auto answer = [this, found]() -> std::optional<Answer> {
    if (is_busy_.load()) return std::nullopt;
    return Answer{{*found}, std::exchange(unreported_, {})};
  };
  waves.on(Inquiry::pieces, {[this, found](const Words& question) { *found = write_own(question); }, answer});
  waves.on(Inquiry::segments, {[this](const Words&) { close_own(); }, answer});
}

void SegmentWriter::write(std::span<const Wanted> pieces, std::function<void()> then) {
  Words question;
  for (const Wanted& piece : pieces) add_row(question, piece);
  waves_.ask(Inquiry::pieces, question,
             [this, count = pieces.size(), then = std::move(then)](const Answer& answer) {
               require(answer.sums[0] == count, "a piece of the result is not at its home");
               std::ranges::copy(rows_in<Written>(answer.items), std::back_inserter(written_));
               then();
             });
}

std::size_t SegmentWriter::write_own(const Words& question) {
  std::vector<std::pair<std::uint64_t, Cell*>> own;
  std::uint64_t bytes = 0;
  for (const auto& [address, piece] : rows_in<Wanted>(question)) {
    if (Cell* const cell = Directory::cell_at_home(domain_, address))
      bytes += own.emplace_back(piece, cell).second->value_bytes.load();
  }
  if (own.empty()) return 0;
  is_busy_.store(true);
  host_.in_background([this, own, bytes] {
    host_.expect_result(bytes);
    const auto is_written = [this](const auto& each) {
      return with_bytes_of(domain_, *each.second, std::bind_front(&SegmentWriter::append, this, each.first));
    };
    if (std::ranges::all_of(own, is_written)) is_busy_.store(false);
  });
  return own.size();
}

void SegmentWriter::append(std::uint64_t piece, Bytes bytes) {
  while (!bytes.empty()) {
    const Bytes some = bytes.first(std::min(bytes.size(), launch::Extent::most_bytes));
    bytes = bytes.subspan(some.size());
    const std::uint64_t checksum =
        launch::InputChecksums::of({reinterpret_cast<const char*>(some.data()), some.size()});
    add_row(unreported_, Written{piece,
                                 {host_.append_to_segment(some), checksum, domain_.index,
                                  static_cast<std::uint32_t>(some.size())}});
  }
}

void SegmentWriter::close(std::vector<std::uint64_t> ends, std::function<void(Segments)> then) {
  std::ranges::copy(rows_in<Written>(std::exchange(unreported_, {})), std::back_inserter(written_));
  waves_.ask(Inquiry::segments, {},
             [this, ends = std::move(ends), then = std::move(then)](const Answer& answer) {
               Segments segments{rows_in<Segment>(answer.items), {}, std::vector<std::uint64_t>(ends.size())};
               std::ranges::sort(segments.each, {}, &Segment::domain);
               std::ranges::sort(written_, {},
                                 [](const Written& row) { return std::pair(row.piece, row.extent.offset); });
               for (auto [piece, extent] : std::exchange(written_, {})) {
                 extent.segment = static_cast<std::uint32_t>(
                     std::ranges::lower_bound(segments.each, extent.segment, {}, &Segment::domain) -
                     segments.each.begin());
                 segments.extents.push_back(extent);
                 ++*(segments.extent_counts.begin() + (std::ranges::upper_bound(ends, piece) - ends.begin()));
               }
               then(std::move(segments));
             });
}

void SegmentWriter::close_own() {
  is_busy_.store(true);
  host_.in_background([this] {
    if (const std::optional<Segment> segment = host_.close_segment()) add_row(unreported_, *segment);
    is_busy_.store(false);
  });
}

}  // namespace troth::runtime
