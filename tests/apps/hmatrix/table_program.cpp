// Solves a real system that is given entry by entry: table_program TOLERANCE LEAF PANEL [save|FILE].
// The inputs are doubles: `points` has three a point, `matrix` its rows, and `loads` its columns.
#include <cstring>
#include <hmatrix/solver.hpp>

namespace {

using Bytes = troth::buffer<char>;

template <class T>
std::span<const T> as(const Bytes& bytes) {
  return {reinterpret_cast<const T*>(bytes.data()), bytes.size() / sizeof(T)};
}

struct Table {
  Bytes entries;
  std::size_t size;

  double operator()(std::uint32_t row, std::uint32_t column) const {
    return as<double>(entries)[row * size + column];
  }
};

struct SmoothTable : Table {
  static constexpr bool smooth = true;
};
static_assert(hmatrix::is_smooth<hmatrix::KernelMatrix<SmoothTable>> &&
              !hmatrix::is_smooth<hmatrix::KernelMatrix<Table>>);

troth::report finish(const hmatrix::Solution<double>& solution, std::vector<troth::file> files) {
  Bytes bytes(solution.x.bytes.size());
  std::memcpy(bytes.mutable_data(), solution.x.bytes.data(), bytes.size());
  files.push_back({"x", std::move(bytes)});
  return {std::to_string(solution.quality.error * 1e12) + "e-12", std::move(files)};
}

troth::future<troth::report> start(const std::vector<std::string>& arguments, const Bytes& coordinates,
                                   const Bytes& entries, const Bytes& loads) {
  const auto points = as<hmatrix::Point>(coordinates);
  const Table kernel{entries, points.size()};
  const hmatrix::Settings settings{.tolerance = std::stod(arguments.at(0)),
                                   .leaf_size = static_cast<std::uint32_t>(std::stoul(arguments.at(1))),
                                   .panel_size = static_cast<std::uint32_t>(std::stoul(arguments.at(2)))};
  const std::string mode = arguments.size() > 3 ? arguments[3] : "";
  const auto lu = mode.empty() || mode == "save" ? hmatrix::factor(points, kernel, settings)
                                                 : hmatrix::load(mode, points, kernel, settings);
  const auto b = as<double>(loads);
  std::vector<troth::future<troth::file>> files;
  if (mode == "save") files.push_back(hmatrix::save(lu, "factors"));
  return troth::spawn<finish>(
      hmatrix::solve(lu, hmatrix::Matrix<double>::copy_of(
                             {b.data(), std::ssize(points), std::ssize(b) / std::ssize(points)})),
      files);
}

troth::future<troth::report> root(const std::vector<std::string>& arguments) {
  return troth::spawn<start>(arguments, troth::input("points"), troth::input("matrix"),
                             troth::input("loads"));
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
