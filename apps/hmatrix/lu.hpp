// The task-parallel H-LU. factorize() and solve() return at once; call them from a task.
//
// Each block of L and W is opened by its parent, with the terms handed down to it and its own products. When
// the products have a form, the block spawns its sums and then its triangular solve, or opens its children.
// Products wait for rank tests, and rank tests wait for pivots. So the graph unfolds a little ahead of the
// pivot at every level, and never all at once.
#pragma once

#include <algorithm>
#include <iterator>

#include "hmatrix/assembly.hpp"
#include "hmatrix/product.hpp"

namespace hmatrix {

// The roots of L and of W. Their pivots are the same values.
template <class K>
struct Factors {
  troth::future<Node<K>> lower;
  troth::future<Node<K>> upper;
};

template <Kernels K>
class Factorizer {
 public:
  using Matrix = typename K::Matrix;

  static Factors<K> start(const System<K>& system) {
    Opening root = prepare(system.plan, {}, Form::subdivided, {});
    Factors<K> factors{root.nodes[0].get_future(), root.nodes[1].get_future()};
    troth::spawn<open_root>(system.plan.at(system.plan.unfolding({})), system, system.boxes, std::move(root));
    return factors;
  }

 private:
  using NodePromises = std::vector<troth::promise<Node<K>>>;

  // A block and what it inherits.
  struct Pending {
    BlockId id;
    bool assemble = true;  // False below a block that split, whose entries arrive as a term.
    Terms<K> terms;
    troth::future<Node<K>> triangle;  // Unless diagonal: the other factor's diagonal block in these columns.
  };

  // A block's form before any rank test, and the promise of its Node. A diagonal block has one in each
  // factor.
  struct Opening {
    BlockId id;
    Form form = Form::subdivided;
    NodePromises nodes;
    // Only for low rank.
    SumPromises<K> total;
    PanelPromises<K> solved;
  };

  static bool tested(const Tree& tree, const BlockId& id, Form form) {
    return form == Form::low_rank && !tree.is_leaf(id.rows);
  }

  // `setter` is where the parent opens its children.
  static Opening prepare(const Plan<K>& plan, const BlockId& id, Form form, const BlockId& setter) {
    if (form == Form::subdivided && plan.tree().is_leaf(id.rows))
      form = id.diagonal() ? Form::pivot : Form::dense;
    Opening opening{id, form, {}, {}, {}};
    const Site site = plan.unfolding(tested(plan.tree(), id, form) ? id : setter);
    for (int side = 0; side < (id.diagonal() ? 2 : 1); ++side) {
      opening.nodes.push_back(plan.template promise<Node<K>>("block", site));
    }
    if (form == Form::low_rank) {
      opening.total = Summer<K>::promises(plan, id);
      opening.solved = Sweeper<K>::promises(plan, solve_for(id));
    }
    return opening;
  }

  static void open_root(const System<K>& system, const Boxes& boxes, Opening root) {
    open(system, boxes, std::move(root), {}, {});
  }

  static Node<K> node_of(const Plan<K>& plan, const BlockId& id, Form form) {
    return {.form = form, .rows = plan.tree().range(id.rows), .columns = plan.tree().range(id.columns)};
  }

  // Sets the block's Node if its form is certain, and arranges to go on when its products have theirs.
  static void open(const System<K>& system, const Boxes& boxes, Opening opening, Pending block,
                   const Products<K>& products) {
    const Plan<K>& plan = system.plan;
    const BlockId id = block.id;
    const troth::hints hints = plan.at(plan.unfolding(id));
    if (!id.diagonal() && plan.is_near(id)) prefetch_triangle(plan, id, opening.form, block.triangle);
    if (opening.form == Form::subdivided) {
      open_subdivided(system, boxes, std::move(opening.nodes), std::move(block), products);
    } else if (tested(plan.tree(), id, opening.form)) {
      start_test(system, block, opening);
      troth::spawn<update_low_rank>(hints, system, std::move(block), products, std::move(opening.total));
    } else if (opening.form == Form::low_rank) {
      publish_and_solve(plan, block, Summer<K>::term_of(plan, id, opening.total, 0), opening.nodes[0],
                        std::move(opening.solved));
      block.triangle = {};
      troth::spawn<update_low_rank>(hints, system, std::move(block), products, std::move(opening.total));
    } else {
      auto result = plan.template promise<Matrix>("dense leaf", plan.site(Job::sum, id));
      Node<K> node = node_of(plan, id, opening.form);
      node.left = {result.get_future()};
      for (auto& promise : opening.nodes) promise.set_value(node);
      send_to_wide_strips(plan, id, node);
      troth::spawn<update_dense>(hints, system, std::move(block), products, std::move(result));
    }
  }

  // Large blocks will apply this leaf there, and would otherwise ask for a whole panel of leaves at once.
  static void send_to_wide_strips(const Plan<K>& plan, const BlockId& id, const Node<K>& leaf) {
    if (!plan.is_near(id) || !plan.tree().is_panel(id.rows)) return;
    Panels<K> matrices = leaf.left;
    matrices.insert(matrices.end(), leaf.right.begin(), leaf.right.end());
    for (const Side side : {Side::lower, Side::upper}) {
      if (side != id.side && !id.diagonal()) continue;
      troth::hints hints = plan.at(Job::multiply, id);
      hints.priority = hints.priority.value_or(0) + Hints::kWideStripLag;
      hints.place = plan.hints.wide(plan.tree(), side, leaf.rows.begin);
      troth::prefetch(hints, matrices);
    }
  }

  // A block, or each of its children, is solved where it is summed if it is small enough.
  static void prefetch_triangle(const Plan<K>& plan, const BlockId& id, Form form,
                                const troth::future<Node<K>>& triangle) {
    if (!plan.tree().is_panel(id.rows)) return;
    const BlockId solved = form == Form::subdivided ? child_of(id, 0, 0) : id;
    const bool matrices = plan.hints.runs_with_block(plan.tree(), plan.site(Job::solve, solved));
    // At its readers' priority, or the leaves for strips far down would pass what the next pivot waits for.
    prefetch_block(plan.at(Job::sum, id), triangle, matrices);
  }

  static void open_subdivided(const System<K>& system, const Boxes& boxes, NodePromises nodes, Pending block,
                              const Products<K>& products) {
    const Plan<K>& plan = system.plan;
    const BlockId id = block.id;
    std::vector<Opening> children;
    for (uint32_t each = 0; each < 4; ++each) {
      const BlockId child = child_of(id, each / 2, each % 2);
      const bool far = !block.assemble ||
                       admissible(boxes[child.rows.slot()], boxes[child.columns.slot()], plan.layout.eta);
      children.push_back(prepare(plan, child, far ? Form::low_rank : Form::subdivided, id));
    }
    const troth::hints hints = plan.at(plan.unfolding(id));
    for (size_t side = 0; side < nodes.size(); ++side) {
      Node<K> node = node_of(plan, id, Form::subdivided);
      node.children = child_nodes(plan, id, children, side);
      if (plan.tree().is_panel(id.rows)) {
        std::vector<troth::future<Node<K>>> present;
        for (const Child<K>& child : node.children) {
          if (child.node.valid()) present.push_back(child.node);
        }
        node.leaves = troth::spawn<list_leaves>(hints, present);
      }
      nodes[side].set_value(node);
    }
    const auto triangle = block.triangle.valid() ? std::move(block.triangle) : troth::ready(Node<K>{});
    troth::spawn<open_children>(hints, system, system.boxes, std::move(block), triangle, products,
                                std::move(children));
  }

  // The quadrants of a block, or those of a diagonal block in L (side 0) or in W (side 1).
  static std::vector<Child<K>> child_nodes(const Plan<K>& plan, const BlockId& id,
                                           const std::vector<Opening>& children, size_t side) {
    const auto node = [&](size_t quadrant, size_t index) {
      const Opening& opening = children[quadrant];
      Child<K> child{opening.nodes[index].get_future(), {}, {}};
      if (opening.solved.size() == 1 && tested(plan.tree(), opening.id, opening.form) &&
          plan.is_near(opening.id)) {
        child.likely_left = opening.total.left[0].get_future();
        child.likely_right = opening.solved[0].get_future();
      }
      return child;
    };
    if (id.diagonal()) return {node(0, side), {}, node(2 - side, 0), node(3, side)};
    return {node(0, 0), node(1, 0), node(2, 0), node(3, 0)};
  }

  static troth::future<Leaves<K>> list_leaves(const std::vector<Node<K>>& children) {
    Leaves<K> leaves;
    std::vector<troth::future<Leaves<K>>> below;
    for (const Node<K>& child : children) {
      child.form == Form::subdivided ? below.push_back(child.leaves) : leaves.push_back(child.as_leaf());
    }
    return troth::spawn<join_leaves>(leaves, below);
  }
  static Leaves<K> join_leaves(Leaves<K> leaves, const std::vector<Leaves<K>>& below) {
    for (const Leaves<K>& more : below) leaves.insert(leaves.end(), more.begin(), more.end());
    return leaves;
  }

  static void open_children(const System<K>& system, const Boxes& boxes, Pending block,
                            const Node<K>& triangle, const std::vector<Product<K>>& products,
                            std::vector<Opening> children) {
    const Plan<K>& plan = system.plan;
    const BlockId id = block.id;
    append_terms(products, block.terms);
    Terms<K> newest = take_newest(plan.ranges(id), block.terms);
    Summer<K>::accumulate(plan, id, block.terms);
    std::ranges::move(newest, std::back_inserter(block.terms));

    // `own` is this block, and `across` the triangle that it is solved with.
    const auto own = child_nodes(plan, id, children, 0);
    const auto across = id.diagonal() ? child_nodes(plan, id, children, 1) : triangle.children;
    for (uint32_t each = 0; each < 4; ++each) {
      const uint32_t i = each / 2;
      const uint32_t j = each % 2;
      Pending child{children[each].id, block.assemble, {}, {}};
      const bool flipped = child.id.side != id.side;
      for (const Term<K>& term : block.terms) child.terms.push_back(restrict(plan, term, id, i, j, flipped));
      if (!child.id.diagonal()) child.triangle = (flipped ? own[0] : across[quadrant(j, j)]).node;
      Products<K> parts = parts_in(products, each);
      if (j == 1 && !flipped) {
        parts.push_back(Multiplier<K>::start(plan, child.id, id.columns.child(0), own[quadrant(i, 0)],
                                             across[quadrant(1, 0)]));
      }
      open(system, boxes, std::move(children[each]), std::move(child), parts);
    }
  }

  // The part of a term that reaches quadrant (i, j). A panel stays whole, and its readers take their rows.
  static Term<K> restrict(const Plan<K>& plan, const Term<K>& term, const BlockId& id, uint32_t i, uint32_t j,
                          bool flipped) {
    Term<K> part =
        plan.tree().is_panel(id.rows)
            ? term
            : Term<K>{{plan.tree().range(id.rows.child(i)), plan.tree().range(id.columns.child(j))},
                      term.ready_after,
                      copy_half(term.left, i),
                      copy_half(term.right, j)};
    if (flipped) {
      std::swap(part.left, part.right);
      std::swap(part.shape.rows, part.shape.columns);
    }
    return part;
  }

  static void update_low_rank(const System<K>& system, Pending block, const std::vector<Product<K>>& products,
                              SumPromises<K> total) {
    const Plan<K>& plan = system.plan;
    Terms<K>& terms = block.terms;
    if (block.assemble) terms.insert(terms.begin(), Assembler<K>::low_rank(system, block.id));
    Multiplier<K>::gather(plan, block.id, products, terms);
    Terms<K> newest = take_newest(plan.ranges(block.id), terms);
    if (!newest.empty()) Summer<K>::accumulate(plan, block.id, terms);
    std::ranges::move(newest, std::back_inserter(terms));
    Summer<K>::sum(plan, block.id, std::move(terms), std::move(total));
  }

  // Arranges to go on when the block's updated rank is known, and takes what that needs from the arguments.
  static void start_test(const System<K>& system, Pending& block, Opening& opening) {
    const Plan<K>& plan = system.plan;
    SumPromises<K>& total = opening.total;
    total.too_large.push_back(plan.template promise<bool>("rank test", plan.site(Job::sum, block.id)));
    if (plan.tree().is_panel(block.id.rows)) {
      plan.prefetch(Sweeper<K>::first_site(plan, solve_for(block.id)), total.right[0].get_future());
    }
    Pending updated{
        block.id, false, {Summer<K>::term_of(plan, block.id, total, 0)}, std::move(block.triangle)};
    troth::spawn<split_or_solve>(plan.at(plan.unfolding(block.id)), system, system.boxes, std::move(updated),
                                 total.too_large[0].get_future(), std::move(opening.nodes[0]),
                                 std::move(opening.solved));
  }

  // The block's one term is its updated value.
  static void split_or_solve(const System<K>& system, const Boxes& boxes, Pending block, bool too_large,
                             troth::promise<Node<K>> node, PanelPromises<K> solved) {
    if (!too_large)
      return publish_and_solve(system.plan, block, std::move(block.terms[0]), node, std::move(solved));
    // Only prefetches wait for these.
    for (auto& panel : solved) panel.set_value(Matrix{});
    NodePromises nodes;
    nodes.push_back(std::move(node));
    open_subdivided(system, boxes, std::move(nodes), std::move(block), {});
  }

  // left * right^T * T^-T is left * (T^-1 * right)^T.
  static Sweep solve_for(const BlockId& id) { return {id, Factor::right, other(id.side), true}; }

  static void publish_and_solve(const Plan<K>& plan, const Pending& block, Term<K> updated,
                                troth::promise<Node<K>>& promise, PanelPromises<K> solved) {
    const Sweep sweep = solve_for(block.id);
    Node<K> node = node_of(plan, block.id, Form::low_rank);
    node.left = std::move(updated.left);
    node.right = futures_of(solved);
    promise.set_value(node);
    send_to_wide_strips(plan, block.id, node);
    Sweeper<K>::solve(plan, sweep, block.triangle, std::move(updated.right), std::move(solved));
  }

  static void update_dense(const System<K>& system, Pending block, const std::vector<Product<K>>& products,
                           troth::promise<Matrix> result) {
    const Plan<K>& plan = system.plan;
    const BlockId id = block.id;
    append_terms(products, block.terms);
    Terms<K> newest = take_newest(plan.ranges(id), block.terms);
    troth::future<Matrix> value = add_terms(plan, id, Assembler<K>::dense(system, id), block.terms);
    if (id.diagonal()) {
      const size_t fused = std::min<size_t>(newest.size(), plan.layout.dense_terms);
      value = add_terms(plan, id, std::move(value), std::span(newest).first(newest.size() - fused));
      const auto [shapes, matrices] = unzip(std::span(newest).last(fused));
      troth::spawn<factorize_dense>(plan.at(Job::sum, id), plan.settings, plan.ranges(id), value, shapes,
                                    matrices, std::move(result));
    } else {
      troth::spawn<start_dense_solve>(plan.at(Job::sum, id), id.side, block.triangle,
                                      add_terms(plan, id, std::move(value), newest), std::move(result));
    }
  }

  // A chain of sums, of which only the first may be short.
  static troth::future<Matrix> add_terms(const Plan<K>& plan, const BlockId& id, troth::future<Matrix> value,
                                         std::span<Term<K>> terms) {
    while (!terms.empty()) {
      const size_t count = (terms.size() - 1) % plan.layout.dense_terms + 1;
      const auto [shapes, matrices] = unzip(terms.first(count));
      value = troth::spawn<add_dense>(plan.at(Job::sum, id), plan.settings, plan.ranges(id), value, shapes,
                                      matrices);
      terms = terms.subspan(count);
    }
    return value;
  }

  static void start_dense_solve(Side side, const Node<K>& triangle, const troth::future<Matrix>& value,
                                troth::promise<Matrix> result) {
    troth::spawn<solve_dense>(other(side), triangle.left[0], value, std::move(result));
  }

  static Matrix add_dense(const typename K::Settings& settings, Block block, const Matrix& value,
                          const std::vector<TermShape>& shapes, const std::vector<Matrix>& matrices) {
    return K::add_dense(settings, block, value, shapes, matrices, false);
  }
  static void factorize_dense(const typename K::Settings& settings, Block block, const Matrix& value,
                              const std::vector<TermShape>& shapes, const std::vector<Matrix>& matrices,
                              troth::promise<Matrix> result) {
    result.set_value(K::add_dense(settings, block, value, shapes, matrices, true));
  }
  static void solve_dense(Side side, const Matrix& pivot, const Matrix& value,
                          troth::promise<Matrix> result) {
    result.set_value(K::solve_dense(side, pivot, value));
  }
};

template <Kernels K>
Factors<K> factorize(const System<K>& system) {
  return Factorizer<K>::start(system);
}

// The solution of A * x = b, one future for each panel. The forward solve follows the factorisation as it
// goes.
template <Kernels K>
Panels<K> solve(const Plan<K>& plan, const Factors<K>& factors, Panels<K> panels) {
  for (const bool backward : {false, true}) {
    const Sweep sweep{{}, Factor::right, backward ? Side::upper : Side::lower, true, backward};
    PanelPromises<K> promises = Sweeper<K>::promises(plan, sweep);
    Panels<K> solved = futures_of(promises);
    Sweeper<K>::solve(plan, sweep, backward ? factors.upper : factors.lower, std::move(panels),
                      std::move(promises));
    panels = std::move(solved);
  }
  return panels;
}

// The same, for the problem's own right-hand side.
template <Kernels K>
Panels<K> solve(const System<K>& system, const Factors<K>& factors) {
  return solve(system.plan, factors, Assembler<K>::right_hand_side(system));
}

}  // namespace hmatrix
