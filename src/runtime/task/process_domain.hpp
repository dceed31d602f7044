// The domain of a real process, for threads that the program starts itself, which have no worker to reach it
// by.
#pragma once

#include <atomic>

namespace troth::runtime {

struct Domain;

class ProcessDomain {
 public:
  explicit ProcessDomain(Domain& domain) { domain_.store(&domain); }
  ~ProcessDomain() { domain_.store(nullptr); }
  ProcessDomain(const ProcessDomain&) = delete;
  ProcessDomain& operator=(const ProcessDomain&) = delete;

  // Null before and after the job.
  static Domain* get() { return domain_.load(); }

 private:
  static inline std::atomic<Domain*> domain_{nullptr};
};

}  // namespace troth::runtime
