#include "runtime/promise/subscriptions.hpp"

#include "base/plant.hpp"
#include "runtime/promise/attach.hpp"
#include "runtime/promise/look_ahead.hpp"
#include "runtime/promise/publisher.hpp"

namespace troth::runtime {
namespace {

// Returns true for the first of a subscription's two ends. The caller's reference outlasts the hold.
bool meet(Link& link) {
  link.is_half_met = !link.is_half_met;
  cell_of(link).references.fetch_add(link.is_half_met ? 1 : -1, std::memory_order_acq_rel);
  return link.is_half_met || planted<"subscription-forgotten">;
}

}  // namespace

void subscribe_at_proxy(Link& link, std::int64_t priority) {
  if (!meet(link)) return;
  // Another handle may have come first, and have asked already.
  Cell& proxy = cell_of(link);
  const std::lock_guard hold(proxy.lock);
  link.is_subscribed = proxy.value == nullptr && !proxy.wanted.exchange(true);
  if (link.is_subscribed) link.priority = priority;
}

void send_to_subscriber(ThreadContext& context, Cell& cell, const Export& image) {
  const WireHandle handle{cell.address, cell.locator};
  const bool goes = is_tiny(*cell.value) && cell.value->handle_count == 0;
  rma::Chain chain;
  chain.deliver({tag_of(Topic::subscribed_value)},
                std::array{Bytes(std::as_bytes(std::span(&handle, 1))), goes ? image.head() : Bytes()});
  Outlet& outlet = context.outlet();
  outlet.post(static_cast<Peer>(cell.link.subscriber - 1), chain, outlet.paced(cell.link.priority));
}

void on_subscribed_value(Dataflow& flow, Message& message) {
  const auto [address, locator] = message.in.get<WireHandle>();
  const bool is_withheld = message.in.rest().empty();
  Directory directory(flow);
  LockedLink link = directory.resolve(address, locator);
  Cell& proxy = link.cell();
  if (!proxy.away) throw Malformed("a value came to its own home");
  meet(*link);
  const bool ends_attach = link->is_subscribed;
  link->is_subscribed = false;
  link->offered = true;
  if (ends_attach && !is_withheld) directory.count_copy(*link);
  link.unlock();
  // The attach takes this thread's reference.
  if (is_withheld) return ends_attach ? attach_again(flow, proxy, nobody) : flow.release(proxy);

  flow.domain().cut.enter(message.in.get<ValueHeader>().epoch);
  Shares none(0);
  flow.fill(proxy, directory.read_head(message.in, none, 0), ends_attach);
  flow.release(proxy);
}

}  // namespace troth::runtime
