#include "runtime/place/arrival.hpp"

#include "runtime/domain/names.hpp"
#include "runtime/place/route.hpp"
#include "runtime/promise/attach.hpp"
#include "runtime/promise/carried.hpp"
#include "runtime/promise/shipping.hpp"

namespace troth::runtime {

ArrivedTask read_task(Dataflow& flow, ByteReader& in, Peer from) {
  Domain& domain = flow.domain();
  Shares shares(in.get<std::uint64_t>());
  const auto epoch = in.get<Epoch>();
  domain.cut.enter(epoch);
  const auto spec = in.get<TaskSpec>();
  if (spec.kind >= task_kinds().size() || spec.depth >= KindRecord::depths)
    throw Malformed("a task is of a kind that this program does not have");
  const auto theft = in.get<Theft>();
  domain.peer_loads.note_sender(from, in.get<Standing>());
  if (spec.shows_priorities()) domain.peer_loads.note_priority();
  Directory directory(flow);
  directory.allow_subscriptions(spec);
  Cell& result = directory.read_handle(in, shares);
  Task& task = flow.new_task(spec, directory.read_parcel(in, shares));
  read_carried(flow, in, *task.arguments, shares);
  task.result = &result;
  if (from != domain.index) {
    const bool is_stolen = (theft.bits & Theft::stolen) != 0;
    flow.profile().note_move(task, is_stolen ? launch::TraceRecord::stolen : launch::TraceRecord::sent);
    for (std::uint32_t input = 0; input < std::min(task.input_count, most_lent_inputs); ++input) {
      if ((theft.bits & Theft::lent(input)) == 0) continue;
      Cell& cell = *task.waiters()[input].cell;
      if (cell.away) attach_proxy(flow, cell, spec.priority, from);
    }
  }
  route(flow, task);
  if (task.start_domain != domain.index) task.node = any_node;
  return {task, epoch};
}

void ArrivedTask::land(Dataflow& flow) const {
  // A restore has sent it after its key's home.
  if (task.spec.duty() == Duty::entry) flow.domain().memos.add(flow, *task.arguments);
  flow.admit(task, epoch);
  flow.transit().landed.at(epoch % 2).add(1);
}

void on_task(Dataflow& flow, Pulls& pulls, Message& message) {
  const ArrivedTask arrived = read_task(flow, message.in, message.from);
  pulls.receive(flow, message, *arrived.task.arguments,
                {.task = &arrived.task, .priority = arrived.task.spec.priority, .epoch = arrived.epoch},
                [arrived](Dataflow& lander) { arrived.land(lander); });
}

}  // namespace troth::runtime
