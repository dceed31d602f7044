#include "runtime/task/meter.hpp"

#include <algorithm>

namespace troth::runtime {
namespace {

constexpr std::size_t flush_records = 2048;
// A job may crash or be cancelled at any moment, so a trace is never further behind than this much work.
constexpr std::int64_t flush_nanoseconds = 1'000'000;
// Shorter tasks are mostly bookkeeping, of which machines get very different shares.
constexpr std::uint64_t long_nanoseconds = 30'000;

}  // namespace

Meter::Meter(Domain& domain, std::uint32_t thread)
    : domain_(domain),
      thread_(domain.scheduler.threads()[thread]),
      thread_number_(thread),
      tracing_(static_cast<bool>(domain.attempt.write_trace)),
      profile_(domain, thread) {}

void Meter::start_clock(const Task& task) {
  priority_ = task.spec.priority;
  ready_at_ = task.ready_at;
  causes_.reset();
  bytes_read_ = copied_bytes_ = received_bytes_ = arrival_ = 0;
  if (usual_ == 0 || usual_ >= flush_nanoseconds) flush();
  began_ = domain_.clock.now();
}

void Meter::note_read(Parcel& parcel) {
  bytes_read_ += parcel.total_bytes;
  received_bytes_ += Profile::take_if_unread_copy(parcel);
}

void Meter::note_inputs(Task& task) {
  // Of the inputs that were set already, the one at the end of the longest chain came last, or nearly.
  const Parcel* latest = nullptr;
  note_read(*task.arguments);
  copied_bytes_ = task.arguments->body_bytes;
  arrival_ = Profile::arrival_of(task);
  profile_.add(kind_number_, Profile::received_argument_bytes, received_bytes_);
  for (Parcel* const input : task.inputs()) {
    note_read(*input);
    if (latest == nullptr || input->path_nanoseconds > latest->path_nanoseconds) latest = input;
  }
  // Once a task is ready, `missing` is the position, from 1, of the input that it had to wait for last.
  const std::uint32_t waited = task.missing.load(std::memory_order_relaxed);
  if (waited != 0 && waited <= task.inputs().size()) latest = task.inputs()[waited - 1];
  causes_ = {task.arguments->maker, latest != nullptr ? latest->maker : 0};
}

void Meter::stop_clock() {
  const std::uint64_t took = elapsed();
  thread_.work_nanoseconds.add(static_cast<std::int64_t>(took));
  const std::uint64_t unsampled =
      usual_ - 1 < short_nanoseconds && !tracing_ && !counts_steps_ ? sample_period - 1 : 0;
  profile_.add(kind_number_, Profile::nanoseconds, took + unsampled * usual_);
  profile_.add(kind_number_, Profile::segments, 1 + unsampled);
  profile_.add(kind_number_, Profile::bytes_read, (1 + unsampled) * bytes_read_);
  profile_.add(kind_number_, Profile::copied_bytes, (1 + unsampled) * copied_bytes_);
  profile_.add(kind_number_, Profile::received_bytes, received_bytes_);
  thread_.path_nanoseconds.set(std::max<std::int64_t>(thread_.path_nanoseconds.get(), path_ + took));
  if (took >= long_nanoseconds) {
    thread_.long_tasks.add(1);
    thread_.long_task_nanoseconds.add(static_cast<std::int64_t>(took));
  }
  if (const std::uint32_t awaits = std::exchange(awaits_, 0); counts_steps_) {
    kind_->counted_runs.fetch_add(1, std::memory_order_relaxed);
    kind_->steps_nanoseconds.fetch_add(awaits != 0 ? took : 0, std::memory_order_relaxed);
    kind_->steps.fetch_add(awaits, std::memory_order_relaxed);
  }
  // All workers read the record, so it is written only now and then. One slow sample may be a lost core.
  const bool turned_long = usual_ < short_nanoseconds && took >= short_nanoseconds;
  if (usual_ == 0 || turned_long || ++samples_ % (usual_ < short_nanoseconds ? 32 : 8) == 0) {
    const std::uint64_t usual = usual_;
    const std::uint64_t mean =
        usual == 0 ? std::max<std::uint64_t>(took, 1) : (3 * usual + std::min(took, 8 * usual)) / 4;
    if (mean > usual + usual / 8 || mean < usual - usual / 8) {
      kind_->nanoseconds.store(static_cast<std::uint32_t>(std::clamp<std::uint64_t>(mean, 1, UINT32_MAX)),
                               std::memory_order_relaxed);
    }
  }
  // With no cause, the segment only found that an input had yet to be fetched.
  if (!tracing_ || !causes_) return;

  const std::int64_t start = began_.time_since_epoch().count();
  const auto queued = static_cast<std::int32_t>(static_cast<std::uint32_t>(start / 1000) - ready_at_);
  records_.push_back(
      {.task = name_,
       .parent = causes_->first,
       .after = causes_->second,
       .priority = priority_,
       .start = start,
       .duration = static_cast<std::int64_t>(took),
       .queued_us = ready_at_ != 0 ? static_cast<std::uint32_t>(std::max(0, queued)) : 0,
       .kind = kind_number_,
       .seat = static_cast<std::uint16_t>(thread_number_),
       .arrival = arrival_,
       .received_bytes = static_cast<std::uint32_t>(std::min<std::uint64_t>(received_bytes_, UINT32_MAX))});
  const std::int64_t behind = start + records_.back().duration - records_.front().start;
  if (records_.size() >= flush_records || behind >= flush_nanoseconds) flush();
}

void Meter::flush() {
  if (!records_.empty()) domain_.attempt.write_trace(domain_.index, records_);
  records_.clear();
}

}  // namespace troth::runtime
