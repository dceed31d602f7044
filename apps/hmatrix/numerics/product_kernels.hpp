// The two matrix products that nearly all of the solver's time goes to, for thin matrices and without
// packing. product_kernels.cpp is compiled once for AVX2 and once for AVX-512, and both give the same bits.
#pragma once

#include <cstddef>

namespace hmatrix {

enum class Store { assign, add, subtract };

// All sizes and strides count doubles, so a complex number takes two rows.
struct Operands {
  std::ptrdiff_t rows, columns, depth;
  const void* a;
  std::ptrdiff_t a_stride;
  const double* b;
  std::ptrdiff_t b_step, b_stride;  // between the entries of a column, and between columns
  double* c;
  std::ptrdiff_t c_stride;
  bool a_holds_floats = false;  // They are widened as they are read, and a_stride counts them.
};

enum class Field { real, complex, conjugate_a };

struct ProductKernels {
  // c (rows by columns) = a (rows by depth) b (depth by columns)
  void (*outer)(const Operands&, Field, Store);
  // c (rows by columns) = transpose(a (depth by rows)) b (depth by columns). With `lower`, tiles above the
  // diagonal are skipped.
  void (*inner)(const Operands&, Field, bool lower);
};

extern const ProductKernels avx2_kernels;
extern const ProductKernels avx512_kernels;

}  // namespace hmatrix
