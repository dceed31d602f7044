// A multifrontal factorisation. A mesh is cut unevenly, again and again. A task for each cut adds what its
// two parts left over to a dense front of tiles, and spawns its kernels. So nearly all tasks wait when they
// are made.
#include "bench/large/kernels.hpp"

namespace bench::fronts {
namespace {

constexpr double kernel_us = 250;

struct Part {
  Word name;
  double area;  // in squares of a tile's side

  [[nodiscard]] bool is_leaf() const { return area < 2; }
  [[nodiscard]] Word pivots() const { return rounded(std::sqrt(area)); }
  [[nodiscard]] Word border() const { return rounded(1.5 * std::sqrt(area)); }

  [[nodiscard]] std::array<Part, 2> halves() const {
    Draws draws(name, 0);
    const double share = 0.2 + 0.6 * draws.fraction();
    return {{{draws.word(), area * share}, {draws.word(), area * (1 - share)}}};
  }
  [[nodiscard]] Word kernels() const {
    Word count = 0;
    for (Word left = 1; left <= pivots(); ++left) count += triangle(border() + left);
    if (is_leaf()) return count;
    for (const Part& half : halves()) count += half.kernels();
    return count + triangle(std::max(halves()[0].border(), halves()[1].border()));
  }
};

Part mesh_of(const Settings& settings) {
  return {settings.seed, size_for(share_of_work(settings, kernel_us), 2, [&](double area) {
            return Part{settings.seed, area}.kernels();
          })};
}

// Returns the tiles of the border, row by row.
template <class Kernels, class Tiles = std::vector<typename Kernels::Tile>>
Tiles factor_front(Kernels& kernels, const Part& part, const Tiles& first, const Tiles& second) {
  const Word side = part.pivots() + part.border();
  Tiles front(triangle(side), kernels.zero);
  for (Word at = 0; at < std::max(first.size(), second.size()); ++at) {
    front[at] =
        kernels({hash_of(part.name, at), 0, kernel_us}, kernels.zero,
                at < first.size() ? first[at] : kernels.zero, at < second.size() ? second[at] : kernels.zero);
  }
  for (Word pivot = 0; pivot < part.pivots(); ++pivot) {
    const auto index = [&](Word row, Word column) { return triangle(pivot + row) + pivot + column; };
    eliminate(
        kernels, side - pivot, [&](Word row, Word column) -> auto& { return front[index(row, column)]; },
        [&](Word row, Word column) { return hash_of(part.name, index(row, column)); });
  }
  Tiles border;
  for (Word row = part.pivots(); row < side; ++row) {
    for (Word column = part.pivots(); column <= row; ++column)
      border.push_back(front[triangle(row) + column]);
  }
  return border;
}

using Border = std::vector<future<Payload>>;

Border join_parts(Part part, const Border& first, const Border& second) {
  const SpawnedKernels kernels{kernel_us};
  return factor_front(kernels, part, first, second);
}

future<Border> dissect(Part part) {
  if (part.is_leaf()) return troth::ready(join_parts(part, {}, {}));
  const auto [first, second] = part.halves();
  return spawn<join_parts>(part, spawn<dissect>(first), spawn<dissect>(second));
}

future<Word> digest_border(const Border& border) {
  std::vector<future<Word>> words;
  for (const future<Payload>& tile : border) words.push_back(spawn<word_of>(tile));
  return spawn<digest>(words);
}

future<Word> factor(const Settings& settings) {
  return spawn<digest_border>(spawn<dissect>(mesh_of(settings)));
}

std::vector<Stamped> evaluate_part(EvaluatedKernels& kernels, const Part& part) {
  if (part.is_leaf()) return factor_front(kernels, part, {}, {});
  const std::vector<Stamped> first = evaluate_part(kernels, part.halves()[0]);
  return factor_front(kernels, part, first, evaluate_part(kernels, part.halves()[1]));
}

Evaluation evaluate(const Settings& settings) {
  EvaluatedKernels kernels{kernel_us};
  Word answer = 0;
  for (const Stamped& tile : evaluate_part(kernels, mesh_of(settings))) answer = mix(answer, tile.word, 0);
  return {answer, kernels.found.work_us, kernels.found.chain_us};
}

}  // namespace

future<Timing> start(const Settings& settings) { return spawn<timed<factor, evaluate>>(settings); }

}  // namespace bench::fronts
