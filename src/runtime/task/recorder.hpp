// Writes the history of the coroutine that a worker is running, or plays a saved one back to it.
#pragma once

#include "runtime/store/spill.hpp"

namespace troth::runtime {

enum class Replayed : std::uint8_t {
  same,
  other_buffers,  // only what may never be read differs: buffers, `as_bytes` types, labels and lines
  different,
};

class Recorder {
 public:
  explicit Recorder(ThreadContext& context) : context_(context) {}

  [[nodiscard]] bool active() const { return history_ != nullptr; }
  [[nodiscard]] bool replaying() const { return resolver_ != nullptr; }

  // Starts a history with the task's arguments and inputs.
  void begin(Task& task);
  // Goes on with a history, from an await that gave `value`.
  void resume(History& history, Parcel& value);
  // For a plain task: only the two hashes are kept.
  void hash_into(History& hashes) {
    history_ = &hashes;
    keeps_events_ = false;
  }
  // In between, the history only grows.
  void put_off_spills() { may_spill_ = false; }
  void allow_spills();
  void stop() {
    history_ = nullptr;
    keeps_events_ = may_spill_ = true;
    padded_.clear();
  }
  void discard(History& history);

  void note_taken(std::size_t bytes) {
    if (active() && !replaying()) history_->taken_bytes += bytes;
  }
  void effect(const Address& address);
  // Readers see these two in errors.
  void effect(Site site, std::string_view label = {});
  // Their order does not matter, since all fail as the segment ends.
  void note_abandoned(std::span<Cell* const> promises);
  // For each part in turn that may have padding, before the effect of its parcel.
  void note_padded(Parcel& parcel, Bytes part, std::uint64_t digest);
  void effect(std::uint32_t kind, Parcel& parcel);
  // In a replay these two return what the first run saw, and made() takes `fresh`.
  Cell& made(Cell& fresh);
  std::uint32_t fact(Fact present);

  // Starts to play a restored history, and returns the task's arguments. Its inputs are the first values.
  Parcel& begin_replay(History& history, Resolver& resolver);
  // The next value, with a reference; or null where the history ends. `promise` is null for the arguments.
  Parcel* next_value(const Cell* promise);
  void make_room_to_replay(std::size_t bytes) { resolver_->make_room(bytes); }
  void uncache(Block& block) { resolver_->uncache(block); }
  // Says whether the replay used the whole history and had the same effects.
  Replayed end_replay(bool is_suspended);

 private:
  void forget_padded(const Parcel& parcel);
  std::byte* begin_event(History::Event event, std::size_t bytes);
  void record(History::Event event, Bytes payload);
  void record_value(Parcel& value);
  History::Store& store();
  bool make_room();
  [[gnu::noinline]] void charge_or_spill();
  void spill();
  void drop();
  void note_missing(History& history, std::uint64_t bytes);
  void set_charge(History::Store& store, std::size_t bytes);
  void free_events(History& history);
  bool has_unplayed();
  bool take_fact();
  bool has_more_than_facts();
  bool take_begun();
  std::optional<Bytes> next_event(History::Event expected);

  ThreadContext& context_;
  History* history_ = nullptr;
  bool keeps_events_ = true;
  bool may_spill_ = true;
  ByteWriter scratch_;
  std::vector<std::pair<const Parcel*, Bytes>> padded_;

  Resolver* resolver_ = nullptr;
  ByteReader unplayed_{{}};
  std::size_t next_chunk_ = 0;  // the events in memory count as the last
  Block* chunk_ = nullptr;      // that is being played
  std::uint64_t saved_effects_ = 0;
  std::uint64_t saved_buffers_ = 0;
  EarlierFacts earlier_facts_;
  bool diverged_ = false;
  std::exception_ptr unreadable_;  // kept from the coroutine, which could catch it
};

}  // namespace troth::runtime
