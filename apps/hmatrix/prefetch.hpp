// Brings a block of at most one panel to a machine, before the tasks that read it there exist. A task that
// found its way down the block only then would wait a round trip at each level.
#pragma once

#include "hmatrix/node.hpp"

namespace hmatrix {

template <class K>
void fetch_matrices(const Leaves<K>& leaves) {
  Panels<K> matrices;
  for (const Leaf<K>& leaf : leaves) {
    matrices.push_back(leaf.left);
    if (leaf.right.valid()) matrices.push_back(leaf.right);
  }
  troth::prefetch({}, matrices);
}

template <class K>
void fetch_block(const Node<K>& node, bool matrices) {
  if (node.form != Form::subdivided) {
    if (matrices) fetch_matrices<K>({node.as_leaf()});
    return;
  }
  if (matrices) troth::spawn<fetch_matrices<K>>(node.leaves);
  for (const Child<K>& child : node.children) {
    if (child.node.valid()) troth::spawn<fetch_block<K>>(child.node, false);
  }
}

// Without `matrices`, only the Nodes come.
template <class K>
void prefetch_block(const troth::hints& where, const troth::future<Node<K>>& block, bool matrices) {
  troth::spawn<fetch_block<K>>(where, block, matrices);
}

}  // namespace hmatrix
