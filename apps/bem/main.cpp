// troth-bem: from a surface and its right-hand sides to a checked solution, one system for each frequency.
#include <fmt/ranges.h>

#include <bit>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <numbers>

#include "bem/input/coordinates.hpp"
#include "bem/input/right_hand_side.hpp"
#include "bem/options.hpp"
#include "bem/report.hpp"
#include "bem/seafloor.hpp"
#include "bem/sweep.hpp"

namespace bem {
namespace {

constexpr double least_cells_per_wavelength = 3;

Source source_of(const std::string& name, const troth::buffer<char>& bytes) {
  return {name, {bytes.data(), bytes.size()}};
}

Mesh read_surface(const std::string& name, const troth::buffer<char>& bytes, const Reading& reading) {
  return read_mesh(source_of(name, bytes), reading);
}
Mesh seafloor_mesh(std::uint32_t cells) { return Seafloor(cells).mesh(); }

Columns read_loads(const Options& options, const troth::buffer<char>& bytes, const Mesh& mesh) {
  return read_right_hand_sides(source_of(options.right_hand_side_file, bytes), mesh,
                               options.right_hand_side_roles, options.right_hand_side_answers);
}

struct ReceiverFile {
  troth::buffer<Point> points;
  std::string account;
};

ReceiverFile read_points(const Options& options, const troth::buffer<char>& bytes, const Mesh& mesh) {
  ReceiverFile file;
  const std::vector<Point> points = read_receivers(source_of(options.receivers_file, bytes), mesh,
                                                   &file.account, options.receivers_reading);
  file.points = troth::buffer<Point>(points.size());
  std::ranges::copy(points, file.points.mutable_data());
  return file;
}

// Half the longest side is the root of the area for half a square, and far more for a thin triangle.
double largest_cell(const Geometry& geometry) {
  double largest = std::ranges::max(geometry.area);
  for (const Corners& corners : geometry.corners) {
    for (std::size_t from = 0; from < 3; ++from) {
      const hmatrix::Box side{corners[from], corners[(from + 1) % 3]};
      largest = std::max(largest, side.squared_diameter() / 4);
    }
  }
  return std::sqrt(largest);
}

void check_wavelengths(const Options& options, const Geometry& geometry) {
  if (options.frequencies.empty()) return;
  const double cell_size = largest_cell(geometry);
  const double highest = options.sound_speed / (least_cells_per_wavelength * cell_size);
  const double frequency = std::ranges::max(options.frequencies);
  if (frequency <= highest) return;
  throw InputError(fmt::format(
      "the surface is too coarse for {:g} Hz: its largest or longest cell counts as {:.3g} m across, and "
      "{} cells to a wavelength allow {:.4g} Hz",
      frequency, cell_size, least_cells_per_wavelength, highest));
}

Matrix<Complex> order_loads(const hmatrix::Clusters& clusters, const Columns& loads) {
  auto result =
      Matrix<Complex>::uninitialized(static_cast<Index>(loads.rows), static_cast<Index>(loads.count));
  const View<Complex> ordered = result.edit();
  for (Index j = 0; j < ordered.columns; ++j) {
    for (Index i = 0; i < ordered.rows; ++i) ordered(i, j) = loads.values[j * loads.rows + clusters.order[i]];
  }
  return result;
}

troth::future<Solution> start_system(const Problem& problem, const SystemPlan& plan) {
  return plan.frequency != 0 ? solve_system<Complex>(problem, plan) : solve_system<double>(problem, plan);
}

troth::future<Solution> start_frequency(const Problem& problem, const SystemPlan& plan,
                                        const FrequencyFiles& files) {
  const SolutionShape sizes{problem.unknowns, {}, problem.columns, true, problem.receiver_count};
  return troth::spawn<deliver>(files, sizes, start_system(problem, plan));
}

troth::future<troth::report> conclude(const SolutionShape& shape, const troth::future<Drawing>& drawing,
                                      const std::vector<Solution>& solutions) {
  check_systems(shape, solutions);
  return start_report(shape, drawing, solutions);
}

void limit_size(const Options& options, std::size_t rows, std::size_t right_hand_sides) {
  const std::size_t systems = std::max<std::size_t>(options.frequencies.size(), 1);
  const std::size_t values = rows * right_hand_sides;
  if (values <= max_solution_values && values * systems <= max_sweep_values) return;
  throw InputError(
      fmt::format("{} unknowns and receivers, {} right-hand sides and {} frequencies pass the limit of {} "
                  "values a frequency, or {} in all",
                  rows, right_hand_sides, systems, max_solution_values, max_sweep_values));
}

// A system's turn among the others. Consecutive turns share a machine, and higher frequencies cost more.
// Sorting by reversed bits gives each run of turns an even sample of the list.
std::vector<std::uint32_t> deal_turns(std::uint32_t systems) {
  std::vector<std::uint32_t> turns(systems);
  const auto bits = static_cast<int>(std::bit_width(systems - 1));
  std::uint32_t turn = 0;
  for (std::uint32_t code = 0; code < 1U << bits; ++code) {
    std::uint32_t index = 0;
    for (int bit = 0; bit < bits; ++bit) index = index << 1 | (code >> bit & 1);
    if (index < systems) turns[index] = turn++;
  }
  return turns;
}

struct Inputs {
  Surface surface;
  troth::future<Drawing> drawing;
  troth::future<Columns> loads;
  troth::future<ReceiverFile> receivers;
  std::string account;
};

// The account must not replace one of the files that it tells of.
std::string account_file(const Options& options) {
  for (const auto& input : {options.surface_file, options.right_hand_side_file, options.receivers_file}) {
    if (std::filesystem::path(input).filename() == "input.txt") return "input-read.txt";
  }
  return "input.txt";
}

std::string factor_file(const Options& options, std::size_t system) {
  return options.frequencies.size() <= 1 ? "factors.hlu" : fmt::format("factors-{}.hlu", system + 1);
}

// Troth would spare it too, but only once the work is done.
bool would_replace_an_input(const Options& options, const std::filesystem::path& folder) {
  std::vector<std::string> outputs{"solution.npy", "solution.vtu", "blocks.svg", account_file(options)};
  if (!options.receivers_file.empty()) outputs.emplace_back("field.npy");
  for (std::size_t system = 0;
       options.save_factors && system < std::max<std::size_t>(options.frequencies.size(), 1); ++system)
    outputs.push_back(factor_file(options, system));
  for (std::size_t index = 0; options.frequencies.size() > 1 && index < options.frequencies.size(); ++index) {
    const FrequencyFiles files = FrequencyFiles::of(options.frequencies, index);
    outputs.push_back(files.solution);
    if (!options.receivers_file.empty()) outputs.push_back(files.field);
  }
  std::vector inputs = options.factor_files;
  inputs.insert(inputs.end(), {options.surface_file, options.right_hand_side_file, options.receivers_file});
  for (const std::string& output : outputs) {
    for (const std::string& input : inputs) {
      if (std::error_code absent; !std::filesystem::equivalent(folder / output, input, absent)) continue;
      fmt::print(stderr,
                 "troth-bem: the result's {} would replace the input {}; rename it, or name another folder "
                 "with --out\n",
                 output, input);
      return true;
    }
  }
  return false;
}

troth::future<troth::report> start_systems(const Options& options, const Inputs& inputs,
                                           const hmatrix::Clusters& clusters, const Geometry& geometry,
                                           const Columns& loads, const ReceiverFile& receiver_file) {
  const troth::buffer<Point>& receivers = receiver_file.points;
  const auto unknowns = static_cast<std::uint32_t>(clusters.order.size());
  const auto systems = static_cast<std::uint32_t>(std::max<std::size_t>(options.frequencies.size(), 1));
  const SolutionShape shape{
      unknowns,
      options.frequencies,
      std::max<std::size_t>(loads.count, 1),
      loads.is_complex || !options.frequencies.empty(),
      receivers.size(),
      inputs.account + (loads.account.empty() ? "" : loads.account + '\n') + receiver_file.account,
      account_file(options)};
  std::fputs(shape.account.c_str(), stderr);
  limit_size(options, unknowns + receivers.size(), shape.right_hand_sides);
  check_wavelengths(options, geometry);
  const Load steady = options.seafloor != 0 ? Load::seafloor_potential : Load::unit_potential;
  const bool in_parts = loads.is_complex && options.frequencies.empty();
  const Problem problem{.surface = inputs.surface,
                        .unknowns = unknowns,
                        .right_hand_sides = troth::ready(order_loads(clusters, loads)),
                        .scaling = loads.scaling,
                        .load = options.frequencies.empty() ? steady : Load::falling_wave,
                        .receivers = troth::ready(receivers),
                        .receiver_count = static_cast<std::uint32_t>(receivers.size()),
                        .in_parts = in_parts,
                        .columns = static_cast<std::uint32_t>(shape.right_hand_sides * (in_parts ? 2 : 1)),
                        .method = options.method,
                        .settings = options.settings,
                        .patch_size = options.patch_size,
                        .max_quadrature_error = options.max_quadrature_error,
                        .machines = options.machines};
  std::vector<troth::future<Solution>> solutions;
  const std::vector<std::uint32_t> turns = deal_turns(systems);
  for (std::uint32_t index = 0; index < systems; ++index) {
    auto [hints, team] =
        hmatrix::hints_for_system(true, turns[index], systems, unknowns, {.shared_strip = options.strip});
    team.group = team.group && !options.save_factors;  // those would all be copied to one machine
    const double frequency = options.frequencies.empty() ? 0 : options.frequencies[index];
    SystemPlan plan{frequency, 2 * std::numbers::pi * frequency / options.sound_speed, hints, index == 0};
    if (options.save_factors) plan.save_to = factor_file(options, index);
    if (!options.factor_files.empty()) plan.load_from = options.factor_files[index];
    plan.part = troth::part(turns[index], systems);
    plan.serves = options.serve;
    solutions.push_back(systems == 1
                            ? troth::spawn<start_system>(team, problem, plan)
                            : troth::spawn<start_frequency>(team, problem, plan,
                                                            FrequencyFiles::of(options.frequencies, index)));
  }
  return troth::spawn<conclude>(shape, inputs.drawing, solutions);
}

hmatrix::Tree tree_of(const Options& options, std::size_t cells) {
  limit_size(options, cells, 1);
  return options.settings.layout(static_cast<std::uint32_t>(cells)).tree;
}

Inputs read_the_rest(const Options& options, const Surface& surface, const troth::future<Mesh>& mesh,
                     const std::string& account) {
  const std::string& loads_file = options.right_hand_side_file;
  const std::string& points_file = options.receivers_file;
  return {surface, troth::spawn<draw_mesh>(mesh),
          loads_file.empty() ? troth::ready(Columns{})
                             : troth::spawn<read_loads>(options, troth::input(loads_file), mesh),
          points_file.empty() ? troth::ready(ReceiverFile{})
                              : troth::spawn<read_points>(options, troth::input(points_file), mesh),
          account};
}

// `shared` is the future of `mesh`.
Inputs use_mesh(const Options& options, const Mesh& mesh, const troth::future<Mesh>& shared) {
  return read_the_rest(options, mesh_surface(tree_of(options, mesh.cells()), shared), shared,
                       fmt::format("{}\n", fmt::join(mesh.account, "\n  ")));
}

troth::future<Inputs> read_inputs(const Options& options) {
  if (options.seafloor != 0) {
    return troth::ready(read_the_rest(options, seafloor_surface(tree_of(options, options.seafloor)),
                                      troth::spawn<seafloor_mesh>(options.seafloor), ""));
  }
  const auto mesh =
      troth::spawn<read_surface>(options.surface_file, troth::input(options.surface_file), options.reading);
  return troth::spawn<use_mesh>(options, mesh, mesh);
}

troth::future<troth::report> await_inputs(const Options& options, const Inputs& inputs) {
  return troth::spawn<start_systems>(options, inputs, inputs.surface.clusters, inputs.surface.geometry,
                                     inputs.loads, inputs.receivers);
}

troth::future<troth::report> root(std::vector<std::string> arguments) {
  Options options;
  if (parse_options(std::move(arguments), options)) throw InputError("troth-bem: wrong arguments");
  // These steps are short and pass large values, so they stay on one machine.
  return troth::spawn<await_inputs>(
      options, troth::spawn<read_inputs>({.team = troth::part(0, troth::machines())}, options));
}

}  // namespace
}  // namespace bem

int main(int argc, char** argv) {
  bem::Options options;
  if (const auto code = bem::parse_options({argv + 1, argv + argc}, options)) return *code;
  // NOLINTBEGIN(concurrency-mt-unsafe): there is one thread so far
  if (!options.out.empty()) setenv("TROTH_OUT", options.out.c_str(), 1);
  const char* const out = std::getenv("TROTH_OUT");
  // On a cluster, the folder is not chosen until the result is fetched.
  const bool is_direct = std::getenv("TROTH_LAUNCH") == nullptr;
  // NOLINTEND(concurrency-mt-unsafe)
  if (is_direct && bem::would_replace_an_input(options, out != nullptr ? out : "")) return 1;
  return troth::run<bem::root>(argc, argv);
}
