#include "runtime/node/timeless_callers.hpp"

#include <atomic>
#include <filesystem>

#include "runtime/node/file_reads.hpp"

namespace troth::runtime {
namespace {

constinit std::array<std::atomic<const void*>, 8> callers{};

enum class Probe : std::uint8_t { none, timeless, timed };
constinit std::atomic<Probe> probe{Probe::none};

[[gnu::constructor(101)]] void find_callers() {
  if (!read_notes()) return;
  without_notes([] {
    std::error_code ignored;
    probe = Probe::timeless;
    (void)std::filesystem::status("/", ignored);
    (void)std::filesystem::symlink_status("/", ignored);
    std::filesystem::create_directories("/", ignored);
    // A sanitizer makes every call from one place.
    probe = Probe::timed;
    (void)std::filesystem::last_write_time("/", ignored);
    probe = Probe::none;
  });
}

}  // namespace

bool is_timeless_caller(const void* caller) {
  return std::ranges::any_of(callers, [&](const auto& each) { return each.load() == caller; });
}

void note_probed_caller(const void* caller) {
  if (probe == Probe::none) return;
  for (std::atomic<const void*>& each : callers) {
    if (probe == Probe::timed && each == caller) each = nullptr;
    if (probe == Probe::timeless && each == nullptr) return each.store(caller);
  }
}

}  // namespace troth::runtime
