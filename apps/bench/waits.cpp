// What a wait costs, and how long it takes for a set to wake its reader.
#include "bench/measure.hpp"

namespace bench {
namespace {

using troth::future;
using troth::promise;
using troth::spawn;

// One side of a rally. Each sets a value only after it has read the other's, so every wait finds its value
// unset.
template <class T>
struct Side {
  std::vector<promise<T>> mine;
  std::vector<future<T>> theirs;
};

template <class T>
std::pair<Side<T>, Side<T>> make_rally(int strokes, std::uint64_t server_node, std::uint64_t returner_node) {
  std::pair<Side<T>, Side<T>> sides;
  const auto connect = [](Side<T>& from, Side<T>& to, std::uint64_t node) {
    to.theirs.push_back(
        from.mine.emplace_back(troth::promise_options{.place = troth::on_node(node)}).get_future());
  };
  for (int stroke = 0; stroke < strokes; ++stroke) {
    connect(sides.first, sides.second, server_node);
    connect(sides.second, sides.first, returner_node);
  }
  return sides;
}

troth::task<Word> serve(Side<Word> side, Word count) {
  for (std::size_t stroke = 0; stroke < side.mine.size(); ++stroke) {
    side.mine[stroke].set_value(count + 1);
    count = co_await std::move(side.theirs[stroke]);
  }
  co_return count;
}

troth::task<> return_serves(Side<Word> side) {
  for (std::size_t stroke = 0; stroke < side.mine.size(); ++stroke) {
    const Word count = co_await std::move(side.theirs[stroke]);
    side.mine[stroke].set_value(count + 1);
  }
}

constexpr int strokes_each_rally = 50;

// Plays rallies one after another, and counts the waits.
future<Word> play(int rallies, std::uint64_t node, std::uint64_t other_node, Word count) {
  if (rallies == 0) return troth::ready(count);
  auto [server, returner] = make_rally<Word>(strokes_each_rally, node, other_node);
  spawn<return_serves>(pinned_to(other_node), std::move(returner));
  return spawn<play>(pinned_to(node), rallies - 1, node, other_node,
                     spawn<serve>(pinned_to(node), std::move(server), count));
}

template <int NodesApart>
future<double> run_waits(const Settings& settings) {
  const int rallies = settings.quick ? 1 : NodesApart == 0 ? 40 : 10;
  std::vector<future<Word>> counts(std::size_t{64} * settings.workers);
  for (std::size_t court = 0; court < counts.size(); ++court) {
    counts[court] = spawn<play>(pinned_to(court), rallies, court, court + NodesApart, Word{0});
  }
  const Word waits = counts.size() * rallies * 2 * strokes_each_rally;
  return units_if(spawn<sum<Word>>(counts), waits, static_cast<double>(waits));
}

future<double> run_hops(const Settings& settings) {
  const int hops = settings.scaled(chain_hops);
  future<Word> last = troth::ready<Word>(0);
  for (int link = 1; link <= hops; ++link) last = spawn<next>(pinned_to(link), std::move(last));
  return units_if(last, hops, hops);
}

// The pause before each set lets the reader attach and suspend first.
troth::task<std::vector<double>> time_wakes(Side<Stamp> side, bool serves) {
  constexpr double pause_us = 200;
  std::vector<double> delays;
  for (std::size_t stroke = 0; stroke < side.mine.size(); ++stroke) {
    if (serves) {
      burn(pause_us);
      side.mine[stroke].set_value(Stamp::now());
    }
    const Stamp set = co_await std::move(side.theirs[stroke]);
    const Stamp woken = Stamp::now();
    if (set.host != woken.host) throw std::runtime_error("timing a wake needs nodes 0 and 1 on one host");
    delays.push_back(woken.us - set.us);
    if (!serves) side.mine[stroke].set_value(woken);
  }
  co_return delays;
}

double quantile(std::vector<double> samples, double share) {
  std::ranges::sort(samples);
  return samples.at(static_cast<std::size_t>(share * static_cast<double>(samples.size())));
}

Figure wake_quantile(const Settings& settings, double share) {
  auto [server, returner] = make_rally<Stamp>(settings.scaled(5000), 0, 1);
  spawn<time_wakes>(pinned_to(0), std::move(server), true);
  return spawn<quantile>(spawn<time_wakes>(pinned_to(1), std::move(returner), false), share);
}

}  // namespace

Figure wait_local(const Settings& settings) { return ns_each<run_waits<0>, Cost::cpu>(settings); }
Figure wait_remote(const Settings& settings) { return ns_each<run_waits<1>, Cost::cpu>(settings); }
Figure hop(const Settings& settings) { return us_each<run_hops>(settings); }
Figure wake_median(const Settings& settings) { return wake_quantile(settings, 0.5); }
Figure wake_p99(const Settings& settings) { return wake_quantile(settings, 0.99); }

}  // namespace bench
