#include "runtime/task/shipping.hpp"

#include "runtime/promise/publisher.hpp"

namespace troth::runtime {

void send_task(Dataflow& flow, Task& task, Peer to, Epoch epoch) {
  const Domain& domain = flow.domain();
  Outlet& outlet = flow.outlet();
  const std::uint64_t seed = outlet.random();
  ByteWriter& head = outlet.begin_head();
  head.put(seed);
  head.put(epoch);
  head.put(task.spec);
  head.put(domain.peer_loads.standing(domain.index));
  Directory directory(flow);
  Shares shares(seed);
  directory.write_handle(head, *task.result, shares, to);
  directory.write_parcel(head, *task.arguments, shares, to);
  flow.transit().sent.at(epoch % 2).add(1);
  send_image(flow, to, Topic::task, head.bytes(), task.arguments, outlet.paced(task.spec.priority));
  Publisher(flow).catch_up();
  flow.free_task(task);
}

void on_task(Dataflow& flow, Pulls& pulls, Message& message) {
  Domain& domain = flow.domain();
  Shares shares(message.in.get<std::uint64_t>());
  const auto epoch = message.in.get<Epoch>();
  domain.cut.enter(epoch);
  const auto spec = message.in.get<TaskSpec>();
  if (spec.kind >= task_kinds().size() || spec.depth >= KindRecord::depths)
    throw Malformed("a task is of a kind that this program does not have");
  domain.peer_loads.note_sender(message.from, message.in.get<Standing>());
  if (spec.has_given_priority()) domain.peer_loads.note_priority();
  Directory directory(flow);
  Cell& result = directory.read_handle(message.in, shares);
  Task& task = flow.new_task(spec, directory.read_parcel(message.in, shares));
  task.result = &result;
  flow.route(task);
  if (task.start_domain != domain.index) task.node = any_node;
  pulls.receive(flow, message, *task.arguments, spec.priority, [&task, epoch](Dataflow& lander) {
    lander.admit(task, epoch);
    lander.transit().landed.at(epoch % 2).add(1);
  });
}

}  // namespace troth::runtime
