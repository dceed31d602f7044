#include "control/failure_domains.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/text.hpp"

namespace troth::keeper {

namespace {

constexpr std::size_t max_label_bytes = 100;
// In a smaller cluster, any few machines are neighbours.
constexpr std::size_t least_machines_to_spread = 12;

std::size_t place_in(const Locations& all, const std::string& machine) {
  return static_cast<std::size_t>(std::ranges::lower_bound(all, machine, NaturalOrder(), &Location::machine) -
                                  all.begin());
}

bool is_in_one_third(const Names& holders, const Locations& all) {
  std::vector<std::size_t> places;
  for (const std::string& holder : holders) places.push_back(place_in(all, holder));
  std::ranges::sort(places);
  for (std::size_t first = 0; first < places.size(); ++first) {
    const std::size_t last = places[(first + places.size() / 2) % places.size()];
    if (3 * ((last + all.size() - places[first]) % all.size() + 1) <= all.size()) return true;
  }
  return false;
}

Names spread_over_names(const Names& holders, const Locations& all, const std::set<std::string>& unable) {
  if (all.size() < least_machines_to_spread || !is_in_one_third(holders, all)) return holders;
  const std::size_t first = place_in(all, holders.front());
  Names spread;
  for (std::size_t step = 0; step < all.size() && spread.size() < holders.size(); ++step) {
    const std::string& machine = all[(first + step) % all.size()].machine;
    if (step >= spread.size() * all.size() / holders.size() && (step == 0 || !unable.contains(machine)))
      spread.push_back(machine);
  }
  return spread.size() < holders.size() || is_in_one_third(spread, all) ? holders : spread;
}

Names spread_over_labels(Names holders, const Locations& all, const std::set<std::string>& unable) {
  std::map<std::string, std::size_t> counts;
  const auto count_with = [&](const std::string& machine) -> std::size_t& {
    return counts[all.at(place_in(all, machine)).failure_domain];
  };
  for (const std::string& holder : holders) ++count_with(holder);
  for (std::size_t index = holders.size() - 1; index > 0; --index) {
    std::size_t& crowd = count_with(holders[index]);
    if (2 * crowd < holders.size()) continue;
    std::size_t least = --crowd;
    for (const Location& other : all) {
      if (counts[other.failure_domain] >= least || unable.contains(other.machine) ||
          std::ranges::count(holders, other.machine) > 0)
        continue;
      least = counts[other.failure_domain];
      holders[index] = other.machine;
    }
    ++count_with(holders[index]);
  }
  return holders;
}

}  // namespace

const std::string& checked_failure_domain(const std::string& label) {
  const auto is_plain = [](unsigned char each) {
    return std::isalnum(each) != 0 ||
           std::string_view("._-/:").find(static_cast<char>(each)) != std::string::npos;
  };
  if (label.size() > max_label_bytes || !std::ranges::all_of(label, is_plain)) {
    throw std::invalid_argument(
        fmt::format("a failure domain is up to {} letters, digits and ._-/: and not {:?}", max_label_bytes,
                    clip(label, max_label_bytes)));
  }
  return label;
}

Names spare_order(const std::string& machine, const Locations& all, std::optional<std::size_t> turn) {
  const std::size_t count = all.size();
  const std::size_t own = place_in(all, machine);
  const std::string label = own < count && all[own].machine == machine ? all[own].failure_domain : "";
  std::array<Names, 3> classes;
  auto& [apart, far, near] = classes;
  for (std::size_t step = 0; step < count; ++step) {
    const std::size_t ahead = (count / 2 + step) % count;
    const Location& other = all[(own + ahead) % count];
    const bool is_far = 3 * std::min(ahead, count - ahead) >= count;
    if (other.machine != machine)
      (other.failure_domain != label ? apart : is_far ? far : near).push_back(other.machine);
  }
  Names order;
  for (Names& each : classes) {
    if (turn && !each.empty())
      std::ranges::rotate(each, each.begin() + static_cast<std::ptrdiff_t>(*turn % each.size()));
    std::ranges::move(each, std::back_inserter(order));
  }
  return order;
}

Names spread_holders(const Names& holders, const Locations& all, const std::set<std::string>& unable) {
  const bool has_one_label = std::ranges::all_of(
      all, [&](const Location& each) { return each.failure_domain == all.front().failure_domain; });
  return has_one_label ? spread_over_names(holders, all, unable) : spread_over_labels(holders, all, unable);
}

}  // namespace troth::keeper
