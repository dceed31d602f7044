// Answers requests for solves and products that come as messages; docs/programs/python.md has their format.
//
// Each turn spawns the next and keeps nothing, so neither the memory nor a restore grows with the
// requests.
#pragma once

#include <cstring>
#include <troth/mail_limits.hpp>

#include "hmatrix/solver/given_order.hpp"

namespace hmatrix {

template <Operator Op, class Objection = NoObjection>
class Service {
 public:
  // A task of the team that called prove(). It gives the number of requests, once one is empty or too many.
  static troth::future<std::uint32_t> start(
      const troth::future<Proved<Op>>& proved, const troth::future<Clusters>& clusters,
      const troth::future<Objection>& objection = troth::ready(Objection{})) {
    const Turn first{proved, clusters, objection};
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
    troth::future<Objection> objection;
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
                        troth::spawn<carry_out>(turn.proved, turn.clusters, turn.objection, request));
  }

  // A letter has the two parts of each complex number side by side.
  static Matrix<T> rearranged(const Matrix<T>& from, bool to_parts) {
    return Matrix<T>::computed(Precision::full, from.rows, from.columns, [&](View<T> out) {
      const Index rows = to_parts ? out.rows : 2;
      const Index columns = to_parts ? 2 : out.rows;
      for (Index j = 0; j < out.columns; j += 2)
        transpose(View<T>{out.column(j).data, rows, columns}, {from.view().column(j).data, columns, rows});
    });
  }

  static troth::future<Letter> carry_out(const Proved<Op>& proved, const troth::future<Clusters>& clusters,
                                         const Objection& objection, const Letter& request) {
    Head head;
    if (request.size() < sizeof head) return troth::ready(refusal("the request is cut short"));
    std::memcpy(&head, request.data(), sizeof head);
    const std::span body = std::as_bytes(request.span().subspan(sizeof head));
    const bool in_parts = !is_complex<T> && head.entry_bytes == sizeof(Complex);
    if (head.kind > static_cast<std::uint32_t>(Verb::multiply) ||
        (head.entry_bytes != sizeof(T) && !in_parts) || body.empty() || body.size() % head.entry_bytes != 0 ||
        body.size() / head.entry_bytes != std::uint64_t{head.rows} * head.columns)
      return troth::ready(refusal("the request's head does not fit this solver, or its own length"));
    auto b = Matrix<T>::uninitialized(head.rows, Index{head.columns} * (in_parts ? 2 : 1));
    std::ranges::copy(body, b.bytes.mutable_data());
    if (in_parts) b = rearranged(b, true);
    return troth::spawn<write_answer>(
        in_parts, GivenOrder<Op, Objection>::start(proved, clusters, objection,
                                                   {static_cast<Verb>(head.kind), std::move(b), in_parts}));
  }

  static Letter write_answer(bool in_parts, const Answer<T>& answer) {
    if (!answer.refusal.empty()) return refusal(answer.refusal);
    const auto& [x, quality] = answer.solution;
    if (!in_parts) return letter_of({answered, sizeof(T), x.rows, x.columns, quality.error}, x.bytes.span());
    return letter_of({answered, sizeof(Complex), x.rows, x.columns / 2, quality.error},
                     rearranged(x, false).bytes.span());
  }
};

}  // namespace hmatrix
