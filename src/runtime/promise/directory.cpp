#include "runtime/promise/directory.hpp"

#include "base/require.hpp"
#include "runtime/promise/prefetch.hpp"

namespace troth::runtime {
namespace {

constexpr std::chrono::milliseconds linger{10};
// If a hot value's readers come and go, each release by a leaf would climb the whole tree.
constexpr std::chrono::milliseconds long_linger{250};
constexpr std::chrono::milliseconds least_release_patience{20};
constexpr std::chrono::milliseconds most_release_patience{250};
constexpr std::chrono::milliseconds release_patience_each_peer{2};

// Even a tiny copy is charged a page, which bounds the size of the table.
std::size_t cache_charge(const Cell& cell) {
  return std::max<std::size_t>(8192, cell.value_bytes.load(std::memory_order_relaxed));
}

}  // namespace

Directory::Directory(ThreadContext& context, Messenger& messenger, std::uint64_t seed)
    : context_(context),
      domain_(context.domain()),
      messenger_(messenger),
      overlay_(domain_.attempt.topology.domains(), domain_.index),
      random_(seed),
      cache_size_(domain_.budget.limit()) {}

Directory::~Directory() {
  for (Cell& cell : domain_.cells.touched()) delete std::exchange(cell.link, nullptr);
}

Peer Directory::home_of(const Cell& cell) const {
  const Space home = cell.address.home;
  return home >> 16 == domain_.attempt.number ? home & 0xffff : inherited_.heir_of(cell.address).value();
}

std::vector<Shards> Directory::own_spaces() const {
  std::vector<Shards> spaces = inherited_.inherited_by(domain_.index);
  spaces.push_back({domain_.space});
  return spaces;
}

Cell* Directory::in_own_slot(const Address& address) const {
  const std::span<Cell> cells = domain_.cells.touched();
  return address.creator == domain_.space && address.slot < cells.size() ? &cells[address.slot] : nullptr;
}

Cell* Directory::find(const Address& address) {
  // Only the agent unlinks a cell, so a linked one keeps its address. The comparison checks the generation.
  Cell* const cell = in_own_slot(address);
  if (cell != nullptr && cell->link != nullptr && cell->address == address) return cell;
  const auto found = by_address_.find(address);
  return found != by_address_.end() ? found->second : nullptr;
}

// Each loop's misses overlap, where one message after another would wait for them in turn.
void Directory::prefetch(std::span<const Address> addresses) const {
  boost::container::small_vector<const Cell*, 64> cells;
  for (const Address& address : addresses) {
    if (const Cell* const own = in_own_slot(address)) {
      cells.push_back(own);
    } else if (const auto found = by_address_.find(address); found != by_address_.end()) {
      cells.push_back(found->second);
    }
  }
  for (const Cell* const cell : cells) runtime::prefetch(cell);
  for (const Cell* const cell : cells) runtime::prefetch(cell->link);
}

Link& Directory::link(Cell& cell) {
  if (cell.link == nullptr) {
    cell.link = new Link;
    cell.link->cell = &cell;
    cell.references.fetch_or(linked_bit, std::memory_order_relaxed);
    if (in_own_slot(cell.address) != &cell) by_address_.emplace(cell.address, &cell);
  }
  return *cell.link;
}

void Directory::revive(Cell& cell) {
  if (cell.references.fetch_add(1, std::memory_order_acq_rel) != linked_bit) return;
  Link& known = *cell.link;
  if (known.state == Link::State::used) {
    ++known.stale_drops;
    return;
  }
  if (known.state == Link::State::cached) cached_bytes_ -= cache_charge(cell);
  known.unlink();
  known.state = Link::State::used;
  if (cell.is_set()) note_copy(cell);
}

Cell& Directory::resolve(const Address& address) {
  if (Cell* const cell = find(address)) {
    revive(*cell);
    return *cell;
  }
  if (address.home == domain_.space && address.creator == domain_.space) {
    throw Malformed("a message names a promise that has been freed");
  }
  const bool here = address.home == domain_.space || inherited_.heir_of(address) == domain_.index;
  Cell& cell = context_.new_cell(address, !here);
  link(cell);
  return cell;
}

void Directory::update_hold(Cell& cell) {
  Link& known = *cell.link;
  const bool needed = cell.away ? known.children != 0 : known.weight != 0;
  if (needed == std::exchange(known.held, needed)) return;
  needed ? ThreadContext::retain(cell) : context_.release(cell);
}

void Directory::count_child(Cell& cell, int change) {
  cell.link->children += change;
  update_hold(cell);
}

std::uint64_t Directory::split(Cell& cell) {
  const std::uint64_t share = random_();
  link(cell).weight -= share;
  update_hold(cell);
  return share;
}

void Directory::write_subject(ByteWriter& out, Cell& cell) {
  out.put(cell.address);
  out.put(split(cell));
}

void Directory::write_handle(ByteWriter& out, Cell& cell, Peer to) {
  write_subject(out, cell);
  Link& known = *cell.link;
  const std::uint8_t steps = known.wide ? Spread::wide : known.spread.pass_to(to);
  out.put(steps);
}

Cell& Directory::read_weight(ByteReader& in) {
  Cell& cell = resolve(in.get<Address>());
  cell.link->weight += in.get<std::uint64_t>();
  update_hold(cell);
  return cell;
}

Cell& Directory::read_subject(ByteReader& in) {
  Cell& cell = read_weight(in);
  count_operation(cell);
  return cell;
}

Cell& Directory::read_handle(ByteReader& in) {
  Cell& cell = read_weight(in);
  const auto steps = in.get<std::uint8_t>();
  Link& known = *cell.link;
  // Only the first handle to come counts, so one that goes back and forth does not seem to spread.
  if (known.spread.steps() != 0 || cell.address.creator == domain_.space) return cell;
  known.spread.arrive(steps);
  if (steps >= Spread::wide && overlay_.is_large() && cell.away) known.wide = true;
  return cell;
}

void Directory::count_operation(Cell& cell) {
  Service& own = cell.link->service;
  ++own.operations;
  (cell.away ? burden_.relay : burden_.home).include(own);
}

void Directory::count_copy_sent(Cell& cell) {
  ++cell.link->service.copies_sent;
  if (cell.away) ++burden_.relayed_copies;
  count_operation(cell);
}

void Directory::count_copy_received(Cell& cell) {
  ++cell.link->service.copies_received;
  burden_.relay.include(cell.link->service);
}

void Directory::write_parcel(ByteWriter& out, Parcel& parcel, Peer to) {
  write_head(out, parcel, [&](Cell& cell) { write_handle(out, cell, to); });
}

Parcel& Directory::read_parcel(ByteReader& in) {
  return read_head(context_, in, [&]() -> Cell& { return read_handle(in); });
}

void Directory::send_weight(Peer to, const Cell& cell, std::uint64_t weight, bool leaves_relay,
                            Duration patience) {
  ByteWriter& out = messenger_.begin(Topic::release);
  out.put(cell.address);
  out.put(weight);
  out.put(static_cast<std::uint8_t>(leaves_relay));
  messenger_.send(to, {.priority = rma::control_priority, .patience = patience});
}

void Directory::on_release(Message& message) {
  Cell& cell = read_subject(message.in);
  // Weight that came up the tree goes on up it.
  if (cell.away) cell.link->wide = true;
  if (cell.away && claimed_) claim(cell);
  if (message.in.get<std::uint8_t>() != 0) count_child(cell, -1);
  context_.release(cell);
}

std::vector<Address> Directory::wide_proxies() const {
  std::vector<Address> wide;
  if (!overlay_.is_large()) return wide;
  for (const auto& [address, cell] : by_address_) {
    if (cell->away && cell->link->wide) wide.push_back(address);
  }
  return wide;
}

void Directory::widen(const Address& address) {
  Cell* const cell = find(address);
  if (cell != nullptr && cell->away && overlay_.is_large()) cell->link->wide = true;
}

void Directory::claim(Cell& cell) {
  Peer to = home_of(cell);
  if (cell.link->wide) {
    if (!claimed_->insert(&cell).second) return;
    ThreadContext::retain(cell);
    to = overlay_.parent(to);
  }
  send_weight(to, cell, split(cell), false, {});
}

void Directory::claim_all() {
  for (const auto& [address, cell] : by_address_) {
    if (cell->away && cell->references.load() != linked_bit) claim(*cell);
  }
}

void Directory::end_claims() {
  // Every promise that is left now has a cell at its home, so a space with none need never be saved again.
  std::set<Space> in_use;
  for (const auto& [address, cell] : by_address_) {
    if (!cell->away) in_use.insert(address.home);
  }
  inherited_.forget(domain_.index, [&](Space space) { return !in_use.contains(space); });
  for (Cell* const cell : *claimed_) context_.release(*cell);
  claimed_.reset();
}

void Directory::note_copy(Cell& cell) {
  Link& known = link(cell);
  const std::uint32_t bytes = cell.value_bytes.load(std::memory_order_relaxed);
  // A task takes a known size as the sign of an eviction, so an empty value must stay.
  if (known.is_linked() || bytes == 0) return;
  count_copy(known, bytes);
  // The newest copies were fetched furthest ahead of their readers.
  known.evicted ? copies_.push_front(known) : copies_.push_back(known);
}

void Directory::count_copy(Link& link, std::uint32_t bytes) {
  if (bytes < Budget::notable_bytes) bytes = 0;
  if (bytes != link.copy_bytes)
    domain_.budget.count_copies(std::int64_t{bytes} - std::exchange(link.copy_bytes, bytes));
}

void Directory::on_dropped(Cell& cell, Instant now) {
  Link& known = *cell.link;
  if (known.stale_drops != 0) {
    --known.stale_drops;
    return;
  }
  require(cell.references.load(std::memory_order_acquire) == linked_bit, "a dropped promise has a reference");
  if (!cell.away) return destroy(known);
  known.unlink();
  known.state = Link::State::lingering;
  // One with no copy would be forgotten, and with it that it had released before.
  const bool for_long = known.wide && (known.has_released || !cell.is_set());
  known.lingers_until = now + (for_long ? long_linger : linger);
  (for_long ? lingering_long_ : lingering_).push_back(known);
}

// A slow network's packets cost the most, and the more peers there are, the longer until one can be shared.
Duration Directory::release_patience() const {
  if (hurried_) return {};
  if (messenger_.traffic().least_round_trip <= rma::long_round_trip) return least_release_patience;
  return std::clamp(release_patience_each_peer * domain_.attempt.topology.domains(), least_release_patience,
                    most_release_patience);
}

// Passes on a dropped proxy's weight. A wide promise's goes up the tree, where relays add it to their own.
void Directory::retire(Link& link) {
  Cell& cell = *link.cell;
  if (link.weight != 0 || link.relay != nobody) {
    const Peer home = home_of(cell);
    link.has_released = true;
    const bool by_tree = link.relay != nobody || (link.wide && overlay_.is_large());
    send_weight(by_tree ? overlay_.parent(home) : home, cell, std::exchange(link.weight, 0),
                std::exchange(link.relay, nobody) != nobody, release_patience());
  }
  // A value never changes and an address is never reused, so a copy needs no weight. But one that holds
  // handles would keep their promises alive.
  if (!cell.is_set() || cell.value->handle_count != 0) return destroy(link);
  link.unlink();
  link.state = Link::State::cached;
  cached_bytes_ += cache_charge(cell);
  cached_.push_back(link);
}

void Directory::uncache(Link& link) {
  cache_size_.note_dropped(Hash{}(link.cell->address));
  cached_bytes_ -= cache_charge(*link.cell);
  destroy(link);
}

void Directory::destroy(Link& link) {
  Cell& cell = *link.cell;
  if (in_own_slot(cell.address) != &cell) by_address_.erase(cell.address);
  count_copy(link, 0);
  delete std::exchange(cell.link, nullptr);
  context_.recycle(cell);
}

void Directory::evict(Link& link) {
  link.unlink();
  count_copy(link, 0);
  // The supervisor would fetch the job's result again and again, and never see it.
  if (link.waiting || link.cell->address == root_address) return;
  link.evicted = true;
  Cell& cell = *link.cell;
  Parcel* copy = nullptr;
  {
    const std::lock_guard hold(cell.lock);
    copy = std::exchange(cell.value, nullptr);
    // In this order, so that whoever waits from now on asks again.
    cell.wanted.store(false);
    if (copy != nullptr) cell.state.store(0);
  }
  if (copy != nullptr) context_.release(*copy);
}

void Directory::tend(Instant now) {
  const Budget& budget = domain_.budget;
  const auto short_of_room = [&] { return budget.used() > budget.tight() || budget.held_tasks() != 0; };
  const bool at_once = hurried_ || short_of_room();
  for (List* const list : {&lingering_, &lingering_long_}) {
    while (!list->empty() && (at_once || list->front().lingers_until <= now)) retire(list->front());
  }

  while (!cached_.empty() && (cached_bytes_ > cache_size_.bytes() || short_of_room()))
    uncache(cached_.front());
  make_room(0);
}

bool Directory::has_room_for(std::size_t bytes) {
  const Budget& budget = domain_.budget;
  while (!cached_.empty() && !budget.has_room_for_copy(bytes)) uncache(cached_.front());
  return budget.has_room_for_copy(bytes);
}

void Directory::make_room(std::size_t bytes) {
  const auto is_being_read = [](Cell& cell) {
    const std::lock_guard hold(cell.lock);
    return cell.value != nullptr && cell.value->references.load(std::memory_order_relaxed) > 1;
  };
  if (has_room_for(bytes)) return;
  for (auto kept = copies_.end(); kept != copies_.begin() && !has_room_for(bytes);) {
    Link& next = *std::prev(kept);
    is_being_read(*next.cell) ? (void)--kept : evict(next);
  }
  // These free nothing yet, but the budget learns that they are not to be had.
  while (!copies_.empty() && !has_room_for(bytes)) evict(copies_.back());
}

Instant Directory::next_deadline() const {
  // Half a linger late, so that one wakeup serves many.
  const auto end_of = [](const List& list) {
    return list.empty() ? Instant::max() : list.front().lingers_until + linger / 2;
  };
  return std::min(end_of(lingering_), end_of(lingering_long_));
}

}  // namespace troth::runtime
