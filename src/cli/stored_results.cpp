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

// "" if its keeper's settings do not say.
std::string cluster_of(const fs::path& copy) {
  const fs::path file = copy.parent_path().parent_path().parent_path() / keeper::config_file;
  const Json settings = Json::parse(keeper::read_text(file).value_or(""), nullptr, false);
  return settings.is_object() ? settings.value("cluster", "") : "";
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
      return standing && !standing->results.contains(hash) && cluster_of(file) == standing->cluster;
    });
  }
  std::vector<fs::path> copies;
  for (const auto& [file, life] : found.results) copies.push_back(file);
  if (copies.empty())
    throw std::runtime_error(
        fmt::format("the cluster is not running, and {} has only the result of a job {} that was deleted",
                    dir.string(), job));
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
