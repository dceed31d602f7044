// Leaves letters beside checkpoints that outlive the cluster; see folder/envelope.hpp. For the loop's thread
// only.
#pragma once

#include "folder/letter.hpp"
#include "keeper/coordinator/host.hpp"

namespace troth::keeper {

class LastingLetters {
 public:
  // `wake` is called when more have been left.
  LastingLetters(const Host& machine, Action wake)
      : machine_(machine), wake_(std::move(wake)), lifetime_(machine.loop) {}

  // The job's record has that only once a file has been emitted.
  void note_emitters(const std::string& identity) { emitters_ = identity; }
  // How many of those recorded letters, from the first, need no more. It sets about leaving the rest.
  [[nodiscard]] std::size_t count_ready(const JobRecord& job, bool is_emitted,
                                        const std::vector<Letter>& letters);
  // Why the last try failed, or "".
  [[nodiscard]] const std::string& problem() const { return problem_; }

 private:
  const Host& machine_;
  Action wake_;
  Lifetime lifetime_;
  std::set<std::string> left_;  // hashes
  bool is_busy_ = false;
  std::string emitters_;
  std::string problem_;
  Instant next_try_;
};

}  // namespace troth::keeper
