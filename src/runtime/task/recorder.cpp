#include "runtime/task/recorder.hpp"

#include <xxhash.h>

#include <bit>
#include <ranges>

#include "runtime/domain/names.hpp"

namespace troth::runtime {
namespace {

using Event = History::Event;

// Histories take from the domain's allowance in steps that grow with them, so the shortest never touch the
// shared count.
constexpr std::size_t least_charge_bytes = 1024;
constexpr std::size_t most_charge_bytes = std::size_t{64} << 10;
constexpr std::size_t share_of_budget = 16;
// Every checkpoint writes the events that are in memory anew, whereas it writes a block only once.
constexpr std::size_t most_event_bytes = std::size_t{8} << 20;
// A parcel's mark, which only its writer sees.
constexpr std::uint8_t has_padded_parts = 1;

template <class T>
Bytes bytes_of(const T& record) {
  return std::as_bytes(std::span(&record, 1));
}

std::size_t bytes_in_memory(const History& history) {
  return history.events.size() + (history.store != nullptr ? history.store->block_bytes : 0);
}

}  // namespace

void Recorder::begin(Task& task) {
  history_ = &task.coroutine->history;
  record_value(*task.arguments);
  for (Parcel* const input : task.inputs()) record_value(*input);
}

void Recorder::resume(History& history, Parcel& value) {
  history_ = history.dropped ? nullptr : &history;
  if (history.dropped)
    note_missing(history, sizeof(History::Header) + shape_bytes(value) + bulk_bytes(value));
  record_value(value);
}

History::Store& Recorder::store() {
  if (history_->store == nullptr) history_->store = context_.create<History::Store>();
  return *history_->store;
}

void Recorder::set_charge(History::Store& store, std::size_t bytes) {
  Histories& all = context_.domain().histories;
  const std::size_t before = std::exchange(store.charged_bytes, bytes);
  if (bytes != before) all.bytes.fetch_add(bytes - before);  // which wraps if it falls
  if ((bytes == 0) != (before == 0)) all.charged.fetch_add(bytes == 0 ? -1 : 1);
}

void Recorder::free_events(History& history) {
  if (History::Store* const store = std::exchange(history.store, nullptr)) {
    for (Block* const block : store->blocks.items()) context_.release(*block);
    for (Spill* const spill : store->spills.items()) Spills(context_).release(*spill);
    set_charge(*store, 0);
    store->blocks.free(context_);
    store->spills.free(context_);
    store->chunks.free(context_);
    context_.deallocate(store, sizeof *store);
  }
  history.events.free(context_);
  history_ = nullptr;
}

void Recorder::discard(History& history) {
  if (history.dropped) {
    context_.domain().cut.unsavable.fetch_sub(1);
    context_.domain().histories.missing_bytes.fetch_sub(history.taken_bytes);
  }
  free_events(history);
}

// Returns false if the history has been dropped, now or before.
inline bool Recorder::make_room() {
  if (history_ == nullptr || !keeps_events_) return false;
  if (!may_spill_) return true;
  const std::size_t charged = history_->store != nullptr ? history_->store->charged_bytes : 0;
  const std::size_t step = std::clamp(charged / 4, least_charge_bytes, most_charge_bytes);
  if (bytes_in_memory(*history_) >= charged + step) charge_or_spill();
  return history_ != nullptr;
}

void Recorder::allow_spills() {
  if (!std::exchange(may_spill_, true)) make_room();
}

void Recorder::charge_or_spill() {
  History& history = *history_;
  Domain& domain = context_.domain();
  const std::size_t size = bytes_in_memory(history);
  set_charge(store(), size);
  const std::size_t allowance = domain.budget.limit() / share_of_budget;
  // One that has less than its share would only make many small writes.
  const bool too_much =
      domain.histories.bytes.load() > allowance && 2 * size * domain.histories.charged.load() >= allowance;
  if (!too_much && history.events.size() < most_event_bytes) return;
  if (Spills(context_).is_any_lost(history.spills())) return drop();
  try {
    spill();
    set_charge(store(), 0);
  } catch (const std::exception&) {
    drop();
  }
}

void Recorder::note_missing(History& history, std::uint64_t bytes) {
  history.taken_bytes += bytes;
  context_.domain().histories.missing_bytes.fetch_add(bytes, std::memory_order_relaxed);
}

void Recorder::drop() {
  history_->taken_bytes = 0;
  note_missing(*history_, store().spilled_bytes + bytes_in_memory(*history_));
  context_.domain().cut.unsavable.fetch_add(1);
  history_->dropped = true;
  free_events(*history_);
}

// Leaves under `least_charge_bytes` in memory.
void Recorder::spill() {
  History::Store& own = store();
  SharedVector<std::byte>& events = history_->events;
  if (events.size() >= least_charge_bytes) {
    Block& chunk = *context_.new_block(events.size());
    std::ranges::copy(events.items(), chunk.data());
    events.free(context_);
    note_taken(chunk.size);
    own.block_bytes += chunk.size;
    *own.blocks.extend(context_) = &chunk;
    *own.chunks.extend(context_) = context_.name_of(chunk);
  }
  Spills spills(context_);
  // By name and not by address, so that the file is the same in every run of a seed.
  std::map<BlockName, Block*> by_name;
  for (Block* const block : own.blocks.items()) by_name.emplace(context_.name_of(*block), block);
  const auto keep = [&](Spill& spill) {
    const auto newest_first = std::views::reverse(own.spills.items());
    if (std::ranges::find(newest_first, &spill) != newest_first.end()) return spills.release(spill);
    *own.spills.extend(context_) = &spill;
  };
  std::vector<Block*> unwritten;
  for (const auto& [name, block] : by_name) {
    Spill* const found = spills.holding(*block);
    found != nullptr ? keep(*found) : unwritten.push_back(block);
  }
  if (!unwritten.empty()) keep(spills.write(unwritten));
  for (Block* const block : own.blocks.items()) context_.release(*block);
  own.blocks.free(context_);
  own.spilled_bytes += std::exchange(own.block_bytes, 0);
}

// Returns room for the event's payload.
std::byte* Recorder::begin_event(Event event, std::size_t bytes) {
  const History::Header header{event, static_cast<std::uint32_t>(bytes)};
  std::byte* const room = history_->events.extend(context_, sizeof header + bytes);
  std::memcpy(room, &header, sizeof header);
  return room + sizeof header;
}

inline void Recorder::record(Event event, Bytes payload) {
  std::memcpy(begin_event(event, payload.size()), payload.data(), payload.size());
}

void Recorder::record_value(Parcel& value) {
  if (!make_room()) return;
  if (value.handle_count + value.buffer_count == 0 && value.body_bytes <= inline_body_bytes) {
    // Its shape is all of its image.
    return store_shape(begin_event(Event::value, shape_bytes(value)), value);
  }
  scratch_.clear();
  write_saved(context_, scratch_, value);
  record(Event::value, scratch_.bytes());
  note_taken(value.total_bytes);
  visit_named_blocks(value, [&](Block& block) {
    History::Store& own = store();
    if (!own.blocks.empty() && own.blocks.items().back() == &block) return;
    *own.blocks.extend(context_) = ThreadContext::retain(block);
    own.block_bytes += block.size;
  });
  make_room();
}

void Recorder::effect(const Address& address) {
  const auto words = std::bit_cast<std::array<std::uint64_t, 2>>(address);
  history_->effects = child_name(child_name(history_->effects ^ words[0], 0) ^ words[1], 0);
}

void Recorder::effect(Site site, std::string_view label) {
  history_->buffers = child_name(history_->buffers ^ site.file, site.line);
  if (!label.empty()) history_->buffers = XXH3_64bits_withSeed(label.data(), label.size(), history_->buffers);
}

void Recorder::note_abandoned(std::span<Cell* const> promises) {
  for (const Cell* const promise : promises)
    history_->effects += XXH3_64bits(&promise->address, sizeof promise->address);
}

void Recorder::forget_padded(const Parcel& parcel) {
  std::erase_if(padded_, [&](const auto& note) { return note.first == &parcel; });
}

void Recorder::note_padded(Parcel& parcel, Bytes part, std::uint64_t digest) {
  // An earlier parcel at this address may have been refused, and so have had no effect.
  if (std::exchange(parcel.marks, has_padded_parts) == 0) forget_padded(parcel);
  padded_.emplace_back(&parcel, part);
  history_->buffers = child_name(history_->buffers ^ digest, 0);
}

void Recorder::effect(std::uint32_t kind, Parcel& parcel) {
  if (replaying()) SharedBuffers(context_).list_made(parcel);
  history_->effects = child_name(history_->effects + (std::uint64_t{parcel.total_bytes} << 32), kind);
  // Each of these hashes what lies before a place, and has not been hashed or passed over.
  const std::byte* byte = parcel.body;
  const auto hash_body = [&](const std::byte* end) {
    history_->effects = XXH3_64bits_withSeed(byte, end - byte, history_->effects);
  };
  const Slice* slice = parcel.buffers().data();
  const auto hash_buffers = [&](const Slice* end) {
    for (; slice != end; ++slice)
      history_->buffers = XXH3_64bits_withSeed(slice->data, slice->size, history_->buffers);
  };
  if (parcel.marks == has_padded_parts) {
    const Bytes table = std::as_bytes(parcel.buffers());
    for (const auto& [owner, part] : padded_) {
      if (owner != &parcel) continue;
      if (part.data() >= table.data() && part.data() < table.data() + table.size()) {
        hash_buffers(reinterpret_cast<const Slice*>(part.data()));
        ++slice;
      } else {
        hash_body(part.data());
        byte = part.data() + part.size();
      }
    }
    forget_padded(parcel);
  }
  hash_body(parcel.body + parcel.body_bytes);
  hash_buffers(parcel.buffers().data() + parcel.buffer_count);
  for (const Handle& handle : parcel.handles())
    effect(handle.cell != nullptr ? handle.cell->address : Address{});
}

bool Recorder::has_unplayed() {
  const std::span<const BlockName> chunks = history_->chunks();
  while (unplayed_.rest().empty() && next_chunk_ <= chunks.size()) {
    if (chunk_ != nullptr) context_.release(*std::exchange(chunk_, nullptr));
    try {
      if (next_chunk_ < chunks.size()) chunk_ = &resolver_->block(chunks[next_chunk_]);
    } catch (const std::exception&) {
      unreadable_ = std::current_exception();
      diverged_ = true;
      return false;
    }
    unplayed_ =
        ByteReader(chunk_ != nullptr ? Bytes(chunk_->data(), chunk_->size) : history_->events.items());
    ++next_chunk_;
  }
  return !unplayed_.rest().empty();
}

// Returns false if the next event is no fact.
bool Recorder::take_fact() {
  if (diverged_ || !has_unplayed() || ByteReader(unplayed_).get<History::Header>().event != Event::fact)
    return false;
  earlier_facts_.add(ByteReader(unplayed_.take(unplayed_.get<History::Header>().size)).get<Fact>());
  return true;
}

bool Recorder::has_more_than_facts() {
  earlier_facts_.pass_unused();
  while (take_fact()) earlier_facts_.pass_unused();
  return !diverged_ && has_unplayed();
}

std::optional<Bytes> Recorder::next_event(Event expected) {
  if (has_more_than_facts()) {
    const auto header = unplayed_.get<History::Header>();
    if (header.event == expected) return unplayed_.take(header.size);
  }
  diverged_ = true;
  return std::nullopt;
}

Cell& Recorder::made(Cell& fresh) {
  if (!replaying()) {
    if (make_room()) record(Event::made, bytes_of(fresh.address));
    return fresh;
  }
  const std::optional<Bytes> address = next_event(Event::made);
  if (!address) return fresh;
  context_.release(fresh);
  return resolver_->cell(ByteReader(*address).get<Address>());
}

std::uint32_t Recorder::fact(Fact present) {
  if (!replaying()) {
    if (make_room()) record(Event::fact, bytes_of(present));
    return present.answer;
  }
  while (!earlier_facts_.has_unused(present.question) && take_fact()) {
  }
  return earlier_facts_.answer(present);
}

Parcel& Recorder::begin_replay(History& history, Resolver& resolver) {
  history_ = &history;
  resolver_ = &resolver;
  unplayed_ = ByteReader({});
  next_chunk_ = 0;
  saved_effects_ = std::exchange(history.effects, 0);
  saved_buffers_ = std::exchange(history.buffers, 0);
  diverged_ = false;
  earlier_facts_ = {};
  padded_.clear();
  Parcel* const arguments = next_value(nullptr);
  if (unreadable_) std::rethrow_exception(unreadable_);
  if (arguments == nullptr) throw Malformed("a coroutine's history lacks its arguments");
  return *arguments;
}

// Its promises must be held from now on, since only those that are held get claimed.
bool Recorder::take_begun() {
  if (ByteReader(unplayed_).get<History::Header>().event != Event::begun) return false;
  store().begun_bytes = unplayed_.rest().size();
  ByteReader image(unplayed_.take(unplayed_.get<History::Header>().size));
  store().begun = &read_saved(context_, image, *resolver_);
  return true;
}

Parcel* Recorder::next_value(const Cell* promise) {
  if (!has_more_than_facts() || take_begun()) return nullptr;
  const std::optional<Bytes> saved = next_event(Event::value);
  if (!saved) return nullptr;
  ByteReader image(*saved);
  if (promise == nullptr) return &read_saved(context_, image, *resolver_);
  Parcel& value = read_saved_head(context_, image, *resolver_);
  SharedBuffers(context_).bind_aliases(promise->address, value);
  read_saved_bulk(context_, image, *resolver_, value);
  SharedBuffers(context_).list_aliases(promise->address, value);
  return &value;
}

Replayed Recorder::end_replay(bool is_suspended) {
  const bool same =
      !has_more_than_facts() && !diverged_ && is_suspended && history_->effects == saved_effects_;
  if (unreadable_) std::rethrow_exception(unreadable_);
  if (chunk_ != nullptr) context_.release(*std::exchange(chunk_, nullptr));
  if (history_->store != nullptr) set_charge(*history_->store, bytes_in_memory(*history_));
  const bool same_buffers = history_->buffers == saved_buffers_;
  history_ = nullptr;
  resolver_ = nullptr;
  if (earlier_facts_.has_asked_otherwise()) context_.domain().histories.has_other_facts.store(true);
  return !same ? Replayed::different : same_buffers ? Replayed::same : Replayed::other_buffers;
}

}  // namespace troth::runtime
