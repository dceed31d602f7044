// What a task is told of its surroundings, such as cores(). A later run of it is told the same.
//
// Two runs need not ask the same questions, since a process may remember an answer. So each answer is kept
// with its question.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

namespace troth::runtime {

struct Fact {
  enum Question : std::uint32_t {
    machines,
    nodes,
    node,
    mebibytes,
    cores,
    merged_indices,
    is_late,
    questions
  };

  Question question;
  std::uint32_t answer;
};

// The answers that an earlier run got.
class EarlierFacts {
 public:
  void add(Fact fact) {
    Answers& answers = by_question_.at(fact.question);
    if (!has_unused(fact.question)) answers.all.resize(answers.used = 0);
    answers.all.push_back(fact.answer);
  }
  [[nodiscard]] bool has_unused(Fact::Question question) const {
    return by_question_.at(question).used < by_question_.at(question).all.size();
  }
  // The next answer to that question, or else the last one, or else the present one.
  std::uint32_t answer(Fact present) {
    Answers& answers = by_question_.at(present.question);
    if (has_unused(present.question)) return answers.all[answers.used++];
    has_asked_otherwise_ = true;
    return answers.all.empty() ? present.answer : answers.all.back();
  }
  // The later run has gone past the point where the earlier one asked for these.
  void pass_unused() {
    for (Answers& answers : by_question_) {
      has_asked_otherwise_ |= answers.used != answers.all.size();
      answers.used = answers.all.size();
    }
  }
  [[nodiscard]] bool has_asked_otherwise() const { return has_asked_otherwise_; }

 private:
  struct Answers {
    std::vector<std::uint32_t> all;
    std::size_t used = 0;
  };

  std::array<Answers, Fact::questions> by_question_;
  bool has_asked_otherwise_ = false;
};

}  // namespace troth::runtime
