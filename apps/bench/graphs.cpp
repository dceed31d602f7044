// How efficiently whole task graphs run. Building the graph is timed too.
#include "bench/measure.hpp"

namespace bench {
namespace {

using troth::future;
using troth::promise;
using troth::spawn;

// A cell's value at every step.
struct History {
  std::vector<future<Word>> steps;
};

void step_cell(double kernel_us, Word left, Word own, Word right, promise<Word> out) {
  burn(kernel_us);
  out.set_value(mix(left, own, right));
}

// Each cell makes its own tasks, once its neighbours have published the futures that they will set.
troth::task<future<Word>> run_cell(Stencil stencil, Word start, promise<History> published,
                                   future<History> left, future<History> right) {
  std::vector<promise<Word>> outputs(stencil.steps);
  History own;
  own.steps.push_back(troth::ready(start));
  for (const auto& output : outputs) own.steps.push_back(output.get_future());
  published.set_value(own);
  const History& on_left = co_await left;
  const History& on_right = co_await right;
  for (int step = 0; step < stencil.steps; ++step) {
    spawn<step_cell>({.pinned = true}, stencil.kernel_us, on_left.steps[step], own.steps[step],
                     on_right.steps[step], std::move(outputs[step]));
  }
  co_return own.steps.back();
}

future<double> run_stencil(const Stencil& stencil, Word answer) {
  const auto node_of = [&](int cell) { return stencil.owner(cell, static_cast<int>(troth::nodes())); };
  std::vector<promise<History>> promises;
  std::vector<future<History>> histories;
  for (int cell = 0; cell < stencil.width; ++cell) {
    promises.emplace_back(troth::promise_options{.place = troth::on_node(node_of(cell))});
    histories.push_back(promises.back().get_future());
  }
  std::vector<future<Word>> last_row(stencil.width);
  for (int cell = 0; cell < stencil.width; ++cell) {
    last_row[cell] =
        spawn<run_cell>(pinned_to(node_of(cell)), stencil, static_cast<Word>(cell), std::move(promises[cell]),
                        histories[stencil.left_of(cell)], histories[stencil.right_of(cell)]);
  }
  return units_if(spawn<sum<Word>>(last_row), answer, 1);
}

troth::task<double> search_granularity(Settings settings) {
  const Stencil warm_up{settings.workers, 1000, 0};
  co_await run_stencil(warm_up, warm_up.answer());
  GranularitySearch search(settings.workers);
  while (!search.finished()) {
    Stencil stencil = search.next();
    const int full_steps = std::exchange(stencil.steps, settings.scaled(stencil.steps));
    const Word answer = stencil.answer();
    const double start = now_us();
    co_await run_stencil(stencil, answer);
    search.record((now_us() - start) * full_steps / stencil.steps);
  }
  co_return search.kernel_us();
}

using Tile = troth::buffer<Word>;

Tile first_tile(Word index) {
  Tile tile(TiledLu::tile_words);
  tile.mutable_data()[0] = index;
  return tile;
}

// An empty tile stands for an input that this update does not have.
Tile update_tile(TiledLu lu, const Tile& old, const Tile& left, const Tile& above) {
  Tile tile(TiledLu::tile_words);
  lu.kernel(tile.mutable_data(), old.data(), left.empty() ? nullptr : left.data(),
            above.empty() ? nullptr : above.data());
  return tile;
}

Word first_word(const Tile& tile) { return tile[0]; }

future<Word> sum_of_first_words(const TiledLu& lu, const std::vector<future<Tile>>& tiles) {
  std::vector<future<Word>> words(tiles.size());
  for (std::size_t i = 0; i < tiles.size(); ++i) {
    words[i] = spawn<first_word>({.place = troth::tile(i / lu.side, i % lu.side)}, tiles[i]);
  }
  return spawn<sum<Word>>(words);
}

troth::task<double> time_lu(TiledLu lu) {
  std::vector<future<Tile>> tiles(lu.tiles());
  for (Word i = 0; i < tiles.size(); ++i)
    tiles[i] = spawn<first_tile>({.place = troth::tile(i / lu.side, i % lu.side)}, i);
  co_await sum_of_first_words(lu, tiles);
  const future<Tile> none = troth::ready(Tile());
  const std::vector<TiledLu::Update> updates = lu.updates();

  const double start = now_us();
  for (const TiledLu::Update update : updates) {
    future<Tile>& target = tiles[lu.target(update)];
    target =
        spawn<update_tile>({.priority = lu.rank(update), .place = troth::tile(update.row, update.column)}, lu,
                           target, update.reads_left() ? tiles[lu.left(update)] : none,
                           update.reads_above() ? tiles[lu.above(update)] : none);
  }
  co_await tiles.back();  // every other tile's last update comes before this one's
  const double elapsed = now_us() - start;

  const Word total = co_await sum_of_first_words(lu, tiles);
  check(total == lu.answer(), "the tiled LU");
  co_return elapsed;
}

troth::task<double> lu_efficiency(Settings settings) {
  const TiledLu lu{.side = settings.quick ? 10 : TiledLu().side};
  const TiledLu warm_up{.side = lu.side, .kernel_us = 1};
  co_await spawn<time_lu>(warm_up);
  const double elapsed = co_await spawn<time_lu>(lu);
  co_return lu.percent_efficiency(elapsed, settings.workers);
}

}  // namespace

Figure metg(const Settings& settings) { return spawn<search_granularity>(settings); }
Figure tiled_lu(const Settings& settings) { return spawn<lu_efficiency>(settings); }

}  // namespace bench
