#include "control/job_environment.hpp"

#include <unistd.h>

#include <sstream>

#include "base/affinity.hpp"
#include "launch/file_names.hpp"

namespace troth::keeper {

namespace {

// JSON holds only UTF-8. Any other variable is recorded as '=' and its name, which no name can begin with,
// and both its name and its value are then lists of numbers.
constexpr char raw_mark = '=';

std::string as_numbers(const std::string& bytes) {
  return Json(std::vector<std::uint8_t>(bytes.begin(), bytes.end())).dump();
}

std::string from_numbers(const std::string& text) {
  const auto bytes = Json::parse(text).get<std::vector<std::uint8_t>>();
  return {bytes.begin(), bytes.end()};
}

}  // namespace

Environment own_environment() {
  Environment own;
  for (char** each = environ; *each != nullptr; ++each) {
    const std::string entry = *each;
    const std::size_t end = entry.find('=');
    if (end != 0 && end != std::string::npos) own.try_emplace(entry.substr(0, end), entry.substr(end + 1));
  }
  return own;
}

Environment base_environment() {
  // Without TZ, each machine would use its own /etc/localtime.
  return {{"PATH", "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"},
          {"LANG", "C.UTF-8"},
          {"TZ", "UTC0"},
          {keeper_names_variable, ""}};
}

void record_variable(Environment& recorded, const std::string& name, const std::string& value) {
  const std::string raw_name = raw_mark + as_numbers(name);
  recorded.erase(name);
  recorded.erase(raw_name);
  if (launch::is_utf8(name) && launch::is_utf8(value)) {
    recorded[name] = value;
  } else {
    recorded[raw_name] = as_numbers(value);
  }
}

Names keeper_names(const Environment& recorded) {
  const auto listed = recorded.find(keeper_names_variable);
  std::istringstream list(listed != recorded.end() ? listed->second : "");
  Names names;
  for (std::string name; std::getline(list, name, ',');) {
    if (!name.empty()) names.push_back(name);
  }
  return names;
}

bool belongs_to_machine(const std::string& name) {
  constexpr std::array names{"TMPDIR",
                             "CUDA_VISIBLE_DEVICES",
                             "HIP_VISIBLE_DEVICES",
                             "ROCR_VISIBLE_DEVICES",
                             "GPU_DEVICE_ORDINAL",
                             "ZE_AFFINITY_MASK",
                             "TROTH_CHECKPOINT_MS"};
  return std::ranges::count(names, name) != 0;
}

Environment environment_for_node(const Environment& recorded, const Environment& keepers) {
  Environment variables;
  for (const char* name : launch::thread_count_variables) variables[name] = "1";
  for (const auto& [name, value] : keepers) {
    if (belongs_to_machine(name)) variables.try_emplace(name, value);
  }
  for (const std::string& name : keeper_names(recorded)) {
    if (keepers.contains(name)) variables[name] = keepers.at(name);
  }
  for (const auto& [name, value] : recorded) {
    if (name.starts_with(raw_mark)) {
      variables[from_numbers(name.substr(1))] = from_numbers(value);
    } else {
      variables[name] = value;
    }
  }
  for (const std::string_view name : pinning_variables) variables.erase(std::string(name));
  return variables;
}

std::string advice_on_variables(const Environment& recorded, const Environment& keepers) {
  const std::string name = "LD_LIBRARY_PATH";
  if (!keepers.contains(name) || environment_for_node(recorded, keepers).contains(name)) return "";
  return "\na job has none of its keeper's variables; if it needs that LD_LIBRARY_PATH, give --keeper-env " +
         name;
}

}  // namespace troth::keeper
