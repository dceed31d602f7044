// The one process that a driver starts: a node on this host, or `troth link`. See launch/driver.hpp.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <utility>

#include "runtime/driver/starting_point.hpp"

namespace troth::runtime {

class Companion {
 public:
  // Throws troth::error.
  explicit Companion(const StartingPoint& from);
  // It cancels a job that has not ended, and waits for the process.
  ~Companion();
  Companion(const Companion&) = delete;
  Companion& operator=(const Companion&) = delete;

  [[nodiscard]] bool is_on_cluster() const { return is_on_cluster_; }
  // Readable when listen() has news.
  [[nodiscard]] int descriptor() const { return words_; }
  // Returns the socket of a new line, which the caller takes, or -1.
  int listen();
  void say_whether_busy(bool is_busy) const;
  // Once the job has ended: its error, or "" if it is done.
  [[nodiscard]] const std::optional<std::string>& ending() const { return ending_; }

 private:
  // Returns how it ended.
  std::string reap();

  pid_t pid_ = 0;
  int words_ = -1;
  bool is_on_cluster_ = false;
  std::optional<std::string> ending_;
};

}  // namespace troth::runtime
