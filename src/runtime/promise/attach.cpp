#include "runtime/promise/attach.hpp"

#include "runtime/promise/publisher.hpp"

namespace troth::runtime {
namespace {

constexpr std::chrono::milliseconds leave_patience{5};
// A relay costs three more trips, and may be a machine that stalls.
constexpr std::uint32_t most_urgent_readers = 2 * Overlay::radix;

// The last steps of every attach. `ordinal` is how many came before this reader.
void join(rma::Chain& chain, WindowId window, std::uint64_t seed, const RemoteReader& me,
          rma::Result ordinal) {
  chain.fetch_add(window[Field::lent], seed);
  chain.end_if(chain.enlist(window[Field::waiting], me.bytes()) != rma::closed_list);
  const rma::Operand progress =
      window.table == WindowId::relays ? rma::Operand(chain.get(window[Field::progress])) : rma::Operand();
  chain.fetch(chain.get(window[Field::source]), {tag_of(Topic::value, me.subject), {ordinal, progress, 1}},
              value_extent);
}

void join_home(rma::Chain& chain, const Cell& proxy, const Attach& attach, const RemoteReader& me,
               std::uint32_t direct_readers) {
  const Locator home = proxy.locator;
  const WindowId window = WindowId::at_home(home);
  const rma::Result ordinal =
      chain.fetch_add(window[Field::attaches], attach.by_tree ? 0 : 1, home.generation);
  if (attach.by_tree) {
    chain.fetch_add(window[Field::tree_attaches], 1);
  } else if (direct_readers != UINT32_MAX) {
    const auto served = chain.skip_if((ordinal & count_bits) < direct_readers);
    chain.answer({tag_of(Topic::redirect, me.subject)});
    chain.resume(served);
    // The home takes all beyond its usual number to have been turned away, and would evict under this one.
    if (direct_readers > Overlay::radix) {
      const auto counted = chain.skip_if((ordinal & count_bits) < Overlay::radix);
      chain.fetch_add(window[Field::tree_attaches], 1);
      chain.resume(counted);
    }
  }
  if (attach.may_be_dormant) {
    const auto [first, second] = std::bit_cast<std::array<std::uint64_t, 2>>(proxy.address);
    chain.notify({tag_of(Topic::wanted), {first, second}});
  }
  join(chain, window, attach.seed, me, ordinal);
}

void stop_using(rma::Chain& chain, WindowId window) {
  const auto still_used = chain.skip_if(chain.fetch_add(window[Field::users], -1) != 1);
  chain.notify({tag_of(Topic::relay_unused, window.slot)});
  chain.resume(still_used);
}

// `users` rises before `key` is read, and a window closes only from 0 users, so none is joined as it closes.
void join_relay(rma::Chain& chain, const Cell& proxy, const Attach& attach, const RemoteReader& me) {
  const WindowId window = WindowId::at_relay(proxy.address, attach.source);
  const std::uint64_t key = hash_of(proxy.address) | 1;
  const auto closing = chain.skip_if((chain.fetch_add(window[Field::users], 1) & closing_bit) != 0);
  const rma::Result owner = chain.compare_swap(window[Field::key], 0, key);
  const auto open = chain.skip_if(owner == key);
  const auto claimed = chain.skip_if(owner == 0);
  chain.resume(closing);
  stop_using(chain, window);
  chain.answer({tag_of(Topic::redirect, me.subject)});

  chain.resume(claimed);
  const auto [first, second] = std::bit_cast<std::array<std::uint64_t, 2>>(proxy.address);
  chain.notify({tag_of(Topic::relay_opened),
                {first, second, std::bit_cast<std::uint64_t>(proxy.locator),
                 static_cast<std::uint64_t>(me.priority)}});
  chain.resume(open);
  join(chain, window, attach.seed, me, chain.fetch_add(window[Field::attaches], 1));
}

void post_attach(ThreadContext& context, Cell& proxy, std::optional<std::int64_t> priority, Peer source) {
  const Domain& domain = context.domain();
  Outlet& outlet = context.outlet();
  Directory directory(context);
  const Peer home = proxy.locator.domain;
  Attach attach;
  {
    const LockedLink link = directory.lock(proxy);
    if (source == nobody) source = link->wide ? directory.overlay().parent(home) : home;
    if (priority) link->priority = *priority;
    link->peer = static_cast<std::uint16_t>(source);
    link->by_tree = link->wide;
    attach = Attach::of(directory, *link);
  }
  const RemoteReader me{attach.priority, domain.cells.slot_of(proxy), domain.index};
  rma::Chain chain;
  if (source == home) {
    const Frontier& frontier = domain.uplink.frontier;
    const bool is_due =
        frontier.is_live(domain.clock) && frontier.patience_for(attach.priority, domain.clock) == Duration{};
    join_home(chain, proxy, attach, me,
              std::max(directory.overlay().direct_readers(), is_due ? most_urgent_readers : 0));
  } else {
    join_relay(chain, proxy, attach, me);
  }
  outlet.post(source, chain, outlet.paced(attach.priority));
}

// An attach has the priority of the first task that waited, which may have far more time than a later one.
void hasten(ThreadContext& context, Cell& proxy, std::int64_t priority) {
  const Domain& domain = context.domain();
  const auto patience = [&](std::int64_t of) {
    return domain.uplink.frontier.patience_for(of, domain.clock);
  };
  LockedLink link = Directory(context).lock(proxy);
  if (priority >= link->priority || link->is_subscribed || 2 * patience(priority) >= patience(link->priority))
    return;
  link->priority = priority;
  // The thread that attaches may not have chosen its source yet.
  const Peer home = proxy.locator.domain;
  const Peer source = link->by_tree ? link->peer : home;
  link.unlock();
  rma::Chain chain;
  chain.notify(
      {tag_of(Topic::hastened, domain.cells.slot_of(proxy)), {static_cast<std::uint64_t>(priority)}});
  context.outlet().post(source, chain, context.outlet().paced(priority));
}

}  // namespace

// Only the end of an attach clears `wanted`, under the cell's lock and after it has woken the list. So a
// waiter that has joined the list and then finds the flag raised will be woken.
void attach_proxy(ThreadContext& context, Cell& proxy, std::int64_t priority) {
  if (proxy.wanted.load()) {
    if (context.domain().uplink.frontier.priority() != 0) hasten(context, proxy, priority);
    return;
  }
  {
    const std::lock_guard hold(proxy.lock);
    if (proxy.value != nullptr || proxy.wanted.exchange(true)) return;
  }
  ThreadContext::retain(proxy);
  post_attach(context, proxy, priority, nobody);
}

void attach_again(ThreadContext& context, Cell& proxy, Peer source) {
  post_attach(context, proxy, std::nullopt, source);
}

void leave_source(ThreadContext& context, Cell& proxy, const Attach& attach) {
  if (attach.source == proxy.locator.domain) return;
  Directory directory(context);
  const WindowId window = WindowId::at_relay(proxy.address, attach.source);
  rma::Chain chain;
  // The relay keeps its proxy until every child has released, so it passes their weight on as one.
  const bool from_parent = attach.source == directory.overlay().parent(proxy.locator.domain);
  if (from_parent) {
    const LockedLink link = directory.lock(proxy);
    if (!link->is_child) chain.fetch_add(window[Field::children], 1);
    link->is_child = true;
  }
  stop_using(chain, window);
  context.outlet().post(attach.source, chain,
                        {.priority = rma::control_priority, .patience = leave_patience});
}

void leave_refusing_relay(ThreadContext& context, const Cell& proxy, Peer relay) {
  rma::Chain chain;
  stop_using(chain, WindowId::at_relay(proxy.address, relay));
  context.outlet().post(relay, chain, {.priority = rma::control_priority});
}

}  // namespace troth::runtime
