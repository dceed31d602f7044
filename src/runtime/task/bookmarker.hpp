// Keeps a worker's bookmark, and has a restored segment repeat what it did before; see domain/bookmark.hpp.
//
// Every segment can be saved until its first effect. From there on its effects must be *logged*, which takes
// hashing them, so a plain task's are only if that costs little beside its usual time. The bookmark is
// *spoiled* by an effect that is not logged, and when the task needs memory that only the bookmark holds.
#pragma once

#include "runtime/promise/dataflow.hpp"
#include "runtime/task/recorder.hpp"

namespace troth::runtime {

class Bookmarker {
 public:
  // `epoch` is the worker's, which moves on if a cut has passed its segment.
  Bookmarker(Dataflow& flow, Recorder& recorder, Epoch& epoch, bool runs_tasks);
  ~Bookmarker();
  Bookmarker(const Bookmarker&) = delete;
  Bookmarker& operator=(const Bookmarker&) = delete;

  // These two also start the recorder, if the segment needs it.
  void begin(Task& task, std::uint32_t usual_nanoseconds);
  void resume(Task& task, Parcel& value);
  // The program's code has returned.
  void end(std::uint32_t kind) {
    if (std::exchange(is_savable_, false)) take_back();
    if (!is_simple_ || mark_.was_missed.load(relaxed)) tidy_up(kind);
  }

  // While it is held, no cut passes. Returns false, and does nothing, if it is not savable.
  bool hold() {
    if (is_savable_) take_back();
    return is_savable_;
  }
  void let_go() {
    if (is_savable_) mark_.lock.unlock();
  }
  // For an effect. Returns true, having spoiled the bookmark, if there is nothing else to do for it.
  bool is_simply_spoiled() {
    if (!is_simple_) return false;
    step();
    if (std::exchange(is_savable_, false)) take_back();
    return true;
  }
  // These two require that it is held. The first says whether to log an effect that passes on so much.
  bool logs_effect(std::size_t bytes) { return logs_ && affords_effect(bytes); }
  // The caller then empties the spare inputs.
  void spoil();
  // Whether the task, which is about to allocate or send this much, may need what the bookmark holds.
  [[nodiscard]] bool is_in_the_way(std::size_t bytes) const;
  // Whether the task should copy a buffer that it could overwrite, were it not for the bookmark.
  bool affords_copy(std::size_t bytes);
  // Those whose buffers only the bookmark needs.
  void add_spare_input(std::size_t index) {
    is_simple_ = false;
    spare_inputs_.push_back(index);
  }
  [[nodiscard]] std::span<const std::size_t> spare_inputs() const { return spare_inputs_; }
  [[nodiscard]] bool is_savable() const { return is_savable_; }
  // A coroutine's history cannot spill until its bookmark has been spoiled.
  [[nodiscard]] bool is_overdue() const { return !logs_ && mark_.is_resumed; }

  // A segment whose bookmark is savable must hold it for the next four.
  [[nodiscard]] bool repeats() const { return repeats_; }
  // The promise that the first run made next, with a reference. Requires: repeats().
  Cell& next_made();
  void note_made(const Cell& cell);
  std::uint32_t fact(Fact present);
  void end_effect() {
    step();
    if (logs_ || repeats_) count_effect();
  }

  // For a plain task whose recorder is active: whether to hash this many more bytes, or to clear them.
  bool hashes(std::size_t bytes);
  bool clears(std::size_t bytes);

 private:
  void take_back() {
    mark_.lock.lock();
    epoch_ = flow_.thread().epoch.load(relaxed);
  }
  void step() { mark_.steps.store(mark_.steps.load(relaxed) + 1, relaxed); }
  void open(Task& task, bool is_resumed);
  [[gnu::noinline]] void tidy_up(std::uint32_t kind);
  [[gnu::noinline]] void prepare(Task& task, std::uint32_t usual_nanoseconds);
  void copy_tables(std::span<const Handle> handles, std::span<const Slice> buffers);
  void copy_origins();
  void begin_log(Task& task, std::size_t allowance);
  void end_log();
  void stop_logging();
  void release_all();
  [[gnu::noinline]] void begin_repeating(Parcel& begun);
  bool affords(std::size_t bytes);
  bool affords_effect(std::size_t bytes);
  void count_effect();
  [[noreturn, gnu::noinline]] void diverge() const;

  Dataflow& flow_;
  Recorder& recorder_;
  Epoch& epoch_;
  Bookmark& mark_;
  const bool runs_tasks_;
  bool is_simple_ = true;  // it has no log, and holds nothing
  bool is_savable_ = false;
  bool has_log_ = false;
  bool logs_ = false;
  bool repeats_ = false;
  Cell* awaited_ = nullptr;  // with a reference, since the saved coroutine would await it again
  std::vector<std::size_t> spare_inputs_;

  Bookmark::Deeds so_far_;
  History hashes_;              // a plain task's, which has no events
  std::uint32_t began_at_ = 0;  // Domain::microseconds
  std::size_t allowance_ = 0;   // of bytes to hash, at that time
  std::size_t hashed_bytes_ = 0;
  std::size_t cleared_bytes_ = 0;
  std::vector<Cell*> made_before_;
  EarlierFacts earlier_facts_;
};

}  // namespace troth::runtime
