// A value of half a task's stack, which the program itself never has there, reaches each kind of reader.
#include <memory>
#include <troth/troth.hpp>

namespace {

struct Grid {
  std::array<long, 4 << 20> cells;
};

long last_of(const Grid& grid) { return grid.cells.back(); }
long last_of_both(const Grid& one, const Grid& other) { return last_of(one) + last_of(other); }
troth::task<long> last_in_coroutine(const Grid& grid) { co_return last_of(grid); }

troth::task<long> root(std::vector<std::string> /*arguments*/) {
  const auto own = std::make_unique<Grid>();
  own->cells.back() = 42;
  const troth::future<Grid> grid = troth::ready(*own);
  long sum = last_of(co_await grid);
  sum += co_await troth::spawn<last_of_both>(grid, grid);
  co_return sum + co_await troth::spawn<last_in_coroutine>(grid);
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
