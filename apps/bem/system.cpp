// Compiled once for each BEM_SCALAR, since the recursion is a large template.
#include "bem/system.hpp"

#include <fmt/format.h>

#include "bem/checks.hpp"
#include "bem/numerics/elementary.hpp"
#include "bem/output/formats.hpp"
#include "bem/patches.hpp"
#include "bem/receivers.hpp"
#include "bem/seafloor.hpp"
#include "hmatrix/solver/archive.hpp"
#include "hmatrix/solver/krylov.hpp"
#include "hmatrix/solver/release.hpp"
#include "hmatrix/solver/service.hpp"

namespace bem {
namespace {

using T = BEM_SCALAR;
using Whole = hmatrix::Hierarchy<Layer<T>>;
using Archive = hmatrix::Archive<Layer<T>>;
using Iteration = hmatrix::Krylov<Layer<T>, Patches<T>>;

constexpr double share_of_factoring = 0.85;  // Of the H-LU's time.
constexpr double share_of_views = 0.5;       // Of the patches'.

// A system on its way to a solution.
struct Work {
  Problem problem;
  SystemPlan plan;
  Whole matrix;
  Vectors<T> b;
};

Layer<T> layer_of(const Geometry& geometry, double wavenumber) { return {geometry, wavenumber}; }

Complex default_load(Load load, const Layer<T>& layer, std::uint32_t row) {
  if (load == Load::unit_potential) return 1;
  if (load == Load::seafloor_potential) return Seafloor::potential(layer.geometry.centre(row));
  // The scattered field cancels exp(-i k z) on the surface.
  const Cell cell = layer.geometry.cell(row);
  const double phase = layer.wavenumber * cell.centre[2];
  const double rest =
      std::fma(layer.wavenumber, cell.centre[2], -phase) + layer.wavenumber * cell.remainder[2];
  const auto turn = [](double by) { return Complex(sine_cosine(by).cosine, -sine_cosine(by).sine); };
  return layer.geometry.corners.empty() ? -turn(phase) : -turn(phase) * turn(rest);
}

Matrix<T> load_panel(const Layer<T>& layer, const Matrix<Complex>& given, Load load, bool in_parts,
                     hmatrix::Range rows) {
  const Index parts = in_parts ? 2 : 1;
  auto result = Matrix<T>::uninitialized(rows.size(), std::max<Index>(parts * given.columns, 1));
  const View<T> out = result.edit();
  for (Index j = 0; j < out.columns; ++j) {
    for (std::uint32_t row = rows.begin; row < rows.end; ++row) {
      const Complex value = given.columns == 0 ? default_load(load, layer, row) : given(row, j / parts);
      out(row - rows.begin, j) = j % parts == 0 ? to_scalar<T>(value) : value.imag();
    }
  }
  return result;
}

Work prepare(const Problem& problem, const SystemPlan& plan, const hmatrix::Settings& settings,
             Method method) {
  Whole matrix{settings.layout(problem.unknowns), plan.hints,
               troth::spawn<layer_of>(problem.surface.geometry, plan.wavenumber), problem.surface.boxes};
  matrix.hints.fit_to_team();
  const std::uint32_t machines = matrix.hints.first_machines;
  if (method == Method::patches && machines > 1 && matrix.panels() >= machines) {
    matrix.copies.resize(machines);
    matrix.copies[0] = matrix.op;
    for (std::uint32_t machine = 1; machine < machines; ++machine) {
      const troth::hints there{.team = troth::part(machine, machines)};
      matrix.copies[machine] = troth::spawn<layer_of>(
          there, troth::spawn<rebuild_geometry>(there, problem.surface), plan.wavenumber);
    }
  }
  return {problem, plan, matrix, matrix.for_each_panel([&](std::uint32_t k, const troth::hints& hints) {
            return troth::spawn<load_panel>(hints, matrix.op_of(k), problem.right_hand_sides, problem.load,
                                            problem.in_parts, matrix.rows_of(k));
          })};
}

troth::buffer<char> to_densities(const hmatrix::Clusters& clusters, const Geometry& geometry,
                                 const std::vector<Matrix<T>>& panels) {
  const std::size_t columns = panels.front().columns;
  troth::buffer<char> densities(clusters.order.size() * columns * sizeof(T));
  T* const out = reinterpret_cast<T*>(densities.mutable_data());
  std::size_t row = 0;
  for (const Matrix<T>& panel : panels) {
    for (Index i = 0; i < panel.rows; ++i, ++row) {
      for (Index j = 0; j < panel.columns; ++j)
        out[clusters.order[row] * columns + j] = panel(i, j) / geometry.area[row];
    }
  }
  return densities;
}

// Takes values by row and then by right-hand side back to the size of the loads as they were given. With them
// come the error that they then have, and why they cannot be given out, or "".
std::tuple<troth::buffer<char>, double, std::string> to_given_size(const Problem& problem, double error,
                                                                   const troth::buffer<char>& scaled) {
  troth::buffer<char> values(scaled.size());
  std::ranges::copy(scaled, values.mutable_data());
  const Index width = Index{problem.columns} * (is_complex<T> ? 2 : 1);
  const Index parts = is_complex<T> || problem.in_parts ? 2 : 1;
  const hmatrix::Doubles numbers{reinterpret_cast<double*>(values.mutable_data()),
                                 static_cast<Index>(values.size() / sizeof(double)) / width,
                                 width / parts,
                                 parts,
                                 width,
                                 parts,
                                 1};
  std::string refusal = problem.scaling.undo(numbers, problem.settings.tolerance, error);
  return {std::move(values), error, std::move(refusal)};
}

Limits limits_of(const Problem& problem, const SystemPlan& plan) {
  return {plan.frequency, problem.settings.tolerance, problem.max_quadrature_error};
}

std::string shortfall(const hmatrix::Quality& quality, double tolerance) {
  if (std::isinf(quality.error)) return "refinement does not converge; look for cells that nearly coincide";
  const bool error = quality.error > tolerance;
  return fmt::format(
      "the {} of its solution stays at {:.1e}; look for cells that nearly coincide, or raise --tolerance",
      error ? "error" : "residual", error ? quality.error : quality.residual);
}

Solution accept(const Problem& problem, const SystemPlan& plan, Solution solution, double growth,
                const Doubts& doubts, const std::string& objection, double error,
                const std::vector<std::string>& out_of_range) {
  const double tolerance = problem.settings.tolerance;
  if (!(growth * tolerance < 1)) {
    return {
        .failure = fmt::format(
            "{} is singular at tolerance {:g}: its solution is {:.1e} times its load; look for cells that "
            "nearly coincide, or lower --tolerance",
            name_of_system(plan.frequency), tolerance, growth)};
  }
  if (!objection.empty()) return {.failure = objection};
  for (const std::string& why : out_of_range) {
    if (!why.empty())
      return {.failure =
                  fmt::format("for {}, {}; scale that right-hand side", name_of_system(plan.frequency), why)};
  }
  solution.quality.error = std::max(error, doubts.rounding);
  if (problem.surface.has_triangles()) solution.doubts = doubts;
  troth::progress(1, plan.part);
  return solution;
}

template <class Inverse>
troth::future<Doubts> find_doubts(const Work& work, const hmatrix::Boxes& boxes, const Inverse& inverse,
                                  const Vectors<T>& x) {
  if (!work.problem.surface.has_triangles()) return troth::ready(Doubts{});
  return Checks<T>::doubts(work.matrix, boxes, inverse, x, work.b, work.problem.in_parts);
}

troth::future<Solution> finish(const Work& work, Solution solution, const Vectors<T>& x,
                               const troth::future<Doubts>& doubts) {
  const Problem& problem = work.problem;
  const Surface& surface = problem.surface;
  const auto [densities, error, refusal] = troth::spawn_split<to_given_size>(
      problem, solution.quality.error, troth::spawn<to_densities>(surface.clusters, surface.geometry, x));
  solution.densities = densities;
  std::vector out_of_range{refusal};
  if (problem.receiver_count != 0) {
    std::tie(solution.field, std::ignore, out_of_range.emplace_back()) = troth::spawn_split<to_given_size>(
        problem, solution.quality.error,
        Receivers<T>::field(work.matrix, x, problem.receivers, problem.receiver_count));
  }
  return troth::spawn<accept>(
      problem, work.plan, solution, Checks<T>::growth(work.matrix, x, work.b, problem.in_parts), doubts,
      troth::spawn<objection_to>(doubts, limits_of(problem, work.plan), surface.clusters), error,
      out_of_range);
}

// A system with its first factors.
struct Factored {
  Work work;
  hmatrix::Factorization<Layer<T>> lu;
  troth::future<Census> census;
  std::string failure;  // Why it has none.
};

troth::future<Solution> finish_hlu(Factored first, const hmatrix::Boxes& boxes,
                                   const hmatrix::Solved<Layer<T>>& solved) {
  Work& work = first.work;
  work.matrix = solved.lu.matrix;
  const auto& [x, quality] = solved.refined;
  const double tolerance = work.problem.settings.tolerance;
  if (!quality.meets(tolerance)) {
    return troth::ready(
        Solution{.failure = fmt::format("{} is singular, or too ill-conditioned for tolerance {:g}: {}",
                                        name_of_system(work.plan.frequency), tolerance,
                                        shortfall(quality, tolerance))});
  }
  // Finer factors, if this load needed them, are not saved: another load might not, and would get other bits.
  const auto factors =
      work.plan.save_to.empty() ? troth::future<troth::file>() : Archive::save(first.lu, work.plan.save_to);
  return finish(work, {.census = first.census, .factors = factors, .quality = quality}, x,
                find_doubts(work, boxes, solved.lu, x));
}

bool is_solved(const Solution& /*solution*/) { return true; }

troth::future<Solution> follow_factors(const Factored& first, const hmatrix::Solved<Layer<T>>& solved) {
  return troth::spawn<finish_hlu>({.team = solved.team}, first, first.work.matrix.boxes, solved);
}

using Proved = hmatrix::Proved<Layer<T>>;

// Each cell's centre and area, as a .npy file.
troth::buffer<char> list_cells(const hmatrix::Clusters& clusters, const Geometry& geometry) {
  using Row = std::array<double, 4>;
  const std::string header = npy_header(false, std::array{clusters.order.size(), Row().size()});
  troth::buffer<char> file(header.size() + clusters.order.size() * sizeof(Row));
  auto* const out = reinterpret_cast<Row*>(std::ranges::copy(header, file.mutable_data()).out);
  for (std::size_t row = 0; row < clusters.order.size(); ++row)
    out[clusters.order[row]] = {geometry.x[row], geometry.y[row], geometry.z[row], geometry.area[row]};
  return file;
}

troth::future<Solution> follow_proof(const Factored& first, const Proved& proved,
                                     const hmatrix::Refined<T>& refined) {
  return follow_factors(first, {refined, proved.lu, proved.team});
}

troth::future<Solution> solve_proved(const Factored& first, const Proved& proved) {
  return troth::spawn<follow_proof>(first, proved,
                                    hmatrix::solve(proved, hmatrix::Sense::plain, first.work.b));
}

Solution after_requests(const Solution& solution, std::uint32_t /*requests*/) { return solution; }

using LaterLoads = Checks<T>::LaterLoads;

LaterLoads keep_defect(const Whole& matrix, const hmatrix::Boxes& boxes, const Surface& surface,
                       Limits limits, const std::optional<Doubts>& doubts) {
  LaterLoads later{{}, defect_of(matrix), surface.clusters, limits, doubts.value_or(Doubts{}).mode};
  // Blocks that are no finer than the rough ones always compress.
  if (doubts) {
    later.kept = hmatrix::KeptOperator<Defect<T>>::start(
                     later.defect, boxes, {.kept = defect_tolerance, .rough = defect_tolerance})
                     .first;
  }
  return later;
}

// The job's own load is solved and checked first, so nothing is served at a resonance.
troth::future<Solution> serve(const Surface& surface, Limits limits, const Proved& proved,
                              const Solution& solution) {
  if (!solution.failure.empty()) return troth::ready(solution);
  troth::emit("cells.npy", troth::spawn<list_cells>(surface.clusters, surface.geometry));
  const auto later = troth::spawn<keep_defect>({.team = proved.team}, proved.lu.matrix, surface.boxes,
                                               surface, limits, solution.doubts);
  return troth::spawn<after_requests>(
      solution, hmatrix::Service<Layer<T>, LaterLoads>::start(troth::ready(proved), surface.clusters, later));
}

troth::future<Solution> use_factors(troth::team team, const Factored& first) {
  if (!first.failure.empty()) return troth::ready(Solution{.failure = first.failure});
  if (first.work.plan.serves) {
    const auto proved = hmatrix::prove(first.lu, team);
    return troth::spawn<serve>(first.work.problem.surface, limits_of(first.work.problem, first.work.plan),
                               proved, troth::spawn<solve_proved>(first, proved));
  }
  auto solution = troth::spawn<follow_factors>(first, hmatrix::solve(first.lu, first.work.b, team));
  troth::spawn<hmatrix::Releaser<hmatrix::Policy<Layer<T>>>::start>(
      {.team = team}, first.lu.plan(), first.lu.factors, troth::spawn<is_solved>(solution));
  return solution;
}

Factored with_census(const Work& work, const hmatrix::Loaded<Layer<T>>& factors) {
  const auto& [lu, refusal] = factors;
  // Factors that were read have lost the tree that a census walks.
  const bool counts = work.plan.take_census && work.plan.load_from.empty();
  return {work, lu, counts ? CensusTaker<T>::start(lu) : troth::future<Census>(), refusal};
}

troth::future<Factored> start_factors(hmatrix::Crew crew, const Problem& problem, SystemPlan plan) {
  fit_to_crew(plan.hints, problem.settings.layout(problem.unknowns).tree, crew);
  const Work work = prepare(problem, plan, problem.settings, Method::hlu);
  hmatrix::Accuracy accuracy = problem.settings.accuracy();
  accuracy.progress_part = plan.part;
  accuracy.progress_a_row = static_cast<float>(share_of_factoring / problem.unknowns);
  if (plan.load_from.empty())
    return troth::ready(with_census(work, {hmatrix::factor(work.matrix, accuracy)}));
  return troth::spawn<with_census>(work, Archive::load(work.matrix, accuracy, plan.load_from));
}

troth::future<Solution> solve_by_hlu(hmatrix::Crew crew, const Problem& problem, const SystemPlan& plan) {
  return troth::spawn<use_factors>(crew.team,
                                   troth::spawn<start_factors>({.team = crew.team}, crew, problem, plan));
}

troth::future<Solution> start_hlu(const Problem& problem, const SystemPlan& plan) {
  if (problem.machines != 0) {
    const troth::hints given{.team = hmatrix::first_machines(problem.machines)};
    return troth::spawn<solve_by_hlu>(given, troth::spawn<hmatrix::whole_crew>(given), problem, plan);
  }
  const Whole matrix{
      problem.settings.layout(problem.unknowns), plan.hints,
      troth::spawn<layer_of>({.team = hmatrix::first_machines(1)}, problem.surface.geometry, plan.wavenumber),
      problem.surface.boxes};
  const hmatrix::Workload workload{problem.columns, !plan.save_to.empty() || !plan.load_from.empty(),
                                   plan.serves};
  return troth::spawn<solve_by_hlu>(
      hmatrix::Footprint<Layer<T>>::crew_for(matrix, problem.settings.tolerance, workload), problem, plan);
}

struct Attempt {
  hmatrix::Refined<T> refined;
  Doubts doubts{std::numeric_limits<double>::infinity()};  // As long as the iteration has not found them.
};

Attempt to_attempt(const hmatrix::Refined<T>& refined, const Doubts& doubts) { return {refined, doubts}; }
bool has_ended(const Attempt& /*attempt*/) { return true; }

troth::future<Attempt> check_patches(const Work& work, const hmatrix::Boxes& boxes,
                                     const Iteration& iteration, const hmatrix::Refined<T>& refined) {
  if (!refined.quality.meets(work.problem.settings.tolerance)) return troth::ready(Attempt{});
  return troth::spawn<to_attempt>(refined, find_doubts(work, boxes, iteration, refined.x));
}

troth::future<Solution> finish_patches(const Work& work, const Attempt& attempt) {
  if (std::isinf(attempt.doubts.change + attempt.doubts.mode.rate)) return start_hlu(work.problem, work.plan);
  return finish(work, {.quality = attempt.refined.quality, .method = Method::patches}, attempt.refined.x,
                troth::ready(attempt.doubts));
}

troth::future<Solution> solve_by_patches(const Problem& problem, const SystemPlan& plan,
                                         const hmatrix::Boxes& boxes) {
  hmatrix::Settings settings = problem.settings;
  settings.panel_size = problem.patch_size;
  const Work work = prepare(problem, plan, settings, Method::patches);
  const Iteration iteration{
      work.matrix, Patches<T>::start(work.matrix, boxes, plan.wavenumber, {0, share_of_views, plan.part})};
  const auto attempt = troth::spawn<check_patches>(
      work, work.matrix.boxes, iteration,
      hmatrix::Refinement<Layer<T>, Iteration>::start(work.matrix, iteration, settings.tolerance,
                                                      settings.tolerance, work.b));
  iteration.preconditioner.release_after(troth::spawn<has_ended>(attempt));
  return troth::spawn<finish_patches>(work, attempt);
}

}  // namespace

template <>
troth::future<Solution> solve_system<T>(const Problem& problem, const SystemPlan& plan) {
  if (problem.method == Method::hlu) return start_hlu(problem, plan);
  return troth::spawn<solve_by_patches>(problem, plan, problem.surface.boxes);
}

}  // namespace bem
