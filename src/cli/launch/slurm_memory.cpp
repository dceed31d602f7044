#include "cli/launch/slurm_memory.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/split.hpp>
#include <cmath>

#include "cli/launch/slurm_allocation.hpp"

namespace troth::cli {

namespace {

constexpr const char* per_node = "SLURM_MEM_PER_NODE";
constexpr const char* per_cpu = "SLURM_MEM_PER_CPU";

// Of the first word that is NAME=VALUE, or "". A value may list every node, and std::regex would overflow the
// stack on it.
std::string value_in(const Names& words, const std::string& name) {
  const auto found = std::ranges::find_if(
      words, [key = name + '='](const std::string& word) { return word.starts_with(key); });
  return found == words.end() ? "" : found->substr(name.size() + 1);
}

// A size is in MiB. 0 for "".
double amount(const std::string& text) {
  char* unit = nullptr;
  const double number = std::strtod(text.c_str(), &unit);
  return std::ldexp(number, 10 * static_cast<int>(std::string_view("GTP").find(*unit) + 1));  // npos + 1 is 0
}

// What scontrol shows of a job or a step.
class Shown {
 public:
  Shown(const char* kind, const std::string& id) : words_(ask_slurm({"scontrol", "show", kind, id})) {}

  [[nodiscard]] std::string field(const std::string& name) const { return value_in(words_, name); }

  [[nodiscard]] double total(const std::string& resource) const {
    const std::string list = field(field("AllocTRES").empty() ? "TRES" : "AllocTRES");
    Names resources;
    boost::split(resources, list, [](char letter) { return letter == ','; });
    return amount(value_in(resources, resource));
  }

 private:
  Names words_;
};

std::pair<std::string, std::string> limit_in(const Shown& job, const std::string& id) {
  const bool is_per_cpu = !job.field("MinMemoryCPU").empty();
  double mebibytes = amount(job.field(is_per_cpu ? "MinMemoryCPU" : "MinMemoryNode"));
  if (const std::string step_id = slurm_variable("SLURM_STEP_ID"); !step_id.empty()) {
    const Shown step("step", id + "." + step_id);
    const double shares = step.total(is_per_cpu ? "cpu" : "node");
    // Nodes may differ, so the mean serves only for a step that has less than its job.
    if (shares > 0 && step.total("mem") > 0 && step.total("mem") != job.total("mem"))
      mebibytes = step.total("mem") / shares;
  }
  return {is_per_cpu ? per_cpu : per_node, std::to_string(std::llround(mebibytes))};
}

}  // namespace

MemoryLimits ask_memory_limits() {
  MemoryLimits limits;
  const unsigned long parts = std::stoul(slurm_variable("SLURM_HET_SIZE", "1"));
  for (unsigned long part = 0; part < parts; ++part) {
    const std::string id = parts == 1
                               ? slurm_variable("SLURM_JOB_ID")
                               : slurm_variable(fmt::format("SLURM_JOB_ID_HET_GROUP_{}", part).c_str());
    // The first part's plain id would show them all.
    const Shown job("job", parts > 1 && part == 0 ? id + "+0" : id);
    if (job.field("NodeList").empty()) continue;
    const auto limit = limit_in(job, id);
    for (const std::string& node : parts == 1 ? Names{""} : nodes_in(job.field("NodeList")))
      limits[node] = limit;
  }
  return limits;
}

// NOLINTBEGIN(concurrency-mt-unsafe)
void export_memory_limit(const MemoryLimits& limits) {
  const auto own = limits.find(limits.contains("") ? "" : slurm_variable("SLURMD_NODENAME"));
  if (own == limits.end()) return;
  for (const char* name : {per_node, per_cpu}) ::unsetenv(name);
  ::setenv(own->second.first.c_str(), own->second.second.c_str(), 1);
}
// NOLINTEND(concurrency-mt-unsafe)

}  // namespace troth::cli
