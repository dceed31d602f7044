#include "runtime/task/meter.hpp"

#include <algorithm>

namespace troth::runtime {
namespace {

constexpr std::size_t flush_records = 2048;

}  // namespace

Meter::Meter(Domain& domain, std::uint32_t thread)
    : domain_(domain),
      thread_(domain.scheduler.threads()[thread]),
      thread_number_(thread),
      tracing_(static_cast<bool>(domain.attempt.write_trace)) {}

void Meter::start_clock(const Task& task) {
  priority_ = task.spec.priority;
  ready_at_ = task.ready_at;
  causes_ = {};
  began_ = domain_.clock.now();
}

void Meter::stop_clock() {
  const std::uint64_t took = elapsed();
  thread_.work_nanoseconds.add(static_cast<std::int64_t>(took));
  // All workers read the record, so it is written only now and then. One slow sample may be a lost core.
  const bool turned_long = usual_ < short_nanoseconds && took >= short_nanoseconds;
  if (usual_ == 0 || turned_long || ++samples_ % (usual_ < short_nanoseconds ? 32 : 8) == 0) {
    const std::uint64_t usual = usual_;
    const std::uint64_t mean = usual == 0 ? took : (3 * usual + std::min(took, 8 * usual)) / 4;
    if (mean > usual + usual / 8 || mean < usual - usual / 8) {
      kind_->nanoseconds.store(static_cast<std::uint32_t>(std::clamp<std::uint64_t>(mean, 1, UINT32_MAX)),
                               std::memory_order_relaxed);
    }
  }
  if (!tracing_) return;

  const std::int64_t start = began_.time_since_epoch().count();
  const auto queued = static_cast<std::int32_t>(static_cast<std::uint32_t>(start / 1000) - ready_at_);
  records_.push_back({.task = name_,
                      .parent = causes_[0],
                      .after = causes_[1],
                      .priority = priority_,
                      .start = start,
                      .duration = static_cast<std::int64_t>(took),
                      .queued_us = ready_at_ != 0 ? static_cast<std::uint32_t>(std::max(0, queued)) : 0,
                      .kind = kind_number_,
                      .seat = static_cast<std::uint16_t>(thread_number_)});
  if (records_.size() >= flush_records) flush();
}

void Meter::flush() {
  if (!records_.empty()) domain_.attempt.write_trace(domain_.index, records_);
  records_.clear();
}

}  // namespace troth::runtime
