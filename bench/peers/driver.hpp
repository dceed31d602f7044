// Runs the workloads of troth-bench on another runtime, and prints a line of "NAME FIGURE" for each.
#pragma once

#include <cstdio>

#include "bench/workload.hpp"

namespace bench {

// Each of a peer's methods checks its answer and gives the elapsed us. It leaves out those that it cannot
// run.
template <class Peer>
void drive(Peer& peer, int cores, bool prints) {
  const auto print = [&](const char* name, double figure) {
    if (prints) std::printf("%s %.3f\n", name, figure);
  };
  const auto second_of = [](const auto& run) {
    run();
    return run();
  };

  if constexpr (requires { peer.fib(0); }) {
    constexpr int n = 34;
    print("empty", second_of([&] { return peer.fib(n); }) * 1000 * cores / (fibonacci(n + 1) - 1));
  }
  if constexpr (requires { peer.chain(0); }) {
    print("hop", second_of([&] { return peer.chain(chain_hops); }) / chain_hops);
  }
  peer.stencil({cores, 1000, 0});
  GranularitySearch search(cores);
  while (!search.finished()) search.record(peer.stencil(search.next()));
  print("metg", search.kernel_us());
  if constexpr (requires { peer.tiled_lu(TiledLu()); }) {
    peer.tiled_lu({.kernel_us = 1});
    print("tiled-lu", TiledLu().percent_efficiency(peer.tiled_lu({}), cores));
  }
  print("hot", second_of([&] { return peer.hot(); }) / 1000);
}

// The tiles, one after another, in their first state.
class Matrix {
 public:
  explicit Matrix(const TiledLu& lu) : words_(lu.tiles() * TiledLu::tile_words) {
    for (std::size_t index = 0; index < lu.tiles(); ++index) *tile(index) = index;
  }
  Word* tile(std::size_t index) { return &words_[index * TiledLu::tile_words]; }

 private:
  std::vector<Word> words_;
};

}  // namespace bench
