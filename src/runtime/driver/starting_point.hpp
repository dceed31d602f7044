// A driver's process as it was when the troth::driver was made. Its companion is started from this, so
// nothing that main() does later reaches a task.
#pragma once

#include <sys/resource.h>

#include "base/affinity.hpp"
#include "runtime/driver/prologue.hpp"

namespace troth::runtime {

class StartingPoint {
 public:
  explicit StartingPoint(Prologue prologue);

  [[nodiscard]] bool is_on_cluster() const { return !cluster_.empty(); }
  // Not /tmp, which is often in memory.
  [[nodiscard]] std::string scratch_folder() const;
  // Starts a node or `troth link`, with `socket` as its launch::driver_descriptor. Throws troth::error.
  [[nodiscard]] pid_t start_companion(int socket) const;

 private:
  // A descriptor that the program may close, and whose number it may then use again.
  class Held {
   public:
    Held(const std::string& path, int flags);
    // -1 if it is lost. It is never closed, since it may no longer be ours.
    [[nodiscard]] int get() const;

   private:
    int descriptor_;
    std::pair<dev_t, ino_t> file_;
  };

  [[nodiscard]] std::string find_troth_command() const;
  // -1 if the input is withheld.
  [[nodiscard]] int open_input() const;

  Prologue prologue_;
  std::string cluster_;
  std::vector<std::string> variables_;  // of the companion
  std::string folder_name_;
  Held folder_;
  Held input_;
  AffinityMask cpus_;
  bool has_cpus_ = cpus_.read();
  mode_t mask_ = 0;
  std::array<rlimit, RLIM_NLIMITS> limits_{};
};

}  // namespace troth::runtime
