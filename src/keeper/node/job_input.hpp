// The standard input of an attempt's domains on one machine, and whether they have used it as they may.
#pragma once

#include <mutex>
#include <thread>

#include "control/files.hpp"

namespace troth::keeper {

// A pipe that gives the bytes of the file `beginning`, if there is one, and never ends. Within any read past
// those, even one through /dev/stdin, the kernel kills the process groups that own its triggers, so the read
// does not return. Failures throw std::system_error.
class Tripwire {
 public:
  explicit Tripwire(const fs::path& beginning);
  ~Tripwire();
  Tripwire(const Tripwire&) = delete;
  Tripwire& operator=(const Tripwire&) = delete;

  [[nodiscard]] int input() const { return input_.get(); }
  [[nodiscard]] int new_trigger();
  [[nodiscard]] Verdict verdict() const;

 private:
  void feed(const fs::path& beginning, const std::stop_token& stop);
  void arm();
  [[nodiscard]] bool is_empty() const;

  Descriptor input_;
  Descriptor drain_;  // these two do not block
  Descriptor feed_;
  mutable std::mutex mutex_;
  std::vector<Descriptor> triggers_;
  bool is_armed_ = false;
  std::string feeding_error_;
  std::jthread feeder_;
};

// It is empty, unless one of the first two methods is called before the others. Those are thread-safe.
class JobInput {
 public:
  void use_file(fs::path file) { file_ = std::move(file); }
  // For a job that was sent without its standard input, or with only the `beginning` of it.
  void use_tripwire(fs::path beginning);

  // These two return descriptors that last as long as this does, and throw std::system_error.
  [[nodiscard]] int open_for(std::uint32_t domain);
  // For Spawn::signaller, or -1 if there is no tripwire.
  [[nodiscard]] int new_trigger(std::uint32_t domain);

  // Trouble::failed if a tripwire was read.
  [[nodiscard]] Verdict verdict() const;

 private:
  // Where the position does not matter, one descriptor serves all.
  [[nodiscard]] std::uint32_t reader_of(std::uint32_t domain) const { return file_.empty() ? 0 : domain; }
  [[nodiscard]] Tripwire& tripwire_of(std::uint32_t domain);

  fs::path file_;
  bool is_whole_ = true;
  std::unique_ptr<std::mutex> mutex_ = std::make_unique<std::mutex>();
  std::map<std::uint32_t, Descriptor> opened_;
  std::map<std::uint32_t, Tripwire> tripwires_;
};

}  // namespace troth::keeper
