// A pivot applies the inverse of a square matrix. Most are that inverse itself, so that applying one is a
// product. But an inverse's rounding is as large as its condition, and would swamp the Schur complement of an
// ill-conditioned leaf. Such a pivot holds LU factors, and the rows that they swap in one more column.
#pragma once

#include "hmatrix/numerics/dense.hpp"

namespace hmatrix {

// Writes the pivot of `a` into the first columns of `room`, which has one more than `a`, and returns them. If
// `a` is singular to working precision, or not finite, they are zeros.
template <class T>
View<T> make_pivot(In<T> a, bool may_factor, View<T> room);

// y = inverse(a) y, or inverse(transpose(a)) y
template <class T>
void apply_pivot(In<T> pivot, bool transposed, View<T> y);

}  // namespace hmatrix
