// Watches an attempt's processes through /proc, on a thread of its own.
//
// It reads only counters that the kernel already has. smaps would say exactly which pages are shared, but
// walks every page table to do so.
#pragma once

#include <condition_variable>
#include <mutex>

#include "control/loop.hpp"

namespace troth::keeper {

class Sampler {
 public:
  // `on_trouble` is called from the sampler's thread.
  explicit Sampler(std::function<void(Verdict)> on_trouble);
  ~Sampler();
  Sampler(const Sampler&) = delete;
  Sampler& operator=(const Sampler&) = delete;
  Sampler(Sampler&&) = delete;
  Sampler& operator=(Sampler&&) = delete;

  // A domain is added as soon as it has one process, and again with all of them when main() has started it.
  void add_domain(const std::vector<int>& pids, std::uint32_t first_node);

  // CPU so far, and peak memory.
  [[nodiscard]] Usage usage() const;

  // Takes a last sample, and passes it to `then` on the sampler's thread.
  void finish(std::function<void(Usage)> then);

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace troth::keeper
