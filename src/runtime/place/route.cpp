#include "runtime/place/route.hpp"

namespace troth::runtime {
namespace {

// A recursion that hops between domains unfolds breadth first, and so needs memory for most of its tasks.
bool stays_to_save_memory(const Domain& domain, const TaskSpec& spec) {
  return domain.budget.is_swamped() && (spec.flags & TaskSpec::pinned) == 0 &&
         domain.kinds[spec.kind].spawns.load(std::memory_order_relaxed);
}

}  // namespace

void route(const Dataflow& flow, Task& task) {
  Domain& domain = flow.domain();
  Location start{domain.index, any_node};
  if (domain.alone() && domain.scheduler.is_one_node()) {
    start.node = 0;
  } else if (is_for_root_domain(domain, task.spec)) {
    start.domain = 0;
  } else if ((task.spec.flags & TaskSpec::routed) != 0 && stays_to_save_memory(domain, task.spec)) {
    // Its children would inherit these.
    task.spec.place = anywhere();
    task.spec.flags &= ~(TaskSpec::routed | TaskSpec::group);
  } else if ((task.spec.flags & TaskSpec::routed) != 0) {
    start = domain.locate(task.spec.team, task.spec.place);
    // These name a machine. Within it, the core that makes a task ready has more of its inputs in cache.
    const bool any_will_do = task.spec.place.by >= place::rule::machine;
    if (any_will_do && (task.spec.flags & TaskSpec::pinned) == 0) start.node = any_node;
  } else if ((task.spec.flags & TaskSpec::pinned) != 0) {
    // One that has been restored has its node already.
    start.node = task.node != any_node ? task.node % domain.attempt.topology.shape(domain.index).nodes
                                       : domain.scheduler.node_of(flow.thread_number());
  }
  task.start_domain = static_cast<std::uint16_t>(start.domain);
  task.node = start.node;
}

}  // namespace troth::runtime
