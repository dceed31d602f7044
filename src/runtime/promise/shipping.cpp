#include "runtime/promise/shipping.hpp"

#include "runtime/domain/names.hpp"
#include "runtime/promise/carried.hpp"
#include "runtime/promise/publisher.hpp"

namespace troth::runtime {
namespace {

// A spawner usually hands its children's futures on. But a long loop of tasks that wait for nothing is mostly
// followed by a gather.
bool is_likely_gathered(Task& task) {
  constexpr std::uint32_t long_loop = 256;
  const auto gives_small =
      task.spec.ordinal >= long_loop ? task_kinds()[task.spec.kind].gives_small : nullptr;
  return gives_small != nullptr && gives_small() &&
         std::ranges::all_of(task.waiters(), [](const Waiter& input) { return input.cell->is_set(); });
}

Theft theft_of(const Domain& domain, Task& task) {
  Theft theft{Theft::stolen};
  for (std::uint32_t input = 0; input < std::min(task.input_count, most_lent_inputs); ++input)
    theft.bits |= Relays::is_lent(domain, *task.waiters()[input].cell) ? Theft::lent(input) : 0;
  return theft;
}

}  // namespace

void write_task(Dataflow& flow, ByteWriter& head, Task& task, Peer to, Epoch epoch, bool is_sure,
                bool is_stolen) {
  const Domain& domain = flow.domain();
  const std::uint64_t seed = flow.outlet().random();
  head.put(seed);
  head.put(epoch);
  head.put(task.spec);
  head.put(is_stolen ? theft_of(domain, task) : Theft{});
  head.put(domain.peer_loads.standing(domain.index));
  Directory directory(flow);
  Shares shares(seed);
  if (is_sure) directory.allow_subscriptions(task.spec);
  directory.write_handle(head, {task.result, Role::promise, is_likely_gathered(task)}, shares, to);
  write_carrying(directory, head, *task.arguments, SharedBuffers(flow).give_names(*task.arguments, false),
                 shares, to, epoch);
  flow.transit().sent.at(epoch % 2).add(1);
}

void send_task(Dataflow& flow, Task& task, Peer to, Epoch epoch, bool is_stolen) {
  Outlet& outlet = flow.outlet();
  ByteWriter& head = outlet.begin_head();
  write_task(flow, head, task, to, epoch, true, is_stolen);
  send_image(flow, to, Topic::task, head.bytes(), task.arguments, outlet.paced(task.spec.priority));
  Publisher(flow).catch_up();
  flow.free_task(task);
}

}  // namespace troth::runtime
