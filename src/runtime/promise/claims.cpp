#include "runtime/promise/claims.hpp"

#include <set>

#include "runtime/promise/publisher.hpp"

namespace troth::runtime {

std::vector<Shards> Claims::own_spaces() const {
  std::vector<Shards> spaces = inherited_.inherited_by(domain_.index);
  spaces.push_back({domain_.space});
  return spaces;
}

Cell& resolve_saved(ThreadContext& context, const Address& address, bool here) {
  Cell& cell = *Directory(context).resolve(address, {}, !here)->cell;
  Publisher(context).catch_up();
  return cell;
}

Cell& Claims::resolve(ThreadContext& context, const Address& address) const {
  return resolve_saved(context, address, inherited_.heir_of(address) == domain_.index);
}

std::vector<Address> Claims::wide_proxies() const {
  std::vector<Address> wide;
  Directory directory(context_);
  if (!directory.overlay().is_large()) return wide;
  directory.each([&](const Link& link) {
    if (link.cell->away && link.wide) wide.push_back(link.cell->address);
  });
  return wide;
}

void Claims::widen(const Address& address) {
  Directory directory(context_);
  const LockedLink link = directory.find(address);
  if (link && link->cell->away && directory.overlay().is_large()) link->wide = true;
}

void Claims::claim(Cell& proxy) {
  Directory directory(context_);
  Peer to = heir_of(proxy.address);
  const std::uint64_t share = context_.outlet().random();
  {
    const LockedLink link = directory.lock(proxy);
    if (link->wide) {
      if (!relayed_.try_emplace(&proxy).second) return;
      ThreadContext::retain(proxy);
      to = directory.overlay().parent(to);
    }
    directory.add_weight(*link, -share);
  }
  ByteWriter& out = messenger_.begin(Topic::locate);
  out.put(proxy.address);
  out.put(share);
  messenger_.send_control(to);
}

// Nothing runs or is dropped meanwhile, so the cells need no references.
void Claims::claim_all() {
  std::vector<Cell*> proxies;
  Directory(context_).each([&](const Link& link) {
    if (link.cell->away && link.cell->references.load() != linked_bit) proxies.push_back(link.cell);
  });
  for (Cell* const proxy : proxies) claim(*proxy);
}

void Claims::tell(Peer claimant, const Cell& cell) {
  ByteWriter& out = messenger_.begin(Topic::located);
  out.put(cell.address);
  out.put(cell.locator);
  messenger_.send_control(claimant);
}

void Claims::on_message(Message& message) {
  Directory directory(context_);
  Cell& cell = resolve(context_, message.in.get<Address>());
  if (message.topic == Topic::located) {
    directory.lock(cell)->cell->locator = message.in.get<Locator>();
    if (const auto relayed = relayed_.find(&cell); relayed != relayed_.end()) {
      for (const Peer child : std::exchange(relayed->second, {})) tell(child, cell);
    }
    return context_.release(cell);
  }
  {
    const LockedLink link = directory.lock(cell);
    directory.add_weight(*link, message.in.get<std::uint64_t>());
    // Weight that came up the tree goes on up it.
    if (cell.away) link->wide = true;
  }
  if (cell.away) claim(cell);
  cell.locator ? tell(message.from, cell) : relayed_.at(&cell).push_back(message.from);
  context_.release(cell);
}

void Claims::settle() {
  std::set<Space> in_use;
  std::vector<Link*> unclaimed;
  Directory directory(context_);
  directory.each([&](Link& link) {
    if (link.cell->away) return;
    in_use.insert(link.cell->address.home);
    // A promise that is not set keeps its link, by which a diagnosis finds it.
    if (!link.held && link.stale_drops == 0 && link.cell->is_set()) unclaimed.push_back(&link);
  });
  // These would take about twice the memory that they did before the restore.
  for (Link* const link : unclaimed) directory.make_private(*link);
  // Every promise that is left now has a cell at its home, so a space with none need never be saved again.
  inherited_.forget(domain_.index, [&](Space space) { return !in_use.contains(space); });
}

void Claims::end() {
  domain_.links.restoring.store(false);
  Directory directory(context_);
  directory.each([&](Link& link) {
    if (!link.cell->away) directory.offer(link);
  });
  Publisher(context_).catch_up();
  for (const auto& [proxy, children] : std::exchange(relayed_, {})) context_.release(*proxy);
}

}  // namespace troth::runtime
