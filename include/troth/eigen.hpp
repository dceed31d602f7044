// Makes Eigen's dense matrices and arrays values, and adds one that a task can update in place.
#pragma once

#include <Eigen/Core>

#include "troth/troth.hpp"

namespace troth::detail {

// Eigen cuts a product into blocks by the sizes of the caches, so machines that differ would round
// differently.
inline const bool eigen_blocks_alike = (Eigen::setCpuCacheSizes(32 << 10, 512 << 10, 4 << 20), true);

template <class Dense>
using EigenSpan = std::span<const typename Dense::Scalar>;

// Its elements lie inside it.
template <class Dense>
struct FixedEigenTraits {
  using Elements = std::array<typename Dense::Scalar, Dense::SizeAtCompileTime>;
  static constexpr bool shareable = true;
  static constexpr bool exact = true;

  static Elements save(const Dense& dense) {
    Elements elements;
    Eigen::Map<Dense>(elements.data()) = dense;
    return elements;
  }
  static Dense load(const Elements& elements) { return Eigen::Map<const Dense>(elements.data()); }
};

template <class Dense>
struct ResizableEigenTraits {
  static constexpr bool shareable = true;
  static constexpr bool exact = true;

  static auto save(const Dense& dense) {
    return std::tuple(dense.rows(), dense.cols(), EigenSpan<Dense>(dense.data(), dense.size()));
  }
  static Dense load(Eigen::Index rows, Eigen::Index columns, EigenSpan<Dense> elements) {
    return Eigen::Map<const Dense>(elements.data(), rows, columns);
  }
};

// A real Eigen matrix over elements that it does not own. Eigen has no constructor for that, so this writes
// the matrix's pointer and sizes as they are laid out, and clears them again before its destructor runs.
template <class Dense>
class EigenView {
  static constexpr bool has_rows = Dense::RowsAtCompileTime == Eigen::Dynamic;
  static constexpr bool has_columns = Dense::ColsAtCompileTime == Eigen::Dynamic;
  using Words = std::array<Eigen::Index, has_rows && has_columns ? 3 : 2>;
  static_assert(sizeof(Dense) == sizeof(Words),
                "troth: this version of Eigen lays out a matrix in an unknown way");

 public:
  EigenView(Eigen::Index rows, Eigen::Index columns, EigenSpan<Dense> elements) {
    Words words{reinterpret_cast<Eigen::Index>(elements.data()), has_rows ? rows : columns};
    if constexpr (has_rows && has_columns) words[2] = columns;
    write(words);
    if (dense_.data() == elements.data() && dense_.rows() == rows && dense_.cols() == columns) return;
    write({});
    throw error("this version of Eigen lays out a matrix in an unknown way; take the matrix by value");
  }
  EigenView(EigenView&& other) noexcept : dense_(std::move(other.dense_)) {}
  EigenView& operator=(EigenView&&) = delete;
  ~EigenView() { write({}); }

  [[nodiscard]] const Dense& get() const { return dense_; }

 private:
  void write(const Words& words) { std::memcpy(static_cast<void*>(&dense_), words.data(), sizeof words); }

  Dense dense_;
};

template <class Dense>
struct HeapEigenTraits : ResizableEigenTraits<Dense> {
  using view = EigenView<Dense>;
};

template <class Dense>
using EigenTraits =
    std::conditional_t<Dense::SizeAtCompileTime != Eigen::Dynamic, FixedEigenTraits<Dense>,
                       std::conditional_t<Dense::MaxSizeAtCompileTime == Eigen::Dynamic,
                                          HeapEigenTraits<Dense>, ResizableEigenTraits<Dense>>>;

}  // namespace troth::detail

namespace troth {

template <class Scalar, int... Shape>
struct value_traits<Eigen::Matrix<Scalar, Shape...>> : detail::EigenTraits<Eigen::Matrix<Scalar, Shape...>> {
};
template <class Scalar, int... Shape>
struct value_traits<Eigen::Array<Scalar, Shape...>> : detail::EigenTraits<Eigen::Array<Scalar, Shape...>> {};

// A column-major matrix in a buffer, so that neither making it nor updating it needs a copy.
template <class Scalar>
struct matrix {
  using Dense = Eigen::Matrix<Scalar, Eigen::Dynamic, Eigen::Dynamic>;

  Eigen::Index rows = 0;
  Eigen::Index columns = 0;
  buffer<Scalar> elements;

  template <class Expression>
  static matrix from(const Eigen::MatrixBase<Expression>& expression) {
    matrix made{expression.rows(), expression.cols(), buffer<Scalar>(expression.size())};
    made.edit().noalias() = expression;
    return made;
  }

  [[nodiscard]] Eigen::Map<const Dense, Eigen::Aligned64> view() const {
    return {elements.data(), rows, columns};
  }
  [[nodiscard]] Eigen::Map<Dense, Eigen::Aligned64> edit() {
    return {elements.mutable_data(), rows, columns};
  }
};

template <class Scalar>
[[nodiscard]] matrix<Scalar> writable(matrix<Scalar>&& from) {
  return {from.rows, from.columns, troth::writable(std::move(from.elements))};
}

}  // namespace troth
