// Rounds over a graph whose degrees follow a power law. Each block of vertices reads a few blocks near it and
// a few hubs, and every block reads the last round's total.
#include "bench/irregular/irregular.hpp"

namespace bench {
namespace {

using troth::future;
using troth::spawn;
using Ranks = std::vector<Word>;

constexpr Word blocks = 2048;
constexpr Word block_words = 256;
constexpr double us_each_source = 110;
constexpr double round_seconds = 2;

// The block itself, and from 2 to 65 others.
std::vector<Word> sources_of(Word seed, Word block) {
  Draws draws(seed, block);
  std::vector<Word> sources{block};
  for (Word left = 2 + draws.skewed_below(64, 9); left > 0; --left) {
    const bool hub = draws.below(3) == 0;
    sources.push_back((hub ? 331 * draws.skewed_below(blocks, 8) : block + draws.below(32)) % blocks);
  }
  return sources;
}

Ranks first_ranks(Word seed, Word block) {
  Ranks ranks(block_words);
  std::iota(ranks.begin(), ranks.end(), Draws(seed, blocks + block).word());
  return ranks;
}

Ranks next_ranks(Word total, const std::vector<Ranks>& sources) {
  Ranks ranks(block_words);
  for (const Ranks& source : sources) {
    for (Word i = 0; i < block_words; ++i) ranks[i] = mix(ranks[i], source[i], total);
  }
  return ranks;
}

Ranks update(const Settings& settings, Word total, const std::vector<Ranks>& sources) {
  work(settings, us_each_source * static_cast<double>(sources.size()));
  return next_ranks(total, sources);
}

template <class Block>
std::vector<Block> inputs_of(Word seed, Word block, const std::vector<Block>& all) {
  std::vector<Block> inputs;
  for (const Word source : sources_of(seed, block)) inputs.push_back(all[source]);
  return inputs;
}

troth::task<Word> iterate(Settings settings) {
  std::vector<future<Ranks>> ranks;
  for (Word block = 0; block < blocks; ++block) ranks.push_back(spawn<first_ranks>(settings.seed, block));
  future<Word> total = troth::ready<Word>(0);
  for (int round = repeats(settings, round_seconds); round > 0; --round) {
    std::vector<future<Ranks>> updated;
    std::vector<future<Word>> sums;
    for (Word block = 0; block < blocks; ++block) {
      updated.push_back(spawn<update>(settings, total, inputs_of(settings.seed, block, ranks)));
      sums.push_back(spawn<sum<Word>>(updated.back()));
    }
    ranks = std::move(updated);
    co_await total;  // so that spawning stays one round ahead
    total = spawn<sum<Word>>(sums);
  }
  co_return co_await total;
}

Word expected(const Settings& settings) {
  std::vector<Ranks> ranks;
  for (Word block = 0; block < blocks; ++block) ranks.push_back(first_ranks(settings.seed, block));
  Word total = 0;
  for (int round = repeats(settings, round_seconds); round > 0; --round) {
    std::vector<Ranks> updated;
    for (Word block = 0; block < blocks; ++block)
      updated.push_back(next_ranks(total, inputs_of(settings.seed, block, ranks)));
    ranks = std::move(updated);
    total = 0;
    for (const Ranks& block : ranks) total += sum(block);
  }
  return total;
}

}  // namespace

Figure pagerank(const Settings& settings) { return spawn<checked_seconds<iterate, expected>>(settings); }

}  // namespace bench
