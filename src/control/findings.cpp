#include "control/findings.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace troth::keeper {

namespace {

// Relays pass on more than is shown, since a promise can be crowded everywhere and most crowded nowhere.
constexpr std::size_t relayed_promises = 32;

template <class Item, class Size>
void keep_largest(std::vector<Item>& items, Size size) {
  std::ranges::stable_sort(items, std::greater(), size);
  items.resize(std::min(items.size(), Findings::most_listed));
}

std::uint64_t count_in(const Json& object, const char* key) { return object.value(key, std::uint64_t{0}); }

// Only a domain that has had the right to set a promise knows who made it.
int how_well_named(const Json& promise) {
  if (promise.contains("own")) return 2;
  return promise.value("maker", "").empty() ? 0 : 1;
}

void include_promise(Json& sum, Json other) {
  if (other.is_null()) return;
  if (sum.is_null() || how_well_named(other) > how_well_named(sum)) std::swap(sum, other);
  if (other.is_null()) return;
  sum["set"] = sum.value("set", false) || other.value("set", false);
  for (const char* key : {"readers", "machines"}) sum[key] = count_in(sum, key) + count_in(other, key);
  for (const char* key : {"machine", "reader", "trail"}) {
    if (!sum.contains(key) && other.contains(key)) sum[key] = std::move(other[key]);
  }
}

Findings of_domain(const std::string& machine, Json answer) {
  Findings findings;
  if (answer.contains("silent")) {
    findings.silent[machine] = fmt::format("its node {} does not answer", answer.value("node", 0U));
  } else if (answer.contains("spending")) {
    findings.spending = answer["spending"];
  } else if (answer.contains("promises")) {
    findings.promises = answer["promises"].get<std::vector<Json>>();
    for (Json& promise : findings.promises) {
      if (!promise.contains("trail")) continue;
      promise["trail"]["last"]["setter"]["machine"] = machine;
      for (Json& step : promise["trail"]["own"]) step["setter"]["machine"] = machine;
    }
  } else {
    answer["machine"] = machine;
    findings.load = findings.fullest = answer;
    if (findings.load.held != 0) findings.holding.push_back(findings.load);
    for (Json& task : answer["running"]) {
      task["machine"] = machine;
      findings.running.push_back(std::move(task));
    }
    for (const Json& promise : answer["crowded"])
      findings.crowded[promise.at("id")] = count_in(promise, "readers");
  }
  return findings;
}

}  // namespace

void Load::include(const Load& other) {
  if (other.workers == 0) return;
  still_seconds = workers == 0 ? other.still_seconds : std::min(still_seconds, other.still_seconds);
  workers += other.workers;
  busy += other.busy;
  unfinished += other.unfinished;
  ready += other.ready;
  held += other.held;
  memory_bytes += other.memory_bytes;
  budget_bytes += other.budget_bytes;
  task_rate += other.task_rate;
}

Findings Findings::of_machine(const std::string& machine, const Json& answers) {
  Findings sum;
  for (const Json& answer : answers) sum.include(of_domain(machine, answer));
  for (Json& promise : sum.promises) {
    if (!promise.is_null() && count_in(promise, "readers") != 0)
      promise.update({{"machine", machine}, {"machines", 1}});
  }
  sum.machines = !answers.empty() && sum.silent.empty() ? 1 : 0;
  sum.trim();
  // A field of the wrong type must throw here, and not in the keeper that adds another machine's to it.
  Findings trial = sum;
  trial.include(sum);
  trial.trim();
  return sum;
}

void Findings::include(Findings other) {
  machines += other.machines;
  silent.merge(other.silent);
  late.merge(other.late);
  load.include(other.load);
  spending.include(other.spending);
  std::ranges::move(other.holding, std::back_inserter(holding));
  if (other.fullest.ready > fullest.ready) fullest = other.fullest;
  std::ranges::move(other.running, std::back_inserter(running));
  for (const auto& [id, readers] : other.crowded) crowded[id] += readers;
  for (const auto& part : other.groups) {
    const auto known =
        std::ranges::find_if(groups, [&](const auto& group) { return group.first == part.first; });
    known == groups.end() ? groups.push_back(part) : known->second.include(part.second);
  }
  promises.resize(std::max(promises.size(), other.promises.size()));
  for (std::size_t i = 0; i < other.promises.size(); ++i)
    include_promise(promises[i], std::move(other.promises[i]));
}

void Findings::trim() {
  keep_largest(holding, &Load::held);
  keep_largest(running, [](const Json& task) { return task.value("seconds", 0.0); });
  keep_largest(groups, [](const auto& group) { return group.second.still_seconds; });
  const Names kept = most_crowded(relayed_promises);
  std::erase_if(crowded, [&](const auto& entry) { return std::ranges::count(kept, entry.first) == 0; });
}

Names Findings::most_crowded(std::size_t count) const {
  Names ids;
  for (const auto& [id, readers] : crowded) ids.push_back(id);
  std::ranges::stable_sort(ids, std::greater(), [this](const std::string& id) { return crowded.at(id); });
  ids.resize(std::min(ids.size(), count));
  return ids;
}

bool Findings::has_every_setter() const {
  return !promises.empty() && std::ranges::all_of(promises, [](const Json& promise) {
    return !promise.is_null() && (promise.contains("trail") || promise.value("set", false));
  });
}

}  // namespace troth::keeper
