// What parallel loops ask of the runtime.
#include "troth/detail/halving.hpp"

#include "runtime/task/worker.hpp"

namespace troth::detail {
namespace {

// The four tasks that a part takes are then a few hundredths of its time.
constexpr std::uint64_t merged_picoseconds = 50'000'000;
constexpr std::int64_t late_nanoseconds = 200'000;

runtime::Worker& loop_worker() { return *runtime::Worker::current(); }

std::int64_t loop_time() { return loop_worker().domain().clock.now().time_since_epoch().count(); }

}  // namespace

LoopPlan plan_loop() {
  const runtime::WithoutTraps without_traps;
  const runtime::TaskSpec& spec = loop_worker().running()->spec;
  runtime::KindRecord::Loops& seen = loop_worker().domain().kinds[spec.kind].loops;
  if (const std::uint64_t indices = seen.indices.exchange(0); indices != 0) {
    const std::uint64_t nanoseconds = seen.nanoseconds.exchange(0);
    seen.most_merged.store(nanoseconds != 0 ? merged_picoseconds / (1000 * nanoseconds / indices + 1) : 0);
  }
  return {spec.name, spec.kind, spec.site.file, spec.site.line,
          loop_worker().observe({runtime::Fact::merged_indices, seen.most_merged.load()})};
}

SourceLine line_of(const LoopPlan& loop) { return runtime::line_of({loop.file, loop.line}); }

void rethrow_for(const LoopPlan& loop) {
  throw runtime::BlamedError{{.name = loop.name, .site = {loop.file, loop.line}, .kind = loop.kind}};
}

LoopClock::LoopClock() : began_(loop_time()) {}

bool LoopClock::is_late() const {
  const bool is_late = loop_time() - began_ > late_nanoseconds;
  return loop_worker().observe({runtime::Fact::is_late, is_late ? 1U : 0U}) != 0;
}

void LoopClock::report(const LoopPlan& loop, std::int64_t indices) const {
  runtime::KindRecord::Loops& seen = loop_worker().domain().kinds[loop.kind].loops;
  seen.nanoseconds.fetch_add(loop_time() - began_, runtime::relaxed);
  seen.indices.fetch_add(indices, runtime::relaxed);
}

}  // namespace troth::detail
