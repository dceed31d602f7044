// Joins up the promises of a restored attempt. A checkpoint names them by address alone, so each holder
// *claims* its handles from the domain that has inherited the home. That rebuilds the weights, and the answer
// says where the promise's window now is. A wide promise is claimed from the parent in the tree, which claims
// it once for all.
//
// Claims go in batches, and a domain has one batch under way to each peer. So a popular home has little
// queued.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "runtime/promise/directory.hpp"
#include "runtime/promise/messenger.hpp"
#include "runtime/promise/restored_cells.hpp"

namespace troth::runtime {

class Claims {
 public:
  Claims(ThreadContext& context, Messenger& messenger)
      : context_(context), domain_(context.domain()), messenger_(messenger) {}

  // Says which domain of this attempt has taken over a space of an earlier one.
  void assign(Shards shards, DomainIndex domain) { inherited_.assign(shards, domain); }
  void forget_spaces() { inherited_.clear(); }
  [[nodiscard]] std::vector<Shards> own_spaces() const;
  // Finds or makes the cell of a saved address, and returns it linked, with a reference.
  Cell& resolve(ThreadContext& context, const Address& address) const;

  // For a checkpoint: the proxies that go by the tree. A restore gives each to widen().
  [[nodiscard]] std::vector<Address> wide_proxies() const;
  void widen(const Address& address);

  // Call before the first resolve(). Until end(), no value is published.
  void begin() { domain_.links.restoring.store(true); }
  // Call once the domain has been loaded. They must last until the end().
  void take(RestoredCells& cells) { restored_ = &cells; }
  // Requires: every domain knows the heir of every space.
  void claim_all();
  // For `locate` and `located`.
  void on_message(Message& message);
  // Requires: every domain's claims have been answered, and none has ended.
  void settle();
  // Requires: every domain has settled.
  void end();

 private:
  // What is to be sent to one peer.
  struct Outbox {
    std::deque<Cell*> claims;
    std::vector<Cell*> answers;
    bool awaits_receipt = false;
    bool owes_receipt = false;
  };

  [[nodiscard]] Peer heir_of(const Address& address) const { return inherited_.heir_of(address).value(); }
  Outbox& outbox_to(Peer peer);
  void claim(Cell& proxy);
  void on_claim(Peer claimant, Cell& cell, std::uint64_t share);
  void on_answer(Cell& proxy, Locator home);
  void send_claims(Peer to, Outbox& outbox);
  void send_all();

  ThreadContext& context_;
  Domain& domain_;
  Messenger& messenger_;
  Homes inherited_;
  RestoredCells* restored_ = nullptr;
  std::map<Peer, Outbox> outboxes_;
  std::set<Peer> due_;         // whose outboxes have changed
  std::deque<Cell*> proxies_;  // that have been claimed, each with a reference
  // Those that have been claimed by the tree, and the children that await the answer.
  std::map<Cell*, std::vector<Peer>> relayed_;
};

}  // namespace troth::runtime
