// Compiled once for each HMATRIX_SCALAR, since the recursion is a large template.
#include "hmatrix/solver.hpp"

#include "hmatrix/solver/archive.hpp"
#include "hmatrix/solver/service.hpp"

namespace hmatrix {
namespace {

using Number = HMATRIX_SCALAR;
using Op = KernelMatrix<Number>;
using Panel = Matrix<Number>;

// A smaller system is solved sooner than a group's processes start.
constexpr std::uint32_t least_in_a_group = 4096;

// With no priority, a solve would wait behind every later system's factors, and keep its own alive.
troth::hints hints_for(troth::stage stage) { return {.priority = 0, .may_group = stage}; }

Factorization<Op> factors_in(const Loaded<Op>& loaded) {
  if (!loaded.refusal.empty()) throw troth::user_error(loaded.refusal);
  return loaded.lu;
}

troth::future<Factorization<Op>> factor_in_team(Crew crew, Hierarchy<Op> matrix, Accuracy accuracy,
                                                const std::string& file) {
  fit_to_crew(matrix.hints, matrix.layout.tree, crew);
  return file.empty() ? troth::ready(factor(matrix, accuracy))
                      : troth::spawn<factors_in>(Archive<Op>::load(matrix, accuracy, file));
}

troth::future<Factorization<Op>> enter_team(Crew crew, const Hierarchy<Op>& matrix, Accuracy accuracy,
                                            const std::string& file) {
  return troth::spawn<factor_in_team>({.team = crew.team}, crew, matrix, accuracy, file);
}

Proved<Op> unproved(const Factorization<Op>& lu, troth::team team) {
  return {lu, team, lu.accuracy.tolerance};
}

bool holds(const Proved<Op>& proved) { return proved.holds(); }

Solution<Number> solution_in(const Answer<Number>& answer) {
  if (!answer.refusal.empty()) throw troth::error(answer.refusal);
  return answer.solution;
}

Panel product_in(const Answer<Number>& answer) { return solution_in(answer).x; }

troth::future<Solution<Number>> start_solve(const Proved<Op>& proved, const troth::future<Clusters>& clusters,
                                            bool adjoint, const Panel& b) {
  return troth::spawn<solution_in>(
      GivenOrder<Op>::start(proved, clusters, {}, {adjoint ? Verb::solve_adjoint : Verb::solve, b}));
}

troth::future<Panel> start_product(const Proved<Op>& proved, const troth::future<Clusters>& clusters,
                                   const Panel& x) {
  return troth::spawn<product_in>(GivenOrder<Op>::start(proved, clusters, {}, {Verb::multiply, x}));
}

troth::future<troth::file> save_in_team(troth::team team, const Factorization<Op>& lu,
                                        const std::string& name) {
  return troth::spawn<Archive<Op>::save>({.team = team}, lu, name);
}

Solver<Number> start_in_turn(std::uint32_t turn, const AnyKernel<Number>& kernel,
                             const troth::future<NumberedPoints>& points, std::uint32_t unknowns,
                             const Settings& settings, const std::string& file) {
  const Layout layout = settings.layout(unknowns);
  const auto clusters = cluster(layout.tree, {points});
  const Hierarchy<Op> matrix{.layout = layout,
                             .hints = {.first_priority = turn * std::int64_t{4 * Settings::most_unknowns}},
                             .op = troth::spawn<Op::ordered>(kernel, points, clusters),
                             .boxes = boxes_of(clusters),
                             .smooth = kernel.calls().smooth};
  // Whether the factors will be saved is not known yet.
  const auto crew = Footprint<Op>::crew_for(
      matrix, settings.tolerance, {.saves = true, .keeps_operator = settings.many_solves, .turn = turn});
  const auto team = team_of(crew);
  const auto lu = troth::spawn<enter_team>(crew, matrix, settings.accuracy(), file);
  return {lu, settings.many_solves ? troth::spawn<prove<Op>>(lu, team) : troth::spawn<unproved>(lu, team),
          clusters, team};
}

troth::future<Solver<Number>> start_system(const AnyKernel<Number>& kernel,
                                           const troth::future<NumberedPoints>& points,
                                           std::uint32_t unknowns, const Settings& settings,
                                           const std::string& file) {
  return troth::spawn<start_in_turn>(take_turn(), kernel, points, unknowns, settings, file);
}

template <auto member>
auto member_of(const Solver<Number>& lu) {
  return lu.*member;
}

}  // namespace

template <class T>
Solver<T> detail::Compiled<T>::start(std::span<const Point> points, const AnyKernel<T>& kernel,
                                     const Settings& settings, const std::string& file) {
  settings.check(points.size());
  const auto unknowns = static_cast<std::uint32_t>(points.size());
  NumberedPoints numbered(unknowns);
  for (std::uint32_t i = 0; i < unknowns; ++i) numbered.mutable_data()[i] = {points[i], i};
  const auto stage = [&](troth::stage which) {
    return unknowns >= least_in_a_group ? which : troth::stage::none;
  };
  const auto lu = troth::spawn<start_system>(hints_for(stage(troth::stage::first)), kernel,
                                             troth::ready(std::move(numbered)), unknowns, settings, file);
  const troth::hints middle = hints_for(stage(troth::stage::middle));
  return {troth::spawn<member_of<&Solver<T>::factorization>>(middle, lu),
          troth::spawn<member_of<&Solver<T>::proved>>(middle, lu),
          troth::spawn<member_of<&Solver<T>::clusters>>(middle, lu),
          troth::spawn<member_of<&Solver<T>::team>>(middle, lu), stage(troth::stage::last)};
}

template <class T>
troth::future<Solution<T>> detail::Compiled<T>::solve(const Solver<T>& lu, bool adjoint, Matrix<T> b) {
  return troth::spawn<start_solve>(hints_for(lu.solves), lu.proved, lu.clusters, adjoint, std::move(b));
}

template <class T>
troth::future<Matrix<T>> detail::Compiled<T>::multiply(const Solver<T>& lu, Matrix<T> x) {
  return troth::spawn<start_product>(hints_for(lu.solves), lu.proved, lu.clusters, std::move(x));
}

template <class T>
troth::future<bool> detail::Compiled<T>::is_proved(const Solver<T>& lu) {
  return troth::spawn<holds>(hints_for(lu.solves), lu.proved);
}

template <class T>
troth::future<troth::file> detail::Compiled<T>::save(const Solver<T>& lu, const std::string& name) {
  return troth::spawn<save_in_team>(lu.team, lu.factorization, name);
}

template <class T>
troth::future<std::uint32_t> detail::Compiled<T>::serve(const Solver<T>& lu) {
  return Service<Op>::start(lu.proved, lu.clusters);
}

template struct detail::Compiled<Number>;

}  // namespace hmatrix
