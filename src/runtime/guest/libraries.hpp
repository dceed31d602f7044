// The numerical libraries that a program brings. Their results depend on how many threads they use, and on
// which kernels they choose for the processor.
#pragma once

#include <cstdint>
#include <filesystem>
#include <set>
#include <string>
#include <utility>
#include <vector>

namespace troth::runtime {

// OpenMP counts threads for each caller, so every thread that runs tasks calls this first. The other
// libraries are limited before main().
void limit_openmp_threads();

// Words of the form NAME=VALUE, which are the same on two machines if the libraries there round alike.
[[nodiscard]] std::string library_fingerprint();

// Where each of those libraries is loaded, in an order that machines with the same words agree on.
[[nodiscard]] std::vector<std::uintptr_t> library_addresses();

using LibraryCopies = std::set<std::pair<std::string, std::string>>;  // each a path and a build

// Call the first once, before any task. The second then gives the libraries that this process has opened
// since, even those that it has closed again.
void watch_libraries();
[[nodiscard]] LibraryCopies libraries_opened_since();
[[nodiscard]] LibraryCopies libraries_at_start();

// Whether such lists would hold it. They leave out the system's own, which compute nothing that rounds.
[[nodiscard]] bool is_watched_library(const std::filesystem::path& path);

}  // namespace troth::runtime
