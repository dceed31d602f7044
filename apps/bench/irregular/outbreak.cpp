// An epidemic. A coroutine keeps the state of a population, and each day gives a copy to a varying number of
// tasks that trace contacts.
#include <map>

#include "bench/irregular/bounded.hpp"

namespace bench {
namespace {

using troth::future;
using troth::spawn;
using Cases = std::vector<Word>;

constexpr Word people = 3 << 18;
constexpr Word towns = 2048;
constexpr double day_seconds = 0.11;

struct Population {
  std::vector<std::uint32_t> exposures;
  std::map<Word, Word> cases_by_town;

  void expose(const Cases& cases) {
    for (const Word person : cases) cases_by_town[person % towns] += ++exposures[person];
  }
  [[nodiscard]] Word digest() const {
    Word total = 0;
    for (const auto& [town, cases] : cases_by_town) total = mix(total, town, cases);
    return total;
  }
};

Population healthy() { return {std::vector<std::uint32_t>(people)}; }

struct Cluster {
  Word seed;
  double us;

  [[nodiscard]] Cases cases_in(const Population& population) const {
    Draws draws(seed, 0);
    Cases cases(1 + draws.below(24));
    for (Word& person : cases) {
      const Word contact = draws.below(people);
      person = mix(contact, population.exposures[contact], population.cases_by_town.count(contact % towns)) %
               people;
    }
    return cases;
  }
};

std::vector<Cluster> clusters_of(Word seed, int day) {
  Draws draws(seed, day);
  std::vector<Cluster> clusters(64 + draws.below(320));
  for (Cluster& cluster : clusters) cluster = {draws.word(), 100 + 2000 * draws.skewed(4)};
  return clusters;
}

Cases trace(const Settings& settings, Cluster cluster, const Population& population) {
  work(settings, cluster.us);
  return cluster.cases_in(population);
}

troth::task<Word> spread(Settings settings) {
  Population population = healthy();
  for (int day = 0; day < repeats(settings, day_seconds); ++day) {
    const future<Population> morning = troth::ready(population);
    std::vector<future<Cases>> traced;
    for (const Cluster& cluster : clusters_of(settings.seed, day))
      traced.push_back(spawn<trace>(settings, cluster, morning));
    for (const future<Cases>& cases : traced) population.expose(co_await cases);
  }
  co_return population.digest();
}

Reckoning reckon(const Settings& settings) {
  Reckoning found;
  Population population = healthy();
  for (int day = 0; day < repeats(settings, day_seconds); ++day) {
    std::vector<Cases> traced;
    for (const Cluster& cluster : clusters_of(settings.seed, day)) {
      traced.push_back(cluster.cases_in(population));
      found.parallel_us += cluster.us;
    }
    for (const Cases& cases : traced) population.expose(cases);
  }
  found.answer = population.digest();
  return found;
}

}  // namespace

Figure outbreak(const Settings& settings) { return spawn<times_its_bound<spread, reckon>>(settings); }

}  // namespace bench
