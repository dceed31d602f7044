// Loops over a grid of 16 MiB whose hook is not `shareable`, and which its calls do change. The result says
// whether two grains agree, and how often each loop decoded the grid.
#include <troth/troth.hpp>

namespace {

class Grid {
 public:
  explicit Grid(std::vector<char> cells) : cells_(std::move(cells)) {}
  [[nodiscard]] const std::vector<char>& cells() const { return cells_; }
  long count_read() const { return reads_++; }

 private:
  std::vector<char> cells_;
  mutable long reads_ = 0;
};

}  // namespace

template <>
struct troth::value_traits<Grid> {
  static std::span<const char> save(const Grid& grid) { return grid.cells(); }
  static Grid load(std::span<const char> cells) { return Grid({cells.begin(), cells.end()}); }
};

namespace {

long earlier_reads(std::int64_t /*row*/, const Grid& grid) { return grid.count_read(); }

std::string compare(const std::vector<long>& one, const std::vector<long>& other) {
  return (one == other ? "same " : "other ") + std::to_string(std::ranges::count(one, 0));
}

troth::future<std::string> root(const std::vector<std::string>& /*arguments*/) {
  const troth::future<Grid> grid = troth::ready(Grid(std::vector<char>(16 << 20)));
  return troth::spawn<compare>(troth::parallel_for<earlier_reads>({0, 2400}, grid),
                               troth::parallel_for<earlier_reads>({0, 2400, 300}, grid));
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
