#include "runtime/promise/claims.hpp"

#include "runtime/promise/publisher.hpp"

namespace troth::runtime {
namespace {

// A message lists addresses, each with a share of weight or a Locator. Answers end with whether they are
// also the receipt for a batch, since a relay may not know all its answers yet.
constexpr std::size_t entry_bytes = sizeof(Address) + sizeof(std::uint64_t);
// The batches of all of a home's peers take this share of its budget.
constexpr std::size_t batches_share = 256;
constexpr std::size_t least_batch = 16;
constexpr std::size_t largest_batch = 1024;

}  // namespace

std::vector<Shards> Claims::own_spaces() const {
  std::vector<Shards> spaces = inherited_.inherited_by(domain_.index);
  spaces.push_back({domain_.space});
  return spaces;
}

Cell& Claims::resolve(ThreadContext& context, const Address& address) const {
  Directory directory(context);
  Cell& cell = restored_ != nullptr
                   ? directory.lock(restored_->resolve(context, address)).cell()
                   : directory.resolve(address, {}, inherited_.heir_of(address) != domain_.index).cell();
  Publisher(context).catch_up();
  return cell;
}

std::vector<Address> Claims::wide_proxies() const {
  std::vector<Address> wide;
  Directory directory(context_);
  if (!directory.overlay().is_large()) return wide;
  directory.each([&](Cell& cell) {
    if (cell.away && cell.link.wide) wide.push_back(cell.address);
  });
  return wide;
}

void Claims::widen(const Address& address) {
  Directory directory(context_);
  const LockedLink link = directory.find(address);
  if (link && link.cell().away && directory.overlay().is_large()) directory.widen(*link);
}

Claims::Outbox& Claims::outbox_to(Peer peer) {
  due_.insert(peer);
  return outboxes_[peer];
}

void Claims::claim(Cell& proxy) {
  Directory directory(context_);
  Peer to = heir_of(proxy.address);
  if (directory.lock(proxy)->wide) {
    if (!relayed_.try_emplace(&proxy).second) return;
    to = directory.relay_to(to);
  }
  outbox_to(to).claims.push_back(&proxy);
}

void Claims::claim_all() {
  const std::size_t first = proxies_.size();  // a child's claim may have come already
  Directory(context_).each([&](Cell& cell) {
    if (cell.away && retain_if_used(cell)) proxies_.push_back(&cell);
  });
  for (std::size_t index = first; index < proxies_.size(); ++index) claim(*proxies_[index]);
  send_all();
}

void Claims::send_claims(Peer to, Outbox& outbox) {
  const std::size_t fair = domain_.budget.limit() / batches_share / domain_.attempt.topology.domains();
  Directory directory(context_);
  ByteWriter& out = messenger_.begin(Topic::locate);
  for (std::size_t room = std::clamp(fair / entry_bytes, least_batch, largest_batch);
       room != 0 && !outbox.claims.empty(); --room, outbox.claims.pop_front()) {
    Cell& proxy = *outbox.claims.front();
    const std::uint64_t share = context_.outlet().random();
    directory.add_weight(*directory.lock(proxy), -share);
    out.put(proxy.address);
    out.put(share);
  }
  messenger_.send_control(to);
  outbox.awaits_receipt = true;
}

void Claims::send_all() {
  for (const Peer to : std::exchange(due_, {})) {
    Outbox& outbox = outboxes_.at(to);
    if (!outbox.awaits_receipt && !outbox.claims.empty()) send_claims(to, outbox);
    if (!outbox.owes_receipt && outbox.answers.empty()) continue;
    ByteWriter& out = messenger_.begin(Topic::located);
    for (const Cell* const cell : std::exchange(outbox.answers, {})) {
      out.put(cell->address);
      out.put(cell->locator);
    }
    out.put(std::uint8_t{std::exchange(outbox.owes_receipt, false)});
    messenger_.send_control(to);
  }
}

// A home is then held by its weight.
void Claims::on_claim(Peer claimant, Cell& cell, std::uint64_t share) {
  Directory directory(context_);
  {
    const LockedLink link = directory.lock(cell);
    directory.add_weight(*link, share);
    // Weight that came up the tree goes on up it.
    if (cell.away) directory.widen(*link);
  }
  if (cell.away && !relayed_.contains(&cell)) {
    ThreadContext::retain(*proxies_.emplace_back(&cell));
    claim(cell);
  }
  cell.locator ? outbox_to(claimant).answers.push_back(&cell) : relayed_.at(&cell).push_back(claimant);
}

void Claims::on_answer(Cell& proxy, Locator home) {
  Directory(context_).lock(proxy).cell().locator = home;
  const auto relayed = relayed_.find(&proxy);
  if (relayed == relayed_.end()) return;
  for (const Peer child : std::exchange(relayed->second, {})) outbox_to(child).answers.push_back(&proxy);
}

void Claims::on_message(Message& message) {
  ByteReader& in = message.in;
  const bool claims = message.topic == Topic::locate;
  while (in.rest().size() >= entry_bytes) {
    Cell& cell = resolve(context_, in.get<Address>());
    claims ? on_claim(message.from, cell, in.get<std::uint64_t>()) : on_answer(cell, in.get<Locator>());
    context_.release(cell);
  }
  if (claims) {
    outbox_to(message.from).owes_receipt = true;
  } else if (in.get<std::uint8_t>() != 0) {
    outbox_to(message.from).awaits_receipt = false;
  }
  send_all();
}

void Claims::settle() {
  std::set<Space> in_use;
  std::vector<Cell*> unclaimed;
  Directory directory(context_);
  directory.each([&](Cell& cell) {
    if (cell.away) return;
    in_use.insert(cell.address.home);
    // A promise that is not set keeps its link, by which a diagnosis finds it quickly.
    const LinkDetails* const details = cell.link.details.load();
    if (!cell.link.held && (details == nullptr || details->stale_drops == 0) && cell.is_set())
      unclaimed.push_back(&cell);
  });
  for (Cell* const cell : unclaimed) directory.make_private(*cell);
  // Every promise that is left now has a cell at its home, so a space with none need never be saved again.
  inherited_.forget(domain_.index,
                    [&](Space space) { return !in_use.contains(space) && !restored_->keeps_any_of(space); });
}

void Claims::end() {
  domain_.links.restoring.store(false);
  Directory directory(context_);
  directory.each([&](Cell& cell) {
    if (!cell.away) directory.offer(cell.link);
  });
  Publisher(context_).catch_up();
  outboxes_.clear();
  relayed_.clear();
  for (Cell* const proxy : std::exchange(proxies_, {})) context_.release(*proxy);
  restored_ = nullptr;
}

}  // namespace troth::runtime
