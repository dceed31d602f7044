// The length of the longest common subsequence of two files, by dynamic programming on blocks.
// A block needs the one above and the one on its left, so work sweeps the grid as a diagonal wave.
// Usage: wavefront FILE FILE
#include <algorithm>
#include <troth/troth.hpp>

using Text = troth::buffer<char>;
constexpr std::size_t block_size = 1024;

// What a block's neighbours need of it. `bottom` starts one column to the left of the block.
struct Edges {
  std::vector<int> bottom = std::vector<int>(block_size + 1);
  std::vector<int> right = std::vector<int>(block_size);
};

Edges fill_block(const Text& a, const Text& b, std::size_t row, std::size_t column, const Edges& above,
                 const Edges& left) {
  Edges edges{.bottom = above.bottom};
  for (std::size_t i = 0; i < block_size; ++i) {
    int diagonal = std::exchange(edges.bottom[0], left.right[i]);
    for (std::size_t j = 0; j < block_size; ++j) {
      const bool match = row + i < a.size() && column + j < b.size() && a[row + i] == b[column + j];
      const int length = match ? diagonal + 1 : std::max(edges.bottom[j], edges.bottom[j + 1]);
      diagonal = std::exchange(edges.bottom[j + 1], length);
    }
    edges.right[i] = edges.bottom.back();
  }
  return edges;
}

troth::task<int> root(std::vector<std::string> args) {
  if (args.size() != 2) throw std::invalid_argument("usage: wavefront FILE FILE");
  const troth::future<Text> a = troth::input(args[0]);
  const troth::future<Text> b = troth::input(args[1]);
  const std::size_t rows = (co_await a).size();
  const std::size_t columns = (co_await b).size();

  const troth::future<Edges> border = troth::ready(Edges());
  std::vector<troth::future<Edges>> wave(columns / block_size + 1, border);
  for (std::size_t i = 0; i * block_size < rows; ++i) {
    for (std::size_t j = 0; j < wave.size(); ++j) {
      wave[j] =
          troth::spawn<fill_block>({.priority = i + j, .place = troth::tile(i, j)}, a, b, i * block_size,
                                   j * block_size, wave[j], j == 0 ? border : wave[j - 1]);
    }
  }
  co_return (co_await wave.back()).bottom.back();
}

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
