#include "runtime/node/starting.hpp"

#include <fmt/format.h>

#include <system_error>
#include <thread>

#include "runtime/inspect/crash.hpp"
#include "runtime/inspect/output_files.hpp"

namespace troth::runtime {

void start_patiently(const std::function<void()>& start) {
  constexpr int most_tries = 100;
  constexpr std::chrono::milliseconds gap{50};
  for (int tries = 1;; ++tries) {
    try {
      return start();
    } catch (const std::system_error& refusal) {
      if (tries == most_tries) {
        complain(fmt::format("cannot start a thread or a node: {}; raise ulimit -u or -v", refusal.what()));
        die_of_machines_fault();
      }
    }
    std::this_thread::sleep_for(gap);
  }
}

}  // namespace troth::runtime
