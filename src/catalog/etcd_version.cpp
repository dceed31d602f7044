#include "catalog/etcd_version.hpp"

#include <fmt/format.h>

#include <regex>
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
  const std::string text = read_whole_file(output.path());
  std::smatch version;
  return std::regex_search(text, version, std::regex(R"(etcd Version: (\S+))")) ? version[1].str()
                                                                                : "unknown";
}

std::string objection_to_etcd(const std::string& version) {
  if (!std::regex_match(version, std::regex(R"(3\.5\.[0-2](\D.*)?)"))) return "";
  return fmt::format("etcd {} can lose a committed write in a crash; install 3.5.3 or later", version);
}

}  // namespace troth::catalog
