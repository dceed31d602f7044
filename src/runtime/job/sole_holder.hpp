// Lets domain 0 learn that no other domain has a handle to a promise whose home is elsewhere. A restore may
// put the home of a withheld task's result anywhere, and that must not change what its group is.
//
// The weights of all holders sum to zero; see promise/directory.hpp. So a proxy is the only holder if its
// weight cancels the home's, and the home has no handle of its own. A handle can be had only from one who has
// it, and passing one on changes the proxy's weight. So the answer holds for as long as that is the same.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "runtime/job/waves.hpp"

namespace troth::runtime {

class SoleHolder {
 public:
  // Every domain has one, which answers for its homes.
  SoleHolder(ThreadContext& context, Waves& waves);

  // Forgets the earlier answers. Requires: it is not asking.
  void ask(std::span<Cell* const> proxies);
  [[nodiscard]] bool is_asking() const { return is_asking_; }
  // False if it has not been asked about.
  [[nodiscard]] bool holds_alone(Cell& proxy) const;

 private:
  struct Claim {
    Address address;
    Locator home;
    std::uint64_t weight;
  };

  void ask_next();
  [[nodiscard]] bool is_true(const Claim& claim) const;

  ThreadContext& context_;
  Waves& waves_;
  Answer answer_;
  std::vector<Claim> unasked_;
  boost::unordered_flat_map<std::uint64_t, Claim> confirmed_;  // by the hash of the address
  bool is_asking_ = false;
};

}  // namespace troth::runtime
