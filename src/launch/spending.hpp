// What an attempt's workers spent their time and bytes on, for one domain or for several.
//
// No domain can tell whether its idle workers stand beside another's queue. So all look at themselves at the
// same ticks of the wall clock, and what they saw at each tick is added up.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace troth::launch {

struct Moment {
  static constexpr std::uint32_t no_kind = UINT32_MAX;

  std::int64_t tick = 0;
  std::int64_t stride = 1;  // the ticks that it stands for
  std::uint32_t workers = 0;
  std::uint32_t idle = 0;
  std::uint32_t queued = 0;
  std::uint32_t tied = 0;               // of those, the ones that may not leave their node
  std::uint32_t held = 0;               // for memory
  std::uint32_t leaving = 0;            // large values and tasks that have been sent, and have yet to land
  std::uint32_t kind = no_kind;         // of a running task
  std::uint32_t queued_kind = no_kind;  // of one in the longest queue
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Moment, tick, stride, workers, idle, queued, tied, held, leaving, kind,
                                   queued_kind)

using Moments = std::vector<Moment>;  // by tick

inline void include(Moments& sum, const Moments& more) {
  for (const Moment& other : more) {
    const auto same = std::ranges::lower_bound(sum, other.tick, {}, &Moment::tick);
    if (same == sum.end() || same->tick != other.tick) {
      sum.insert(same, other);
      continue;
    }
    same->stride = std::max(same->stride, other.stride);
    if (same->kind == Moment::no_kind) same->kind = other.kind;
    if (other.queued > same->queued) same->queued_kind = other.queued_kind;
    for (const auto count :
         {&Moment::workers, &Moment::idle, &Moment::queued, &Moment::tied, &Moment::held, &Moment::leaving})
      *same.*count += other.*count;
  }
}

// Of one kind of task. All but the last four are sampled if it is short.
struct Cost {
  std::uint64_t nanoseconds = 0;
  std::uint64_t segments = 0;
  std::uint64_t bytes_read = 0;               // its arguments and inputs
  std::uint64_t copied_bytes = 0;             // of its arguments: what each spawn copied
  std::uint64_t sent_bytes = 0;               // what it made, each time that this came to another domain
  std::uint64_t received_bytes = 0;           // the copies that it was the first in its domain to read
  std::uint64_t received_argument_bytes = 0;  // the part of those that came with it
  std::uint64_t moved_tasks = 0;

  static constexpr std::array counts{&Cost::nanoseconds,
                                     &Cost::segments,
                                     &Cost::bytes_read,
                                     &Cost::copied_bytes,
                                     &Cost::sent_bytes,
                                     &Cost::received_bytes,
                                     &Cost::received_argument_bytes,
                                     &Cost::moved_tasks};
  void operator+=(const Cost& other) {
    for (const auto count : counts) this->*count += other.*count;
  }
  bool operator==(const Cost&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Cost, nanoseconds, segments, bytes_read, copied_bytes, sent_bytes,
                                   received_bytes, received_argument_bytes, moved_tasks)

struct Spending {
  std::map<std::string, Cost> functions;
  std::map<std::uint32_t, std::string> names;  // of the kinds in `moments`
  Moments moments;
  bool is_driven = false;
  // Only while it runs: figures of the report that add up over domains, and those of which the greatest
  // holds.
  std::map<std::string, double> sums;
  std::map<std::string, double> peaks;

  void include(const Spending& other) {
    for (const auto& [name, cost] : other.functions) functions[name] += cost;
    names.insert(other.names.begin(), other.names.end());
    launch::include(moments, other.moments);
    is_driven |= other.is_driven;
    for (const auto& [key, value] : other.sums) sums[key] += value;
    for (const auto& [key, value] : other.peaks) peaks[key] = std::max(peaks[key], value);
  }

  // For the report. Their size is bounded, since the catalog keeps them.
  [[nodiscard]] nlohmann::json figures() const {
    Cost all;
    for (const auto& [name, cost] : functions) all += cost;
    return {{"bytes_read", all.bytes_read},
            {"moved_tasks", all.moved_tasks},
            {"functions", notable_functions()},
            {"idleness", idleness()},
            {"awaits_client", is_driven || functions.contains("troth::receive")}};
  }

 private:
  [[nodiscard]] nlohmann::json notable_functions() const {
    std::vector<std::pair<std::string, Cost>> rest(functions.begin(), functions.end());
    nlohmann::json notable = nlohmann::json::array();
    for (const auto& [by, most] :
         {std::pair(&Cost::nanoseconds, 8), {&Cost::sent_bytes, 2}, {&Cost::received_bytes, 2}}) {
      std::ranges::stable_sort(rest, std::less(), [key = by](const auto& each) { return each.second.*key; });
      for (int count = 0; count < most && !rest.empty() && rest.back().second.*by != 0; ++count) {
        nlohmann::json& function = notable.emplace_back(rest.back().second);
        function.update({{"name", rest.back().first},
                         {"seconds", static_cast<double>(rest.back().second.nanoseconds) * 1e-9}});
        function.erase("nanoseconds");
        rest.pop_back();
      }
    }
    return notable;
  }

  // Means over the moments. `dry` is the share of them at which an idle worker had no task anywhere, and the
  // other numbers are shares of the workers.
  [[nodiscard]] nlohmann::json idleness() const {
    std::uint32_t workers = 0;
    for (const Moment& moment : moments) workers = std::max(workers, moment.workers);
    std::map<std::string, double> shares;
    std::map<std::string, std::map<std::string, double>> blamed;
    double count = 0;
    double ticks = 0;
    for (const Moment& moment : moments) {
      if (moment.workers < 0.9 * workers) continue;
      // Each could keep one worker busy, and none has the first claim.
      const double wanted = std::min(moment.idle, moment.queued) + std::min(moment.idle, moment.held) +
                            std::min(moment.idle, moment.leaving);
      const auto kept_by = [&](std::uint32_t tasks) {
        return std::min(moment.idle, tasks) * std::min(1.0, moment.idle / std::max(1.0, wanted));
      };
      const double queued = kept_by(moment.queued);
      const double dry = std::max(0.0, moment.idle - wanted);
      const auto weight = static_cast<double>(moment.stride);
      const double per_worker = weight / moment.workers;
      shares["leaving"] += kept_by(moment.leaving) * per_worker;
      shares["idle"] += moment.idle * per_worker;
      shares["queued"] += queued * per_worker;
      shares["tied"] += queued * moment.tied / std::max(1U, moment.queued) * per_worker;
      shares["held"] += kept_by(moment.held) * per_worker;
      shares["dry"] += dry > 0 ? weight : 0;
      ++count;
      ticks += weight;
      if (names.contains(moment.queued_kind))
        blamed["most_queued"][names.at(moment.queued_kind)] += queued * weight;
      if (names.contains(moment.kind)) blamed["while_dry"][names.at(moment.kind)] += dry * weight;
    }
    nlohmann::json means{{"moments", count}};
    for (const auto& [key, sum] : shares) means[key] = sum / ticks;
    for (const auto& [key, weights] : blamed) {
      const auto most = std::ranges::max_element(weights, {}, [](const auto& each) { return each.second; });
      if (most->second > 0) means[key] = most->first;
    }
    return means;
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Spending, functions, names, moments, is_driven, sums, peaks)

}  // namespace troth::launch
