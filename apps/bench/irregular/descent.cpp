// Gradient descent. Each round's batches read a model of 4 MiB, and one task then copies it to change it.
#include "bench/irregular/bounded.hpp"

namespace bench {
namespace {

using troth::future;
using troth::spawn;
using Model = std::vector<Word>;

constexpr Word weights = 1 << 19;
constexpr Word batches = 96;
constexpr Word changes_each_batch = 64;
constexpr double step_us = 200;
constexpr double round_seconds = 0.09;

struct Change {
  Word weight;
  Word by;
};
using Gradient = std::vector<Change>;

double batch_us(Word seed, Word batch) { return 200 + 3000 * Draws(seed, ~batch).skewed(3); }

Gradient gradient_of(Word seed, Word batch, const Model& model) {
  Draws draws(seed, batch);
  Gradient gradient(changes_each_batch);
  for (Change& change : gradient) change = {draws.below(weights), mix(model[draws.below(weights)], batch, 0)};
  return gradient;
}

void descend(Model& model, const std::vector<Gradient>& gradients) {
  for (const Gradient& gradient : gradients) {
    for (const Change& change : gradient) model[change.weight] += change.by;
  }
}

Gradient learn(const Settings& settings, Word batch, const Model& model) {
  work(settings, batch_us(settings.seed, batch));
  return gradient_of(settings.seed, batch, model);
}

Model step(const Settings& settings, Model model, const std::vector<Gradient>& gradients) {
  work(settings, step_us);
  descend(model, gradients);
  return model;
}

future<Word> train(const Settings& settings, int round, const future<Model>& model, const Model& value) {
  if (round == repeats(settings, round_seconds)) return troth::ready(sum(value));
  std::vector<future<Gradient>> gradients(batches);
  for (Word each = 0; each < batches; ++each)
    gradients[each] = spawn<learn>(settings, round * batches + each, model);
  const future<Model> better = spawn<step>(settings, model, gradients);
  return spawn<train>(settings, round + 1, better, better);
}

future<Word> train_afresh(const Settings& settings) {
  const future<Model> blank = troth::ready(Model(weights));
  return spawn<train>(settings, 0, blank, blank);
}

Reckoning reckon(const Settings& settings) {
  Reckoning found;
  Model model(weights);
  for (int round = 0; round < repeats(settings, round_seconds); ++round) {
    std::vector<Gradient> gradients;
    for (Word batch = round * batches; batch < (round + 1) * batches; ++batch) {
      gradients.push_back(gradient_of(settings.seed, batch, model));
      found.parallel_us += batch_us(settings.seed, batch);
    }
    descend(model, gradients);
    found.serial_us += step_us;
  }
  found.answer = sum(model);
  return found;
}

}  // namespace

Figure descent(const Settings& settings) { return spawn<times_its_bound<train_afresh, reckon>>(settings); }

}  // namespace bench
