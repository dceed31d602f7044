#include "runtime/promise/directory.hpp"

#include "base/require.hpp"
#include "runtime/promise/copy_cache.hpp"
#include "runtime/promise/publisher.hpp"

namespace troth::runtime {
namespace {

constexpr std::chrono::milliseconds least_release_patience{20};
constexpr std::chrono::milliseconds most_release_patience{250};
constexpr std::chrono::milliseconds release_patience_each_peer{2};

// Beside a handle's steps: its home has been offered.
constexpr std::uint8_t offered_bit = 0x80;

struct WireHandle {
  Address address;
  Locator locator;
};

// Memory for a link, taken before the lock that shows whether one is needed.
class SpareLink {
 public:
  explicit SpareLink(ThreadContext& context) : context_(context), memory_(context.allocate(sizeof(Link))) {}
  ~SpareLink() {
    if (memory_ != nullptr) context_.deallocate(memory_, sizeof(Link));
  }
  SpareLink(const SpareLink&) = delete;
  SpareLink& operator=(const SpareLink&) = delete;

  Link& take() { return *new (std::exchange(memory_, nullptr)) Link; }

 private:
  ThreadContext& context_;
  void* memory_;
};

}  // namespace

Link* Directory::find_in(Shard& shard, std::uint64_t hash, const Address& address) {
  Link* link = shard.bucket(hash);
  while (link != nullptr && (link->hash != hash || link->cell->address != address))
    link = link->next_in_bucket;
  return link;
}

// Without the memory, chains only get longer.
void Directory::grow(Shard& shard) {
  const std::size_t size = 4 * std::max(shard.buckets.size(), shard.first_buckets.size());
  auto* const memory = static_cast<Link**>(context_.try_allocate(size * sizeof(Link*)));
  if (memory == nullptr) return;
  std::fill_n(memory, size, nullptr);
  const std::span<Link*> old = std::exchange(shard.buckets, {memory, size});
  for (Link* link : old.empty() ? std::span<Link*>(shard.first_buckets) : old) {
    while (link != nullptr) {
      Link* const moved = std::exchange(link, link->next_in_bucket);
      moved->next_in_bucket = std::exchange(shard.bucket(moved->hash), moved);
    }
  }
  if (!old.empty()) context_.deallocate(old.data(), old.size_bytes());
}

void Directory::insert(Shard& shard, Link& link, Cell& cell, std::uint64_t hash) {
  link.cell = &cell;
  link.hash = hash;
  link.next_in_bucket = std::exchange(shard.bucket(hash), &link);
  if (++shard.count > std::max(shard.buckets.size(), shard.first_buckets.size())) grow(shard);
  cell.link = &link;
  // Release: whoever sees the bit as it drops the last reference sees the link.
  cell.references.fetch_or(linked_bit, std::memory_order_release);
  if (cell.away) link.offered = cell.address.creator == domain_.space;
  if (cell.away || domain_.alone()) return;
  if (!cell.locator) cell.locator = domain_.windows.own(domain_.cells.slot_of(cell));
  domain_.windows.occupy(cell.locator);
  if (!context_.outlet().leaves_dormant || !cell.is_set()) offer(link);
}

void Directory::offer(Link& link) {
  if (!link.cell->locator || links_.restoring.load() || std::exchange(link.offered, true)) return;
  revive(link);
  context_.outlet().newly_shared.push_back(link.cell);
}

void Directory::remove(Link& link) {
  Shard& shard = links_.shard_of(link.hash);
  Link** place = &shard.bucket(link.hash);
  while (*place != &link) place = &(*place)->next_in_bucket;
  *place = link.next_in_bucket;
  --shard.count;
}

LockedLink Directory::lock(Cell& cell) {
  const std::uint64_t hash = hash_of(cell.address);
  Shard& shard = links_.shard_of(hash);
  if ((cell.references.load(std::memory_order_acquire) & linked_bit) != 0) {
    prefetch_to_write<3>(cell.link);
    return {cell.link, std::unique_lock(shard.lock)};
  }
  prefetch_to_write(&shard);
  SpareLink spare(context_);
  std::unique_lock hold(shard.lock);
  if (cell.link == nullptr) insert(shard, spare.take(), cell, hash);
  return {cell.link, std::move(hold)};
}

LockedLink Directory::find(const Links& links, const Address& address) {
  const std::uint64_t hash = hash_of(address);
  Shard& shard = links.shard_of(hash);
  std::unique_lock hold(shard.lock);
  return {find_in(shard, hash, address), std::move(hold)};
}

void Directory::each(const std::function<void(Link&)>& visit) {
  for (Shard& shard : links_.shards) {
    const std::lock_guard hold(shard.lock);
    for (Link* link : shard.buckets.empty() ? std::span<Link*>(shard.first_buckets) : shard.buckets) {
      for (; link != nullptr; link = link->next_in_bucket) visit(*link);
    }
  }
}

void Directory::revive(Link& link) {
  if (link.cell->references.fetch_add(1, std::memory_order_acq_rel) != linked_bit) return;
  if (link.state == Link::State::used) {
    ++link.stale_drops;
  } else {
    CopyCache(context_).revive(link);
  }
}

LockedLink Directory::resolve(const Address& address, Locator locator) {
  if (!locator || locator.domain >= domain_.attempt.topology.domains())
    throw Malformed("a handle has no home");
  return resolve(address, locator, locator.domain != domain_.index);
}

LockedLink Directory::resolve(const Address& address, Locator locator, bool away) {
  const std::uint64_t hash = hash_of(address);
  Shard& shard = links_.shard_of(hash);
  SpareLink spare(context_);
  context_.reserve_cell();
  std::unique_lock hold(shard.lock);
  if (Link* const link = find_in(shard, hash, address)) {
    // A proxy that a restore only passed by was never told where its home is.
    if (locator && !link->cell->locator) link->cell->locator = locator;
    revive(*link);
    return {link, std::move(hold)};
  }
  if (address.home == domain_.space && address.creator == domain_.space)
    throw Malformed("a peer names a promise that has been freed");
  Cell& cell = context_.new_cell(address, away);
  cell.locator = locator;
  insert(shard, spare.take(), cell, hash);
  return {cell.link, std::move(hold)};
}

// The caller's own reference means that the hold is never the last.
void Directory::update_hold(Link& link, bool needed) {
  if (needed == std::exchange(link.held, needed)) return;
  link.cell->references.fetch_add(needed ? 1 : -1, std::memory_order_acq_rel);
}

// Peers change a home's weight without the lock. But they cannot raise it from zero unless the promise is
// held in some other way, and whoever brings it to zero says so.
void Directory::add_weight(Link& link, std::uint64_t weight) {
  const Cell& cell = *link.cell;
  if (cell.away) {
    link.weight += weight;
    return;
  }
  const Window window = domain_.windows[WindowId::at_home(cell.locator)];
  update_hold(link, window[Field::weight].fetch_add(weight) + weight != 0);
}

void Directory::add_children(Link& link, std::int32_t change) {
  link.children += change;
  update_hold(link, link.children != 0);
}

void Directory::count(Link& link, Service service) {
  link.service.add(service);
  if (link.cell->away) links_.burden.relay.include(link.service);
}

void Directory::write_handle(ByteWriter& out, Cell& cell, Shares& shares, Peer to) {
  const std::uint64_t share = shares.next();
  std::uint8_t steps = Spread::wide;
  {
    const LockedLink link = lock(cell);
    if (share != 0) add_weight(*link, -share);
    if (!link->wide) steps = to != nobody ? link->spread.pass_to(to) : link->spread.pass_in_value();
    if (link->offered) steps |= offered_bit;
  }
  out.put(WireHandle{cell.address, cell.locator});
  out.put(steps);
}

Cell& Directory::read_handle(ByteReader& in, Shares& shares, std::uint32_t further) {
  const auto [address, locator] = in.get<WireHandle>();
  const auto marks = in.get<std::uint8_t>();
  const std::uint32_t steps = std::min<std::uint32_t>((marks & ~offered_bit) + further, Spread::wide);
  const LockedLink link = resolve(address, locator);
  if (link->cell->away && (marks & offered_bit) != 0) link->offered = true;
  add_weight(*link, shares.next());
  // Only the first handle to come counts, so one that goes back and forth does not seem to spread.
  if (link->spread.steps() == 0 && address.creator != domain_.space) {
    link->spread.arrive(static_cast<std::uint8_t>(steps));
    if (steps == Spread::wide && overlay().is_large() && link->cell->away) link->wide = true;
  }
  return *link->cell;
}

void Directory::write_parcel(ByteWriter& out, Parcel& parcel, Shares& shares, Peer to) {
  write_parcel(out, parcel, SharedBuffers(context_).give_names(parcel, false), shares, to);
}

void Directory::write_parcel(ByteWriter& out, Parcel& parcel, const NamedBuffers& names, Shares& shares,
                             Peer to) {
  if (parcel.failed) context_.domain().errors.note_sent(parcel);
  write_head(out, parcel, [&](Cell& cell) { write_handle(out, cell, shares, to); });
  SharedBuffers::write_names(out, parcel, names);
}

Parcel& Directory::read_parcel(ByteReader& in, Shares& shares, std::uint32_t further) {
  Parcel& parcel = read_head(context_, in, [&]() -> Cell& { return read_handle(in, shares, further); });
  SharedBuffers(context_).read_names(in, parcel);
  return parcel;
}

void Directory::on_release(const Message& message) {
  LockedLink link = find(message.address());
  if (!link || !link->held) return;
  Cell& cell = *link->cell;
  if (domain_.windows[WindowId::at_home(cell.locator)][Field::weight].load() != 0) return;
  link->held = false;
  link.unlock();
  context_.release(cell);
}

void Directory::on_wanted(const Message& message) {
  const LockedLink link = find(message.address());
  if (link && !link->cell->away) offer(*link);
}

void Directory::on_relayed_release(const Message& message) {
  LockedLink link = resolve(message.address(), std::bit_cast<Locator>(message.words[2]), true);
  Cell& cell = *link->cell;
  // Weight that came up the tree goes on up it.
  link->wide = true;
  add_weight(*link, message.words[3]);
  if (message.subject != 0) add_children(*link, -1);
  count(*link, {.operations = 1});
  link.unlock();
  context_.release(cell);
}

void Directory::on_dropped(Cell& cell) {
  Link& known = *cell.link;
  prefetch_to_write<3>(&known);
  if (!cell.away && cell.locator) domain_.windows[WindowId::at_home(cell.locator)].prefetch();
  LockedLink link(&known, std::unique_lock(links_.shard_of(known.hash).lock));
  if (link->stale_drops != 0) {
    --link->stale_drops;
    return;
  }
  require(cell.references.load(std::memory_order_acquire) == linked_bit, "a dropped promise has a reference");
  if (!cell.away) return destroy(std::move(link));
  if (!CopyCache(context_).linger(known)) retire(std::move(link));
}

// A slow network's packets cost the most, and the more peers there are, the longer until one can be shared.
rma::Delivery Directory::release_delivery() const {
  Duration patience = least_release_patience;
  if (links_.hurried.load(std::memory_order_relaxed)) {
    patience = {};
  } else if (domain_.uplink.slow.load(std::memory_order_relaxed)) {
    patience = std::clamp(release_patience_each_peer * domain_.attempt.topology.domains(),
                          least_release_patience, most_release_patience);
  }
  return {.priority = rma::control_priority, .patience = patience};
}

void Directory::retire(LockedLink link) {
  const auto [first, second] = std::bit_cast<std::array<std::uint64_t, 2>>(link->cell->address);
  const Locator home = link->cell->locator;
  const std::uint64_t weight = std::exchange(link->weight, 0);
  const bool was_child = std::exchange(link->is_child, false);
  const bool by_tree = was_child || (link->wide && overlay().is_large());
  const bool owes = weight != 0 || was_child;
  link->has_released = link->has_released || owes;
  if (Link* const unwanted = CopyCache(context_).keep(*link)) {
    remove(*unwanted);
    link.unlock();
    free(*unwanted);
  } else {
    link.unlock();
  }
  if (!owes) return;

  // A relay adds its children's weight to its own, so the home hears from few.
  const Peer to = by_tree ? overlay().parent(home.domain) : home.domain;
  rma::Chain chain;
  if (to != home.domain) {
    chain.notify({tag_of(Topic::relayed_release, was_child ? 1 : 0),
                  {first, second, std::bit_cast<std::uint64_t>(home), weight}});
  } else {
    const WindowId window = WindowId::at_home(home);
    chain.fetch_add(window[Field::releases], 1, home.generation);
    chain.end_if(chain.fetch_add(window[Field::weight], weight) != -weight);
    chain.notify({tag_of(Topic::release), {first, second}});
  }
  context_.outlet().post(to, chain, release_delivery());
}

void Directory::destroy(LockedLink link) {
  remove(*link);
  link.unlock();
  free(*link);
}

void Directory::close_window(Cell& cell, Link& link) {
  const Window window = domain_.windows[WindowId::at_home(cell.locator)];
  const auto count_in = [&](Field field) { return static_cast<std::uint32_t>(window[field].load()); };
  const std::uint32_t direct = count_in(Field::attaches);
  const std::uint32_t by_tree = count_in(Field::tree_attaches);
  const std::uint32_t copies = std::min(direct, overlay().direct_readers()) + by_tree;
  link.service.add({direct + by_tree + copies + count_in(Field::releases), copies});
  links_.burden.home.include(link.service);
  if (cell.value != nullptr) Publisher(context_).withdraw(window, *cell.value);
  domain_.windows.vacate(context_, cell.locator);
}

// Requires: no other thread can find the link.
void Directory::free(Link& link) { context_.recycle(unlink(link)); }

void Directory::make_private(Link& link) {
  {
    const std::lock_guard hold(links_.shard_of(link.hash).lock);
    remove(link);
  }
  unlink(link).references.fetch_and(~linked_bit);
}

Cell& Directory::unlink(Link& link) {
  Cell& cell = *link.cell;
  if (!cell.away && cell.locator) close_window(cell, link);
  CopyCache(context_).count_copy(link, 0);
  cell.link = nullptr;
  cell.locator = {};
  link.~Link();
  context_.deallocate(&link, sizeof(Link));
  return cell;
}

void Directory::clear() {
  for (Shard& shard : links_.shards) {
    for (Link* link : shard.buckets.empty() ? std::span<Link*>(shard.first_buckets) : shard.buckets) {
      while (link != nullptr) {
        Link& known = *std::exchange(link, link->next_in_bucket);
        Cell& cell = *known.cell;
        if (!cell.away && cell.locator)
          Publisher(context_).free_exports(domain_.windows[WindowId::at_home(cell.locator)]);
        known.~Link();
        context_.deallocate(&known, sizeof(Link));
        cell.link = nullptr;
        cell.references.fetch_and(~linked_bit);
      }
    }
    if (!shard.buckets.empty()) context_.deallocate(shard.buckets.data(), shard.buckets.size_bytes());
  }
}

// ThreadContext leaves this to its layer above, which alone knows the peers' handles.
void ThreadContext::drop_linked(Cell& cell) { Directory(*this).on_dropped(cell); }

}  // namespace troth::runtime
