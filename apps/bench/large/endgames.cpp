// A lopsided search of a game. Each position consults one of 192 tables, which decides its moves. Half of the
// moves stay in that table, and the others lead to any, but mostly to a hot one.
#include "bench/large/tables.hpp"

namespace bench::endgames {
namespace {

using Library = std::vector<future<Table>>;

constexpr Word table_count = 192;
constexpr double position_us = 1000;

struct Position {
  Word key;
  Word table;
  Word subtree;  // its number of positions

  [[nodiscard]] double us() const { return position_us * heavy<10>(key); }

  [[nodiscard]] std::vector<Position> moves(const Tables& tables, Word entry) const {
    Draws draws(key, entry);
    std::vector<Position> next;
    for (const Word share : lopsided_shares(draws, subtree - 1, 8, 4))
      next.push_back({draws.word(), draws.below(2) == 0 ? table : tables.choose(draws), share});
    return next;
  }
};

Position opening(const Settings& settings) {
  return {hash_of(settings.seed, 0), 0, rounded(share_of_work(settings, search_passes * position_us))};
}

Word back_up(Word entry, const std::vector<Word>& scores) { return entry + digest(scores); }

future<Word> search(Tables tables, Position position, const future<Library>& shared, const Library& library,
                    const Table& table) {
  burn(position.us());
  const Word entry = table[position.key % table.size()];
  std::vector<future<Word>> scores;
  for (const Position& move : position.moves(tables, entry))
    scores.push_back(spawn<search>(tables, move, shared, shared, library[move.table]));
  return scores.empty() ? troth::ready(entry) : spawn<back_up>(entry, scores);
}

future<Word> solve(const Settings& settings) {
  const Tables tables = Tables::of(settings, table_count);
  const Library library = load_tables(tables);
  const future<Library> shared = troth::ready(library);
  return spawn<search>(tables, opening(settings), shared, shared, library[0]);
}

Word evaluate_from(Evaluation& found, const Tables& tables, const Position& position, double start_us) {
  const double end_us = found.run(start_us, position.us());
  const Word entry = tables.look_up(position.table, position.key);
  std::vector<Word> scores;
  for (const Position& move : position.moves(tables, entry))
    scores.push_back(evaluate_from(found, tables, move, end_us));
  return back_up(entry, scores);
}

Word evaluate(Evaluation& found, const Settings& settings) {
  return evaluate_from(found, Tables::of(settings, table_count), opening(settings), found.chain_us);
}

}  // namespace

future<Timing> start(const Settings& settings) {
  return spawn<timed<run_passes<solve>, evaluate_passes<evaluate>>>(settings);
}

}  // namespace bench::endgames
