#include "cli/stored_results.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "catalog/etcd_process.hpp"
#include "cli/receipts.hpp"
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

// Versions whose results name no life left no trace of a deletion, except that the job's record went. False
// if none of these folders has that cluster's catalog. `copies` are of one result.
bool newest_catalog_lacks(const Found& found, const std::map<fs::path, std::string>& copies) {
  const auto progress = [](const catalog::Copy& each) {
    return std::tuple(each.layout.era, each.last_write, each.table.version);
  };
  std::optional<catalog::Copy> newest;
  for (const fs::path& folder : found.keepers) {
    const auto is_akin = [&](const auto& each) {
      return keeper_of(each.first) == folder || is_of_cluster(each.first, cluster_named_in(folder), folder);
    };
    try {
      if (std::ranges::none_of(copies, is_akin)) continue;
      std::optional<catalog::Copy> held = catalog::read_stopped_holder(folder / keeper::catalog_folder);
      if (held && (!newest || progress(*held) > progress(*newest))) newest = std::move(held);
    } catch (const std::exception&) {
      continue;  // it was no holder, or cannot tell
    }
  }
  if (!newest) return false;
  const fs::path& copy = copies.begin()->first;
  const catalog::Record& job =
      newest->table.records[keeper::board_key(keeper::job_prefix, copy.stem().string())];
  return job.value.find(hash_of_copy(copy)) == std::string::npos;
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

// What the folders have heard of the jobs of one id.
struct Fates {
  std::set<fs::path> deleted;     // copies
  std::set<fs::path> superseded;  // copies that the id alone no longer means
  std::set<fs::path> disowned;    // those of them that ID@LIFE does not mean either
  std::set<fs::path> set_aside;   // copies that are listed as ID@HASH, or once were
  std::string receipt;            // unless that life is deleted
  bool know_standing = false;     // which results of earlier versions the catalog still has
};

Fates fates_of(const Found& found, const keeper::JobName& name, std::string receipt) {
  Fates fates{.receipt = std::move(receipt)};
  std::map<fs::path, keeper::Deletions> notes;
  std::set<std::string> remade;
  for (const fs::path& folder : found.keepers) {
    notes[folder] = keeper::read_deletions(folder / keeper::deletions_file);
    remade.merge(notes[folder].remade_results);
  }
  std::set<std::pair<fs::path, std::string>> held;  // folders and hashes
  for (const auto& [file, life] : found.results) held.emplace(keeper_of(file), hash_of_copy(file));
  for (const auto& [folder, deleted] : notes) {
    const std::optional<keeper::StandingResults> standing = keeper::read_standing(folder);
    fates.know_standing = fates.know_standing || standing;
    if (deleted.lives.contains(fates.receipt)) fates.receipt.clear();
    for (const auto& [file, life] : found.results) {
      const std::string hash = hash_of_copy(file);
      const bool has_life = !life.empty() && !keeper::is_early(life);
      const bool is_unlisted = life.empty() && name.key.empty() && standing &&
                               !standing->results.contains(hash) &&
                               is_of_cluster(file, standing->cluster, folder);
      if (std::ranges::count(deleted.old_results, hash) > 0 || (has_life && deleted.lives.contains(life)) ||
          is_unlisted)
        fates.deleted.insert(file);
      if (has_life && deleted.superseded.contains(life)) fates.superseded.insert(file);
      // A job may have been done with it since, which only its holders are sure to have heard.
      if (!deleted.superseded_results.contains(hash) || (has_life && !held.contains({folder, hash})))
        continue;
      fates.set_aside.insert(file);
      if (!deleted.awaited_results.contains(hash)) fates.disowned.insert(file);
      if (fates.disowned.contains(file) || !remade.contains(hash)) fates.superseded.insert(file);
    }
  }
  return fates;
}

// A result that is set aside remains its job's, until that job has gone another way.
void disown_outlived(const Found& found, const PastTest& has_one_past, Fates& fates) {
  std::map<fs::path, bool> stands;  // by name
  for (const auto& [file, life] : found.results) {
    if (!fates.set_aside.contains(file) || fates.disowned.contains(file)) continue;
    if (!stands.contains(file.filename())) {
      const std::optional<fs::path> copy = sound_copy_of(found, file.filename());
      stands[file.filename()] = copy && has_one_past(*copy);
    }
    if (stands[file.filename()]) continue;
    fates.disowned.insert(file);
    fates.superseded.insert(file);
  }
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
                                                   const fs::path& out, const PastTest& has_one_past) {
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
  Fates fates = fates_of(found, name, read_receipt(dir, job));
  std::erase_if(copies, [&](const auto& each) { return fates.deleted.contains(each.first); });
  if (copies.empty())
    throw std::runtime_error(
        fmt::format("the cluster is not running, and {} has only the result of a job {} that was deleted",
                    dir.string(), job));
  std::set<fs::path> confirmed;
  for (const auto& [copy, life] : copies) {
    if (!keeper::is_provisional(keeper_of(copy), copy.filename())) confirmed.insert(copy.filename());
  }
  std::erase_if(copies, [&](const auto& each) { return !confirmed.contains(each.first.filename()); });
  if (copies.empty())
    throw std::runtime_error(fmt::format(
        "the cluster is not running, and job {} was not done when these folders last heard of it", job));
  const std::string names = list_names(copies, fates.set_aside);
  if (name.key != hash_of_copy(copies.begin()->first)) disown_outlived(found, has_one_past, fates);
  const auto may_be_deleted_unnoted = [&] {
    return name.key.empty() && copies.begin()->second.empty() && !fates.know_standing;
  };
  // A done job has two copies.
  if (may_be_deleted_unnoted() && copies.size() == 1 && found.keepers.size() > 1) {
    throw std::runtime_error(
        fmt::format("{} has only one copy of job {}'s result, which an earlier version may have deleted "
                    "while that machine "
                    "was away; start the cluster, or give {}",
                    dir.string(), job, names));
  }
  const auto is_another = [&](const auto& each) {
    const auto& [file, life] = each;
    if (life.empty() || fates.receipt.empty()) return fates.superseded.contains(file);
    return life != fates.receipt;
  };
  // Only a receipt says which of two jobs is meant.
  if (confirmed.size() > 1 && fates.receipt.empty()) {
    throw std::runtime_error(
        fmt::format("{} has results of two jobs named {}; give the folder of one, or one of {}", dir.string(),
                    job, names));
  }
  if (name.key.empty() && std::erase_if(copies, is_another) > 0 && !copies.empty())
    remark("troth: this is {}, the last that was submitted through this folder, among {}\n",
           list_names(copies, fates.set_aside), names);
  std::erase_if(copies, [&](const auto& each) {
    return fates.disowned.contains(each.first) && name.key != hash_of_copy(each.first);
  });
  if (copies.empty()) {
    throw std::runtime_error(
        fmt::format("the cluster is not running, and {} has no result of the last job named {}; another's is "
                    "set aside: {}",
                    dir.string(), job, names));
  }
  for (const auto& [copy, life] : copies) {
    if (copy.filename() != copies.begin()->first.filename())
      throw std::runtime_error(fmt::format("job {} has several results; give one of {}", job, names));
  }
  if (may_be_deleted_unnoted() && newest_catalog_lacks(found, copies)) {
    throw std::runtime_error(
        fmt::format("the catalog in {} does not list job {}'s result, which an earlier version may have "
                    "deleted; start the cluster, or give {}",
                    dir.string(), job, names));
  }
  const auto fill = [&](const std::vector<keeper::Filling>& fillings) {
    for (const keeper::Filling& filling : fillings) fill_from_folders(found, name.id, filling);
  };
  for (const auto& [copy, life] : copies) {
    if (is_sound(copy)) return keeper::unpack_result(copy, out, fill);
  }
  throw std::runtime_error(fmt::format("every copy of job {}'s result in {} is damaged", job, dir.string()));
}

}  // namespace troth::cli
