#include "bem/output/picture.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>

namespace bem {
namespace {

constexpr int side = 1 << picture_levels;
constexpr int legend_steps = 8;

// From pale yellow through green to deep blue, getting darker all the way.
std::string colour(std::int32_t rank, std::int32_t least, std::int32_t most) {
  if (rank == Tile::dense) return "#c4372c";
  if (rank == Tile::subdivided) return "#8a8a8a";
  constexpr std::array<std::array<int, 3>, 4> stops{
      {{252, 250, 205}, {140, 208, 170}, {45, 150, 190}, {22, 40, 110}}};
  const int position = (rank - least) * 767 / std::max(1, most - least);
  const auto& from = stops[position / 256];
  const auto& to = stops[position / 256 + 1];
  const auto channel = [&](std::size_t i) { return from[i] + (to[i] - from[i]) * (position % 256) / 256; };
  return fmt::format("#{:02x}{:02x}{:02x}", channel(0), channel(1), channel(2));
}

}  // namespace

std::string blocks_svg(std::span<const Tile> tiles, std::size_t unknowns) {
  std::map<std::int32_t, std::string> paths;
  for (const Tile& tile : tiles) {
    const std::uint32_t size = side >> tile.level;
    paths[tile.rank] += fmt::format("M{0} {1}h{2}v{2}h-{2}z", tile.column * size, tile.row * size, size);
  }
  const std::int32_t most = std::max(0, paths.rbegin()->first);
  const std::int32_t least = paths.lower_bound(0) == paths.end() ? 0 : paths.lower_bound(0)->first;

  std::string svg = fmt::format(
      R"(<svg xmlns="http://www.w3.org/2000/svg" viewBox="-4 -4 312 264" width="936" height="792" )"
      R"(font-family="sans-serif" font-size="5.5"><title>The blocks of L and U, {} unknowns</title>)"
      "\n<rect x=\"-4\" y=\"-4\" width=\"312\" height=\"264\" fill=\"#fff\"/>\n",
      unknowns);
  int legend_y = 0;
  const auto add_to_legend = [&](std::int32_t rank, const std::string& label) {
    svg +=
        fmt::format(R"(<rect x="262" y="{}" width="7" height="7" fill="{}"/><text x="272" y="{}.5">{}</text>)"
                    "\n",
                    legend_y, colour(rank, least, most), legend_y + 5, label);
    legend_y += 9;
  };
  for (const auto& [rank, path] : paths) {
    svg += fmt::format("<path fill=\"{}\" stroke=\"#fff\" stroke-width=\".12\" d=\"{}\"/>\n",
                       colour(rank, least, most), path);
    if (rank < 0) add_to_legend(rank, rank == Tile::dense ? "dense" : "finer blocks");
  }
  const int steps = std::min(legend_steps, most - least);
  for (int step = 0; step <= steps && paths.contains(most); ++step) {
    const std::int32_t rank = least + (most - least) * step / std::max(1, steps);
    add_to_legend(rank, fmt::format("rank {}", rank));
  }
  return svg + "</svg>\n";
}

}  // namespace bem
