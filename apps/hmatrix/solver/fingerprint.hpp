// What a file of factors is known by: a hash of the settings, the clusters and every entry of the matrix.
#pragma once

#include "hmatrix/solver/multiply.hpp"
#include "hmatrix/solver/records.hpp"

namespace hmatrix {

// How a file's fingerprint is that of a matrix. All after `same` cover only some entries, and the last two
// are only in files of version 1.
enum class Match : std::uint8_t { none, same, in_part, as_complex, unscaled };

// Call these from a task; they return at once.
template <Operator Op>
class Fingerprint {
 public:
  static troth::future<std::uint64_t> of(const Hierarchy<Op>& matrix, Accuracy accuracy) {
    if constexpr (has_identity<Op>) {
      return troth::spawn<add_identity>(of_settings(matrix, accuracy), matrix.op);
    } else {
      return of_entries(matrix, matrix.op, accuracy, false);
    }
  }

  static troth::future<Match> match(const Hierarchy<Op>& matrix, Accuracy accuracy,
                                    const records::Header& header) {
    if (header.version == '1')
      return troth::spawn<match_outline>(header.fingerprint, of_settings(matrix, accuracy), matrix.op,
                                         matrix.layout.tree.unknowns);
    return troth::spawn<or_by_diagonal>(matrix, accuracy, header.fingerprint, of(matrix, accuracy));
  }

 private:
  using T = typename Op::Scalar;

  // The operator with the bits that it had in the releases that hashed only some of its entries.
  static auto former(const Op& op) {
    if constexpr (requires { op.former(); }) {
      return op.former();
    } else {
      return op;
    }
  }

  static troth::future<std::uint64_t> of_settings(const Hierarchy<Op>& matrix, Accuracy accuracy) {
    return troth::spawn<hash_settings>(matrix.layout, accuracy, matrix.boxes);
  }

  static std::uint64_t hash_settings(const Layout& layout, Accuracy accuracy, const Boxes& boxes) {
    const auto settings =
        std::to_array<double>({1.0 * layout.tree.leaf_level, 1.0 * layout.tree.panel_level, layout.eta,
                               1.0 * layout.low_rank_terms, accuracy.tolerance, 1.0 * accuracy.max_rank});
    return records::checksum(std::as_bytes(boxes.span()),
                             records::checksum(std::as_bytes(std::span(settings))));
  }

  static std::uint64_t add_hashes(std::uint64_t hash, const std::vector<std::uint64_t>& more) {
    return records::checksum(std::as_bytes(std::span(more)), hash);
  }

  static std::uint64_t add_identity(std::uint64_t hash, const Op& op) {
    return add_hashes(hash, {op.identity()});
  }

  // The diagonal and the first row.
  template <class Stored, Operator Any>
  static std::uint64_t add_outline(std::uint64_t hash, const Any& op, std::uint32_t unknowns) {
    std::vector<T> line(unknowns);
    for (const Direction direction : {Direction::diagonal, Direction::across}) {
      op.entries({{0, unknowns}, {0, unknowns}}).evaluate(0, 0, direction, {line.data(), unknowns, 1});
      const std::vector<Stored> stored(line.begin(), line.end());
      hash = records::checksum(std::as_bytes(std::span(stored)), hash);
    }
    return hash;
  }

  template <Operator Any>
  static std::uint64_t hash_block(const Any& op, Block block) {
    std::uint64_t hash = 0;
    op.entries(block).for_each_tile([&](Index /*row*/, Index /*column*/, View<T> tile) {
      for (Index j = 0; j < tile.columns; ++j)
        hash = records::checksum(std::as_bytes(std::span(&tile(0, j), tile.rows)), hash);
    });
    return hash;
  }

  template <Operator Any>
  static troth::future<std::uint64_t> of_entries(const Hierarchy<Op>& matrix, const troth::future<Any>& op,
                                                 Accuracy accuracy, bool only_diagonal_panels) {
    const Tree& tree = matrix.layout.tree;
    return troth::spawn<add_hashes>(
        troth::spawn<add_outline<T, Any>>(of_settings(matrix, accuracy), op, tree.unknowns),
        matrix.for_each_panel([&](std::uint32_t panel, const troth::hints& hints) {
          const Range rows = matrix.rows_of(panel);
          return troth::spawn<hash_block<Any>>(hints, op,
                                               Block{rows, only_diagonal_panels ? rows : tree.range({})});
        }));
  }

  static Match compare(std::uint64_t saved, std::uint64_t own, Match if_equal) {
    return saved == own ? if_equal : Match::none;
  }

  // Up to release 180993d5, the panels on the diagonal stood for the rest of a smooth operator.
  static troth::future<Match> or_by_diagonal(const Hierarchy<Op>& matrix, Accuracy accuracy,
                                             std::uint64_t saved, std::uint64_t own) {
    if (saved == own || !matrix.smooth) return troth::ready(compare(saved, own, Match::same));
    return troth::spawn<compare>(saved, of_entries(matrix, troth::spawn<former>(matrix.op), accuracy, true),
                                 Match::in_part);
  }

  static Match match_outline(std::uint64_t saved, std::uint64_t settings, const Op& op,
                             std::uint32_t unknowns) {
    const auto then = former(op);
    if (saved == add_outline<T>(settings, then, unknowns)) return Match::in_part;
    if (saved == add_outline<Complex>(settings, then, unknowns)) return Match::as_complex;
    if constexpr (requires { op.unscaled(); }) {
      if (saved == add_outline<T>(settings, op.unscaled(), unknowns)) return Match::unscaled;
    }
    return Match::none;
  }
};

}  // namespace hmatrix
