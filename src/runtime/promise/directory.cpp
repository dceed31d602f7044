#include "runtime/promise/directory.hpp"

#include "base/plant.hpp"
#include "base/require.hpp"
#include "runtime/promise/cold_window.hpp"
#include "runtime/promise/copy_cache.hpp"
#include "runtime/promise/look_ahead.hpp"
#include "runtime/promise/publisher.hpp"
#include "runtime/promise/releases.hpp"
#include "runtime/promise/subscriptions.hpp"

namespace troth::runtime {
namespace {

// Beside a handle's steps.
constexpr std::uint8_t offered_bit = 0x80;  // its home has been offered
constexpr std::uint8_t subscribed_bit = 0x40;
constexpr std::uint8_t no_guess_bit = 0x20;  // see Domain::must_not_guess

// Tiny copies cannot be evicted, so a coroutine is not sent too many that it has yet to ask for.
constexpr std::size_t most_subscribed_handles = 4096;

// The subject of a relayed release.
constexpr std::uint64_t child_bit = 1;  // its parent has counted it
constexpr std::uint64_t anchored_bit = 2;

// A parcel's handles come in a table before its head, so that their cells can be sought all at once.
constexpr std::size_t table_row_bytes = sizeof(WireHandle) + sizeof(std::uint8_t);

// Adds a reference, unless the cell has none or is not linked. The cell may be free.
bool retain_if_linked(Cell& cell) {
  std::uint32_t seen = cell.references.load(std::memory_order_relaxed);
  while (seen > linked_bit) {
    if (cell.references.compare_exchange_weak(seen, seen + 1, std::memory_order_acquire)) return true;
  }
  return false;
}

Service service_of(Link& link) {
  const LinkDetails* const details = link.details.load(relaxed);
  Service service = details != nullptr ? details->service : Service{};
  if (link.has_received) service.add({.operations = 1, .copies_received = 1});
  if (!cell_of(link).away && link.peer != Link::no_peer) service.add({.operations = 1});
  return service;
}

}  // namespace

LockedLink Directory::new_link(LockedLink link) {
  link->weight = 0;
  link->priority = 0;
  link->steps = 0;
  link->peer = Link::no_peer;
  link->state = Link::State::used;
  link->indexed = link->held = link->wide = link->by_tree = link->has_passed = link->has_received = false;
  link->has_released = link->is_child = link->evicted = link->offered = link->is_kept = link->is_passing =
      false;
  link->is_half_met = link->is_subscribed = link->is_hot = false;
  link->open = true;
  // Release: whoever sees the bit as it drops the last reference sees the link.
  link.cell().references.fetch_or(linked_bit, std::memory_order_release);
  return link;
}

LinkDetails& Directory::details(Link& link) {
  LinkDetails* details = link.details.load(relaxed);
  if (details == nullptr) {
    details = new (context_.allocate_holding(sizeof(LinkDetails), {&link.lock})) LinkDetails(cell_of(link));
    link.details.store(details, std::memory_order_release);
  }
  return *details;
}

void Directory::open_window(Link& link) {
  Cell& cell = cell_of(link);
  if (cell.away) link.offered = cell.address.creator == domain_.space;
  if (cell.away || domain_.alone()) return;
  if (!cell.locator) cell.locator = domain_.windows.own(domain_.cells.slot_of(cell));
  domain_.windows.occupy(cell.locator, domain_.cells.slot_of(cell));
  if (!context_.outlet().leaves_dormant || !cell.is_set()) offer(link);
}

void Directory::offer(Link& link) {
  Cell& cell = cell_of(link);
  if (!cell.locator || (!planted<"published-while-restoring"> && links_.restoring.load()) || link.offered)
    return;
  link.offered = true;
  revive(link);
  context_.outlet().newly_shared.push_back(&cell);
}

LockedLink Directory::lock(Cell& cell) {
  LockedLink link(cell);
  if (link->open) return link;
  link = new_link(std::move(link));
  // The end of a restore offers the homes that it finds in the index.
  if (cell.address.creator != domain_.space || links_.restoring.load()) links_.index.add(context_, cell);
  open_window(*link);
  return link;
}

bool Directory::make_findable(Link& link) {
  if (!link.indexed) links_.index.add(context_, cell_of(link));
  return link.indexed;
}

// A checkpoint lists the wide proxies that it finds in the index.
void Directory::widen(Link& link) {
  link.wide = true;
  make_findable(link);
}

Cell* Directory::cell_at_home(const Domain& domain, const Address& address) {
  if (Cell* const own = domain.made_and_houses(address) ? domain.cells.at(address.slot) : nullptr)
    return own->address == address ? own : nullptr;
  const LockedLink link = domain.links.index.find(address);
  return link && !link.cell().away ? &link.cell() : nullptr;
}

void Directory::revive(Link& link) {
  if (cell_of(link).references.fetch_add(1, std::memory_order_acq_rel) != linked_bit) return;
  if (link.state == Link::State::used) {
    if (!planted<"drop-overtaken">) ++details(link).stale_drops;
  } else {
    CopyCache(context_).revive(link);
  }
}

// The promise's cell in that slot, with a reference, unless it has none left.
Cell* Directory::retain_in_slot(const Address& address, std::uint32_t slot) {
  Cell* const cell = domain_.cells.at(slot);
  if (cell == nullptr || !retain_if_linked(*cell)) return nullptr;
  if (cell->address == address) return cell;
  context_.release(*cell);
  return nullptr;
}

LockedLink Directory::resolve(const Address& address, Locator locator) {
  if (!locator || locator.domain >= domain_.attempt.topology.domains())
    throw Malformed("a handle has no home");
  return resolve(address, locator, locator.domain != domain_.index);
}

// Whatever names the promise has weight, which keeps its home.
LockedLink Directory::resolve_own(const Address& address) {
  if (Cell* const cell = domain_.cells.at(address.slot)) {
    LockedLink link(*cell);
    if (link->open && cell->address == address) {
      revive(*link);
      return link;
    }
  }
  throw Malformed("a peer names a promise that has been freed");
}

LockedLink Directory::resolve(const Address& address, Locator locator, bool away) {
  if (domain_.made_and_houses(address)) return resolve_own(address);
  // If the first proxy is just losing its last reference, this makes a second. Each has a weight of its own,
  // and no handle can find the first again.
  if (Cell* const first = address.creator == domain_.space ? retain_in_slot(address) : nullptr)
    return LockedLink(*first);
  context_.reserve_cell();
  auto [link, is_new] = links_.index.find_or_add(
      context_, address, [&] { return new_link(LockedLink(context_.new_cell(address, away))); });
  // A proxy that a restore only passed by was never told where its home is.
  if (locator && !link.cell().locator) link.cell().locator = locator;
  is_new ? open_window(*link) : revive(*link);
  return std::move(link);
}

// The caller's own reference means that the hold is never the last.
void Directory::update_hold(Link& link, bool needed) {
  if (needed == link.held) return;
  link.held = needed;
  cell_of(link).references.fetch_add(needed ? 1 : -1, std::memory_order_acq_rel);
}

// Peers change a home's weight without the lock. But they cannot raise it from zero unless the promise is
// held in some other way, and whoever brings it to zero says so.
void Directory::add_weight(Link& link, std::uint64_t weight) {
  const Cell& cell = cell_of(link);
  if (cell.away) {
    link.weight += weight;
    return;
  }
  const Window window = domain_.windows[WindowId::at_home(cell.locator)];
  update_hold(link, window[Field::weight].fetch_add(weight) + weight != 0);
}

void Directory::add_children(Link& link, std::int32_t change) {
  update_hold(link, (details(link).children += change) != 0);
}

void Directory::count(Link& link, Service service) {
  details(link).service.add(service);
  if (cell_of(link).away) links_.burden.relay.include(service_of(link));
}

void Directory::count_copy(Link& link) {
  if (link.has_received) return count(link, {.operations = 1, .copies_received = 1});
  link.has_received = true;
  links_.burden.relay.include(service_of(link));
}

// No two cells of an attempt have the same space, slot and generation.
std::uint64_t Directory::seed_of(Link& link) const {
  const Cell& proxy = cell_of(link);
  const Address place{0, domain_.space, domain_.cells.slot_of(proxy), proxy.generation};
  return child_name(child_name(hash_of(place), 0), service_of(link).copies_received);
}

// For the first handle to leave. Returns false if it is not worth it.
bool Directory::subscribe(Link& link, Role role, Peer to) {
  const Cell& cell = cell_of(link);
  if (cell.is_set() || links_.restoring.load(relaxed)) return false;
  if (cell.away) {
    const bool has_future = cell.references.load(relaxed) != (linked_bit | 1);
    if (role != Role::promise || cell.locator.domain != to || !has_future) return false;
    subscribe_at_proxy(link, subscribing_->priority);
    return true;
  }
  // Only the value ends a subscription, so a wrong guess would keep a table, or work that could be dropped.
  const bool will_be_read =
      role == Role::input || (role == Role::future && task_kinds()[subscribing_->kind].coroutine &&
                              !domain_.has_watched.load(relaxed));
  // Only then is it this thread that lets it be published.
  const std::vector<Cell*>& offered = context_.outlet().newly_shared;
  if (!will_be_read || offered.empty() || offered.back() != &cell) return false;
  subscribe_at_home(link, to, subscribing_->priority);
  return true;
}

// Returns the marks of the handle that goes.
std::uint8_t Directory::pass_on(const Handle& handle, std::uint64_t share, Peer to) {
  Cell& cell = *handle.cell;
  const LockedLink link = lock(cell);
  const bool is_first =
      !link->has_passed && !link->wide && cell.address.creator == domain_.space && !link->indexed;
  const bool subscribes =
      is_first && subscribing_ != nullptr && handle.is_small && subscribe(*link, handle.role, to);
  if (share != 0) add_weight(*link, -share);
  const std::uint8_t marks = (link->offered ? offered_bit : 0) | (subscribes ? subscribed_bit : 0) |
                             (domain_.must_not_guess.load(relaxed) ? no_guess_bit : 0);
  if (link->wide || link->steps >= Spread::wide) return Spread::wide | marks;
  if (!link->has_passed || (to != nobody && to == link->first_passed_to)) {
    link->has_passed = true;
    link->first_passed_to = static_cast<std::uint16_t>(to);
    return (link->steps + 1) | marks;
  }
  Spread& spread = details(*link).spread;
  spread.arrive(link->steps);
  if (!spread.has_passed()) spread.pass_to(link->first_passed_to);
  return (to != nobody ? spread.pass_to(to) : spread.pass_in_value()) | marks;
}

void Directory::write_handle(ByteWriter& out, const Handle& handle, Shares& shares, Peer to) {
  const std::uint8_t marks = pass_on(handle, shares.next(), to);
  out.put(WireHandle{handle.cell->address, handle.cell->locator});
  out.put(marks);
}

Cell& Directory::read_handle(ByteReader& in, Shares& shares, std::uint32_t further) {
  const auto [address, locator] = in.get<WireHandle>();
  const auto marks = in.get<std::uint8_t>();
  const std::uint32_t steps = std::min<std::uint32_t>(marks % no_guess_bit + further, Spread::wide);
  if ((marks & no_guess_bit) != 0) domain_.stop_guessing();
  const LockedLink link = resolve(address, locator);
  Cell& cell = link.cell();
  if (cell.away && (marks & offered_bit) != 0) link->offered = true;
  add_weight(*link, shares.next());
  if ((marks & subscribed_bit) != 0) {
    if (subscribing_ == nullptr) throw Malformed("a handle outside a task is subscribed");
    // At a home, the task has the right to set, and the subscriber is the maker.
    cell.away ? subscribe_at_proxy(*link, subscribing_->priority)
              : subscribe_at_home(*link, address.creator & UINT16_MAX, subscribing_->priority);
  }
  // Only the first handle to come counts, so one that goes back and forth does not seem to spread.
  if (link->steps == 0 && address.creator != domain_.space) {
    link->steps = static_cast<std::uint8_t>(steps);
    if (steps == Spread::wide && overlay().is_large() && cell.away) widen(*link);
  }
  return cell;
}

void Directory::write_parcel(ByteWriter& out, Parcel& parcel, Shares& shares, Peer to) {
  write_parcel(out, parcel, SharedBuffers(context_).give_names(parcel, false), shares, to);
}

void Directory::write_parcel(ByteWriter& out, Parcel& parcel, const NamedBuffers& names, Shares& shares,
                             Peer to) {
  if (parcel.failed) context_.domain().errors.note_sent(parcel);
  write_head(out, parcel, shares, to);
  SharedBuffers::write_names(out, parcel, names);
}

void Directory::write_head(ByteWriter& out, Parcel& parcel, Shares& shares, Peer to) {
  std::span<const Handle> rest = parcel.handles();
  out.put(static_cast<std::uint32_t>(rest.size() - std::ranges::count(rest, nullptr, &Handle::cell)));
  while (!rest.empty()) {
    const std::span<const Handle> batch = rest.first(std::min(rest.size(), look_ahead_batch));
    if (parcel.handle_count - rest.size() >= most_subscribed_handles) subscribing_ = nullptr;
    rest = rest.subspan(batch.size());
    prefetch_for_sending(domain_, batch);
    for (const Handle& handle : batch) {
      if (handle.cell != nullptr) write_handle(out, handle, shares, to);
    }
  }
  subscribing_ = nullptr;
  runtime::write_head(out, parcel, [](Cell& /*cell*/) {});
}

Parcel& Directory::read_parcel(ByteReader& in, Shares& shares, std::uint32_t further) {
  Parcel& parcel = read_head(in, shares, further);
  SharedBuffers(context_).read_names(in, parcel);
  return parcel;
}

Parcel& Directory::read_head(ByteReader& in, Shares& shares, std::uint32_t further) {
  ByteReader table(in.take(in.get<std::uint32_t>() * table_row_bytes));
  std::size_t rows_read = 0;
  return runtime::read_head(context_, in, [&]() -> Cell& {
    if (rows_read++ % look_ahead_batch == 0) {
      std::array<WireHandle, look_ahead_batch> batch;
      const std::size_t count = std::min(batch.size(), table.rest().size() / table_row_bytes);
      for (std::size_t row = 0; row < count; ++row)
        std::memcpy(&batch[row], &table.rest()[row * table_row_bytes], sizeof(WireHandle));
      prefetch_for_arrival(context_, std::span(batch).first(count));
    }
    return read_handle(table, shares, further);
  });
}

// A window may have been freed since the release, and even used again. Then this looks at some other
// promise's weight, which is always allowed.
void Directory::on_release(Message& message) {
  const Cascade cascade(context_, static_cast<std::uint32_t>(message.subject) + 1);
  boost::container::small_vector<Cell*, look_ahead_batch> cells;
  while (!message.in.rest().empty()) {
    const auto slot = message.in.get<std::uint32_t>();
    if (domain_.windows[{WindowId::homes, slot}][Field::weight].load() != 0) continue;
    if (Cell* const cell = domain_.cells.at(domain_.windows.cell_slot_at(slot)))
      prefetch_to_write<2>(cells.emplace_back(cell));
  }
  for (Cell* const cell : cells) {
    if (!retain_if_linked(*cell)) continue;
    if (const LockedLink link(*cell);
        link->open && link->held && !cell->away &&
        domain_.windows[WindowId::at_home(cell->locator)][Field::weight].load() == 0)
      update_hold(*link, false);
    context_.release_soon(*cell);
  }
  context_.release_deferred();
}

void Directory::on_wanted(const Message& message) {
  if (!domain_.made_and_houses(message.address())) {
    const LockedLink link = find(message.address());
    if (link && !link.cell().away) offer(*link);
  } else if (Cell* const cell = retain_in_slot(message.address())) {
    offer(*LockedLink(*cell));
    context_.release(*cell);
  }
}

void Directory::on_relayed_release(Message& message) {
  LockedLink link = resolve(message.address(), std::bit_cast<Locator>(message.words[2]));
  Cell& cell = link.cell();
  // Weight that came up the tree goes on up it.
  if (cell.away) widen(*link);
  LinkDetails& kept = details(*link);
  // That weight has lingered already, and a long stay at each level would add up.
  kept.stay = std::min<std::uint8_t>(kept.stay, CopyCache::first_hot_stay);
  kept.borrowed += message.in.get<std::uint64_t>();
  if ((message.subject & anchored_bit) != 0) {
    kept.is_anchored = true;
    if (kept.anchors == nullptr)
      kept.anchors = new (context_.allocate_holding(sizeof(Anchors), {&link->lock})) Anchors;
    if (std::ranges::count(*kept.anchors, message.from) == 0)
      kept.anchors->push_back(static_cast<std::uint16_t>(message.from));
  }
  add_weight(*link, message.words[3]);
  if ((message.subject & child_bit) != 0) add_children(*link, -1);
  count(*link, {.operations = 1});
  link.unlock();
  context_.release(cell);
}

// Every anchored proxy has said so with its weight, so before the home could free the promise.
void Directory::tell_freed(const Address& address, const Anchors& anchors) {
  const auto [first, second] = std::bit_cast<std::array<std::uint64_t, 2>>(address);
  for (const Peer child : anchors) {
    rma::Chain chain;
    chain.notify({tag_of(Topic::freed), {first, second}});
    context_.outlet().post(child, chain, Releases(context_).delivery());
  }
}

void Directory::on_freed(const Message& message) {
  LockedLink link = find(message.address());
  if (!link || link->state != Link::State::cached) return;
  const Anchors anchors = details(*link).anchors != nullptr ? *details(*link).anchors : Anchors();
  CopyCache(context_).discard(std::move(link));
  tell_freed(message.address(), anchors);
}

void Directory::on_dropped(Cell& cell) {
  LockedLink link(cell);
  if (LinkDetails* const details = link->details.load(relaxed);
      details != nullptr && details->stale_drops != 0) {
    --details->stale_drops;
    return;
  }
  require(cell.references.load(std::memory_order_acquire) == linked_bit, "a dropped promise has a reference");
  if (!cell.away) return destroy(std::move(link));
  if (!CopyCache(context_).linger(*link)) retire(std::move(link));
}

void Directory::retire(LockedLink link) {
  const Cell& cell = link.cell();
  const auto [first, second] = std::bit_cast<std::array<std::uint64_t, 2>>(cell.address);
  const Release release{cell.locator, std::exchange(link->weight, 0)};
  const bool can_wait = cell.is_set() && cell.value_bytes.load(relaxed) <= tiny_value_bytes &&
                        (cell.value->handle_count == 0 || link->is_passing);
  if (can_wait && cell.value->handle_count != 0) context_.outlet().owes_link = true;
  const bool was_child = link->is_child;
  LinkDetails* const details = link->details.load(relaxed);
  const std::uint64_t borrowed = details != nullptr ? std::exchange(details->borrowed, 0) : 0;
  require(borrowed == 0 || release.weight != 0, "a proxy with no weight has borrowed");
  const bool is_frequent = (link->is_hot && link->has_released) ||
                           (details != nullptr && details->stay >= CopyCache::first_hot_stay);
  const bool is_anchored = details != nullptr && details->is_anchored;
  const bool by_tree = was_child || is_anchored || (overlay().has_relays() && (link->wide || is_frequent));
  const bool owes = release.weight != 0 || was_child;
  link->is_child = false;
  link->has_released = link->has_released || owes;
  CopyCache(context_).keep(std::move(link));
  if (!owes) return;

  // A relay adds its children's weight to its own, so the home hears from few.
  const Peer to = by_tree ? relay_to(release.home.domain) : release.home.domain;
  Releases releases(context_);
  if (to == release.home.domain && borrowed == 0 && !is_anchored)
    return can_wait ? releases.owe(release) : releases.post({&release, 1});
  rma::Chain chain;
  chain.deliver(
      {tag_of(Topic::relayed_release, (was_child ? child_bit : 0) | (is_anchored ? anchored_bit : 0)),
       {first, second, std::bit_cast<std::uint64_t>(release.home), release.weight}},
      std::array{Bytes(std::as_bytes(std::span(&borrowed, 1)))});
  context_.outlet().post(to, chain, releases.delivery());
}

void Directory::destroy(LockedLink link) { context_.recycle(unlink(std::move(link))); }

std::uint32_t Directory::served_attaches(Window window) const {
  const auto direct = static_cast<std::uint32_t>(window[Field::attaches].load());
  return std::min(direct, tree_of(domain_.index).direct_readers()) +
         static_cast<std::uint32_t>(window[Field::tree_attaches].load());
}

void Directory::close_window(Cell& cell) {
  const Window window = domain_.windows[WindowId::at_home(cell.locator)];
  const auto count_in = [&](Field field) { return static_cast<std::uint32_t>(window[field].load()); };
  const std::uint32_t direct = count_in(Field::attaches);
  const std::uint32_t by_tree = count_in(Field::tree_attaches);
  const std::uint32_t copies = served_attaches(window);
  Service service = service_of(cell.link);
  if (cell.link.subscriber != 0) service.add({.operations = 1, .copies_sent = 1});
  service.add({direct + by_tree + copies + count_in(Field::releases), copies});
  links_.burden.home.include(service);
  const LinkDetails* const details = cell.link.details.load(relaxed);
  if (details != nullptr) {
    ColdWindow(context_, cell.link).discard();
    if (details->anchors != nullptr) tell_freed(cell.address, *details->anchors);
  }
  if (cell.value != nullptr)
    Publisher(context_).withdraw(window, *cell.value, details != nullptr ? details->borrowed : 0);
  domain_.windows.vacate(context_, cell.locator);
}

void Directory::make_private(Cell& cell) { unlink(LockedLink(cell)).references.fetch_and(~linked_bit); }

Cell& Directory::unlink(LockedLink link) {
  Cell& cell = link.cell();
  if (link->indexed) links_.index.remove(context_, cell);
  link->open = false;
  // No other thread can find it now.
  link.unlock();
  if (!cell.away && cell.locator) close_window(cell);
  free_details(*link);
  cell.locator = {};
  return cell;
}

void Directory::free_details(Link& link) {
  LinkDetails* const details = link.details.load(relaxed);
  if (details == nullptr) return;
  CopyCache(context_).count_copy(*details, 0);
  if (details->husk != nullptr) details->husk->destroy(context_);
  if (details->anchors != nullptr) context_.deallocate(details->anchors, sizeof(Anchors));
  link.details.store(nullptr, relaxed);
  details->~LinkDetails();
  context_.deallocate(details, sizeof(LinkDetails));
}

void Directory::clear() {
  domain_.cells.each([&](Cell& cell) {
    if (!cell.link.open) return;
    ColdWindow(context_, cell.link).discard();
    if (!cell.away && cell.locator)
      Publisher(context_).free_exports(domain_.windows[WindowId::at_home(cell.locator)]);
    if (cell.link.indexed) links_.index.remove(context_, cell);
    free_details(cell.link);
    cell.link.open = false;
    cell.references.fetch_and(~linked_bit);
  });
  links_.index.clear(context_);
}

// ThreadContext leaves these to its layer above, which alone knows the peers' handles.
void ThreadContext::drop_linked(Cell& cell) { Directory(*this).on_dropped(cell); }

void ThreadContext::release_batch() {
  const std::span<Cell* const> cells = std::span(deferred_).first(std::exchange(deferred_count_, 0));
  if (cells.size() > 1) prefetch_for_freeing(domain_, cells);
  for (Cell* const cell : cells) release(*cell);
}

}  // namespace troth::runtime
