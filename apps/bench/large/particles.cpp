// A driver with rounds of very different widths: a particle filter. Each particle moves on from an ancestor's
// state, and is then weighed. The driver reads the weights and chooses the next ancestors, mostly from a few.
#include "bench/large/large.hpp"

namespace bench::particles {
namespace {

constexpr double most_particles = 600;  // in the mean round
constexpr double move_us = 1200;
constexpr double weigh_us = 300;
constexpr double driver_us = 4000;

struct Filter {
  Word seed;
  Word rounds;
  double particles;

  // `evidence` is the digest of the last round's weights.
  [[nodiscard]] std::vector<Word> ancestors(Word round, Word evidence, Word survivors) const {
    Draws draws(evidence, round);
    std::vector<Word> chosen(rounded(particles * heavy<4>(hash_of(seed, round))));
    const Word best = draws.below(survivors);
    for (Word& ancestor : chosen) ancestor = (best + draws.skewed_below(survivors, 2)) % survivors;
    return chosen;
  }
};

Filter filter_of(const Settings& settings) {
  const double moves = share_of_work(settings, move_us + weigh_us);
  const double particles = std::min(most_particles, moves / 4);
  return {settings.seed, rounded(moves / particles), particles};
}

Word moved(Word ancestor, Word particle, Word evidence) { return hash_of(ancestor, particle, evidence); }
double us_to_move(Word state) { return move_us * heavy<6>(state); }
double us_to_weigh(Word state) { return weigh_us * heavy<6>(std::rotr(state, 8)); }

Payload move_on(const Payload& ancestor, Word particle, Word evidence) {
  const Word state = moved(word_of(ancestor), particle, evidence);
  burn(us_to_move(state));
  Payload path(rounded(1024 * heavy<5>(std::rotr(state, 16))), state);
  return path;
}

Word weigh(const Payload& path) {
  burn(us_to_weigh(word_of(path)));
  return word_of(path);
}

troth::task<Word> track(Settings settings) {
  const Filter filter = filter_of(settings);
  std::vector<future<Payload>> states = {troth::ready(Payload{filter.seed})};
  Word evidence = 0;
  for (Word round = 0; round < filter.rounds; ++round) {
    std::vector<future<Payload>> next;
    std::vector<future<Word>> weights;
    for (const Word ancestor : filter.ancestors(round, evidence, states.size())) {
      next.push_back(spawn<move_on>(states[ancestor], Word{next.size()}, evidence));
      weights.push_back(spawn<weigh>(next.back()));
    }
    states = std::move(next);
    evidence = co_await spawn<digest>(weights);
    burn(driver_us);
  }
  co_return evidence;
}

Evaluation evaluate(const Settings& settings) {
  const Filter filter = filter_of(settings);
  Evaluation found;
  std::vector<Word> states = {filter.seed};
  for (Word round = 0; round < filter.rounds; ++round) {
    const double start_us = found.chain_us;
    std::vector<Word> next;
    for (const Word ancestor : filter.ancestors(round, found.answer, states.size())) {
      next.push_back(moved(states[ancestor], next.size(), found.answer));
      found.run(start_us, us_to_move(next.back()) + us_to_weigh(next.back()));
    }
    states = std::move(next);
    found.answer = digest(states);
    found.run(found.chain_us, driver_us);
  }
  return found;
}

}  // namespace

future<Timing> start(const Settings& settings) { return spawn<timed<track, evaluate>>(settings); }

}  // namespace bench::particles
