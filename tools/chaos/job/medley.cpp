// One job that uses together what the others use apart: an input in parts, messages, emitted files, groups,
// a memo, dropped work, more live data than the budget, and a result in pieces.
#include <algorithm>
#include <cstring>
#include <optional>
#include <utility>
#include <vector>

#include "jobs.hpp"

namespace chaos {
namespace {

using troth::future;
using troth::spawn;
using Tile = troth::buffer<char>;
using Tiles = std::vector<future<Tile>>;

constexpr Word tile_words = Word{1} << 17U;
constexpr Word tile_period = 509;  // a prime, so that no two pages of a tile are alike
constexpr Word input_part_bytes = 700001;
constexpr Word broods = 3;

struct Table {
  Shape shape;
  troth::memo trials;
  Tiles tiles;
};

Tile make_tile(Word value) {
  Tile tile(tile_words * sizeof(Word));
  char* out = tile.mutable_data();
  for (Word i = 0; i < tile_words; ++i) {
    const Word word = (value >> 1U) + i % tile_period;
    std::memcpy(out + i * sizeof(Word), &word, sizeof(Word));
  }
  return tile;
}

Word read_tile(const Tile& tile, Word /*after*/) {
  const auto word = [&](Word index) {
    Word found = 0;
    std::memcpy(&found, tile.data() + index * sizeof(Word), sizeof(Word));
    return found;
  };
  Word damage = 0;
  for (Word i = 0; i < tile_words; ++i) damage |= word(i) ^ (word(0) + i % tile_period);
  return word(0) ^ damage;
}

Word adler32(const Tile& part) {
  Word low = 1;
  Word high = 0;
  for (const char byte : part) {
    low += static_cast<unsigned char>(byte);
    high += low;
  }
  return (high % 65521) << 16U | low % 65521;
}

Tiles make_tiles(Word value, Word count) {
  Tiles tiles;
  for (Word i = 0; i < count; ++i) tiles.push_back(spawn<make_tile>(somewhere(i), mix(value, i)));
  return tiles;
}

future<Word> read_tiles(const future<Word>& state, const Tiles& tiles) {
  std::vector<future<Word>> seen;
  for (const future<Tile>& tile : tiles) seen.push_back(spawn<read_tile>(tile, state));
  return spawn<fold>(state, seen);
}

// The second reading waits for all of the first, so every tile is alive at once.
future<Word> brood(Shape shape, Word round, Word column, Word state) {
  spawn<tell>(shape, round, column, state);
  const Tiles tiles = make_tiles(mix(state, column), column == round ? shape.width / 2 : 1);
  return read_tiles(read_tiles(troth::ready(state), tiles), tiles);
}

future<Word> trial(const troth::memo& trials, Shape shape, Word key) {
  nap(shape.nap_ms / 8);
  return trials.spawn<mix>(shape.seed, key % 16);
}

bool is_lucky(Word value) { return value % 3 == 0; }

Word winner(const std::optional<troth::found<Word>>& found) { return found ? found->value : 0; }

troth::report conclude(const Tiles& tiles, Word state) {
  return {std::to_string(state), {{"payload", {}, tiles}}};
}

future<troth::report> play_round(Table table, Word round, Word state, const troth::buffer<Word>& message) {
  const Shape shape = table.shape;
  state = mix(state, read_payload(message));
  table.tiles[state % shape.width] = spawn<make_tile>(somewhere(state), state);
  std::vector<future<Word>> tried;
  for (Word i = 0; i < 8; ++i)
    tried.push_back(spawn<trial>({.droppable = true}, table.trials, shape, mix(state, i)));
  std::vector<future<Word>> seen{spawn<winner>(troth::first_of<is_lucky>(std::move(tried)))};
  for (Word column = 0; column < broods; ++column) {
    const troth::hints group{.team = troth::part(column, broods), .group = true};
    seen.push_back(
        spawn<brood>(shape.seed % 2 == 0 ? group : somewhere(column), shape, round, column, state));
  }
  const future<Word> next = spawn<fold>(state, seen);
  if (++round == shape.rounds) return spawn<conclude>(table.tiles, read_tiles(next, table.tiles));
  return spawn<play_round>(somewhere(state), std::move(table), round, next, listen(round));
}

future<troth::report> lay_table(Shape shape, Word state) {
  return spawn<play_round>(Table{shape, troth::memo(), make_tiles(state, shape.width)}, Word{0}, state,
                           listen(0));
}

}  // namespace

future<troth::report> medley(Shape shape, const std::string& input) {
  const Word size = troth::input_size(input);
  std::vector<future<Word>> sums;
  for (Word offset = 0; offset < size; offset += input_part_bytes) {
    const Word bytes = std::min(input_part_bytes, size - offset);
    sums.push_back(spawn<adler32>(somewhere(offset), troth::input(input, offset, bytes, somewhere(offset))));
  }
  return spawn<lay_table>(shape, spawn<fold>(Word{0}, sums));
}

}  // namespace chaos
