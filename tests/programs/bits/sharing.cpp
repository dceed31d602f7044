// Many tasks in turn read one value, which some may be given a shared copy of. The result has a line for each
// kind of value: its name, and what each task saw.
#include <bit>
#include <cfenv>
#include <numeric>
#include <troth/any.hpp>
#include <troth/troth.hpp>

namespace {

using Numbers = std::vector<double>;
using troth::future;
using troth::task;

struct Grid {
  Numbers cells;
  double sum;
  double inverse;
};

class Counter {
 public:
  long next() const { return count_++; }

 private:
  mutable long count_ = 0;
};

}  // namespace

template <>
struct troth::value_traits<Grid> {
  static constexpr bool shareable = true;

  static auto save(const Grid& grid) { return std::tie(grid.cells); }
  static Grid load(const Numbers& cells) {
    return {cells, std::accumulate(cells.begin(), cells.end(), 0.0), 1 / cells.front()};
  }
};
template <>
struct troth::value_traits<Counter> : troth::as_bytes {};

namespace {

struct NoCalls {
  template <class Value>
  static constexpr NoCalls of() {
    return {};
  }
};
using Table = troth::any<NoCalls>;

struct Sampler {
  Table table;
  mutable long count;
};
struct CountedTable {
  Table table;
  Counter counter;
};

struct Draws {
  mutable long count;
};

future<troth::buffer<Draws>> no_draws() {
  troth::buffer<Draws> draws(1);
  *draws.mutable_data() = {0};
  return troth::ready(std::move(draws));
}

long draw_first(const troth::buffer<Draws>& draws) { return draws[0].count++; }
long draw(const Sampler& sampler) { return sampler.count++; }
long count(const CountedTable& counted) { return counted.counter.next(); }
long bits_of_sum(const Grid& grid) { return std::bit_cast<long>(grid.sum); }
long flags_on_entry(const Grid& /*grid*/) { return std::fetestexcept(FE_DIVBYZERO); }

task<long> flags_after_await(future<Grid> grid) {
  co_await grid;
  co_return std::fetestexcept(FE_DIVBYZERO);
}

task<long> sum_after_await(future<Grid> grid, int rounding) {
  std::fesetround(rounding);
  co_return bits_of_sum(co_await grid);
}

template <auto Reader, class T, class... More>
task<std::string> read_often(future<T> value, More... more) {
  std::string line;
  for (int turn = 0; turn < 6; ++turn)
    line += ' ' + std::to_string(co_await troth::spawn<Reader>(value, more...));
  co_return line;
}

task<std::string> root(std::vector<std::string> /*arguments*/) {
  Numbers cells(1000, 0.1);
  cells.front() = 0;
  const Grid grid{cells, 0, 0};
  const future<Grid> rounded = troth::ready(grid);
  std::string lines = "rounding" + co_await read_often<sum_after_await>(rounded, FE_UPWARD);
  lines += co_await read_often<bits_of_sum>(rounded);
  lines += co_await read_often<bits_of_sum>(troth::ready(grid));
  lines += "\nflags_on_entry" + co_await read_often<flags_on_entry>(troth::ready(grid));
  lines += "\nflags_after_await" + co_await read_often<flags_after_await>(troth::ready(grid));
  lines += "\nmutable_beside_an_any" + co_await read_often<draw>(troth::ready(Sampler{Table::of(cells), 0}));
  lines +=
      "\nbytes_beside_an_any" + co_await read_often<count>(troth::ready(CountedTable{Table::of(cells), {}}));
  lines += "\nmutable_in_a_buffer" + co_await read_often<draw_first>(no_draws());
  co_return lines;
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
