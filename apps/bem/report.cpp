#include "bem/report.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <cstring>

namespace bem {
namespace {

// Fills a buffer of known size from the front.
class Writer {
 public:
  explicit Writer(std::size_t size) : bytes_(size), next_(bytes_.mutable_data()) {}

  template <class T>
  void append(std::span<const T> values) {
    std::memcpy(next_, values.data(), values.size_bytes());
    next_ += values.size_bytes();
  }
  void append(std::string_view text) { append(std::span(text)); }
  troth::buffer<char> finish() { return std::move(bytes_); }

 private:
  troth::buffer<char> bytes_;
  char* next_;
};

troth::buffer<char> to_buffer(std::string_view text) {
  Writer writer(text.size());
  writer.append(text);
  return writer.finish();
}

troth::buffer<char> make_npy(const SolutionShape& shape, std::size_t cells,
                             const std::vector<Solution>& solutions) {
  std::vector<std::size_t> axes{cells};
  if (solutions.size() > 1) axes.insert(axes.begin(), solutions.size());
  if (shape.right_hand_sides > 1) axes.push_back(shape.right_hand_sides);
  const std::string header = npy_header(shape.is_complex, axes);
  Writer writer(header.size() + solutions.size() * solutions.front().densities.size() * sizeof(double));
  writer.append(header);
  for (const Solution& solution : solutions) writer.append(solution.densities.span());
  return writer.finish();
}

// In the order of the values in the solutions. Frequencies are numbered too, since two may print alike.
std::vector<std::string> field_names(const SolutionShape& shape, std::size_t systems) {
  std::vector<std::string> names;
  for (std::size_t system = 0; system < systems; ++system) {
    for (std::size_t side = 0; side < shape.right_hand_sides; ++side) {
      std::string name = "density";
      if (systems > 1) name += fmt::format("_f{}_{:g}Hz", system + 1, shape.frequencies[system]);
      if (shape.right_hand_sides > 1) name += fmt::format("_rhs{}", side + 1);
      names.push_back(shape.is_complex ? name + "_real" : name);
      if (shape.is_complex) names.push_back(name + "_imag");
    }
  }
  return names;
}

troth::buffer<char> make_vtu(const SolutionShape& shape, const Drawing& drawing,
                             const std::vector<Solution>& solutions) {
  const std::vector<std::string> names = field_names(shape, solutions.size());
  const std::string header = vtu_header(drawing.sizes, names);
  const std::uint64_t field_bytes = drawing.sizes.cells * sizeof(double);
  Writer writer(header.size() + drawing.arrays.size() + names.size() * (sizeof field_bytes + field_bytes) +
                vtu_footer.size());
  writer.append(header);
  writer.append(drawing.arrays.span());
  const std::size_t fields = names.size() / solutions.size();
  for (const Solution& solution : solutions) {
    for (std::size_t field = 0; field < fields; ++field) {
      writer.append(std::span(&field_bytes, 1));
      for (std::size_t at = field; at < solution.densities.size(); at += fields) {
        writer.append(solution.densities.span().subspan(at, 1));
      }
    }
  }
  writer.append(vtu_footer);
  return writer.finish();
}

}  // namespace

Drawing draw_mesh(const Mesh& mesh) {
  Drawing drawing;
  drawing.arrays = to_buffer(vtu_geometry(mesh, drawing.sizes));
  return drawing;
}

troth::report make_report(const SolutionShape& shape, const Drawing& drawing, const Census& census,
                          const std::vector<Solution>& solutions) {
  const troth::buffer<char> npy = make_npy(shape, drawing.sizes.cells, solutions);
  return {fmt::format("residual={:.2e} digest={:016x} unknowns={} systems={} factor_bytes={} blocks={} "
                      "from_splits={} largest_rank={}",
                      std::ranges::max(solutions, {}, &Solution::residual).residual,
                      XXH3_64bits(npy.data(), npy.size()), drawing.sizes.cells, solutions.size(),
                      census.bytes, census.blocks, census.from_splits, census.largest_rank),
          {{"solution.npy", npy},
           {"solution.vtu", make_vtu(shape, drawing, solutions)},
           {"blocks.svg", to_buffer(blocks_svg(census.tiles, drawing.sizes.cells))}}};
}

}  // namespace bem
