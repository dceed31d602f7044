// Finds out whether a message can still matter to a job that has its result. It cannot once the result's
// pieces are set and every task that is left is *mute*: it can neither emit, nor spawn a task that does.
//
// The questions ride on the conductor's idle waves, so only the answers of a quiet job count.
#pragma once

#include "runtime/job/waves.hpp"

namespace troth::runtime {

class Aftermath {
 public:
  explicit Aftermath(const Domain& domain) : domain_(domain) {}

  // For every domain. An empty question asks nothing.
  void hear(const Words& question) { question_ = question; }
  [[nodiscard]] std::uint64_t answer() const;

  // For domain 0. The question lists some of the pieces, or when all are set, asks for the mute tasks.
  [[nodiscard]] Words next_question(Parcel& result);
  // Takes the sum of the answers.
  [[nodiscard]] bool needs_no_message(std::uint64_t answers, std::uint64_t unfinished_tasks);

 private:
  const Domain& domain_;
  Words question_;
  std::size_t pieces_set_ = 0;  // the first so many
  std::size_t pieces_asked_ = 0;
};

}  // namespace troth::runtime
