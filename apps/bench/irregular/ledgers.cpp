// A store of 48 tables of 0.5 to 4 MiB, some far more popular than others. Each wave of queries is given the
// futures of all, and scans a few. A quarter of the tables are then rewritten.
#include "bench/irregular/bounded.hpp"

namespace bench {
namespace {

using troth::future;
using troth::spawn;
using Table = std::vector<Word>;

constexpr Word tables = 48;
constexpr Word queries = 128;
constexpr Word least_rows = 1 << 16;
constexpr double scanned_rows_each_us = 256;
constexpr double rewritten_rows_each_us = 48;
constexpr double wave_seconds = 0.37;

Word rows_of(Word seed, Word table) {
  return least_rows + Draws(seed, table).skewed_below(7 * least_rows, 2);
}

bool is_rewritten(Word table, int wave) { return (table + wave) % 4 == 0; }

std::vector<Word> tables_for(Word key) {
  Draws draws(key, 0);
  std::vector<Word> chosen(1 + draws.below(5));
  for (Word& table : chosen) table = draws.skewed_below(tables, 2);
  return chosen;
}

Table load(Word seed, Word number) {
  Table table(rows_of(seed, number), number);
  return table;
}

Word scan(const Settings& settings, Word key, const Table& table) {
  work(settings, static_cast<double>(table.size()) / scanned_rows_each_us);
  return mix(key, table[key % table.size()], 0);
}

future<Word> query(const Settings& settings, Word key, const std::vector<future<Table>>& store) {
  std::vector<future<Word>> rows;
  for (const Word table : tables_for(key)) rows.push_back(spawn<scan>(settings, key, store[table]));
  return spawn<sum<Word>>(rows);
}

Table rewrite(const Settings& settings, const Table& old, Word total) {
  work(settings, static_cast<double>(old.size()) / rewritten_rows_each_us);
  Table table(old.size(), mix(old.back(), total, 0));
  return table;
}

Word last_row(const Table& table) { return table.back(); }

troth::task<Word> serve(Settings settings) {
  std::vector<future<Table>> store(tables);
  for (Word table = 0; table < tables; ++table) store[table] = spawn<load>(settings.seed, table);
  Word total = settings.seed;
  for (int wave = 0; wave < repeats(settings, wave_seconds); ++wave) {
    for (Word table = 0; table < tables; ++table) {
      if (is_rewritten(table, wave)) store[table] = spawn<rewrite>(settings, store[table], total);
    }
    std::vector<future<Word>> answers(queries);
    for (Word each = 0; each < queries; ++each) answers[each] = spawn<query>(settings, total + each, store);
    total = co_await spawn<sum<Word>>(answers);
  }
  std::vector<future<Word>> rows(tables);
  for (Word table = 0; table < tables; ++table) rows[table] = spawn<last_row>(store[table]);
  co_return total + co_await spawn<sum<Word>>(rows);
}

Reckoning reckon(const Settings& settings) {
  Reckoning found{settings.seed};
  const auto rows = [&](Word table) { return static_cast<double>(rows_of(settings.seed, table)); };
  std::vector<Word> store(tables);
  std::iota(store.begin(), store.end(), 0);
  for (int wave = 0; wave < repeats(settings, wave_seconds); ++wave) {
    const Word total = std::exchange(found.answer, 0);
    for (Word table = 0; table < tables; ++table) {
      if (!is_rewritten(table, wave)) continue;
      store[table] = mix(store[table], total, 0);
      found.parallel_us += rows(table) / rewritten_rows_each_us;
    }
    for (Word each = 0; each < queries; ++each) {
      for (const Word table : tables_for(total + each)) {
        found.answer += mix(total + each, store[table], 0);
        found.parallel_us += rows(table) / scanned_rows_each_us;
      }
    }
  }
  found.answer += sum(store);
  return found;
}

}  // namespace

Figure ledgers(const Settings& settings) { return spawn<times_its_bound<serve, reckon>>(settings); }

}  // namespace bench
