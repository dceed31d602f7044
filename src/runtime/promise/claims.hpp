// Joins up the promises of a restored attempt. A checkpoint names them by address alone, so each holder
// *claims* its handles from the domain that has inherited the home. That rebuilds the weights, and the answer
// says where the promise's window now is. A wide promise is claimed from the parent in the tree, which claims
// it once for all.
#pragma once

#include <map>

#include "runtime/promise/directory.hpp"
#include "runtime/promise/homes.hpp"
#include "runtime/promise/messenger.hpp"

namespace troth::runtime {

// Finds or makes the cell of a saved address, whose home is `here` or not, and returns it with a reference.
Cell& resolve_saved(ThreadContext& context, const Address& address, bool here);

class Claims {
 public:
  Claims(ThreadContext& context, Messenger& messenger)
      : context_(context), domain_(context.domain()), messenger_(messenger) {}

  // Says which domain of this attempt has taken over a space of an earlier one.
  void assign(Shards shards, DomainIndex domain) { inherited_.assign(shards, domain); }
  void forget_spaces() { inherited_.clear(); }
  [[nodiscard]] std::vector<Shards> own_spaces() const;
  // As resolve_saved().
  Cell& resolve(ThreadContext& context, const Address& address) const;

  // For a checkpoint: the proxies that go by the tree. A restore gives each to widen().
  [[nodiscard]] std::vector<Address> wide_proxies() const;
  void widen(const Address& address);

  // Call before the first resolve(). Until end(), no value is published.
  void begin() { domain_.links.restoring.store(true); }
  // Requires: every domain knows the heir of every space.
  void claim_all();
  // For `locate` and `located`.
  void on_message(Message& message);
  // Requires: every domain's claims have been answered, and none has ended.
  void settle();
  // Requires: every domain has settled.
  void end();

 private:
  [[nodiscard]] Peer heir_of(const Address& address) const { return inherited_.heir_of(address).value(); }
  void claim(Cell& proxy);
  void tell(Peer claimant, const Cell& cell);

  ThreadContext& context_;
  Domain& domain_;
  Messenger& messenger_;
  Homes inherited_;
  // Proxies that have been claimed by the tree, each with a reference, and the children that await the
  // answer.
  std::map<Cell*, std::vector<Peer>> relayed_;
};

}  // namespace troth::runtime
