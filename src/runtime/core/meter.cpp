#include "runtime/core/meter.hpp"

#include <fmt/compile.h>

#include "runtime/core/names.hpp"

namespace troth::runtime {
namespace {

constexpr std::size_t flush_bytes = std::size_t{256} << 10;

}  // namespace

Meter::Meter(Domain& domain, std::uint32_t seat)
    : domain_(domain),
      seat_(domain.scheduler.seats()[seat]),
      seat_number_(seat),
      tracing_(static_cast<bool>(domain.attempt.write_trace)) {}

void Meter::start_clock(const Task& task) {
  priority_ = task.spec.priority;
  ready_at_ = task.ready_at;
  causes_ = {};
  began_ = domain_.clock.now();
}

void Meter::stop_clock() {
  const std::uint64_t took = elapsed();
  seat_.work_nanoseconds.add(static_cast<std::int64_t>(took));
  // All workers read the record, so it is written only now and then. One slow sample may be a lost core.
  if (usual_ < short_nanoseconds || ++untimed_ % 8 == 0) {
    const std::uint64_t usual = usual_;
    const std::uint64_t mean = usual == 0 ? took : (3 * usual + std::min(took, 8 * usual)) / 4;
    if (mean > usual + usual / 8 || mean < usual - usual / 8) {
      kind_->nanoseconds.store(static_cast<std::uint32_t>(std::clamp<std::uint64_t>(mean, 1, UINT32_MAX)),
                               std::memory_order_relaxed);
    }
  }
  if (!tracing_) return;

  std::string_view function = task_kinds()[kind_ - domain_.kinds.data()].name;
  function = function.substr(0, function.find_first_of("\"\\"));
  const std::int64_t start = began_.time_since_epoch().count();
  const std::int64_t wall = start + domain_.attempt.wall_clock_lead.count();
  const auto queued = static_cast<std::int32_t>(static_cast<std::uint32_t>(start / 1000) - ready_at_);
  fmt::format_to(
      std::back_inserter(lines_),
      FMT_COMPILE(R"({{"ph":"X","name":"{}","ts":{}.{:03},"dur":{}.{:03},"pid":{},"tid":{},"args":{{)"
                  R"("task":"{:x}","parent":"{:x}","after":"{:x}","queued_us":{},"priority":{}}}}})"
                  "\n"),
      function, wall / 1000, wall % 1000, took / 1000, took % 1000,
      domain_.attempt.topology.node_number({domain_.index, domain_.scheduler.node_of(seat_number_)}),
      seat_number_, name_, causes_[0], causes_[1], ready_at_ != 0 ? std::max(0, queued) : 0, priority_);
  if (lines_.size() >= flush_bytes) flush();
}

void Meter::flush() {
  if (!lines_.empty()) domain_.attempt.write_trace(lines_);
  lines_.clear();
}

}  // namespace troth::runtime
