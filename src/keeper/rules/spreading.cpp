#include "keeper/rules/spreading.hpp"

#include <algorithm>
#include <array>
#include <numeric>

namespace troth::keeper {

namespace {

struct Fit {
  double fill;  // the most of its budget that a domain may start with
  std::size_t most_shares;
};
// A part has 64 shards, so it has no more shares.
constexpr std::array fits{Fit{0.75, 8}, Fit{0.85, 16}, Fit{0.95, 64}};

}  // namespace

std::vector<Spread> spread_parts(const std::vector<PartLoad>& parts,
                                 const std::vector<std::uint64_t>& budgets) {
  std::vector<double> loads(budgets.size());
  for (const PartLoad& part : parts) loads[part.domain] += part.adopted ? 0 : static_cast<double>(part.bytes);
  const auto room = [&](std::uint32_t domain, double fill) {
    return fill * static_cast<double>(budgets[domain]) - loads[domain];
  };
  // The adopter comes first, and then those with the most room.
  const auto choose = [&](std::uint32_t adopter, double bytes) -> std::vector<std::uint32_t> {
    std::vector<std::uint32_t> domains(budgets.size());
    for (const auto [fill, most_shares] : fits) {
      std::iota(domains.begin(), domains.end(), 0U);
      std::ranges::stable_sort(domains, std::greater(), [&, fill = fill](std::uint32_t domain) {
        return std::pair(domain == adopter, room(domain, fill));
      });
      for (std::size_t shares = 1; shares <= std::min(most_shares, domains.size()); ++shares) {
        const double least_room = std::min(room(adopter, fill), room(domains[shares - 1], fill));
        if (bytes / static_cast<double>(shares) > least_room) continue;
        domains.resize(shares);
        return domains;
      }
    }
    return {adopter};
  };

  std::vector<Spread> spreads;
  for (std::uint32_t index = 0; index < parts.size(); ++index) {
    const PartLoad& part = parts[index];
    if (!part.adopted || part.bytes == 0) continue;
    const auto bytes = static_cast<double>(part.bytes);
    const std::vector<std::uint32_t> domains = choose(part.domain, bytes);
    for (const std::uint32_t domain : domains) loads[domain] += bytes / static_cast<double>(domains.size());
    if (domains.size() > 1) spreads.push_back({index, domains});
  }
  return spreads;
}

}  // namespace troth::keeper
