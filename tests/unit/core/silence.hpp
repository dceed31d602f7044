// For a domain that has no threads.
#pragma once

#include "runtime/domain/scheduler.hpp"

namespace troth::runtime {

class Silence final : public Signals {
  void wake_worker(std::uint32_t /*thread*/, std::atomic<std::uint32_t>& /*state*/) override {}
  void wake_agent() override {}
};

}  // namespace troth::runtime
