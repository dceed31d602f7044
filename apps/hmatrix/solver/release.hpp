// Frees factors on many workers. Left to their last reader, millions of matrices would be freed one by one
// while every other worker waits.
#pragma once

#include "hmatrix/solver/factorization.hpp"

namespace hmatrix {

template <class K>
class Releaser {
 public:
  // Holds the factors until `unused` is set, by when their readers should have let go of them.
  static void start(const Plan<K>& plan, const Factors<K>& factors, const troth::future<bool>& unused) {
    hold(plan, {{}, {}, Side::lower}, factors.lower, unused);
    hold(plan, {{}, {}, Side::upper}, factors.upper, unused);
  }

 private:
  static constexpr std::uint32_t deepest_level = 6;

  // A task lets go of its inputs before its result is set. So each child's task waits for its parent's
  // result, and is then the last to hold the child.
  static void hold(const Plan<K>& plan, const BlockId& id, const troth::future<Node<K>>& block,
                   const troth::future<bool>& unused) {
    const troth::hints hints = plan.at(plan.unfolding(id));
    troth::promise<bool> gone;
    const auto done = troth::spawn<hand_down>(hints, plan, id, block, unused, gone.get_future());
    troth::spawn<announce>(hints, done, std::move(gone));
  }

  static bool hand_down(const Plan<K>& plan, BlockId id, const Node<K>& node, bool /*unused*/,
                        const troth::future<bool>& gone) {
    if (id.rows.level >= std::min(deepest_level, plan.tree().panel_level)) return true;
    for (std::uint32_t each = 0; each < node.children.size(); ++each) {
      if (node.children[each].node.valid()) hold(plan, quadrant_of(id, each), node.children[each].node, gone);
    }
    return true;
  }

  static void announce(bool done, troth::promise<bool> gone) { gone.set_value(done); }
};

}  // namespace hmatrix
