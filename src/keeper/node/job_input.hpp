// The standard input of an attempt's domains on one machine, and whether they have used it as they may.
#pragma once

#include <mutex>

#include "control/files.hpp"

namespace troth::keeper {

// A pipe that gives no byte and never ends. Within any read of it, even one through /dev/stdin, the kernel
// kills the process groups that own its triggers, so the read does not return. Failures throw
// std::system_error.
class Tripwire {
 public:
  Tripwire();
  ~Tripwire();
  Tripwire(const Tripwire&) = delete;
  Tripwire& operator=(const Tripwire&) = delete;

  [[nodiscard]] int input() const { return input_.get(); }
  [[nodiscard]] int new_trigger();
  [[nodiscard]] bool was_read() const;

 private:
  Descriptor input_;
  Descriptor drain_;  // does not block
  std::mutex mutex_;
  std::vector<Descriptor> triggers_;
};

// It is empty, unless one of the first two methods is called before the others. Those are thread-safe.
class JobInput {
 public:
  void use_file(fs::path file) { file_ = std::move(file); }
  // For a job that was sent without its standard input.
  void use_tripwire() { tripwire_ = std::make_unique<Tripwire>(); }

  // These two return descriptors that last as long as this does, and throw std::system_error.
  [[nodiscard]] int open_for(std::uint32_t domain);
  // For Spawn::signaller, or -1 if there is no tripwire.
  [[nodiscard]] int new_trigger() { return tripwire_ ? tripwire_->new_trigger() : -1; }

  // Trouble::failed if the tripwire was read.
  [[nodiscard]] Verdict verdict() const;

 private:
  fs::path file_;
  std::unique_ptr<Tripwire> tripwire_;
  std::unique_ptr<std::mutex> mutex_ = std::make_unique<std::mutex>();
  std::map<std::uint32_t, Descriptor> opened_;
};

}  // namespace troth::keeper
