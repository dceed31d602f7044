#include "runtime/guest/identity.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <clocale>
#include <ctime>

#include "runtime/guest/libraries.hpp"
#include "runtime/store/local_disk.hpp"
#include "runtime/task/task_kinds.hpp"

namespace troth::runtime {
namespace {

// Every machine has the job's TZ, but may lack that zone's file or have other rules in it.
std::uint64_t sample_time_zone() {
  constexpr std::time_t week = std::time_t{7} * 24 * 3600;
  constexpr std::time_t start_of_1900 = -2'208'988'800;
  constexpr std::time_t start_of_2050 = 2'524'608'000;
  const auto offset_at = [](std::time_t time) {
    std::tm local{};
    localtime_r(&time, &local);
    return local.tm_gmtoff;
  };
  tzset();
  std::vector<std::time_t> changes{offset_at(start_of_1900)};  // and then each time, with its new offset
  for (std::time_t end = start_of_1900 + week; end < start_of_2050; end += week) {
    if (offset_at(end) == changes.back()) continue;
    std::time_t first = end;
    for (std::time_t step = std::time_t{1} << 19; step > 0; step /= 2) {
      if (first - step > end - week && offset_at(first - step) != changes.back()) first -= step;
    }
    changes.insert(changes.end(), {first, offset_at(end)});
  }
  return XXH3_64bits(changes.data(), changes.size() * sizeof(std::time_t));
}

// It stays "C" on a machine that lacks the one which main() asked for.
std::uint64_t hash_of_locale() {
  const std::string_view name = std::setlocale(LC_ALL, nullptr);  // NOLINT(concurrency-mt-unsafe)
  return XXH3_64bits(name.data(), name.size());
}

}  // namespace

std::string identity() {
  const auto program = map_file("/proc/self/exe");
  return fmt::format("program={:016x} time_zone={:016x} locale={:016x} {}{}",
                     XXH3_64bits(program->data(), program->size()), sample_time_zone(), hash_of_locale(),
                     library_fingerprint(), task_kinds_fingerprint(library_addresses()));
}

}  // namespace troth::runtime
