// What the C and C++ libraries have read of the standard input, and the program has not yet used.
#pragma once

#include <string>
#include <vector>

namespace troth::runtime {

// Requires: sync_with_stdio(false) has only just given std::cin and std::wcin buffers of their own.
void note_untied_input();

class ReadAhead {
 public:
  // Empties the streams and clears their states, so that any later read of theirs reaches the descriptor.
  // Requires: the caller has locked stdin.
  void take();
  // Requires: nothing has read the streams since take(), and this lasts for as long as they are read.
  void give_back();

  // Throws troth::error if they cannot be put in order.
  [[nodiscard]] const std::string& bytes() const;
  [[nodiscard]] std::size_t size() const { return of_stdio_.size() + of_cin_.size(); }
  [[nodiscard]] bool has_met_end() const { return has_met_end_; }

 private:
  std::string of_stdio_;
  std::string of_cin_;
  bool is_wide_ = false;
  bool has_met_end_ = false;
};

// Whether a FILE other than stdin, such as that of a std::ifstream, is open on one of these.
[[nodiscard]] bool has_other_stream_on(const std::vector<int>& descriptors);

}  // namespace troth::runtime
