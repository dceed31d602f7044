// A backtracking join, in coroutines. Each partial match probes three of 40 tables, and what it finds decides
// how it is extended. The matches that one begets are very uneven.
#include "bench/large/tables.hpp"

namespace bench::joins {
namespace {

constexpr Word table_count = 40;
constexpr Word probes = 3;
constexpr double probe_us = 700;

struct Match {
  Word key;
  Word subtree;  // its number of matches

  [[nodiscard]] Word probe_key(Word probe) const { return hash_of(key, probe); }

  [[nodiscard]] std::vector<Match> extensions(Word rows) const {
    Draws draws(key, rows);
    std::vector<Match> next;
    for (const Word share : lopsided_shares(draws, subtree - 1, 12, 3)) next.push_back({draws.word(), share});
    return next;
  }
};

Match empty_match(const Settings& settings) {
  return {settings.seed, rounded(share_of_work(settings, search_passes * probes * probe_us))};
}

Word table_for(const Tables& tables, Word key) {
  Draws draws(key, 0);
  return tables.choose(draws);
}

double us_for(Word key) { return probe_us * heavy<9>(key); }

Word probe_table(Word key, const Table& table) {
  burn(us_for(key));
  return table[key % table.size()];
}

troth::task<Word> extend(Tables tables, Match match, std::vector<future<Table>> store) {
  std::vector<future<Word>> rows(probes);
  for (Word probe = 0; probe < probes; ++probe)
    rows[probe] =
        spawn<probe_table>(match.probe_key(probe), store[table_for(tables, match.probe_key(probe))]);
  Word total = co_await spawn<digest>(rows);
  std::vector<future<Word>> below;
  for (const Match& longer : match.extensions(total)) below.push_back(spawn<extend>(tables, longer, store));
  for (const future<Word>& one : below) total += co_await one;
  co_return total;
}

future<Word> join(const Settings& settings) {
  const Tables tables = Tables::of(settings, table_count);
  return spawn<extend>(tables, empty_match(settings), load_tables(tables));
}

Word evaluate_from(Evaluation& found, const Tables& tables, const Match& match, double start_us) {
  std::vector<Word> rows(probes);
  double end_us = start_us;
  for (Word probe = 0; probe < probes; ++probe) {
    const Word key = match.probe_key(probe);
    rows[probe] = tables.look_up(table_for(tables, key), key);
    end_us = std::max(end_us, found.run(start_us, us_for(key)));
  }
  Word total = digest(rows);
  for (const Match& longer : match.extensions(total)) total += evaluate_from(found, tables, longer, end_us);
  return total;
}

Word evaluate(Evaluation& found, const Settings& settings) {
  return evaluate_from(found, Tables::of(settings, table_count), empty_match(settings), found.chain_us);
}

}  // namespace

future<Timing> start(const Settings& settings) {
  return spawn<timed<run_passes<join>, evaluate_passes<evaluate>>>(settings);
}

}  // namespace bench::joins
