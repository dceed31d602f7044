// A driver with rounds: k-means over 384 uneven shards. In each round every shard is read against a model of
// 64 KiB, the parts are added up, and the driver works out the next model. Its chain is a fortieth of the
// work.
#include "bench/large/large.hpp"

namespace bench::clustering {
namespace {

constexpr Word most_shards = 384;
constexpr double shard_us = 2000;
constexpr double driver_us = 5000;
constexpr Word model_words = 8192;

struct Study {
  Word seed;
  Word shards;
  Word rounds;

  [[nodiscard]] double weight(Word shard) const { return heavy<3>(hash_of(seed, shard)); }
  [[nodiscard]] double us(Word shard, Word model) const {
    return shard_us * weight(shard) * heavy<2>(hash_of(model, shard));
  }
};

Study study_of(const Settings& settings) {
  const double tasks = share_of_work(settings, shard_us);
  const Word shards = std::min(most_shards, rounded(tasks / 4));
  return {settings.seed, shards, rounded(tasks / static_cast<double>(shards))};
}

Payload load_shard(Study study, Word shard) {
  Payload points(rounded(32768 * study.weight(shard)), study.seed + shard);
  return points;
}

Payload assign(Study study, Word shard, const Payload& points, const Payload& model) {
  burn(study.us(shard, word_of(model)));
  Payload sums(rounded(256 * heavy<5>(hash_of(shard, word_of(model)))),
               mix(word_of(points), word_of(model), 0));
  return sums;
}

Payload add_sums(const Payload& one, const Payload& other) {
  Payload sums(std::max(one.size(), other.size()), word_of(one) + word_of(other));
  return sums;
}

troth::task<Word> fit(Settings settings) {
  const Study study = study_of(settings);
  std::vector<future<Payload>> shards(study.shards);
  for (Word shard = 0; shard < study.shards; ++shard) shards[shard] = spawn<load_shard>(study, shard);
  Word centres = study.seed;
  for (Word round = 0; round < study.rounds; ++round) {
    const future<Payload> model = troth::ready(Payload(model_words, centres));
    std::vector<future<Payload>> sums(study.shards);
    for (Word shard = 0; shard < study.shards; ++shard)
      sums[shard] = spawn<assign>(study, shard, shards[shard], model);
    centres = word_of(co_await troth::reduce_futures<add_sums>(sums));
    burn(driver_us);
  }
  co_return centres;
}

Evaluation evaluate(const Settings& settings) {
  const Study study = study_of(settings);
  Evaluation found{study.seed};
  for (Word round = 0; round < study.rounds; ++round) {
    const double start_us = found.chain_us;
    const Word model = std::exchange(found.answer, 0);
    for (Word shard = 0; shard < study.shards; ++shard) {
      found.run(start_us, study.us(shard, model));
      found.answer += mix(study.seed + shard, model, 0);
    }
    found.run(found.chain_us, driver_us);
  }
  return found;
}

}  // namespace

future<Timing> start(const Settings& settings) { return spawn<timed<fit, evaluate>>(settings); }

}  // namespace bench::clustering
