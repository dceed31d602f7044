// What the two factorisations share. Each is written over `Kernels`, which spawns or evaluates.
#pragma once

#include "bench/large/large.hpp"

namespace bench {

// It stands for a factorisation, a solve or an update of a tile, from its old value and two others.
struct Kernel {
  Word tile;
  Word pivot;
  double mean_us;

  [[nodiscard]] double us() const { return mean_us * heavy<3>(tile) * heavy<4>(hash_of(tile, pivot)); }
  [[nodiscard]] Word tile_words() const { return rounded(mean_us * heavy<3>(tile)); }
  [[nodiscard]] Word result(Word old, Word left, Word right) const { return mix(old + tile, left, right); }
};

inline Payload run_kernel(Kernel kernel, const Payload& old, const Payload& left, const Payload& right) {
  burn(kernel.us());
  Payload tile(kernel.tile_words(), kernel.result(word_of(old), word_of(left), word_of(right)));
  return tile;
}

struct SpawnedKernels {
  using Tile = future<Payload>;

  double mean_us;
  Tile zero = troth::ready(Payload{0});

  Tile operator()(Kernel kernel, const Tile& old, const Tile& left, const Tile& right) const {
    return spawn<run_kernel>(kernel, old, left, right);
  }
};

struct EvaluatedKernels {
  using Tile = Stamped;

  double mean_us;
  Tile zero{};
  Evaluation found{};

  Tile operator()(Kernel kernel, const Tile& old, const Tile& left, const Tile& right) {
    return {kernel.result(old.word, left.word, right.word),
            found.run(std::max({old.us, left.us, right.us}), kernel.us())};
  }
};

// One step of a right-looking Cholesky factorisation. tile(i, j) and name(i, j) are for i >= j, and index the
// `size` rows that the pivot's column has, of which the pivot's own is the first.
void eliminate(auto& kernels, Word size, const auto& tile, const auto& name) {
  const auto apply = [&](Word row, Word column, const auto& left, const auto& right) {
    tile(row, column) =
        kernels({name(row, column), name(0, 0), kernels.mean_us}, tile(row, column), left, right);
  };
  apply(0, 0, kernels.zero, kernels.zero);
  for (Word row = 1; row < size; ++row) apply(row, 0, tile(0, 0), kernels.zero);
  for (Word column = 1; column < size; ++column) {
    for (Word row = column; row < size; ++row) apply(row, column, tile(row, 0), tile(column, 0));
  }
}

inline Word triangle(Word side) { return side * (side + 1) / 2; }

// Grows a size by 2% at a time, and returns the first that has enough kernels.
double size_for(double kernels, double size, const auto& kernels_at) {
  while (static_cast<double>(kernels_at(size)) < kernels) size *= 1.02;
  return size;
}

}  // namespace bench
