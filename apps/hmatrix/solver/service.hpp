// Answers requests for solves and products that come as messages; docs/python.md has their format.
//
// Each turn spawns the next and keeps nothing, so neither the memory nor a restore grows with the
// requests.
#pragma once

#include <cstring>
#include <troth/mail_limits.hpp>

#include "hmatrix/solver/given_order.hpp"

namespace hmatrix {

template <Operator Op>
class Service {
 public:
  // A task of the team that called prove(). It gives the number of requests, once one is empty or too many.
  static troth::future<std::uint32_t> start(const troth::future<Proved<Op>>& proved,
                                            const troth::future<Clusters>& clusters) {
    const Turn first{proved, clusters};
    Ending ending;
    auto requests = ending.get_future();
    troth::spawn<reply>(first, std::move(ending), troth::spawn<greet>(proved));
    return requests;
  }

 private:
  using T = typename Op::Scalar;
  using Letter = troth::buffer<char>;
  // Each turn hands it on. A forwarded result would leave a task behind whenever the loop changed machines.
  using Ending = troth::promise<std::uint32_t>;

  static constexpr std::uint32_t answered = 0;
  static constexpr std::uint32_t refused = 1;
  // Each takes two letters, and about a thousand are left for the rest of the program.
  static constexpr std::uint32_t max_calls = (troth::max_letters - 1000) / 2;

  struct Head {
    std::uint32_t kind = answered;  // In a request, a Verb.
    std::uint32_t entry_bytes = sizeof(T);
    std::uint32_t rows = 0;
    std::uint32_t columns = 0;
    double error = 0;
  };

  struct Turn {
    troth::future<Proved<Op>> proved;
    troth::future<Clusters> clusters;
    std::uint32_t number = 0;
  };

  static Letter letter_of(const Head& head, std::span<const std::byte> body) {
    Letter letter(sizeof head + body.size());
    std::memcpy(letter.mutable_data(), &head, sizeof head);
    std::ranges::copy(body, reinterpret_cast<std::byte*>(letter.mutable_data()) + sizeof head);
    return letter;
  }

  static Letter refusal(std::string_view why) { return letter_of({refused}, std::as_bytes(std::span(why))); }

  static Letter greet(const Proved<Op>& proved) {
    return letter_of({.rows = proved.lu.matrix.layout.tree.unknowns, .columns = max_calls}, {});
  }

  // It takes the answer's value, so that an error there fails the job, and leaves no client waiting.
  static void reply(Turn turn, Ending ending, const Letter& answer) {
    troth::emit("answer-" + std::to_string(turn.number++), answer);
    troth::spawn<take_request>(turn, std::move(ending),
                               troth::receive("request-" + std::to_string(turn.number)));
  }

  static void take_request(const Turn& turn, Ending ending, const Letter& request) {
    if (request.empty() || turn.number > max_calls) return ending.set_value(turn.number - 1);
    troth::spawn<reply>(turn, std::move(ending),
                        troth::spawn<carry_out>(turn.proved, turn.clusters, request));
  }

  static bool is_finite(const Matrix<T>& matrix) {
    return std::ranges::all_of(std::span(matrix.view().data, matrix.bytes.size() / sizeof(T)), [](T entry) {
      return std::isfinite(std::real(entry)) && std::isfinite(std::imag(entry));
    });
  }

  static troth::future<Letter> carry_out(const Proved<Op>& proved, const troth::future<Clusters>& clusters,
                                         const Letter& request) {
    const auto refuse = [](std::string_view why) { return troth::ready(refusal(why)); };
    Head head;
    if (request.size() < sizeof head) return refuse("the request is cut short");
    std::memcpy(&head, request.data(), sizeof head);
    const std::span body = std::as_bytes(request.span().subspan(sizeof head));
    if (head.kind > static_cast<std::uint32_t>(Verb::multiply) || head.entry_bytes != sizeof(T) ||
        body.size() % sizeof(T) != 0 || body.size() / sizeof(T) != std::uint64_t{head.rows} * head.columns)
      return refuse("the request's head does not fit this solver, or its own length");
    const auto verb = static_cast<Verb>(head.kind);
    if (const std::string problem = GivenOrder<Op>::misfit(proved, verb, head.rows, head.columns);
        !problem.empty())
      return refuse(problem);
    auto b = Matrix<T>::uninitialized(head.rows, head.columns);
    std::ranges::copy(body, b.bytes.mutable_data());
    if (!is_finite(b)) return refuse("an entry of the array is not finite");
    if (has_faint_column(b)) return refuse("a column of the array is so near zero that it may lose digits");
    return troth::spawn<apply>(proved, proved.lu.matrix.op, clusters, verb, std::move(b));
  }

  static troth::future<Letter> apply(const Proved<Op>& proved, const Op& op,
                                     const troth::future<Clusters>& clusters, Verb verb, const Matrix<T>& b) {
    if (GivenOrder<Op>::underflows(op, verb, b, {0, b.rows})) return troth::ready(refusal(lost_to_underflow));
    return troth::spawn<judge>(proved.tolerance, GivenOrder<Op>::start(proved, clusters, verb, b));
  }

  static Letter judge(double tolerance, const Solution<T>& solution) {
    const auto& [x, quality] = solution;
    if (!quality.meets(tolerance)) return refusal(past_tolerance);
    if (!is_finite(x)) return refusal("an entry of the result is not finite");
    if (has_faint_column(x)) return refusal("a column of the result is so near zero that it may lack digits");
    return letter_of({.rows = x.rows, .columns = x.columns, .error = quality.error}, x.bytes.span());
  }
};

}  // namespace hmatrix
