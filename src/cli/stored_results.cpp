#include "cli/stored_results.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "cli/receipts.hpp"
#include "cli/stored_files.hpp"
#include "control/records.hpp"
#include "folder/blob_store.hpp"
#include "folder/config.hpp"
#include "folder/set_aside.hpp"

namespace troth::cli {

namespace {

// As in DISK/troth-run-XXXXXX/machines/NAME/kept/nodeN/JOB.HASH. A user may name a whole home folder.
constexpr int deepest_copy = 7;

struct Found {
  std::map<fs::path, std::string> results;  // with their lives
  std::vector<fs::path> keepers;
  std::vector<fs::path> unread;  // among `results`, since they may be
};

// A user may have moved one of a cluster's folders to another disk. Other links may lead anywhere.
bool should_enter(const fs::path& entry) {
  const fs::path above = entry.parent_path().filename();
  const bool is_clusters = entry.filename() == keeper::kept_folder || above == keeper::kept_folder ||
                           above == "machines" || above == hosts_folder;
  std::error_code ignored;
  return fs::is_directory(is_clusters ? fs::status(entry, ignored) : fs::symlink_status(entry, ignored));
}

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
        found.results[entry] = "";
        found.unread.push_back(entry);
      }
    } else if (depth > 1 && should_enter(entry)) {
      collect(entry, depth - 1, found);
    }
  }
}

fs::path keeper_of(const fs::path& copy) { return copy.parent_path().parent_path().parent_path(); }

std::string hash_of_copy(const fs::path& copy) { return copy.extension().string().erase(0, 1); }

std::string cluster_named_in(const fs::path& folder) {
  const Json settings =
      Json::parse(keeper::read_text(folder / keeper::config_file).value_or(""), nullptr, false);
  return settings.is_object() ? settings.value("cluster", "") : "";
}

// Whether the copy was kept by `cluster`, of which `member` is a keeper's folder.
bool is_of_cluster(const fs::path& copy, const std::string& cluster, const fs::path& member) {
  const fs::path folder = keeper_of(copy);
  if (const std::string named = cluster_named_in(folder); !named.empty()) return named == cluster;
  // Folders from 0.2.0 and before name none, but `troth up` made a cluster's side by side.
  const fs::path row = folder.parent_path();
  return row == member.parent_path() && (row.filename() == "machines" || row.filename() == "hosts");
}

std::optional<fs::path> sound_copy_of(const Found& found, const fs::path& name) {
  for (const fs::path& folder : found.keepers) {
    for (const fs::path& node : keeper::list_folder(folder / keeper::kept_folder)) {
      if (fs::exists(node / name) && is_sound(node / name)) return node / name;
    }
  }
  return std::nullopt;
}

void fill_from_folders(const Found& found, const std::string& job, const keeper::Filling& filling) {
  if (const auto copy = sound_copy_of(found, keeper::kept_name(job, filling.segment)))
    return keeper::read_chunks(*copy, filling.sink());
  throw std::runtime_error(
      fmt::format("job {}'s result lies in segments on several machines, and these folders have no sound "
                  "copy of {}; start "
                  "the cluster, or give a folder that has every keeper's",
                  job, keeper::kept_name(job, filling.segment)));
}

// What `troth result` would take for each.
std::string list_names(const std::map<fs::path, std::string>& results, const std::set<fs::path>& set_aside) {
  std::map<std::string, std::set<std::string>> hashes;  // by life
  for (const auto& [file, life] : results) hashes[life].insert(hash_of_copy(file));
  std::set<std::string> names;
  for (const auto& [file, life] : results)
    names.insert(keeper::name_result(
        file.stem(), hashes[life].size() > 1 || set_aside.contains(file) ? "" : life, hash_of_copy(file)));
  return fmt::format("{}", fmt::join(names, ", "));
}

// What the folders have heard of the jobs of one id. A folder that was away, or that a restore passed by, has
// old news. So none of this is sure enough to keep a copy from its own hash.
struct Fates {
  std::set<fs::path> deleted;     // copies
  std::set<fs::path> superseded;  // copies that the id alone no longer means
  std::set<fs::path> set_aside;   // those of them that are listed as ID@HASH, or once were
  std::set<fs::path> outlived;    // those of them whose jobs have ended in another way
  std::set<fs::path> standing;    // copies that name no life, and that their catalog had after its upgrade
  std::string receipt;            // unless that life is deleted
};

Fates fates_of(const Found& found, std::string receipt) {
  Fates fates{.receipt = std::move(receipt)};
  std::set<std::pair<fs::path, std::string>> held;  // folders and hashes
  for (const auto& [file, life] : found.results) held.emplace(keeper_of(file), hash_of_copy(file));
  for (const fs::path& folder : found.keepers) {
    const keeper::Deletions deleted = keeper::read_deletions(folder / keeper::deletions_file);
    const std::optional<keeper::StandingResults> standing = keeper::read_standing(folder);
    if (deleted.lives.contains(fates.receipt)) fates.receipt.clear();
    for (const auto& [file, life] : found.results) {
      const std::string hash = hash_of_copy(file);
      const bool has_life = !life.empty() && !keeper::is_early(life);
      if (life.empty() && standing && is_of_cluster(file, standing->cluster, folder))
        (standing->results.contains(hash) ? fates.standing : fates.deleted).insert(file);
      if (std::ranges::count(deleted.old_results, hash) > 0 || (has_life && deleted.lives.contains(life)))
        fates.deleted.insert(file);
      if (has_life && deleted.superseded.contains(life)) fates.superseded.insert(file);
      // A job may have been done with it since, which only its holders are sure to have heard.
      if (!deleted.superseded_results.contains(hash) || (has_life && !held.contains({folder, hash})))
        continue;
      fates.set_aside.insert(file);
      if (!deleted.awaited_results.contains(hash)) fates.outlived.insert(file);
      fates.superseded.insert(file);
    }
  }
  return fates;
}

// Leaves in `found` the copies of the one result that `job`, an id or ID@LIFE, is known to mean.
void choose_result(Found& found, const fs::path& dir, const std::string& job) {
  std::map<fs::path, std::string>& copies = found.results;
  const bool is_plain = keeper::JobName(job).key.empty();
  const Fates fates = fates_of(found, read_receipt(dir, job));
  // If none would be left, the user may still want one of them.
  const auto pass_over = [&](const auto& is_unfit, const std::string& why) {
    std::set<std::string> names;
    for (const auto& [file, life] : copies)
      names.insert(keeper::name_result(file.stem(), "", hash_of_copy(file)));
    std::erase_if(copies, [&](const auto& each) { return is_unfit(each.first); });
    if (!copies.empty()) return;
    throw std::runtime_error(fmt::format("the cluster is not running, and {}; start the cluster, or give {}",
                                         why, fmt::join(names, " or ")));
  };
  pass_over([&](const fs::path& copy) { return std::ranges::count(found.unread, copy) > 0; },
            fmt::format("no copy of job {}'s result in {} could be read", job, dir.string()));
  pass_over([&](const fs::path& copy) { return fates.deleted.contains(copy); },
            fmt::format("a folder in {} has a note that job {} was deleted, which may be out of date",
                        dir.string(), job));
  std::set<fs::path> confirmed;
  for (const auto& [copy, life] : copies) {
    if (!keeper::is_provisional(keeper_of(copy), copy.filename())) confirmed.insert(copy.filename());
  }
  pass_over([&](const fs::path& copy) { return !confirmed.contains(copy.filename()); },
            fmt::format("job {} was not done when these folders last heard of it", job));
  const std::string names = list_names(copies, fates.set_aside);
  // Only a receipt says which of two jobs is meant.
  if (confirmed.size() > 1 && fates.receipt.empty()) {
    throw std::runtime_error(
        fmt::format("{} has results of two jobs named {}; give the folder of one, or one of {}", dir.string(),
                    job, names));
  }
  const auto is_another = [&](const auto& each) {
    const auto& [file, life] = each;
    if (life.empty() || fates.receipt.empty()) return fates.superseded.contains(file);
    return life != fates.receipt;
  };
  if (is_plain && std::erase_if(copies, is_another) > 0 && !copies.empty())
    remark("troth: this is {}, the last that was submitted through this folder, among {}\n",
           list_names(copies, fates.set_aside), names);
  // A result that is set aside remains its job's, until that job has gone another way.
  std::erase_if(copies, [&](const auto& each) {
    if (!fates.set_aside.contains(each.first)) return false;
    const std::optional<fs::path> sound = sound_copy_of(found, each.first.filename());
    return fates.outlived.contains(each.first) || !sound || !has_one_past(dir, *sound);
  });
  if (copies.empty()) {
    throw std::runtime_error(fmt::format(
        "the cluster is not running, and {} knows no result of the last job named {}; one that is "
        "or was set aside: {}",
        dir.string(), job, names));
  }
  for (const auto& [copy, life] : copies) {
    if (copy.filename() != copies.begin()->first.filename())
      throw std::runtime_error(fmt::format("job {} has several results; give one of {}", job, names));
  }
  // Versions whose results name no life left no trace of a deletion.
  const auto may_be_deleted = [&](const fs::path& copy) {
    return copies.at(copy).empty() && !fates.standing.contains(copy);
  };
  pass_over(may_be_deleted,
            fmt::format("an earlier version wrote job {}'s result, and may have deleted that job", job));
}

}  // namespace

bool is_sound(const fs::path& copy) {
  try {
    return copy.extension() == "." + keeper::identify(copy).hash;
  } catch (const std::system_error& error) {
    remark("troth: {}\n", error.what());
    return false;
  }
}

std::vector<fs::path> stored_results(const fs::path& dir) {
  Found found;
  collect(dir, deepest_copy, found);
  std::vector<fs::path> files;
  for (const auto& [file, life] : found.results) files.push_back(file);
  return files;
}

std::vector<fs::path> stored_keepers(const fs::path& dir) {
  Found found;
  collect(dir, deepest_copy, found);
  return found.keepers;
}

std::optional<fs::path> folder_with_result(const fs::path& dir, const std::string& job) {
  for (const fs::path& copy : stored_results(dir)) {
    if (copy.stem() == keeper::JobName(job).id) return keeper_of(copy) / keeper::kept_folder;
  }
  return std::nullopt;
}

std::optional<keeper::Unpacked> read_stored_result(const fs::path& dir, const std::string& job,
                                                   const fs::path& out) {
  Found found;
  collect(dir, deepest_copy, found);
  const keeper::JobName name(job);
  std::map<fs::path, std::string>& copies = found.results;
  std::erase_if(copies, [&](const auto& each) {
    const auto& [file, life] = each;
    return file.stem() != name.id ||
           (!name.key.empty() && name.key != life && name.key != hash_of_copy(file));
  });
  for (const fs::path& file : found.unread) {
    const auto twin = copies.contains(file) ? sound_copy_of(found, file.filename()) : std::nullopt;
    if (twin && !keeper::life_of_result(*twin)) copies.erase(file);
  }
  if (copies.empty()) return std::nullopt;
  if (name.key.empty() || name.key != hash_of_copy(copies.begin()->first)) choose_result(found, dir, job);
  const auto fill = [&](const std::vector<keeper::Filling>& fillings) {
    for (const keeper::Filling& filling : fillings) fill_from_folders(found, name.id, filling);
  };
  for (const auto& [copy, life] : copies) {
    if (is_sound(copy)) return keeper::unpack_result(copy, out, fill);
  }
  throw std::runtime_error(fmt::format("every copy of job {}'s result in {} is damaged", job, dir.string()));
}

}  // namespace troth::cli
