// Random walks, which are the worst case for coroutines that keep their workers. Each is a coroutine that
// suspends as soon as it starts, lives for the whole job, and does its uneven share of the work by itself.
#include "bench/irregular/irregular.hpp"

namespace bench {
namespace {

using troth::future;
using troth::spawn;

constexpr int steps = 200;

Word stride(Word position) { return mix(position, 1, 0); }

// From 1 to 10, and mostly small.
double weight_of(const Settings& settings, Word walker) {
  return 1 + 9 * Draws(settings.seed, walker).skewed(3);
}

troth::task<Word> walk(Settings settings, Word walker, double step_us, future<Word> origin) {
  Word position = walker + co_await origin;
  for (int step = 0; step < steps; ++step) {
    work(settings, step_us);
    position = co_await spawn<stride>(position);
  }
  co_return position;
}

Word find_origin(const Settings& settings) {
  work(settings, 2000);
  return settings.seed;
}

future<Word> walk_all(const Settings& settings) {
  double weights = 0;
  for (Word walker = 0; walker < settings.walkers; ++walker) weights += weight_of(settings, walker);
  const double us_each_weight = settings.work_seconds * 1e6 / steps / weights;
  const future<Word> origin = spawn<find_origin>(settings);
  std::vector<future<Word>> ends;
  for (Word walker = 0; walker < settings.walkers; ++walker) {
    ends.push_back(spawn<walk>({.any_worker = settings.any_worker}, settings, walker,
                               us_each_weight * weight_of(settings, walker), origin));
  }
  return spawn<sum<Word>>(ends);
}

Word sum_of_ends(const Settings& settings) {
  Word total = 0;
  for (Word walker = 0; walker < settings.walkers; ++walker) {
    Word position = walker + settings.seed;
    for (int step = 0; step < steps; ++step) position = stride(position);
    total += position;
  }
  return total;
}

}  // namespace

Figure walkers(const Settings& settings) { return spawn<checked_seconds<walk_all, sum_of_ends>>(settings); }

}  // namespace bench
