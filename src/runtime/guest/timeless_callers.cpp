#include "runtime/guest/timeless_callers.hpp"

#include <atomic>
#include <filesystem>

#include "runtime/guest/file_reads.hpp"

namespace troth::runtime {
namespace {

constinit std::array<std::atomic<const void*>, 8> callers{};

enum class Probe : std::uint8_t { none, timeless, timed };
constinit std::atomic<Probe> probe{Probe::none};

constinit std::atomic<bool> has_seen_probe{false};
constinit bool hides_looks = false;

template <class File>
void probe_timed(int (*look)(const char*, File*)) {
  File file{};
  has_seen_probe = false;
  look("/", &file);
  hides_looks = hides_looks || !has_seen_probe;
}

[[gnu::constructor(101)]] void find_callers() {
  if (!read_notes()) return;
  without_notes([] {
    std::error_code ignored;
    probe = Probe::timeless;
    (void)std::filesystem::status("/", ignored);
    (void)std::filesystem::symlink_status("/", ignored);
    std::filesystem::create_directories("/", ignored);
    // A library that wraps a function makes every call of it from one place.
    probe = Probe::timed;
    (void)std::filesystem::last_write_time("/", ignored);
    for (const auto look : {stat, lstat}) probe_timed(look);
    for (const auto look : {stat64, lstat64}) probe_timed(look);
    probe = Probe::none;
  });
}

}  // namespace

bool is_timeless_caller(const void* caller) {
  return std::ranges::any_of(callers, [&](const auto& each) { return each.load() == caller; });
}

bool sees_looks() { return !hides_looks; }

void note_probed_caller(const void* caller) {
  if (probe == Probe::none) return;
  has_seen_probe = true;
  for (std::atomic<const void*>& each : callers) {
    if (probe == Probe::timed && each == caller) each = nullptr;
    if (probe == Probe::timeless && each == nullptr) return each.store(caller);
  }
}

}  // namespace troth::runtime
