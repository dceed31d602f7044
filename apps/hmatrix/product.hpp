// The Schur updates: -A * B^T, where A and B are blocks of opposite factors with the same columns.
//
// A product starts as soon as its own two blocks have a form, without waiting for its target's other
// products. If either is undivided it is one low-rank term. If not, it is eight smaller products.
#pragma once

#include <algorithm>
#include <iterator>

#include "hmatrix/prefetch.hpp"
#include "hmatrix/sum.hpp"
#include "hmatrix/sweep.hpp"

namespace hmatrix {

template <class K>
struct Product {
  Term<K> term;                               // Only ready_after is set if there are parts.
  std::vector<troth::future<Product>> parts;  // Two for each quadrant of the target, in order.
};

template <class K>
using Products = std::vector<troth::future<Product<K>>>;

// The products that belong to one quadrant of their target.
template <class K>
Products<K> parts_in(const std::vector<Product<K>>& products, uint32_t quadrant) {
  Products<K> parts;
  for (const Product<K>& product : products) {
    if (product.parts.empty()) continue;
    parts.push_back(product.parts[2 * quadrant]);
    parts.push_back(product.parts[2 * quadrant + 1]);
  }
  return parts;
}

template <class K>
void append_terms(const std::vector<Product<K>>& products, Terms<K>& terms) {
  for (const Product<K>& product : products) {
    if (product.parts.empty()) terms.push_back(product.term);
  }
}

template <class K>
class Multiplier {
 public:
  // `a` has the target's rows and `b` its columns as rows. Both have the columns `inner`.
  static troth::future<Product<K>> start(const Plan<K>& plan, const BlockId& target, Cluster inner,
                                         const Child<K>& a, const Child<K>& b) {
    if (plan.is_near({target.rows, inner})) prefetch(plan, target, inner, a, b);
    return troth::spawn<multiply>(plan.at(plan.unfolding(target)), plan, target, inner, a.node, b.node);
  }

  // The terms that `products` add to a low-rank block. Those of two subdivided blocks are summed in each
  // quadrant, and give four terms.
  static void gather(const Plan<K>& plan, const BlockId& id, const std::vector<Product<K>>& products,
                     Terms<K>& terms) {
    append_terms(products, terms);
    uint32_t ready_after = 0;
    for (const Product<K>& product : products) {
      if (!product.parts.empty()) ready_after = std::max(ready_after, product.term.ready_after);
    }
    if (ready_after == 0) return;
    // In this order the first two quadrants, like any three, reach every row and column.
    for (const uint32_t each : {0, 3, 1, 2}) {
      const BlockId child = child_of(id, each / 2, each % 2);
      SumPromises<K> total = Summer<K>::promises(plan, child);
      terms.push_back(Summer<K>::term_of(plan, child, total, ready_after));
      troth::spawn<sum_quadrant>(plan.at(plan.unfolding(child)), plan, child, parts_in(products, each),
                                 std::move(total));
    }
  }

 private:
  // The sweep that makes one factor of a term.
  static Sweep sweep_for(const BlockId& target, Factor factor, uint32_t first_column) {
    return {target, factor, factor == Factor::left ? target.side : other(target.side),
            false,  false,  first_column};
  }

  // Nearly every block passes its rank test. Asking now for what the product will then read saves two trips.
  static void prefetch(const Plan<K>& plan, const BlockId& target, Cluster inner, const Child<K>& a,
                       const Child<K>& b) {
    const bool left = b.likely_left.valid();
    const Child<K>& thin = left ? b : a;
    const Child<K>& applied = left ? a : b;
    if (!thin.likely_left.valid()) return;
    const Site sweep = Sweeper<K>::first_site(
        plan, sweep_for(target, left ? Factor::left : Factor::right, plan.tree().range(inner).begin));
    plan.prefetch(plan.site(Job::sum, target), thin.likely_left);
    if (applied.likely_left.valid())
      return plan.prefetch(sweep, thin.likely_right, applied.likely_left, applied.likely_right);
    plan.prefetch(sweep, thin.likely_right);
    if (plan.hints.runs_with_block(plan.tree(), sweep)) prefetch_block(plan.at(sweep), applied.node, true);
  }

  static Product<K> multiply(const Plan<K>& plan, BlockId target, Cluster inner, const Node<K>& a,
                             const Node<K>& b) {
    Product<K> product{{{a.rows, b.rows}, a.columns.end, {}, {}}, {}};
    Term<K>& term = product.term;
    if (b.form == Form::low_rank) {
      term.left =
          Sweeper<K>::multiply(plan, sweep_for(target, Factor::left, a.columns.begin), a, inner, b.right);
      term.right = b.left;
    } else if (a.form == Form::low_rank) {
      term.left = a.left;
      term.right =
          Sweeper<K>::multiply(plan, sweep_for(target, Factor::right, a.columns.begin), b, inner, a.right);
    } else if (a.form == Form::dense) {
      term.left = a.left;
      term.right = b.left;
      term.shape.subtract = true;
    } else {
      for (uint32_t part = 0; part < 8; ++part) {
        const uint32_t i = part / 4;
        const uint32_t j = part / 2 % 2;
        const uint32_t k = part % 2;
        const BlockId child = child_of(target, i, j);
        const auto& from_a = a.children[quadrant(i, k)];
        const auto& from_b = b.children[quadrant(j, k)];
        const bool flipped = child.side != target.side;
        product.parts.push_back(
            start(plan, child, inner.child(k), flipped ? from_b : from_a, flipped ? from_a : from_b));
      }
    }
    if (product.parts.empty() && plan.tree().is_panel(target.rows)) {
      plan.prefetch(plan.site(Job::sum, target), term.left[0], term.right[0]);
    }
    return product;
  }

  static void sum_quadrant(const Plan<K>& plan, BlockId id, const std::vector<Product<K>>& products,
                           SumPromises<K> total) {
    Terms<K> terms;
    gather(plan, id, products, terms);
    std::ranges::stable_sort(terms, {}, &Term<K>::ready_after);
    Summer<K>::sum(plan, id, std::move(terms), std::move(total));
  }
};

}  // namespace hmatrix
