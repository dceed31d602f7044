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

using Values = std::vector<troth::buffer<double>>;  // For each system.

troth::buffer<char> make_npy(const SolutionShape& shape, std::size_t rows, const Values& systems) {
  std::vector<std::size_t> axes{rows};
  if (systems.size() > 1) axes.insert(axes.begin(), systems.size());
  if (shape.right_hand_sides > 1) axes.push_back(shape.right_hand_sides);
  const std::string header = npy_header(shape.is_complex, axes);
  Writer writer(header.size() + systems.size() * systems.front().size() * sizeof(double));
  writer.append(header);
  for (const troth::buffer<double>& values : systems) writer.append(values.span());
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

troth::buffer<char> make_vtu(const SolutionShape& shape, const Drawing& drawing, const Values& solutions) {
  const std::vector<std::string> names = field_names(shape, solutions.size());
  const std::string header = vtu_header(drawing.sizes, names);
  const std::uint64_t field_bytes = drawing.sizes.cells * sizeof(double);
  Writer writer(header.size() + drawing.arrays.size() + names.size() * (sizeof field_bytes + field_bytes) +
                vtu_footer.size());
  writer.append(header);
  const std::size_t fields = names.size() / solutions.size();
  for (std::size_t index = names.size(); index-- > 0;) {
    const std::span densities = solutions[index / fields].span();
    writer.append(std::span(&field_bytes, 1));
    for (std::size_t at = index % fields; at < densities.size(); at += fields)
      writer.append(densities.subspan(at, 1));
  }
  writer.append(drawing.arrays.span());
  writer.append(vtu_footer);
  return writer.finish();
}

// The figures of the worst system.
std::string describe_quality(const std::vector<Solution>& solutions) {
  const auto worst = [&](const auto& figure) { return figure(std::ranges::max(solutions, {}, figure)); };
  std::string text =
      fmt::format("error={:.1e}", worst([](const Solution& each) { return each.quality.error; }));
  if (solutions.front().quadrature_error)
    text += fmt::format(" quadrature_error={:.1e}",
                        worst([](const Solution& each) { return each.quadrature_error.value_or(0); }));
  const auto by_patches = std::ranges::count(solutions, Method::patches, &Solution::method);
  return text + fmt::format(" corrections={} method={}",
                            worst([](const Solution& each) { return each.quality.steps; }),
                            by_patches == 0                       ? "hlu"
                            : by_patches == std::ssize(solutions) ? "patches"
                                                                  : "both");
}

troth::report make_report(const SolutionShape& shape, const Drawing& drawing,
                          const std::vector<Census>& censuses, const Values& densities, const Values& fields,
                          double residual, const std::string& quality) {
  troth::buffer<char> npy = make_npy(shape, drawing.sizes.cells, densities);
  troth::report report{
      fmt::format("residual={:.2e} digest={:016x} unknowns={} systems={} ", residual,
                  XXH3_64bits(npy.data(), npy.size()), drawing.sizes.cells, densities.size()),
      {}};
  report.files.push_back({"solution.npy", std::move(npy)});
  report.files.push_back({"solution.vtu", make_vtu(shape, drawing, densities)});
  if (!fields.empty()) report.files.push_back({"field.npy", make_npy(shape, shape.receivers, fields)});
  if (!shape.account.empty()) report.files.push_back({"input.txt", to_buffer(shape.account)});
  for (const Census& census : censuses) {
    report.text += fmt::format("factor_bytes={} blocks={} from_splits={} largest_rank={} ", census.bytes,
                               census.blocks, census.from_splits, census.largest_rank);
    report.files.push_back({"blocks.svg", to_buffer(blocks_svg(census.tiles, drawing.sizes.cells))});
  }
  report.text += quality;
  return report;
}

}  // namespace

Drawing draw_mesh(const Mesh& mesh) {
  Drawing drawing;
  drawing.arrays = to_buffer(vtu_geometry(mesh, drawing.sizes));
  return drawing;
}

troth::future<troth::report> start_report(const SolutionShape& shape, const troth::future<Drawing>& drawing,
                                          const std::vector<Solution>& solutions) {
  std::vector<troth::future<Census>> censuses;
  std::vector<troth::future<troth::buffer<double>>> densities;
  std::vector<troth::future<troth::buffer<double>>> fields;
  double residual = 0;
  for (const Solution& solution : solutions) {
    densities.push_back(solution.densities);
    if (solution.field.valid()) fields.push_back(solution.field);
    if (solution.census.valid()) censuses.push_back(solution.census);
    residual = std::max(residual, solution.quality.residual);
  }
  return troth::spawn<make_report>(shape, drawing, censuses, densities, fields, residual,
                                   describe_quality(solutions));
}

}  // namespace bem
