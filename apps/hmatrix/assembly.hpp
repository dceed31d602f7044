// The original matrix, made block by block just before each is first updated.
#pragma once

#include "hmatrix/sum.hpp"

namespace hmatrix {

// The bounding box of every cluster, by Cluster::slot().
using Boxes = troth::buffer<Box>;

inline Boxes to_buffer(std::span<const Box> boxes) {
  Boxes result(boxes.size());
  std::ranges::copy(boxes, result.mutable_data());
  return result;
}

// One linear system.
template <class K>
struct System {
  Plan<K> plan;
  troth::future<typename K::Problem> problem;
  troth::future<Boxes> boxes;
};

template <class K>
class Assembler {
 public:
  using Matrix = typename K::Matrix;
  using Problem = typename K::Problem;
  using Skeleton = typename K::Skeleton;

  static troth::future<Matrix> dense(const System<K>& system, const BlockId& id) {
    return troth::spawn<assemble_dense>(system.plan.at(Job::sum, id), system.problem, system.plan.ranges(id));
  }

  static Term<K> low_rank(const System<K>& system, const BlockId& id) {
    const Plan<K>& plan = system.plan;
    const Block block = plan.ranges(id);
    if (plan.tree().is_panel(id.rows)) {
      SumPromises<K> factors = Summer<K>::promises(plan, id);
      Term<K> term = Summer<K>::term_of(plan, id, factors, 0);
      troth::spawn<assemble_low_rank>(plan.at(Job::sum, id), system.problem, block, std::move(factors));
      return term;
    }
    const auto skeleton = troth::spawn<choose_skeleton>(plan.at(Job::sum, id), system.problem, block);
    const auto panels = [&](Factor factor, Cluster cluster) {
      Panels<K> result;
      for (uint32_t i = 0; i < plan.tree().panels(cluster); ++i) {
        result.push_back(troth::spawn<assemble_panel>(plan.at(plan.site(id, factor, i)), system.problem,
                                                      skeleton, block, factor,
                                                      plan.tree().range(plan.tree().panel(cluster, i))));
      }
      return result;
    };
    return {{block.rows, block.columns}, 0, panels(Factor::left, id.rows), panels(Factor::right, id.columns)};
  }

  static Panels<K> right_hand_side(const System<K>& system) {
    const Plan<K>& plan = system.plan;
    Panels<K> result;
    for (uint32_t i = 0; i < plan.tree().panels({}); ++i) {
      const Range rows = plan.tree().range(plan.tree().panel({}, i));
      const Site forward_solve{Job::solve, {}, Side::lower, rows.begin, rows.begin, rows.begin};
      result.push_back(troth::spawn<assemble_right_hand_side>(plan.at(forward_solve), system.problem, rows));
    }
    return result;
  }

 private:
  static Matrix assemble_dense(const Problem& problem, Block block) {
    return K::assemble_dense(problem, block);
  }

  static void assemble_low_rank(const Problem& problem, Block block, SumPromises<K> result) {
    LowRank<Matrix> factors = K::assemble_low_rank(problem, block);
    result.left[0].set_value(std::move(factors.left));
    result.right[0].set_value(std::move(factors.right));
  }

  static Skeleton choose_skeleton(const Problem& problem, Block block) {
    return K::choose_skeleton(problem, block);
  }

  static Matrix assemble_panel(const Problem& problem, const Skeleton& skeleton, Block block, Factor factor,
                               Range rows) {
    return K::assemble_panel(problem, skeleton, block, factor, rows);
  }

  static Matrix assemble_right_hand_side(const Problem& problem, Range rows) {
    return K::right_hand_side(problem, rows);
  }
};

}  // namespace hmatrix
