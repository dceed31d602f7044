// One long wavefront: the alignment of two sequences, in a grid of tiles that one loop spawns. A tile reads
// the edges of those above and to its left. Some rows and columns are dearer, and have longer edges.
#include "bench/large/large.hpp"

namespace bench::alignment {
namespace {

constexpr double tile_us = 2000;

struct Grid {
  Word seed;
  Word rows;
  Word columns;

  [[nodiscard]] double us(Word row, Word column) const {
    return tile_us * heavy<6>(hash_of(seed, row, column)) * heavy<1>(hash_of(~seed, row / 16, column / 16));
  }
  [[nodiscard]] Word edge_words(Word row, Word column) const {
    return rounded(64 * heavy<4>(hash_of(seed + 1, row)) * heavy<4>(hash_of(seed + 2, column)));
  }
};

Grid grid_of(const Settings& settings) {
  const double tiles = share_of_work(settings, tile_us);
  const Word rows = rounded(std::sqrt(tiles / 2));
  return {settings.seed, rows, rounded(tiles / static_cast<double>(rows))};
}

Payload fill_tile(Grid grid, Word row, Word column, const Payload& above, const Payload& left) {
  burn(grid.us(row, column));
  Payload edges(grid.edge_words(row, column), mix(word_of(above), word_of(left), row));
  return edges;
}

future<Word> align(const Settings& settings) {
  const Grid grid = grid_of(settings);
  const future<Payload> border = troth::ready(Payload{settings.seed});
  std::vector<future<Payload>> edges(grid.columns, border);
  for (Word row = 0; row < grid.rows; ++row) {
    for (Word column = 0; column < grid.columns; ++column)
      edges[column] =
          spawn<fill_tile>(grid, row, column, edges[column], column == 0 ? border : edges[column - 1]);
  }
  return spawn<word_of>(edges.back());
}

Evaluation evaluate(const Settings& settings) {
  const Grid grid = grid_of(settings);
  Evaluation found;
  std::vector<Stamped> edges(grid.columns, {settings.seed});
  for (Word row = 0; row < grid.rows; ++row) {
    Stamped left{settings.seed};
    for (Word column = 0; column < grid.columns; ++column) {
      Stamped& above = edges[column];
      left = above = {mix(above.word, left.word, row),
                      found.run(std::max(above.us, left.us), grid.us(row, column))};
    }
  }
  found.answer = edges.back().word;
  return found;
}

}  // namespace

future<Timing> start(const Settings& settings) { return spawn<timed<align, evaluate>>(settings); }

}  // namespace bench::alignment
