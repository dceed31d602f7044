#include "cli/stored_results.hpp"

#include <fmt/format.h>

#include "keeper/config.hpp"
#include "keeper/leftovers.hpp"

namespace troth::cli {

namespace {

// As in DISK/troth-run-XXXXXX/machines/NAME/kept/nodeN/JOB.HASH. A user may name a whole home folder.
constexpr int deepest_copy = 7;

struct Found {
  std::map<fs::path, std::string> results;  // with their lives
  std::vector<fs::path> keepers;
};

void collect(const fs::path& folder, int depth, Found& found) {
  const bool holds_copies = folder.parent_path().filename() == keeper::kept_folder;
  if (folder.filename() == keeper::kept_folder) found.keepers.push_back(folder.parent_path());
  std::error_code ignored;
  for (fs::directory_iterator each(folder, ignored); each != fs::directory_iterator();
       each.increment(ignored)) {
    const fs::path& entry = each->path();
    if (holds_copies) {
      try {
        if (const auto life = keeper::life_of_result(entry)) found.results[entry] = *life;
      } catch (const std::system_error&) {
        found.results[entry] = "";  // for all that is known, it is one
      }
    } else if (depth > 1 && fs::is_directory(fs::symlink_status(entry, ignored))) {
      collect(entry, depth - 1, found);
    }
  }
}

fs::path keeper_of(const fs::path& copy) { return copy.parent_path().parent_path().parent_path(); }

// Whether the copy was kept by `cluster`, of which `member` is a keeper's folder.
bool is_of_cluster(const fs::path& copy, const std::string& cluster, const fs::path& member) {
  const fs::path folder = keeper_of(copy);
  const Json settings =
      Json::parse(keeper::read_text(folder / keeper::config_file).value_or(""), nullptr, false);
  if (settings.is_object() && !settings.value("cluster", "").empty()) return settings["cluster"] == cluster;
  // Folders from 0.2.0 and before name none, but `troth up` made a cluster's side by side.
  const fs::path row = folder.parent_path();
  return row == member.parent_path() && (row.filename() == "machines" || row.filename() == "hosts");
}

bool is_sound(const fs::path& copy) {
  try {
    return copy.extension() == "." + keeper::identify(copy).hash;
  } catch (const std::system_error& error) {
    remark("troth: {}\n", error.what());
    return false;
  }
}

}  // namespace

std::vector<fs::path> stored_results(const fs::path& dir) {
  Found found;
  collect(dir, deepest_copy, found);
  std::vector<fs::path> files;
  for (const auto& [file, life] : found.results) files.push_back(file);
  return files;
}

std::optional<fs::path> folder_with_result(const fs::path& dir, const std::string& job) {
  for (const fs::path& copy : stored_results(dir)) {
    if (copy.stem() == job) return keeper_of(copy) / keeper::kept_folder;
  }
  return std::nullopt;
}

std::optional<keeper::Unpacked> read_stored_result(const fs::path& dir, const std::string& job,
                                                   const fs::path& out) {
  Found found;
  collect(dir, deepest_copy, found);
  std::erase_if(found.results, [&](const auto& each) { return each.first.stem() != job; });
  if (found.results.empty()) return std::nullopt;
  for (const fs::path& folder : found.keepers) {
    const keeper::Deletions deleted = keeper::read_deletions(folder / keeper::deletions_file);
    const std::optional<keeper::StandingResults> standing = keeper::read_standing(folder);
    std::erase_if(found.results, [&](const auto& each) {
      const auto& [file, life] = each;
      const std::string hash = file.extension().string().erase(0, 1);
      if (std::ranges::count(deleted.old_results, hash) > 0) return true;
      if (!life.empty()) return !keeper::is_early(life) && deleted.lives.contains(life);
      return standing && !standing->results.contains(hash) && is_of_cluster(file, standing->cluster, folder);
    });
  }
  std::vector<fs::path> copies;
  for (const auto& [file, life] : found.results) copies.push_back(file);
  if (copies.empty())
    throw std::runtime_error(
        fmt::format("the cluster is not running, and {} has only the result of a job {} that was deleted",
                    dir.string(), job));
  std::set<fs::path> confirmed;
  for (const fs::path& copy : copies) {
    if (!keeper::is_provisional(keeper_of(copy), copy.filename())) confirmed.insert(copy.filename());
  }
  std::erase_if(copies, [&](const fs::path& copy) { return !confirmed.contains(copy.filename()); });
  if (copies.empty())
    throw std::runtime_error(fmt::format(
        "the cluster is not running, and job {} was not done when these folders last heard of it", job));
  for (const fs::path& copy : copies) {
    if (copy.filename() == copies.front().filename()) continue;
    throw std::runtime_error(fmt::format("{} and {} are results of two jobs named {}; give the folder of one",
                                         copies.front().string(), copy.string(), job));
  }
  for (const fs::path& copy : copies) {
    if (is_sound(copy)) return keeper::unpack_result(copy, out);
  }
  throw std::runtime_error(fmt::format("every copy of job {}'s result in {} is damaged", job, dir.string()));
}

}  // namespace troth::cli
