// The calibrated kernels: the shapes of real double-precision kernels, with exact integer contents.
// They are frozen: any change here changes every digest.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <span>

#include "hlu/steps.hpp"
#include "hmatrix/kernels.hpp"

namespace hlu {

inline constexpr uint32_t kRankLimit = 9;

// A rank of 4 to 9, with mean 6.5, or once in 40 times one of 10 to 12.
inline uint32_t draw_rank(uint64_t state) {
  if (state % 40 == 0) return kRankLimit + 1 + (state >> 32) % 3;
  return 4 + std::popcount(state >> 59);
}

// Engine::Matrix has `rows` and `columns`, and one 64-bit word for each entry.
template <class Engine>
struct ExactKernels {
  using Matrix = typename Engine::Matrix;
  using Matrices = std::span<const Matrix>;
  using Block = hmatrix::Block;
  using Range = hmatrix::Range;
  using Shapes = std::span<const hmatrix::TermShape>;
  using Run = KernelRun<Engine>;

  struct Settings {
    uint32_t rank_limit = kRankLimit;
  };
  struct Problem {
    uint64_t seed = 0;
  };
  using Skeleton = Matrix;
  struct Gram {
    Matrix matrix;
    std::array<uint16_t, 4> widths;  // Of each term; 0 if it is in none of these panels.
  };
  using Core = Matrix;

  enum class Kind : uint8_t {
    assemble_dense,
    assemble_low_rank,
    choose_skeleton,
    assemble_panel,
    right_hand_side,
    add_dense,
    solve_dense,
    add_low_rank,
    gram,
    combine,
    truncate,
    apply,
    project,
    add,
    update,
    couple,
    summarize
  };

  static Matrix assemble_dense(const Problem& problem, Block block) {
    return start(Kind::assemble_dense, problem.seed, block)
        .step()
        .write(block.rows.size(), block.columns.size());
  }

  static hmatrix::LowRank<Matrix> assemble_low_rank(const Problem& problem, Block block) {
    Run run = start(Kind::assemble_low_rank, problem.seed, block);
    const uint32_t rank = std::min(draw_rank(run.step().state()), kRankLimit);
    return {run.write(block.rows.size(), rank), run.write(block.columns.size(), rank)};
  }

  static Skeleton choose_skeleton(const Problem& problem, Block block) {
    Run run = start(Kind::choose_skeleton, problem.seed, block);
    const uint32_t rank = std::min(draw_rank(run.step().state()), kRankLimit);
    return run.write(rank + 2, rank);
  }

  static Matrix assemble_panel(const Problem& problem, const Skeleton& skeleton, Block block,
                               hmatrix::Factor factor, Range rows) {
    Run run = start(Kind::assemble_panel, problem.seed, block, factor, rows);
    return run.read(skeleton).step().write(rows.size(), skeleton.columns);
  }

  static Matrix right_hand_side(const Problem& problem, Range rows) {
    return start(Kind::right_hand_side, problem.seed, rows).step().write(rows.size(), 1);
  }

  static Matrix add_dense(const Settings& /*settings*/, Block block, const Matrix& value, Shapes shapes,
                          Matrices factors, bool factorize) {
    Run run = start(Kind::add_dense, block, shapes, factorize);
    return run.read(value).read(factors).step().write(value.rows, value.columns);
  }

  static Matrix solve_dense(hmatrix::Side side, const Matrix& pivot, const Matrix& value) {
    return start(Kind::solve_dense, side).read(pivot).read(value).step().write(value.rows, value.columns);
  }

  static hmatrix::LowRank<Matrix> add_low_rank(const Settings& settings, Block block, Shapes shapes,
                                               Matrices factors) {
    uint32_t width = 0;
    for (size_t i = 0; i < factors.size(); i += 2) width += factors[i].columns;
    Run run = start(Kind::add_low_rank, block, shapes);
    const uint32_t rank = std::min(width, draw_rank(run.read(factors).step().state()));
    return {run.write(block.rows.size(), rank), run.write(block.columns.size(), rank),
            rank > settings.rank_limit};
  }

  static Gram gram(const Settings& /*settings*/, hmatrix::TermMask present, Matrices panels) {
    std::array<uint16_t, 4> widths{};
    size_t next = 0;
    for (size_t term = 0; term < widths.size(); ++term) {
      if ((present >> term) % 2 != 0) widths[term] = static_cast<uint16_t>(panels[next++].columns);
    }
    return finish_gram(start(Kind::gram, present).read(panels), widths);
  }

  static Gram combine(std::span<const Gram> grams) {
    std::array<uint16_t, 4> widths{};
    Run run = start(Kind::combine);
    for (const Gram& each : grams) {
      run.read(each.matrix);
      for (size_t term = 0; term < widths.size(); ++term)
        widths[term] = std::max(widths[term], each.widths[term]);
    }
    return finish_gram(run, widths);
  }

  static Core truncate(const Settings& /*settings*/, Block block, const Gram& left, const Gram& right) {
    Run run = start(Kind::truncate, block);
    const uint32_t width = left.matrix.rows;
    return run.write(2 * width,
                     std::min(width, draw_rank(run.read(left.matrix).read(right.matrix).step().state())));
  }

  static bool too_large(const Core& core) { return core.columns > kRankLimit; }

  static Matrix apply(const Core& core, hmatrix::Factor factor, hmatrix::TermMask present, Matrices panels) {
    return start(Kind::apply, factor, present)
        .read(core)
        .read(panels)
        .step()
        .write(panels[0].rows, core.columns);
  }

  static Matrix project(const Matrix& inner, const Matrix& operand) {
    return start(Kind::project).read(inner).read(operand).step().write(inner.columns, operand.columns);
  }

  static Matrix add(Matrices parts) {
    return start(Kind::add).read(parts).step().write(parts[0].rows, parts[0].columns);
  }

  static Matrix update(const hmatrix::Update& update, Matrices inputs) {
    Run run = start(Kind::update, update.rows, update.side, update.solve, update.transposed,
                    std::span<const hmatrix::Piece>(update.pieces));
    return run.read(inputs).step().write(update.rows.size(),
                                         (update.solve ? inputs[0] : inputs.back()).columns);
  }

  // How many coupling tasks read a hot pivot: one for every 256 rows, and up to an eighth more as its data
  // say.
  static uint32_t couplings(const hmatrix::Tree& tree, const Matrix& pivot) {
    const uint32_t fewest = tree.unknowns / 256;
    return fewest + static_cast<uint32_t>(scramble(Engine::first_word(pivot)) % (fewest / 8 + 1));
  }

  static Matrix couple(const Matrix& pivot, uint32_t index) {
    return start(Kind::couple, index).read(pivot).step().write(pivot.rows, 1);
  }

  // Folds solution panels, couplings or earlier summaries into one word.
  static Matrix summarize(Matrices parts) { return start(Kind::summarize).read(parts).step().write(1, 1); }

 private:
  // A kernel's tag covers its kind and every argument that is not a matrix.
  template <class... Arguments>
  static Run start(Kind kind, const Arguments&... arguments) {
    uint64_t tag = scramble(static_cast<uint64_t>(kind) + 1);
    ((tag = mix(tag, word(arguments))), ...);
    return Run(tag);
  }

  template <class Scalar>
  static uint64_t word(Scalar value) {
    return static_cast<uint64_t>(value);
  }
  static uint64_t word(Range range) { return uint64_t{range.begin} << 32 | range.end; }
  static uint64_t word(const Block& block) {
    return mix(mix(word(block.rows), word(block.columns)), word(block.side));
  }
  static uint64_t word(const hmatrix::TermShape& shape) {
    return mix(mix(word(shape.rows), word(shape.columns)), word(shape.subtract));
  }
  static uint64_t word(const hmatrix::Piece& piece) {
    const uint64_t indices = word(piece.operand_begin) << 32 | word(piece.operand) << 16 | piece.first;
    return mix(mix(mix(word(piece.rows), word(piece.columns)), word(piece.form)), indices);
  }
  template <class T>
  static uint64_t word(std::span<const T> items) {
    uint64_t state = items.size();
    for (const T& item : items) state = mix(state, word(item));
    return state;
  }

  static Gram finish_gram(Run& run, const std::array<uint16_t, 4>& widths) {
    const uint32_t width = std::accumulate(widths.begin(), widths.end(), 0U);
    return {run.step().write(width, width), widths};
  }
};

inline uint64_t system_seed(uint64_t seed, uint32_t system) { return scramble(mix(seed, system)); }

}  // namespace hlu
