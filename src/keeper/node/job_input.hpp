// The standard input of an attempt's domains on one machine, and whether they have used it as they may.
#pragma once

#include <mutex>

#include "control/files.hpp"

namespace troth::keeper {

// It is empty, unless one of the first two methods is called before the others. Those are thread-safe.
class JobInput {
 public:
  void use_file(fs::path file) { file_ = std::move(file); }
  // For a job that was sent without its standard input: a pipe with one byte, which is gone after any read,
  // even one through /dev/stdin.
  void use_stand_in();

  // A descriptor that lasts as long as this does. Throws std::system_error.
  [[nodiscard]] int open_for(std::uint32_t domain);

  // Trouble::failed if the stand-in was read.
  [[nodiscard]] Verdict verdict() const;

 private:
  fs::path file_;
  Descriptor stand_in_;
  std::unique_ptr<std::mutex> mutex_ = std::make_unique<std::mutex>();
  std::map<std::uint32_t, Descriptor> opened_;
};

}  // namespace troth::keeper
