#include "catalog/etcd_version.hpp"

#include <fmt/format.h>

#include <sstream>
#include <thread>

#include "catalog/child_process.hpp"
#include "catalog/layout.hpp"
#include "control/files.hpp"

namespace troth::catalog {

std::string etcd_version(const std::filesystem::path& program, const std::filesystem::path& scratch) {
  const keeper::Draft output(scratch);
  ChildProcess process({program, "--version"}, {}, output.path());
  for (const Instant deadline = now() + 10s; process.running() && now() < deadline;)
    std::this_thread::sleep_for(2ms);
  // No std::regex here: two threads that compile one race in the standard library's locale.
  constexpr std::string_view label = "etcd Version: ";
  const std::string text = read_whole_file(output.path());
  const std::size_t found = text.find(label);
  if (found == std::string::npos) return "unknown";
  const std::size_t start = found + label.size();
  return text.substr(start, text.find_first_of(" \r\n", start) - start);
}

std::string objection_to_etcd(const std::string& version) {
  const std::string release = version.substr(0, version.find_first_not_of("0123456789."));
  if (release != "3.5.0" && release != "3.5.1" && release != "3.5.2") return "";
  return fmt::format("etcd {} can lose a committed write in a crash; install 3.5.3 or later", version);
}

std::string once_experimental(const std::string& option, const std::string& version) {
  std::pair<int, int> release;
  char dot = 0;
  std::istringstream(version) >> release.first >> dot >> release.second;
  return (release < std::pair(3, 6) ? "--experimental-" : "--") + option;
}

}  // namespace troth::catalog
