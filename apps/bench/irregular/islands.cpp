// An evolutionary search on islands. Each is a coroutine that lives for the whole job, tries a brood of
// uneven size in each generation, and publishes its champion on a stream of promises. It follows its
// neighbour's stream, and that of one of a few leaders.
#include <deque>

#include "bench/irregular/irregular.hpp"

namespace bench {
namespace {

using troth::future;
using troth::spawn;
using Genome = std::array<Word, 128>;

constexpr Word island_count = 96;
constexpr Word leaders = 3;
constexpr int lag = 2;  // in generations, between the publishing of a champion and its arrival
constexpr double generation_seconds = 1;

Word neighbour_of(Word island) { return (island + 1) % island_count; }
Word leader_of(Word island) { return island % leaders; }

Genome founder(Word seed, Word island) {
  Genome genome{};
  std::iota(genome.begin(), genome.end(), Draws(seed, island).word());
  return genome;
}

// Every eighth island is four times as fertile.
Word brood_size(const Genome& parent, Word island) {
  return (2 + Draws(parent[0], 0).skewed_below(54, 3)) * (island % 8 == 0 ? 4 : 1);
}

Word fitness(const Genome& parent, Word child) {
  return std::accumulate(parent.begin(), parent.end(), child,
                         [](Word sum, Word gene) { return mix(sum, gene, 0); });
}

void breed(Genome& genome, Word best, const Genome& neighbour, const Genome& leader) {
  for (std::size_t i = 0; i < genome.size(); ++i) genome[i] = mix(genome[i] + best, neighbour[i], leader[i]);
}

Word evaluate(const Settings& settings, const Genome& parent, Word child) {
  const Word score = fitness(parent, child);
  work(settings, 100 + 2400 * Draws(score, 0).skewed(5));
  return score;
}

Word best_of(const std::vector<Word>& scores) { return std::ranges::max(scores); }

struct News {
  Genome champion;
  future<News> later;
};

troth::task<Word> live(Settings settings, Word island, troth::promise<News> outlet, future<News> neighbour,
                       future<News> leader) {
  Genome genome = founder(settings.seed, island);
  const auto publish = [&] {
    troth::promise<News> following;
    outlet.set_value(News{genome, following.get_future()});
    outlet = std::move(following);
  };
  for (int early = 0; early < lag; ++early) publish();
  for (int generation = repeats(settings, generation_seconds); generation > 0; --generation) {
    std::vector<future<Word>> scores(brood_size(genome, island));
    for (Word child = 0; child < scores.size(); ++child)
      scores[child] = spawn<evaluate>(settings, genome, child);
    const Word best = co_await spawn<best_of>(scores);
    const News near = co_await neighbour;
    const News far = co_await leader;
    neighbour = near.later;
    leader = far.later;
    breed(genome, best, near.champion, far.champion);
    publish();
  }
  outlet.set_value(News{genome, {}});
  co_return fitness(genome, 0);
}

future<Word> evolve(const Settings& settings) {
  std::vector<troth::promise<News>> outlets(island_count);
  std::vector<future<News>> streams;
  for (troth::promise<News>& outlet : outlets) streams.push_back(outlet.get_future());
  std::vector<future<Word>> ends;
  for (Word island = 0; island < island_count; ++island) {
    ends.push_back(spawn<live>(settings, island, std::move(outlets[island]), streams[neighbour_of(island)],
                               streams[leader_of(island)]));
  }
  return spawn<sum<Word>>(ends);
}

Word expected(const Settings& settings) {
  std::vector<Genome> genomes;
  for (Word island = 0; island < island_count; ++island) genomes.push_back(founder(settings.seed, island));
  std::deque<std::vector<Genome>> published(lag, genomes);
  for (int generation = repeats(settings, generation_seconds); generation > 0; --generation) {
    for (Word island = 0; island < island_count; ++island) {
      std::vector<Word> scores(brood_size(genomes[island], island));
      for (Word child = 0; child < scores.size(); ++child) scores[child] = fitness(genomes[island], child);
      breed(genomes[island], best_of(scores), published[0][neighbour_of(island)],
            published[0][leader_of(island)]);
    }
    published.pop_front();
    published.push_back(genomes);
  }
  Word total = 0;
  for (const Genome& genome : genomes) total += fitness(genome, 0);
  return total;
}

}  // namespace

Figure islands(const Settings& settings) { return spawn<checked_seconds<evolve, expected>>(settings); }

}  // namespace bench
