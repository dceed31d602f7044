#include "runtime/job/bundle.hpp"

#include "runtime/domain/names.hpp"
#include "runtime/promise/image.hpp"
#include "runtime/store/block_store.hpp"
#include "runtime/store/saved_image.hpp"

namespace troth::runtime {
namespace {

constexpr std::size_t reach_share = 8;  // of the budget
constexpr unsigned most_gathering_rounds = 64;

}  // namespace

Reach::Reach(ThreadContext& context, std::span<Cell* const> roots, std::size_t groups) : context_(context) {
  const std::size_t budget = context.domain().budget.limit();
  const std::size_t most_bytes = std::min(groups * (budget / reach_share), budget / results_share);
  const auto note = [this](Cell& cell) {
    if (numbers_.emplace(&cell, cells_.size()).second) cells_.push_back(&cell);
  };
  for (Cell* const root : roots) note(*root);
  while (values_.size() < cells_.size() && can_travel_) {
    Cell& cell = *cells_[values_.size()];
    Parcel* const value = values_.emplace_back(cell.away       ? context.pin(cell)
                                               : cell.is_set() ? cell.value
                                                               : nullptr);
    if (value == nullptr) {
      missing_.push_back(&cell);
      continue;
    }
    has_failures_ = has_failures_ || value->failed;
    bytes_ += sizeof(Cell) + sizeof(Parcel) + value->total_bytes + value->buffer_count * sizeof(Block);
    can_travel_ = bytes_ <= most_bytes;
    for (const Handle& handle : value->handles()) {
      if (handle.cell == nullptr) continue;
      can_travel_ = can_travel_ && handle.role < Role::promise;
      note(*handle.cell);
    }
  }
}

// Backwards, since an earlier value may hold the only handle to a later one's cell.
Reach::~Reach() {
  for (std::size_t index = values_.size(); index-- > 0;) {
    if (values_[index] != nullptr && cells_[index]->away) context_.unpin(*cells_[index], *values_[index]);
  }
}

bool Gathering::ask(Dataflow& flow, const Reach& reach) {
  if (rounds_ >= most_gathering_rounds || !reach.can_travel()) return false;
  const std::size_t before = asked_.size();
  for (Cell* const cell : reach.missing()) {
    if (cell->away && asked_.insert(hash_of(cell->address)).second) flow.want(*cell, 0);
  }
  return asked_.size() != before;
}

BundleWriter::~BundleWriter() { let_go(); }

void BundleWriter::let_go() {
  for (const Slice& slice : std::exchange(held_, {})) context_.release(*slice.owner);
  if (read_back_ != nullptr) context_.release(*std::exchange(read_back_, nullptr));
}

Bytes BundleWriter::bytes_of(const Slice& slice) {
  if (!is_cold(slice)) return {slice.data, slice.size};
  if (read_back_ != nullptr && read_back_->stub.load(relaxed) != slice.owner)
    context_.release(*std::exchange(read_back_, nullptr));
  if (read_back_ == nullptr) read_back_ = &BlockStore(context_).read(*slice.owner);
  return {read_back_->data() + offset_in_block(slice), slice.size};
}

void BundleWriter::put(Parcel& parcel, const Numbering& number_of) {
  ByteWriter head;
  write_head(head, parcel, [&](const Cell& cell) { head.put(number_of(cell)); });
  if (!keeps_times_) erase_time_from_shape(head.extend(0) - head.size());
  put(head);
  {
    const ParcelLock hold(parcel);
    visit_bulk(parcel, [&](std::size_t /*offset*/, const Slice& slice) {
      ThreadContext::retain(*held_.emplace_back(slice).owner);
    });
  }
  for (const Slice& slice : held_) {
    const std::tuple key(context_.name_of(*slice.owner), offset_in_block(slice), slice.size);
    // A restore gives each value its own copy of a small one.
    const bool may_share = keeps_times_ || slice.size > copied_slice_bytes;
    const std::uint32_t number = may_share ? slices_.emplace(key, written_).first->second : written_;
    out_.add(std::as_bytes(std::span(&number, 1)), number == written_ ? bytes_of(slice) : Bytes());
    if (number == written_) ++written_;
  }
  let_go();
}

void BundleWriter::put(const Reach& reach) {
  ByteWriter count;
  count.put(std::uint64_t{reach.values().size()});
  put(count);
  for (Parcel* const value : reach.values())
    put(*value, [&](const Cell& cell) { return reach.number_of(cell); });
}

BundleReader::~BundleReader() {
  for (Parcel* const value : pinned_) flow_.release(*value);
  for (Block* const block : blocks_) flow_.release(*block);
}

ByteReader BundleReader::record() {
  record_.resize(in_.begin());
  in_.read(record_);
  in_.end();
  return ByteReader(record_);
}

Parcel& BundleReader::parcel(std::span<Cell* const> cells) {
  ByteReader head = record();
  Parcel& parcel = read_head(flow_, head, [&]() -> Cell& {
    const auto number = head.get<std::uint32_t>();
    if (number >= cells.size()) throw Malformed("a bundle names a promise that it lacks");
    ThreadContext::retain(*cells[number]);
    return *cells[number];
  });
  rebind_slices(parcel, [&](std::size_t /*offset*/, Slice& slice) {
    in_.begin();
    const auto number = in_.get<std::uint32_t>();
    if (number == blocks_.size())
      in_.read({blocks_.emplace_back(flow_.new_block(slice.size))->data(), slice.size});
    in_.end();
    Block* const block = ThreadContext::retain(*blocks_.at(number));
    slice = {block, block->data(), block->size};
  });
  return parcel;
}

std::vector<Cell*> BundleReader::values(Epoch epoch) {
  std::vector<Cell*> cells(record().get<std::uint64_t>());
  for (Cell*& cell : cells) cell = &flow_.new_cell(flow_.domain().index, 1);
  for (Cell* const cell : cells)
    flow_.set(*cell, *pinned_.emplace_back(ThreadContext::retain(parcel(cells))), epoch, 0);
  return cells;
}

}  // namespace troth::runtime
