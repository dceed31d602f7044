// Invariant: the order of the operations on each entry is independent of the vector width and the tile shape.
//   outer: one chain of fused multiply-adds along the depth.
//   inner: eight chains, by depth modulo 8, summed as ((0+1)+(2+3)) + ((4+5)+(6+7)).
// Nothing here may have external linkage but the table at the end, or AVX-512 code could be linked into AVX2
// callers.
#include "hmatrix/numerics/product_kernels.hpp"

#include <immintrin.h>

namespace hmatrix {
namespace {

using Index = std::ptrdiff_t;

#ifdef __AVX512F__
using Vector = __m512d;
using Mask = __mmask8;
constexpr Index lanes = 8;
constexpr int outer_vectors = 4;
constexpr int outer_columns = 6;
constexpr int inner_columns = 4;

Mask first_lanes(Index count) { return count >= lanes ? 0xFF : static_cast<Mask>((1U << count) - 1); }
Vector load(const double* from) { return _mm512_loadu_pd(from); }
Vector load(const double* from, Mask mask) { return _mm512_maskz_loadu_pd(mask, from); }
Vector load(const float* from) { return _mm512_maskz_cvtps_pd(0xFF, _mm256_loadu_ps(from)); }
Vector load(const float* from, Mask mask) {
  return _mm512_maskz_cvtps_pd(mask, _mm256_maskz_loadu_ps(mask, from));
}
void store(double* to, Vector value) { _mm512_storeu_pd(to, value); }
void store(double* to, Vector value, Mask mask) { _mm512_mask_storeu_pd(to, mask, value); }
Vector broadcast(double value) { return _mm512_set1_pd(value); }
Vector multiply_add(Vector a, Vector b, Vector c) { return _mm512_fmadd_pd(a, b, c); }
Vector conjugate(Vector z) { return _mm512_xor_pd(z, _mm512_setr_pd(0, -0.0, 0, -0.0, 0, -0.0, 0, -0.0)); }
Vector swap_parts(Vector z) { return __builtin_shufflevector(z, z, 1, 0, 3, 2, 5, 4, 7, 6); }
Vector add_pairs(Vector a, Vector b) {
  return __builtin_shufflevector(a, b, 0, 8, 2, 10, 4, 12, 6, 14) +
         __builtin_shufflevector(a, b, 1, 9, 3, 11, 5, 13, 7, 15);
}
__m256d add_lanes(Vector a, Vector b, Vector c, Vector d) {
  const Vector ab = add_pairs(a, b);
  const Vector cd = add_pairs(c, d);
  const Vector halves = __builtin_shufflevector(ab, cd, 0, 1, 8, 9, 4, 5, 12, 13) +
                        __builtin_shufflevector(ab, cd, 2, 3, 10, 11, 6, 7, 14, 15);
  return __builtin_shufflevector(halves, halves, 0, 1, 2, 3) +
         __builtin_shufflevector(halves, halves, 4, 5, 6, 7);
}
#else
using Vector = __m256d;
using Mask = __m256i;
constexpr Index lanes = 4;
constexpr int outer_vectors = 2;
constexpr int outer_columns = 5;
constexpr int inner_columns = 3;

Mask first_lanes(Index count) {
  return _mm256_cmpgt_epi64(_mm256_set1_epi64x(count), _mm256_setr_epi64x(0, 1, 2, 3));
}
Vector load(const double* from) { return _mm256_loadu_pd(from); }
Vector load(const double* from, Mask mask) { return _mm256_maskload_pd(from, mask); }
Vector load(const float* from) { return _mm256_cvtps_pd(_mm_loadu_ps(from)); }
Vector load(const float* from, Mask mask) {
  const __m256i halves = _mm256_permutevar8x32_epi32(mask, _mm256_setr_epi32(0, 2, 4, 6, 0, 0, 0, 0));
  return _mm256_cvtps_pd(_mm_maskload_ps(from, _mm256_castsi256_si128(halves)));
}
void store(double* to, Vector value) { _mm256_storeu_pd(to, value); }
void store(double* to, Vector value, Mask mask) { _mm256_maskstore_pd(to, mask, value); }
Vector broadcast(double value) { return _mm256_set1_pd(value); }
Vector multiply_add(Vector a, Vector b, Vector c) { return _mm256_fmadd_pd(a, b, c); }
Vector conjugate(Vector z) { return _mm256_xor_pd(z, _mm256_setr_pd(0, -0.0, 0, -0.0)); }
Vector swap_parts(Vector z) { return _mm256_permute_pd(z, 0b0101); }
__m256d add_lanes(Vector a, Vector b, Vector c, Vector d) {
  const Vector ab = _mm256_hadd_pd(a, b);
  const Vector cd = _mm256_hadd_pd(c, d);
  return __builtin_shufflevector(ab, cd, 0, 1, 4, 5) + __builtin_shufflevector(ab, cd, 2, 3, 6, 7);
}
#endif

Vector times_i(Vector z) { return swap_parts(conjugate(z)); }

#define HMATRIX_UNROLL _Pragma("GCC unroll 8")

// One tile of `height` vectors by `width` columns. If `ragged`, the last vector is partly past the end.
template <class A, bool is_complex, int height, int width, bool ragged>
void outer_tile(const Operands& p, Index row, Index column, Store mode) {
  const Mask mask = first_lanes(p.rows - row - (height - 1) * lanes);
  const auto load_part = [&](const auto* from, int i) {
    return ragged && i == height - 1 ? load(from + i * lanes, mask) : load(from + i * lanes);
  };
  Vector sums[width][height] = {};
  const A* a = static_cast<const A*>(p.a) + row;
  const double* b = p.b + column * p.b_stride;
  for (Index k = 0; k < p.depth; ++k, a += p.a_stride, b += p.b_step) {
    Vector parts[height];
    HMATRIX_UNROLL for (int i = 0; i < height; ++i) parts[i] = load_part(a, i);
    HMATRIX_UNROLL for (int part = 0; part < (is_complex ? 2 : 1); ++part) {
      HMATRIX_UNROLL for (int j = 0; j < width; ++j) {
        const Vector factor = broadcast(b[j * p.b_stride + part]);
        HMATRIX_UNROLL for (int i = 0; i < height; ++i) sums[j][i] =
            multiply_add(parts[i], factor, sums[j][i]);
      }
      HMATRIX_UNROLL for (int i = 0; i < height; ++i) parts[i] = times_i(parts[i]);
    }
  }
  const Index c_stride = p.c_stride;
  double* c = p.c + row + column * c_stride;
  const Vector sign = broadcast(mode == Store::add ? 1 : -1);
  HMATRIX_UNROLL for (int j = 0; j < width; ++j, c += c_stride) {
    HMATRIX_UNROLL for (int i = 0; i < height; ++i) {
      const Vector value =
          mode == Store::assign ? sums[j][i] : multiply_add(sums[j][i], sign, load_part(c, i));
      ragged&& i == height - 1 ? store(c + i * lanes, value, mask) : store(c + i * lanes, value);
    }
  }
}

// Covers the columns from `column` on with tiles no wider than `width`, as evenly as it can.
template <class A, bool is_complex, int height, bool ragged, int width = outer_columns>
void outer_strip(const Operands& p, Index row, Index column, Store mode) {
  const Index tiles = (p.columns - column + width - 1) / width;
  for (Index wide = p.columns - column - tiles * (width - 1); wide > 0; --wide, column += width) {
    outer_tile<A, is_complex, height, width, ragged>(p, row, column, mode);
  }
  if constexpr (width > 1) {
    if (column < p.columns) outer_strip<A, is_complex, height, ragged, width - 1>(p, row, column, mode);
  }
}

template <class A, bool is_complex, int height = outer_vectors>
void outer_rows(const Operands& p, Index row, Store mode) {
  for (; row + height * lanes <= p.rows; row += height * lanes) {
    outer_strip<A, is_complex, height, false>(p, row, 0, mode);
  }
  if (p.rows - row > (height - 1) * lanes) {
    outer_strip<A, is_complex, height, true>(p, row, 0, mode);
  } else if constexpr (height > 1) {
    outer_rows<A, is_complex, height - 1>(p, row, mode);
  }
}

void outer(const Operands& p, Field field, Store mode) {
  if (p.a_holds_floats) {
    field == Field::real ? outer_rows<float, false>(p, 0, mode) : outer_rows<float, true>(p, 0, mode);
  } else {
    field == Field::real ? outer_rows<double, false>(p, 0, mode) : outer_rows<double, true>(p, 0, mode);
  }
}

// Adds one vector's worth of depth to a tile of four rows. A complex column z of `a` stands for two real
// ones, z and iz, whose products with a column of `b` are the real and imaginary parts of conj(z) . b.
template <Field field, int height, int width, class A, class Load>
[[gnu::always_inline]] inline void inner_step(Vector (&sums)[width][4], const A* a, Index a_stride,
                                              const double* b, Index b_stride, Load load_part) {
  Vector right[width];
  HMATRIX_UNROLL for (int j = 0; j < width; ++j) right[j] = load_part(b + j * b_stride);
  Vector left{};
  HMATRIX_UNROLL for (int i = 0; i < height; ++i) {
    if (field == Field::real) {
      left = load_part(a + i * a_stride);
    } else if (i % 2 == 0) {
      left = load_part(a + i / 2 * a_stride);
      if (field == Field::complex) left = conjugate(left);
    } else {
      left = times_i(left);
    }
    HMATRIX_UNROLL for (int j = 0; j < width; ++j) sums[j][i] = multiply_add(left, right[j], sums[j][i]);
  }
}

template <class A, Field field, int height, int width>
void inner_tile(const Operands& p, Index row, Index column) {
  const A* const a = static_cast<const A*>(p.a) + (field == Field::real ? row : row / 2) * p.a_stride;
  const double* const b = p.b + column * p.b_stride;
  __m256d totals[width];
  HMATRIX_UNROLL for (Index first = 0; first < 8; first += lanes) {
    Vector sums[width][4] = {};
    Index k = first;
    for (; k + lanes <= p.depth; k += 8) {
      inner_step<field, height>(sums, a + k, p.a_stride, b + k, p.b_stride,
                                [](const auto* at) { return load(at); });
    }
    if (k < p.depth) {
      const Mask mask = first_lanes(p.depth - k);
      inner_step<field, height>(sums, a + k, p.a_stride, b + k, p.b_stride,
                                [mask](const auto* at) { return load(at, mask); });
    }
    HMATRIX_UNROLL for (int j = 0; j < width; ++j) {
      const __m256d total = add_lanes(sums[j][0], sums[j][1], sums[j][2], sums[j][3]);
      totals[j] = first == 0 ? total : totals[j] + total;
    }
  }
  const Index c_stride = p.c_stride;
  double* const c = p.c + row + column * c_stride;
  HMATRIX_UNROLL for (int j = 0; j < width; ++j) {
    HMATRIX_UNROLL for (int i = 0; i < height; ++i) c[i + j * c_stride] = totals[j][i];
  }
}

template <class A, Field field, int width = inner_columns>
void inner_strips(const Operands& p, Index column, bool lower) {
  for (; column + width <= p.columns; column += width) {
    Index row = !lower ? 0 : field == Field::real ? column : 2 * column;
    for (; row + 4 <= p.rows; row += 4) inner_tile<A, field, 4, width>(p, row, column);
    if (p.rows - row == 2) inner_tile<A, field, 2, width>(p, row, column);
    if constexpr (field == Field::real) {
      if (p.rows - row == 1) inner_tile<A, field, 1, width>(p, row, column);
      if (p.rows - row == 3) inner_tile<A, field, 3, width>(p, row, column);
    }
  }
  if constexpr (width > 1) inner_strips<A, field, width - 1>(p, column, lower);
}

template <class A>
void inner_of(const Operands& p, Field field, bool lower) {
  if (field == Field::real) inner_strips<A, Field::real>(p, 0, lower);
  if (field == Field::complex) inner_strips<A, Field::complex>(p, 0, lower);
  if (field == Field::conjugate_a) inner_strips<A, Field::conjugate_a>(p, 0, lower);
}

void inner(const Operands& p, Field field, bool lower) {
  p.a_holds_floats ? inner_of<float>(p, field, lower) : inner_of<double>(p, field, lower);
}

}  // namespace

#ifdef __AVX512F__
const ProductKernels avx512_kernels{outer, inner};
#else
const ProductKernels avx2_kernels{outer, inner};
#endif

}  // namespace hmatrix
