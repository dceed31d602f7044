#include <cstdlib>
#include <filesystem>
#include <fstream>

#include "jobs.hpp"

namespace chaos {

void leave_trail(Word seed, Word lane, Word step) {
  const char* trail = std::getenv("CHAOS_TRAIL");
  const char* machine = std::getenv("CHAOS_MACHINE");
  if (trail == nullptr || machine == nullptr) return;
  std::ofstream(trail, std::ios::app)
      << std::chrono::steady_clock::now().time_since_epoch().count() << ' ' << seed << ' ' << lane << ' '
      << step << ' ' << std::filesystem::path(machine).filename().string() << '\n';
}

}  // namespace chaos
