#include "runtime/promise/exchange.hpp"

#include "base/plant.hpp"
#include "runtime/promise/attach.hpp"
#include "runtime/promise/carried.hpp"
#include "runtime/promise/cold_window.hpp"
#include "runtime/promise/copy_cache.hpp"
#include "runtime/promise/husks.hpp"
#include "runtime/promise/publisher.hpp"
#include "runtime/promise/releases.hpp"
#include "runtime/promise/subscriptions.hpp"

namespace troth::runtime {
namespace {

// Less would save nothing beside the head, which has come already.
constexpr std::size_t least_declined_bytes = inline_body_bytes;

// A smaller value with futures in it is mostly a link of a list or a tree, and is read once unless it is hot.
constexpr std::size_t least_husked_bytes = 4096;

constexpr std::chrono::milliseconds deferred_interval{100};
constexpr std::chrono::milliseconds long_idleness{250};

struct SetHeader {
  std::uint64_t seed;
  std::int64_t priority;
  std::uint64_t epoch;
};

// The attach's reference has kept the proxy in its slot.
Cell& attached_proxy(const Domain& domain, const Message& message) {
  const std::span<Cell> cells = domain.cells.touched();
  if (message.subject >= cells.size() || !cells[message.subject].wanted.load())
    throw Malformed("a value came that nobody asked for");
  return cells[message.subject];
}

// A home that has had to read the value back is short of memory.
void finish_reading(Dataflow& flow, Cell& proxy, const Parcel& value, const Attach& attach, bool was_cold) {
  if (is_evictable(value) && attach.source == proxy.locator.domain) end_read(flow, proxy, was_cold);
  leave_source(flow, proxy, attach);
}

void end_attach(Dataflow& flow, Cell& proxy, Parcel& value, const Attach& attach, bool was_cold = false) {
  finish_reading(flow, proxy, value, attach, was_cold);
  if (value.handle_count != 0 && (attach.is_hot || value.total_bytes > least_husked_bytes))
    make_husk(flow, proxy, value);
  flow.fill(proxy, value, true);
  CopyCache(flow).note_copy(proxy);
  flow.release(proxy);
}

void on_redirect(Dataflow& flow, const Message& message) {
  Cell& proxy = attached_proxy(flow.domain(), message);
  Directory directory(flow);
  directory.widen(*directory.lock(proxy));
  if (message.from == proxy.locator.domain) return attach_again(flow, proxy, nobody);
  // A relay with no room has fetched the value in vain, and so might its siblings.
  const ValueTree tree = directory.tree_of(proxy.locator.domain);
  const bool goes_up = message.topic == Topic::value || planted<"no-detour">;
  attach_again(flow, proxy,
               goes_up ? tree.parent(message.from) : tree.detour(flow.domain().index, message.from));
}

// Returns false, having done nothing, if the proxy has no copy.
bool end_attach_with_own_copy(Cell& proxy) {
  const std::lock_guard hold(proxy.lock);
  if (proxy.value != nullptr) proxy.wanted.store(false);
  return proxy.value != nullptr;
}

void on_recheck(Dataflow& flow, const Message& message) {
  Cell& proxy = attached_proxy(flow.domain(), message);
  if (message.words[0] != 0) end_read(flow, proxy, false);
  if (planted<"setter-not-answered">) {
    proxy.wanted.store(false);
    return flow.release(proxy);
  }
  end_attach_with_own_copy(proxy) ? flow.release(proxy) : attach_again(flow, proxy, nobody);
}

}  // namespace

void send_set(Dataflow& flow, Cell& proxy, Parcel& value, Epoch epoch, std::int64_t priority) {
  Outlet& outlet = flow.outlet();
  const Peer home = proxy.locator.domain;
  const SetHeader header{outlet.random(), priority, epoch};
  ByteWriter& head = outlet.begin_head();
  head.put(header);
  Directory directory(flow);
  Shares shares(header.seed);
  directory.write_handle(head, {&proxy}, shares, home);
  directory.write_parcel(head, value, shares, home);
  flow.transit().sent.at(epoch % 2).add(1);
  send_image(flow, home, Topic::set, head.bytes(), &value, outlet.paced(priority));
  Publisher(flow).catch_up();
}

// The set's weight is added here and not by its chain, or a release could free the cell before it is set.
void Exchange::on_set(Dataflow& flow, Message& message) {
  const auto header = message.in.get<SetHeader>();
  const auto epoch = static_cast<Epoch>(header.epoch);
  flow.domain().cut.enter(epoch);
  Directory directory(flow);
  Shares shares(header.seed);
  Cell& cell = directory.read_handle(message.in, shares);
  if (cell.away) throw Malformed("a set came to a domain that is not its home");
  Parcel& value = directory.read_parcel(message.in, shares);
  directory.lock(cell)->peer = static_cast<std::uint16_t>(message.from);
  pulls_.receive(flow, message, value, {.cell = &cell, .priority = header.priority, .epoch = epoch},
                 [&cell, &value, epoch, header](Dataflow& lander) {
                   lander.set(cell, value.failed ? lander.domain().errors.share(lander, value) : value, epoch,
                              header.priority);
                   lander.transit().landed.at(epoch % 2).add(1);
                   lander.release(cell);
                 });
}

void Exchange::on_value(Dataflow& flow, Message& message) {
  Domain& domain = flow.domain();
  Cell& proxy = attached_proxy(domain, message);
  const std::size_t head_bytes = message.in.rest().size();
  Directory directory(flow);
  // The seed stays in a relay's window as weight, even if it has refused.
  if (message.from != proxy.locator.domain) {
    const LockedLink link = directory.lock(proxy);
    directory.add_weight(*link, -directory.seed_of(*link));
  }
  if (head_bytes == 0) {
    leave_refusing_relay(flow, proxy, message.from);
    return on_redirect(flow, message);
  }
  const auto header = message.in.get<ValueHeader>();
  if (!planted<"message-without-epoch">) domain.cut.enter(header.epoch);
  const auto [ordinal, progress, late, frontier] = message.words;
  if (frontier != 0) domain.uplink.frontier.advance(static_cast<std::int64_t>(frontier), domain.clock);
  if (late == 0) flow.thread().attached_early.add(1);

  LockedLink link = directory.lock(proxy);
  if (link->by_tree || (ordinal & count_bits) >= Overlay::radix) link->is_hot = true;
  if (link->by_tree && !planted<"not-anchored">) directory.details(*link).is_anchored = true;
  const Attach attach = Attach::of(directory, *link);
  link->offered = true;
  directory.count_copy(*link);
  link.unlock();
  // Every seed that was lent is taken, whether or not the value is kept.
  Shares shares(attach.seed);
  const auto further = static_cast<std::uint32_t>(attach.by_tree ? Spread::wide : ordinal & count_bits);
  Parcel& value = directory.read_parcel(message.in, shares, further);
  // If a link of a long list lingered, it would keep the rest.
  if (read_carried(flow, message.in, value, shares, further) == most_carried && further == 0)
    directory.lock(proxy)->is_passing = true;
  SharedBuffers::Presence shared;
  if ((attach.is_hot || value.total_bytes > tiny_value_bytes) &&
      domain.links.cache_size.note_fetched(hash_of(proxy.address), value.total_bytes))
    directory.details(*directory.lock(proxy)).came_again = true;
  if (value.total_bytes > tiny_value_bytes) {
    SharedBuffers(flow).use_aliases(proxy.address, value);
    shared = SharedBuffers(flow).presence(value);
    LinkDetails& details = directory.details(*directory.lock(proxy));
    details.known_bytes.store(shared.known_bytes, std::memory_order_relaxed);
    details.lacked_bytes.store(shared.lacked_bytes, std::memory_order_relaxed);
    details.lacked_name.store(shared.lacked_name, std::memory_order_relaxed);
  }
  const bool is_cold = header.cold != 0;
  if (header.pulled == 0 && !message.head_only && !is_cold) {
    flow.profile().note_arrival(value, value.total_bytes);
    take_bulk(flow, value, message.in.rest(), message.block);
    return end_attach(flow, proxy, value, attach);
  }

  // A value that tasks are not about to read stays at its home while there is no room for it.
  const std::size_t needed = value.total_bytes - shared.known_bytes;
  const bool declines = proxy.address != root_address && needed >= least_declined_bytes &&
                        &proxy != domain.driver.insisted.load(relaxed) &&
                        !CopyCache(flow).has_room_for(needed);
  if (end_attach_with_own_copy(proxy) || (declines && flow.announce(proxy, value.total_bytes))) {
    directory.lock(proxy)->evicted = declines;
    finish_reading(flow, proxy, value, attach, false);
    flow.release(value);
    return flow.release(proxy);
  }
  Pulls::Source source =
      message.from == proxy.locator.domain
          ? Pulls::Source{message.from, WindowId::at_home(proxy.locator), proxy.locator.generation}
          : Pulls::Source{message.from, WindowId::at_relay(proxy.address, message.from), {}, progress};
  if (header.pulled == 0) source.follow_head(head_bytes);
  if (is_cold) source.available = 0;
  pulls_.start(flow, source, value, proxy, attach.priority,
               [&proxy, &value, attach, is_cold](Dataflow& lander) {
                 end_attach(lander, proxy, value, attach, is_cold);
               });
}

void Exchange::on_relay_opened(Dataflow& flow, const Message& message) {
  relays_opened_.fetch_add(1, std::memory_order_relaxed);
  Cell& proxy = relays_.on_opened(flow, message);
  pulls_.feed(flow, proxy);
  flow.release(proxy);
}

void Exchange::on_message(Dataflow& flow, Message& message) {
  switch (message.topic) {
    case Topic::set:
      return on_set(flow, message);
    case Topic::subscribed_value:
      return on_subscribed_value(flow, message);
    case Topic::value:
      return on_value(flow, message);
    case Topic::redirect:
      return on_redirect(flow, message);
    case Topic::recheck:
      return on_recheck(flow, message);
    case Topic::release:
      return Directory(flow).on_release(message);
    case Topic::relayed_release:
      return Directory(flow).on_relayed_release(message);
    case Topic::freed:
      return Directory(flow).on_freed(message);
    case Topic::wanted:
      return Directory(flow).on_wanted(message);
    case Topic::hastened:
      return flow.domain().uplink.hastened.note(message.from, message.subject,
                                                static_cast<std::int64_t>(message.words[0]));
    case Topic::relay_opened:
      return on_relay_opened(flow, message);
    case Topic::relay_unused:
      return relays_.on_unused(static_cast<std::uint32_t>(message.subject));
    case Topic::vacated:
      return flow.domain().windows.take_back(flow, message.from, message.in.rest());
    case Topic::surrendered:
      return flow.domain().windows.on_surrendered(flow, message.from, message.in.rest());
    case Topic::blank:
      return flow.domain().windows.on_blank(flow, message.from, message.in.rest());
    case Topic::pulled:
    case Topic::progress:
      return pulls_.on_message(flow, message);
    case Topic::read_ended:
    case Topic::recall:
      return on_cold_notice(flow, message);
    case Topic::landed:
      return on_receipt(flow, message.words[0]);
    case Topic::taken:
      return on_taken(flow, message);
    default:
      throw Malformed("a notice has no known topic");
  }
}

void Exchange::tend(Dataflow& flow, Instant now) {
  tended_at_ = now;
  relays_.tend(flow, now);
  const std::int64_t work = domain_.total(&WorkerState::work_nanoseconds);
  if (std::exchange(work_, work) != work) worked_at_ = now;
  lingers_until_ = CopyCache(flow).tend(
      now, now >= worked_at_ + long_idleness && domain_.scheduler.is_at_rest(domain_.budget.blocked_tasks()));
  const Links& links = domain_.links;
  if (links.owing.load() != 0 && (links.hurried.load() || now >= next_releases_)) {
    next_releases_ = now + CopyCache::linger_time;
    Releases(flow).post_all_owed();
  }
  pulls_.resume(flow);
}

bool Exchange::idle() const {
  return relays_.idle() && domain_.links.lingering_count.load() == 0 && domain_.links.owing.load() == 0;
}

// One wakeup serves all that have become due since the last.
Instant Exchange::next_deadline() const {
  if (idle()) return domain_.uplink.deferred() != 0 ? tended_at_ + deferred_interval : Instant::max();
  if (domain_.links.hurried.load()) return tended_at_;
  const Instant soon = tended_at_ + CopyCache::linger_time;
  if (!relays_.idle() || domain_.links.owing.load() != 0 || lingers_until_ == Instant::max()) return soon;
  return std::clamp<Instant>(lingers_until_, soon, tended_at_ + deferred_interval);
}

}  // namespace troth::runtime
