#include "folder/farewells.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <mutex>

#include "folder/config.hpp"

namespace troth::keeper {

namespace {

constexpr const char* farewells_file = "keeper.farewells";
constexpr std::size_t remembered_farewells = 64;

}  // namespace

void note_farewell(const fs::path& dir, const std::string& stop) {
  static std::mutex one_writer;
  const std::lock_guard lock(one_writer);
  Names stops = read_farewells(dir);
  stops.insert(stops.begin(), stop);
  stops.resize(std::min(stops.size(), remembered_farewells));
  replace_whole_file(dir / farewells_file, fmt::format("{}\n", fmt::join(stops, "\n")));
}

Names read_farewells(const fs::path& dir) { return read_addresses(dir / farewells_file); }

}  // namespace troth::keeper
