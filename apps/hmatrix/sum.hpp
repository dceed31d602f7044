// Truncated sums of low-rank terms. Their order and grouping depend only on the terms, never on which
// arrived first, so every run rounds alike.
#pragma once

#include <algorithm>
#include <iterator>

#include "hmatrix/node.hpp"

namespace hmatrix {

// Where a sum's result goes.
template <class K>
struct SumPromises {
  PanelPromises<K> left;
  PanelPromises<K> right;
  std::vector<troth::promise<bool>> too_large;  // One if somebody wants the rank test, or none.
};

// Removes and returns the terms that need the pivot just before the block's own columns. They come last, so
// they bypass the sum of the others. Both groups are left in the order of elimination.
template <class K>
Terms<K> take_newest(const Block& block, Terms<K>& terms) {
  std::ranges::stable_sort(terms, {}, &Term<K>::ready_after);
  const auto first =
      std::ranges::lower_bound(terms, std::max(block.columns.begin, 1U), {}, &Term<K>::ready_after);
  Terms<K> newest(std::make_move_iterator(first), std::make_move_iterator(terms.end()));
  terms.erase(first, terms.end());
  return newest;
}

// The arguments of a sum on one panel.
template <class K>
std::pair<std::vector<TermShape>, Panels<K>> unzip(std::span<Term<K>> terms) {
  std::pair<std::vector<TermShape>, Panels<K>> result;
  for (Term<K>& term : terms) {
    result.first.push_back(term.shape);
    result.second.push_back(std::move(term.left[0]));
    result.second.push_back(std::move(term.right[0]));
  }
  return result;
}

template <class K>
class Summer {
 public:
  using Matrix = typename K::Matrix;
  using Gram = typename K::Gram;
  using Core = typename K::Core;

  static SumPromises<K> promises(const Plan<K>& plan, const BlockId& id) {
    SumPromises<K> result;
    for (const Factor factor : {Factor::left, Factor::right}) {
      for (uint32_t position = 0; position < plan.tree().panels(id.rows); ++position) {
        const Site site =
            plan.tree().is_panel(id.rows) ? plan.site(Job::sum, id) : plan.site(id, factor, position);
        (factor == Factor::left ? result.left : result.right)
            .push_back(plan.template promise<Matrix>("panel of a sum", site));
      }
    }
    return result;
  }

  static Term<K> term_of(const Plan<K>& plan, const BlockId& id, const SumPromises<K>& sum,
                         uint32_t ready_after) {
    const Block block = plan.ranges(id);
    return {{block.rows, block.columns}, ready_after, futures_of(sum.left), futures_of(sum.right)};
  }

  // Leaves at most one term in `terms`.
  static void accumulate(const Plan<K>& plan, const BlockId& id, Terms<K>& terms) {
    if (terms.size() < 2) return;
    SumPromises<K> result = promises(plan, id);
    Term<K> total = term_of(plan, id, result, terms.back().ready_after);
    sum(plan, id, std::move(terms), std::move(result));
    terms = {std::move(total)};
  }

  // Sums from the front and queues each partial sum at the back, which makes a tree of the fewest tasks.
  // Only the first group may be short. Requires: there is a term.
  static void sum(const Plan<K>& plan, const BlockId& id, Terms<K> terms, SumPromises<K> result) {
    const size_t most = plan.layout.low_rank_terms;
    size_t first = 0;
    while (terms.size() - first > most) {
      const size_t count = (terms.size() - first - 2) % (most - 1) + 2;
      SumPromises<K> partial = promises(plan, id);
      Term<K> total = term_of(plan, id, partial, 0);
      sum_group(plan, id, std::span(terms).subspan(first, count), std::move(partial));
      terms.push_back(std::move(total));
      first += count;
    }
    sum_group(plan, id, std::span(terms).subspan(first), std::move(result));
  }

 private:
  // The panels that the terms have in one panel of one factor.
  struct Row {
    TermMask present = 0;
    Panels<K> panels;
  };

  static void sum_group(const Plan<K>& plan, const BlockId& id, std::span<Term<K>> terms,
                        SumPromises<K> result) {
    if (plan.tree().is_panel(id.rows)) {
      const auto [shapes, matrices] = unzip(terms);
      troth::spawn<add_low_rank>(plan.at(Job::sum, id), plan.settings, plan.ranges(id), shapes, matrices,
                                 std::move(result));
      return;
    }
    const std::vector<Row> left = rows_of(plan, id, Factor::left, terms);
    const std::vector<Row> right = rows_of(plan, id, Factor::right, terms);
    const troth::future<Gram> left_gram = gram_of(plan, id, Factor::left, left);
    const troth::future<Gram> right_gram = gram_of(plan, id, Factor::right, right);
    const troth::future<Core> core =
        troth::spawn<truncate>(plan.at(Job::sum, id), plan.settings, plan.ranges(id), left_gram, right_gram,
                               std::move(result.too_large));
    for (uint32_t i = 0; i < left.size(); ++i) {
      troth::spawn<apply>(plan.at(plan.site(id, Factor::left, i)), core, Factor::left, left[i].present,
                          left[i].panels, std::move(result.left[i]));
      troth::spawn<apply>(plan.at(plan.site(id, Factor::right, i)), core, Factor::right, right[i].present,
                          right[i].panels, std::move(result.right[i]));
    }
  }

  // A term covers the whole block, or one quadrant of it.
  static std::vector<Row> rows_of(const Plan<K>& plan, const BlockId& id, Factor factor,
                                  std::span<Term<K>> terms) {
    const bool left = factor == Factor::left;
    const Range whole = plan.tree().range(left ? id.rows : id.columns);
    std::vector<Row> rows(plan.tree().panels(id.rows));
    for (size_t i = 0; i < terms.size(); ++i) {
      const Range covered = left ? terms[i].shape.rows : terms[i].shape.columns;
      size_t position = covered.begin == whole.begin ? 0 : rows.size() / 2;
      for (auto& panel : left ? terms[i].left : terms[i].right) {
        rows[position].present |= TermMask{1} << i;
        rows[position++].panels.push_back(std::move(panel));
      }
    }
    return rows;
  }

  static troth::future<Gram> gram_of(const Plan<K>& plan, const BlockId& id, Factor factor,
                                     const std::vector<Row>& rows) {
    const auto hints_for = [&](uint32_t first, uint32_t last) {
      const auto panel = gathering_panel(first, last, rows.size());
      return plan.at(panel ? plan.site(id, factor, *panel) : plan.site(Job::sum, id));
    };
    std::vector<troth::future<Gram>> grams;
    for (uint32_t i = 0; i < rows.size(); ++i) {
      grams.push_back(troth::spawn<gram>(hints_for(i, i), plan.settings, rows[i].present, rows[i].panels));
    }
    return reduce<combine>(std::move(grams), plan.layout.fan_in, hints_for);
  }

  static void add_low_rank(const typename K::Settings& settings, Block block,
                           const std::vector<TermShape>& shapes, const std::vector<Matrix>& matrices,
                           SumPromises<K> result) {
    LowRank<Matrix> total = K::add_low_rank(settings, block, shapes, matrices);
    for (auto& test : result.too_large) test.set_value(total.too_large);
    result.left[0].set_value(std::move(total.left));
    result.right[0].set_value(std::move(total.right));
  }

  static Gram gram(const typename K::Settings& settings, TermMask present,
                   const std::vector<Matrix>& panels) {
    return K::gram(settings, present, panels);
  }
  static Gram combine(const std::vector<Gram>& grams) { return K::combine(grams); }

  static Core truncate(const typename K::Settings& settings, Block block, const Gram& left, const Gram& right,
                       std::vector<troth::promise<bool>> too_large) {
    Core core = K::truncate(settings, block, left, right);
    for (auto& test : too_large) test.set_value(K::too_large(core));
    return core;
  }

  static void apply(const Core& core, Factor factor, TermMask present, const std::vector<Matrix>& panels,
                    troth::promise<Matrix> result) {
    result.set_value(K::apply(core, factor, present, panels));
  }
};

}  // namespace hmatrix
