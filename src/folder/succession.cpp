#include "folder/succession.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "control/loop.hpp"

namespace troth::keeper {

namespace {

constexpr const char* succession_file = "split";

}  // namespace

bool Succession::succeeds(const std::string& id) const { return std::ranges::count(former, id) > 0; }

bool Succession::has_left(const std::string& machine) const { return std::ranges::count(left, machine) > 0; }

Succession read_succession(const fs::path& dir) {
  try {
    const std::optional<std::string> text = read_text(dir / succession_file);
    return text ? Json::parse(*text).get<Succession>() : Succession();
  } catch (const Json::exception&) {
    return {};
  }
}

void follow_splits(const fs::path& dir, ClusterIdentity& identity,
                   const std::vector<catalog::Split>& splits) {
  static std::mutex one_writer;
  const std::lock_guard lock(one_writer);
  Succession succession{splits.back().id};
  for (const catalog::Split& split : splits) {
    succession.former.push_back(split.former);
    succession.left.insert(succession.left.end(), split.left.begin(), split.left.end());
  }
  if (!succession.succeeds(identity.id())) return;
  replace_whole_file(dir / succession_file, to_text(succession));
  identity.catch_up(succession.cluster);
  log_line(fmt::format("this is now a new cluster, without {}", fmt::join(succession.left, ", ")));
}

bool repeats_split(const fs::path& dir, const Json& request) {
  if (request.at("type") != "forget") return false;
  const Succession succession = read_succession(dir);
  return succession.succeeds(request.at("cluster")) &&
         std::ranges::all_of(request.at("machines").get<Names>(),
                             [&](const std::string& name) { return succession.has_left(name); });
}

}  // namespace troth::keeper
