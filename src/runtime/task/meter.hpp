// Times a worker's segments. From that come the job's work and critical path, what stealing knows of each
// kind of task, and the trace.
//
// Reading the clock costs as much as an empty task, so kinds that are known to be short are only sampled.
#pragma once

#include <vector>

#include "runtime/domain/domain.hpp"
#include "runtime/domain/profile.hpp"

namespace troth::runtime {

class Meter {
 public:
  Meter(Domain& domain, std::uint32_t thread);

  // A task is taken up.
  void begin(const Task& task, bool is_coroutine = false) {
    kind_ = &domain_.kinds[task.spec.kind];
    usual_ = kind_->nanoseconds.load(std::memory_order_relaxed);
    counts_steps_ = is_coroutine && kind_->counted_runs.load(std::memory_order_relaxed) < most_counted_runs;
    timed_ = usual_ - 1 >= short_nanoseconds || counts_steps_ || ++untimed_ % sample_period == 0 || tracing_;
    name_ = task.spec.name;
    kind_number_ = static_cast<std::uint16_t>(task.spec.kind);
    thread_.task.store(&task, std::memory_order_relaxed);
    path_ = spawn_path_ = 0;
    if (timed_) start_clock(task);
  }
  [[nodiscard]] std::uint32_t usual_nanoseconds() const { return usual_; }
  // The running task has read something that ends a chain of this length.
  void depend_on(std::uint64_t path_nanoseconds) { path_ = std::max(path_, path_nanoseconds); }
  // What a task starts with, and what a coroutine has awaited. They are only looked at in a timed segment.
  void note_start(Task& task) {
    if (timed_) note_inputs(task);
  }
  void note_awaited(Parcel& value) {
    if (!timed_) return;
    note_read(value);
    ++awaits_;
    // A segment that began by resuming had waited for this. Whatever it awaits later was already set.
    if (!causes_) causes_ = {0, value.maker};
  }
  // The length of the longest chain of work that leads to this moment of the running task.
  [[nodiscard]] std::uint64_t path() const { return path_ + (timed_ ? elapsed() : usual_); }
  void stamp(Parcel& parcel) const { stamp(parcel, path()); }
  void stamp(Parcel& parcel, std::uint64_t path_nanoseconds) const {
    parcel.maker = name_;
    parcel.maker_kind = kind_number_;
    parcel.path_nanoseconds = path_nanoseconds;
  }
  // A long loop of spawns reads the clock only now and then.
  void stamp_spawn(Parcel& arguments, std::uint32_t ordinal) {
    if (ordinal % 8 == 0 || ordinal < 4 || spawn_path_ == 0) spawn_path_ = path();
    stamp(arguments, spawn_path_);
  }
  // The running segment says nothing of how long its kind takes.
  void discard() {
    timed_ = false;
    usual_ = 0;
  }
  void end() { timed_ ? stop_clock() : thread_.work_nanoseconds.add(usual_); }
  // Writes out what has been traced.
  void flush();

 private:
  static constexpr std::uint32_t short_nanoseconds = 4000;
  static constexpr std::uint32_t sample_period = 61;
  static constexpr std::uint32_t most_counted_runs = 1000;

  [[nodiscard]] std::uint64_t elapsed() const { return (domain_.clock.now() - began_).count(); }
  [[gnu::noinline]] void start_clock(const Task& task);
  [[gnu::noinline]] void stop_clock();
  [[gnu::noinline]] void note_inputs(Task& task);
  [[gnu::noinline]] void note_read(Parcel& parcel);

  Domain& domain_;
  WorkerState& thread_;
  const std::uint32_t thread_number_;
  const bool tracing_;
  KindRecord* kind_ = nullptr;
  std::uint32_t usual_ = 0;  // the kind's mean duration, or 0 if unknown
  std::uint32_t untimed_ = 0;
  std::uint32_t samples_ = 0;
  std::uint32_t awaits_ = 0;  // that have ended since the clock was started
  bool timed_ = false;
  bool counts_steps_ = false;
  std::uint16_t kind_number_ = 0;
  std::uint64_t name_ = 0;
  std::uint64_t path_ = 0;
  std::uint64_t spawn_path_ = 0;
  Instant began_;
  Profile profile_;
  std::uint64_t bytes_read_ = 0;
  std::uint64_t copied_bytes_ = 0;
  std::uint64_t received_bytes_ = 0;

  // For the trace.
  std::optional<std::pair<std::uint64_t, std::uint64_t>> causes_;  // the parent, and the last input's maker
  std::int64_t priority_ = 0;
  std::uint32_t ready_at_ = 0;
  std::uint32_t arrival_ = 0;
  std::vector<launch::TraceRecord> records_;
};

}  // namespace troth::runtime
