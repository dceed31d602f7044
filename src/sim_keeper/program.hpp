// The one program that modelled jobs run. It takes some steps. At even intervals it reads a message, and
// emits a file that depends on every message so far. So does its result.
#pragma once

#include "sim_keeper/machine.hpp"

namespace troth::keeper::simulated {

struct Program {
  unsigned serial = 0;  // of its submission
  unsigned steps = 1;
  unsigned letters = 0;  // of each kind
  bool has_segment = false;
  unsigned groups = 0;  // which it awaits halfway, and which read its latest message for themselves

  [[nodiscard]] static Program of(const Submission& submission);
  [[nodiscard]] Names command() const;
  [[nodiscard]] FilePointer file(const std::string& job) const;

  // Whether it must read and emit before its next step.
  [[nodiscard]] bool awaits_mail(const Work& work) const {
    return work.files < letters && work.steps >= steps * (work.files + 1) / (letters + 1);
  }
};

[[nodiscard]] inline std::string letter_name(std::size_t index) { return "n" + std::to_string(index); }
// Of an emitted file or a result, from the hashes of the messages.
[[nodiscard]] std::string text_after(const Names& messages);

[[nodiscard]] FilePointer make_letter(const std::string& job, const std::string& life, bool is_emitted,
                                      const std::string& name, const std::string& text);
[[nodiscard]] FilePointer make_segment(const Order& order);
// `header` has its letters and segments.
[[nodiscard]] FilePointer make_result(const Order& order, Stray header, const std::string& text);

}  // namespace troth::keeper::simulated
