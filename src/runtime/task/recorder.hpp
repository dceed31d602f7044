// Writes the history of the coroutine that a worker is running, or plays a saved one back to it.
#pragma once

#include "runtime/promise/image.hpp"

namespace troth::runtime {

// Appends a history's events with every held value written out.
void write_history(ByteWriter& out, const History& history);

class Recorder {
 public:
  explicit Recorder(ThreadContext& context) : context_(context) {}

  [[nodiscard]] bool active() const { return history_ != nullptr; }
  [[nodiscard]] bool replaying() const { return resolve_ != nullptr; }

  // Starts a history with the task's arguments and inputs.
  void begin(Task& task);
  // Goes on with a history, from an await that gave `value`.
  void resume(History& history, Parcel& value);
  void stop() { history_ = nullptr; }
  void discard(History& history);

  void effect(const Address& address);
  void effect(std::uint32_t kind, Parcel& parcel);
  // In a replay these two return what the first run saw, and made() takes `fresh`.
  Cell& made(Cell& fresh);
  std::uint32_t number(std::uint32_t fact);

  // Makes a task, with its arguments, from a saved history. Give it to begin_replay() next.
  static Parcel& read_arguments(ThreadContext& context, Bytes events, const Resolver& resolve);
  // Fills in the task's inputs, each with a reference.
  void begin_replay(Task& task, const Resolver& resolve);
  // The next awaited value, with a reference; or null where the history ends.
  Parcel* next_value();
  // Returns true if the replay used the whole history and had the same effects.
  bool end_replay();

 private:
  std::byte* begin_event(History::Event event, std::size_t bytes);
  void record(History::Event event, Bytes payload);
  void record_value(Parcel& value);
  bool make_room(std::size_t bytes);
  void free_events(History& history);
  std::optional<Bytes> next_event(History::Event expected);

  ThreadContext& context_;
  History* history_ = nullptr;
  ByteWriter scratch_;

  const Resolver* resolve_ = nullptr;
  ByteReader unplayed_{{}};
  std::uint64_t saved_effects_ = 0;
  bool diverged_ = false;
};

}  // namespace troth::runtime
