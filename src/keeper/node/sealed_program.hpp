// A program in memory that nothing can change. What its nodes compute may leave a job with no audit of the
// disk's copy, which would take milliseconds for each of a driver's gets.
#pragma once

#include "control/files.hpp"

namespace troth::keeper {

class SealedProgram {
 public:
  // Throws if `file` is not `blob`, or the system runs no program from memory.
  SealedProgram(const fs::path& file, const Blob& blob);

  // Good while this lasts.
  [[nodiscard]] fs::path path() const;

 private:
  Descriptor memory_;
};

}  // namespace troth::keeper
