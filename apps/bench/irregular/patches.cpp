// Relaxation on a ring of 96 patches of 128 KiB to 2 MiB. Each round's task for a patch takes 1 to 3 ms for
// each MiB, updates it in place, and reads its neighbours' edges.
#include "bench/irregular/bounded.hpp"

namespace bench {
namespace {

using troth::future;
using troth::spawn;
using Patch = troth::buffer<Word>;

constexpr Word ring = 96;
constexpr Word least_words = 1 << 14;
constexpr double round_seconds = 0.14;

Word words_of(Word seed, Word patch) {
  return least_words + Draws(seed, patch).skewed_below(15 * least_words, 2);
}

double relax_us(Word words, Word edge) {
  return static_cast<double>(words) / 128 * (1 + 2 * Draws(edge, 0).fraction());
}

Patch lay_out(Word seed, Word number) {
  Patch patch(words_of(seed, number));
  std::fill_n(patch.mutable_data(), patch.size(), number);
  return patch;
}

Word edge_of(const Patch& patch) { return patch[patch.size() - 1]; }

Patch relax(const Settings& settings, Patch patch, Word left, Word own, Word right) {
  work(settings, relax_us(patch.size(), own));
  patch = troth::writable(std::move(patch));
  patch.mutable_data()[patch.size() - 1] = mix(left, edge_of(patch), right);
  return patch;
}

troth::task<Word> iterate(Settings settings) {
  std::vector<future<Patch>> all(ring);
  for (Word i = 0; i < ring; ++i) all[i] = spawn<lay_out>(settings.seed, i);
  future<Word> residual = troth::ready<Word>(0);
  for (int round = repeats(settings, round_seconds);; --round) {
    std::vector<future<Word>> edges(ring);
    for (Word i = 0; i < ring; ++i) edges[i] = spawn<edge_of>(all[i]);
    co_await residual;  // so that spawning stays one round ahead
    residual = spawn<sum<Word>>(edges);
    if (round == 0) co_return co_await residual;
    for (Word i = 0; i < ring; ++i) {
      all[i] = spawn<relax>(settings, std::move(all[i]), edges[(i + ring - 1) % ring], edges[i],
                            edges[(i + 1) % ring]);
    }
  }
}

Reckoning reckon(const Settings& settings) {
  Reckoning found;
  std::vector<Word> edges(ring);
  std::iota(edges.begin(), edges.end(), 0);
  for (int round = repeats(settings, round_seconds); round > 0; --round) {
    const std::vector<Word> last = edges;
    for (Word i = 0; i < ring; ++i) {
      edges[i] = mix(last[(i + ring - 1) % ring], last[i], last[(i + 1) % ring]);
      found.parallel_us += relax_us(words_of(settings.seed, i), last[i]);
    }
  }
  found.answer = sum(edges);
  return found;
}

}  // namespace

Figure patches(const Settings& settings) { return spawn<times_its_bound<iterate, reckon>>(settings); }

}  // namespace bench
