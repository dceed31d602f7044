// A sample sort of shards of very different sizes, in which a few keys are very common. Every shard reads the
// splitters and sends a piece to every bucket.
#include "bench/irregular/irregular.hpp"

namespace bench {
namespace {

using troth::future;
using troth::spawn;
using Keys = std::vector<Word>;
using Pieces = std::vector<future<Keys>>;

constexpr Word shards = 512;
constexpr Word buckets = 256;
constexpr Word samples_each_shard = 8;
constexpr double us_each_key = 4;  // in each of the three passes

Keys keys_of(const Settings& settings, Word shard) {
  Draws draws(settings.seed, shard);
  const Word mean = repeats(settings, shards * 3 * us_each_key / 1e6);
  Keys keys(1 + mean / 5 + draws.skewed_below(4 * mean, 4));
  for (Word& key : keys) key = draws.below(16) == 0 ? Draws(0, draws.below(8)).word() : draws.word();
  return keys;
}

// Of sorted keys. Those of neighbouring runs can be joined, so it does not depend on the splitters.
struct Digest {
  Word count = 0;
  Word sum = 0;
  Word weighted = 0;  // each key times its position

  void append(const Digest& later) {
    weighted += later.weighted + count * later.sum;
    sum += later.sum;
    count += later.count;
  }
};

Digest digest_of(Keys keys) {
  std::ranges::sort(keys);
  Digest digest;
  for (const Word key : keys) digest.append({1, key, key});
  return digest;
}

Keys joined(const std::vector<Keys>& pieces) {
  Keys keys;
  for (const Keys& piece : pieces) keys.insert(keys.end(), piece.begin(), piece.end());
  return keys;
}

void pass_over(const Settings& settings, const Keys& keys) {
  work(settings, us_each_key * static_cast<double>(keys.size()));
}

Keys load(const Settings& settings, Word shard) {
  Keys keys = keys_of(settings, shard);
  pass_over(settings, keys);
  return keys;
}

Keys sample(const Keys& keys) {
  return {keys.begin(), keys.begin() + static_cast<long>(std::min(keys.size(), samples_each_shard))};
}

Keys choose_splitters(const std::vector<Keys>& samples) {
  Keys all = joined(samples);
  std::ranges::sort(all);
  Keys splitters;
  for (Word bucket = 1; bucket < buckets; ++bucket) splitters.push_back(all[bucket * all.size() / buckets]);
  return splitters;
}

Pieces split(const Settings& settings, const Keys& keys, const Keys& splitters) {
  pass_over(settings, keys);
  std::vector<Keys> parts(buckets);
  for (const Word key : keys)
    parts[std::ranges::lower_bound(splitters, key) - splitters.begin()].push_back(key);
  Pieces pieces;
  for (const Keys& part : parts) pieces.push_back(troth::ready(part));
  return pieces;
}

Digest sort_bucket(const Settings& settings, const std::vector<Keys>& pieces) {
  Keys keys = joined(pieces);
  pass_over(settings, keys);
  return digest_of(std::move(keys));
}

Word conclude(const std::vector<Digest>& runs) {
  Digest whole;
  for (const Digest& run : runs) whole.append(run);
  return whole.weighted;
}

future<Word> shuffle(const Settings& settings, const std::vector<Pieces>& from_shards) {
  std::vector<future<Digest>> runs;
  for (Word bucket = 0; bucket < buckets; ++bucket) {
    Pieces pieces;
    for (const Pieces& shard : from_shards) pieces.push_back(shard[bucket]);
    runs.push_back(spawn<sort_bucket>(settings, pieces));
  }
  return spawn<conclude>(runs);
}

future<Word> sort_all(const Settings& settings) {
  std::vector<future<Keys>> loaded;
  std::vector<future<Keys>> samples;
  for (Word shard = 0; shard < shards; ++shard) {
    loaded.push_back(spawn<load>(settings, shard));
    samples.push_back(spawn<sample>(loaded.back()));
  }
  const future<Keys> splitters = spawn<choose_splitters>(samples);
  std::vector<future<Pieces>> parts;
  for (const future<Keys>& keys : loaded) parts.push_back(spawn<split>(settings, keys, splitters));
  return spawn<shuffle>(settings, parts);
}

Word expected(const Settings& settings) {
  std::vector<Keys> all;
  for (Word shard = 0; shard < shards; ++shard) all.push_back(keys_of(settings, shard));
  return digest_of(joined(all)).weighted;
}

}  // namespace

Figure skewed_sort(const Settings& settings) { return spawn<checked_seconds<sort_all, expected>>(settings); }

}  // namespace bench
