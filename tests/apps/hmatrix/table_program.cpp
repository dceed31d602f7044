// Solves a system that is given entry by entry: table_program TOLERANCE LEAF PANEL [WORD...] [FILE].
// The inputs are doubles: `points` has three a point, `matrix` its rows, and `loads` its columns. The words
// are complex, save, once, smooth, adjoint and multiply. The file `reads` says whether an entry was read
// after the proof.
#include <atomic>
#include <hmatrix/solver.hpp>

#include "arrays.hpp"

namespace {

std::atomic<bool> proof_has_ended = false;
std::atomic<bool> has_read_since = false;

template <class T>
struct Table {
  Bytes entries;
  std::size_t size;

  T operator()(std::uint32_t row, std::uint32_t column) const {
    if (proof_has_ended && !has_read_since) has_read_since = true;
    return as<T>(entries)[row * size + column];
  }
};

template <class T>
struct SmoothTable {
  static constexpr bool smooth = true;

  Table<T> table;

  T operator()(std::uint32_t row, std::uint32_t column) const { return table(row, column); }
};
static_assert(hmatrix::KernelCalls<double>::of<SmoothTable<double>>().smooth &&
              !hmatrix::KernelCalls<double>::of<Table<double>>().smooth);

template <class T>
troth::report finish(const hmatrix::Solution<T>& solution, std::vector<troth::file> files) {
  const std::array<bool, 1> reads{has_read_since};
  files.push_back(file_of("x", solution.x.bytes.span()));
  files.push_back(file_of("reads", std::as_bytes(std::span(reads))));
  return {std::to_string(solution.quality.error * 1e12) + "e-12", std::move(files)};
}

template <class T>
hmatrix::Solution<T> as_solution(const hmatrix::Matrix<T>& product) {
  return {product, {0, 0}};
}

template <class T>
troth::future<hmatrix::Solution<T>> use(const hmatrix::Solver<T>& lu, bool /*proved*/, bool adjoint,
                                        bool multiplies, const hmatrix::Matrix<T>& b) {
  proof_has_ended = true;
  if (multiplies) return troth::spawn<as_solution<T>>(hmatrix::multiply(lu, b));
  return adjoint ? hmatrix::solve_adjoint(lu, b) : hmatrix::solve(lu, b);
}

template <class T>
troth::future<troth::report> start(std::vector<std::string> arguments, const Bytes& coordinates,
                                   const Bytes& entries, const Bytes& loads) {
  const auto points = as<hmatrix::Point>(coordinates);
  const Table<T> kernel{entries, points.size()};
  const auto has = [&](const char* word) { return std::erase(arguments, word) != 0; };
  const bool saves = has("save");
  const bool smooth = has("smooth");
  const bool adjoint = has("adjoint");
  const bool multiplies = has("multiply");
  const hmatrix::Settings settings{.tolerance = std::stod(arguments.at(0)),
                                   .leaf_size = static_cast<std::uint32_t>(std::stoul(arguments.at(1))),
                                   .panel_size = static_cast<std::uint32_t>(std::stoul(arguments.at(2))),
                                   .many_solves = !has("once")};
  const auto factors_of = [&](const auto& table) {
    return arguments.size() == 3 ? hmatrix::factor(points, table, settings)
                                 : hmatrix::load(arguments[3], points, table, settings);
  };
  const auto lu = smooth ? factors_of(SmoothTable<T>{kernel}) : factors_of(kernel);
  const auto numbers = as<T>(loads);
  const auto b = hmatrix::Matrix<T>::copy_of(
      {numbers.data(), std::ssize(points), std::ssize(numbers) / std::ssize(points)});
  std::vector<troth::future<troth::file>> files;
  if (saves) files.push_back(hmatrix::save(lu, "factors"));
  return troth::spawn<finish<T>>(troth::spawn<use<T>>(lu, hmatrix::is_proved(lu), adjoint, multiplies, b),
                                 files);
}

troth::future<troth::report> root(std::vector<std::string> arguments) {
  const auto start_as = [&]<class T>(T) {
    return troth::spawn<start<T>>(arguments, troth::input("points"), troth::input("matrix"),
                                  troth::input("loads"));
  };
  return std::erase(arguments, "complex") != 0 ? start_as(hmatrix::Complex{}) : start_as(0.0);
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
