// The matrix of a user's kernel. The kernel's type is hidden, so that the solver can be compiled in advance.
#pragma once

#include <troth/any.hpp>

#include "hmatrix/solver/arithmetic.hpp"
#include "hmatrix/solver/clustering.hpp"

namespace hmatrix {

// A kernel is a value with one of these members. T is double or std::complex<double>, and the indices are
// those of the points as they were given.
//   T operator()(const Point& target, const Point& source) const
//   T operator()(std::uint32_t row, std::uint32_t column) const
template <class Kernel>
using ArgumentOf =
    std::conditional_t<std::is_invocable_v<const Kernel&, const Point&, const Point&>, Point, std::uint32_t>;
template <class Kernel>
using ScalarOf = std::invoke_result_t<const Kernel&, const ArgumentOf<Kernel>&, const ArgumentOf<Kernel>&>;

// All that a program compiles for its kernel.
template <class T>
struct KernelCalls {
  static_assert(std::is_same_v<T, double> || std::is_same_v<T, Complex>,
                "troth: a kernel returns double or std::complex<double>");

  // A line of entries, from that of one target and one source on.
  struct Line {
    const void* arguments;
    Index target, source;
    Direction direction;
    double scale;
  };

  bool takes_points;
  bool smooth;
  void (*evaluate)(const void* kernel, const Line& line, View<T> out);

  template <class Kernel>
  static constexpr KernelCalls of() {
    return {std::is_same_v<ArgumentOf<Kernel>, Point>, is_smooth<Kernel>, &evaluate_as<Kernel>};
  }

 private:
  // Each direction has a loop of its own, which the compiler can vectorise.
  template <class Kernel>
  [[gnu::visibility("hidden")]] static void evaluate_as(const void* erased, const Line& line, View<T> out) {
    const Kernel& kernel = *static_cast<const Kernel*>(erased);
    const auto* const targets = static_cast<const ArgumentOf<Kernel>*>(line.arguments) + line.target;
    const auto* const sources = static_cast<const ArgumentOf<Kernel>*>(line.arguments) + line.source;
    const auto fill_line = [&]<Index target_step, Index source_step>(T* __restrict entries, Index count,
                                                                     double scale) {
      for (Index n = 0; n < count; ++n)
        entries[n] = scale * kernel(targets[n * target_step], sources[n * source_step]);
    };
    if (line.direction == Direction::down)
      return fill_line.template operator()<1, 0>(out.data, out.rows, line.scale);
    if (line.direction == Direction::across)
      return fill_line.template operator()<0, 1>(out.data, out.rows, line.scale);
    fill_line.template operator()<1, 1>(out.data, out.rows, line.scale);
  }
};

template <class T>
using AnyKernel = troth::any<KernelCalls<T>>;

template <class T>
struct KernelMatrix {
  using Scalar = T;

  class BlockEntries final : public Entries<T> {
   public:
    BlockEntries(const KernelMatrix& matrix, Block block)
        : Entries<T>(block.rows.size(), block.columns.size()), matrix_(matrix), block_(block) {}

    void evaluate(Index row, Index column, Direction direction, View<T> out) const override;

   private:
    const KernelMatrix& matrix_;
    Block block_;
  };

  AnyKernel<T> kernel;
  // The kernel's arguments in the tree's order. There are no points if it takes indices.
  troth::buffer<Point> points;
  troth::buffer<std::uint32_t> indices;
  double scale = 1;  // A power of two that the entries are multiplied by.
  // Further ones for each row and column, or none. See evened.hpp.
  troth::buffer<double> row_scales{}, column_scales{};

  [[nodiscard]] BlockEntries entries(Block block) const { return {*this, block}; }
  [[nodiscard]] static double weight(std::uint32_t /*row*/) { return 1; }

  static KernelMatrix ordered(const AnyKernel<T>& kernel, const NumberedPoints& points,
                              const Clusters& clusters);

  // The first release that saved factors scaled no matrix.
  [[nodiscard]] KernelMatrix unscaled() const { return {kernel, points, indices}; }
};

}  // namespace hmatrix
