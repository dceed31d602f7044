#include "runtime/task/recorder.hpp"

#include <xxhash.h>

#include <bit>

#include "runtime/promise/names.hpp"

namespace troth::runtime {
namespace {

using Event = History::Event;

// Larger values are held rather than copied.
constexpr std::size_t copied_value_bytes = 512;
// Histories take from the domain's reservation in steps of this, so short ones never touch the shared count.
constexpr std::size_t charge_bytes = std::size_t{64} << 10;
constexpr std::size_t longest_history_bytes = std::size_t{64} << 20;
constexpr std::size_t share_of_budget = 16;

template <class T>
Bytes bytes_of(const T& record) {
  return std::as_bytes(std::span(&record, 1));
}

template <class Visit>
void visit_events(const History& history, const Visit& visit) {
  for (ByteReader in(history.events.items()); !in.rest().empty();) {
    const auto header = in.get<History::Header>();
    visit(header.event, in.take(header.size));
  }
}

Parcel& held_parcel(Bytes payload) { return *ByteReader(payload).get<Parcel*>(); }

void write_value(ByteWriter& out, Parcel& value) {
  out.clear();
  write_saved_head(out, value);
  append_bulk(out, value);
}

}  // namespace

void write_history(ByteWriter& out, const History& history) {
  ByteWriter image;
  visit_events(history, [&](Event event, Bytes payload) {
    if (event == Event::held) {
      write_value(image, held_parcel(payload));
      event = Event::value;
      payload = image.bytes();
    }
    out.put(History::Header{event, static_cast<std::uint32_t>(payload.size())});
    out.append(payload);
  });
}

void Recorder::begin(Task& task) {
  history_ = &task.coroutine->history;
  record_value(*task.arguments);
  for (Parcel* const input : task.inputs()) record_value(*input);
}

void Recorder::resume(History& history, Parcel& value) {
  history_ = history.dropped ? nullptr : &history;
  record_value(value);
}

void Recorder::free_events(History& history) {
  if (history.held_bytes != 0) {
    visit_events(history, [&](Event event, Bytes payload) {
      if (event == Event::held) context_.release(held_parcel(payload));
    });
  }
  if (history.charged_bytes != 0) {
    context_.domain().cut.history_bytes.fetch_sub(static_cast<std::int64_t>(history.charged_bytes));
  }
  history.events.free(context_);
  history.held_bytes = history.charged_bytes = 0;
  history_ = nullptr;
}

void Recorder::discard(History& history) {
  if (history.dropped) context_.domain().cut.unsavable.fetch_sub(1);
  free_events(history);
}

// Returns false if the history has been dropped, now or before.
bool Recorder::make_room(std::size_t bytes) {
  if (history_ == nullptr) return false;
  History& history = *history_;
  const std::size_t size = history.events.size() + history.held_bytes + bytes;
  if (size < history.charged_bytes + charge_bytes) return true;
  Domain& domain = context_.domain();
  const auto more = static_cast<std::int64_t>(size - std::exchange(history.charged_bytes, size));
  const auto in_domain = static_cast<std::size_t>(domain.cut.history_bytes.fetch_add(more) + more);
  if (size <= longest_history_bytes && in_domain <= domain.budget.limit() / share_of_budget) return true;
  free_events(history);
  history.dropped = true;
  domain.cut.unsavable.fetch_add(1);
  return false;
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
  if (!make_room(value.total_bytes + value.handle_count * sizeof(Address))) return;
  if (value.handle_count == 0 && value.total_bytes > copied_value_bytes) {
    history_->held_bytes += value.total_bytes;
    const auto pointer = reinterpret_cast<std::uintptr_t>(ThreadContext::retain(value));
    return record(Event::held, bytes_of(pointer));
  }
  if (value.handle_count + value.buffer_count == 0) {
    static_assert(copied_value_bytes <= inline_body_bytes, "its shape is then all of its image");
    return store_shape(begin_event(Event::value, shape_bytes(value)), value);
  }
  write_value(scratch_, value);
  record(Event::value, scratch_.bytes());
}

void Recorder::effect(const Address& address) {
  const auto words = std::bit_cast<std::array<std::uint64_t, 2>>(address);
  history_->effects = child_name(child_name(history_->effects ^ words[0], 0) ^ words[1], 0);
}

void Recorder::effect(std::uint32_t kind, Parcel& parcel) {
  std::uint64_t& hash = history_->effects;
  hash = XXH3_64bits_withSeed(parcel.body, parcel.body_bytes, hash + kind);
  for (const Slice& slice : parcel.buffers()) hash = XXH3_64bits_withSeed(slice.data, slice.size, hash);
  for (const Handle& handle : parcel.handles())
    effect(handle.cell != nullptr ? handle.cell->address : Address{});
}

std::optional<Bytes> Recorder::next_event(Event expected) {
  if (!diverged_ && !unplayed_.rest().empty()) {
    const auto header = unplayed_.get<History::Header>();
    if (header.event == expected) return unplayed_.take(header.size);
  }
  diverged_ = true;
  return std::nullopt;
}

Cell& Recorder::made(Cell& fresh) {
  if (!replaying()) {
    if (make_room(sizeof(Address))) record(Event::made, bytes_of(fresh.address));
    return fresh;
  }
  const std::optional<Bytes> address = next_event(Event::made);
  if (!address) return fresh;
  context_.release(fresh);
  return (*resolve_)(ByteReader(*address).get<Address>());
}

std::uint32_t Recorder::number(std::uint32_t fact) {
  if (!replaying()) {
    if (make_room(sizeof fact)) record(Event::number, bytes_of(fact));
    return fact;
  }
  const std::optional<Bytes> saved = next_event(Event::number);
  return saved ? ByteReader(*saved).get<std::uint32_t>() : fact;
}

Parcel& Recorder::read_arguments(ThreadContext& context, Bytes events, const Resolver& resolve) {
  ByteReader in(events);
  ByteReader image(in.take(in.get<History::Header>().size));
  return read_saved(context, image, nullptr, resolve);
}

void Recorder::begin_replay(Task& task, const Resolver& resolve) {
  history_ = &task.coroutine->history;
  resolve_ = &resolve;
  unplayed_ = ByteReader(history_->events.items());
  saved_effects_ = std::exchange(history_->effects, 0);
  diverged_ = false;
  next_event(Event::value);
  for (Parcel*& input : task.inputs()) {
    input = next_value();
    if (input == nullptr) throw Malformed("a coroutine's history lacks its inputs");
  }
}

Parcel* Recorder::next_value() {
  if (unplayed_.rest().empty()) return nullptr;
  const std::optional<Bytes> saved = next_event(Event::value);
  if (!saved) return nullptr;
  ByteReader image(*saved);
  return &read_saved(context_, image, nullptr, *resolve_);
}

bool Recorder::end_replay() {
  const bool same = !diverged_ && unplayed_.rest().empty() && history_->effects == saved_effects_;
  history_ = nullptr;
  resolve_ = nullptr;
  return same;
}

}  // namespace troth::runtime
