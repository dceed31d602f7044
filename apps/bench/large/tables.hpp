// What the two searches share: tables of uneven sizes, and the lopsided division of a search.
#pragma once

#include "bench/large/large.hpp"

namespace bench {

using Table = std::vector<Word>;

// A search has this many passes. Each makes new tables, from a seed that is the last one's answer.
inline constexpr int search_passes = 3;

// The tables grow with the work, to about 0.7 GB for 2,000 seconds.
struct Tables {
  Word seed;
  Word count;
  double mean_rows;

  static Tables of(const Settings& settings, Word count) {
    return {settings.seed, count,
            0.7e9 / sizeof(Word) * settings.work_seconds / 2000 / static_cast<double>(count)};
  }

  [[nodiscard]] Word rows(Word table) const { return rounded(mean_rows * heavy<3>(hash_of(~seed, table))); }
  [[nodiscard]] Word entry(Word table, Word row) const { return mix(seed + table, row, 0); }
  [[nodiscard]] Word look_up(Word table, Word key) const { return entry(table, key % rows(table)); }

  // The first twentieth are chosen more than a third of the time.
  [[nodiscard]] Word choose(Draws& draws) const { return draws.skewed_below(count, 3); }
};

inline Table load_table(Tables tables, Word number) {
  Table table(tables.rows(number));
  for (Word row = 0; row < table.size(); ++row) table[row] = tables.entry(number, row);
  return table;
}

inline std::vector<future<Table>> load_tables(const Tables& tables) {
  std::vector<future<Table>> loaded(tables.count);
  for (Word number = 0; number < tables.count; ++number) loaded[number] = spawn<load_table>(tables, number);
  return loaded;
}

template <auto Pass>
troth::task<Word> run_passes(Settings settings) {
  for (int pass = 0; pass < search_passes; ++pass) settings.seed = co_await spawn<Pass>(settings);
  co_return settings.seed;
}

template <Word (*Pass)(Evaluation&, const Settings&)>
Evaluation evaluate_passes(const Settings& settings) {
  Evaluation found;
  Settings current = settings;
  for (int pass = 0; pass < search_passes; ++pass) current.seed = Pass(found, current);
  found.answer = current.seed;
  return found;
}

// Divides `nodes` among two or more children, one of which has most of them.
inline std::vector<Word> lopsided_shares(Draws& draws, Word nodes, Word most_children, int skew) {
  std::vector<Word> shares(std::min(nodes, 2 + draws.below(most_children - 1)));
  if (shares.empty()) return shares;
  for (Word child = 1; child < shares.size(); ++child)
    shares[child] = 1 + draws.skewed_below(nodes / shares.size(), skew);
  shares[0] = nodes - std::reduce(shares.begin(), shares.end());
  std::swap(shares[0], shares[draws.below(shares.size())]);
  return shares;
}

}  // namespace bench
