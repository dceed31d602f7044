#include "cli/launch/copied_folder.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "folder/identity.hpp"
#include "security/ancestry.hpp"

namespace troth::cli {

using security::Credentials;

namespace {

std::string copy_name_of(const Credentials& credentials) {
  return keeper::identify(credentials.authority_file()).hash.substr(0, 16);
}

// Credentials::exist_in() puts the set that is here in the place of a missing one.
fs::path clear_next_keys(const fs::path& dir) {
  const fs::path secrets = dir / keeper::credentials_folder;
  (void)Credentials::exist_in(secrets);
  fs::path next = secrets.string() + ".next";
  keeper::discard(next);
  return next;
}

// The old set is moved and not overwritten, since it may be a link to the original's.
void take_next_keys(const fs::path& dir) {
  const fs::path secrets = dir / keeper::credentials_folder;
  const fs::path old = secrets.string() + ".old";
  keeper::discard(old);
  if (fs::exists(fs::symlink_status(secrets))) fs::rename(secrets, old);
  (void)Credentials::load(secrets);
}

// All of these lead to the original.
void drop_addresses(const fs::path& dir) {
  for (const char* name : {keeper::address_file, keeper::peers_file, "guide", "rekey"})
    keeper::discard(dir / name);
}

void draw_new_keys(const fs::path& dir, std::uint64_t after) {
  const Credentials original = Credentials::load(dir / keeper::credentials_folder);
  security::create_for_copy(original, clear_next_keys(dir), after);
  drop_addresses(dir);
  take_next_keys(dir);
}

// A copy of such a link leads to the original's files. "" if there is none.
std::string linked_part_of(const fs::path& folder) {
  std::vector<fs::path> parts = keeper::list_folder(folder / keeper::kept_folder);
  for (const char* name : {keeper::kept_folder, "catalog", "checkpoints", "logs"})
    parts.push_back(folder / name);
  const auto link = std::ranges::find_if(parts, [](const fs::path& part) { return fs::is_symlink(part); });
  return link == parts.end() ? "" : link->string();
}

void require_nothing_shared(const FolderFacts& folder) {
  if (!folder.linked_part.empty()) {
    throw std::runtime_error(
        fmt::format("{} is a link, so the copy could change its original's files; put a copy of that folder "
                    "in its place, as cp -aL does",
                    folder.linked_part));
  }
  if (!folder.uses_site_etcd) return;
  throw std::runtime_error(
      fmt::format("the catalog of {} is in the site's etcd, so a copy of the folder cannot become another "
                  "cluster; `troth result` reads its results as it is",
                  folder.path));
}

[[noreturn]] void refuse_as_no_copy(const std::string& path) {
  throw std::runtime_error(
      fmt::format("{} is not a new copy, so leave out --copy. If its disk is an image of another, copy the "
                  "folder with cp -a, and start that",
                  path));
}

// `copy` is "" for a restore. The settings are saved last, so the question stays open after a crash.
void make_at_home(const fs::path& folder, const std::string& copy) {
  keeper::Config config = keeper::load_config(folder).value_or(Json::object());
  // After `cp -al` it is the original's lock too.
  if (keeper::shares_anothers_lock(folder)) keeper::discard(folder / keeper::lock_file);
  config.home = keeper::home_of(folder);
  if (!copy.empty()) {
    drop_addresses(folder);
    // Clusters that shared credentials stay apart if their copies do too.
    if (config.cluster != keeper::not_yet_joined)
      config.cluster = copy + "." + config.cluster.substr(config.cluster.find('.') + 1);
    config.copy = copy;
    config.join.clear();
    config.last_port = 0;
    config.last_address = config.last_dir = "";
  }
  keeper::save_config(folder, config);
}

void make_copy_with(const fs::path& folder, const std::string& packed) {
  const std::string copy = copy_name_of(Credentials::unpack(packed, clear_next_keys(folder)));
  take_next_keys(folder);
  make_at_home(folder, copy);
}

}  // namespace

FolderFacts facts_of(const fs::path& folder) {
  FolderFacts facts;
  try {
    const std::optional<Json> saved = keeper::load_config(folder);
    if (!saved) return facts;
    const keeper::Config config = *saved;
    facts = {folder, keeper::is_copied(folder, config), false, config.copy, !config.etcd_endpoints.empty()};
    facts.linked_part = linked_part_of(folder);
    facts.is_own =
        !facts.must_be_told && (config.home.inode != 0 || keeper::running_keeper(folder) ||
                                keeper::seems_own_folder(folder, config.last_address, config.last_dir));
    facts.generation = Credentials::load(folder / keeper::credentials_folder).generation();
    facts.has_credentials = true;
  } catch (const std::exception&) {
    return facts;  // starting its keeper mends that, or reports it
  }
  return facts;
}

void settle_cluster_origin(const fs::path& dir, Origin origin, const std::vector<FolderFacts>& folders) {
  for (const FolderFacts& folder : folders) {
    if (origin == Origin::untold && folder.must_be_told) keeper::refuse_copied(folder.path);
  }
  if (origin != Origin::copy) return;
  const auto is_new = [](const FolderFacts& folder) { return !folder.path.empty() && !folder.is_own; };
  if (std::ranges::none_of(folders, is_new)) refuse_as_no_copy(dir);
  const std::string present = copy_name_of(Credentials::load(dir / keeper::credentials_folder));
  for (const FolderFacts& folder : folders) {
    require_nothing_shared(folder);
    if (folder.is_own && folder.copy != present) refuse_as_no_copy(folder.path);
  }
  if (std::ranges::none_of(folders, &FolderFacts::is_own))
    draw_new_keys(dir, std::ranges::max(folders, {}, &FolderFacts::generation).generation);
}

void declare_origin(const fs::path& folder, Origin origin, const std::string& packed) {
  if (origin == Origin::untold) return;
  const FolderFacts facts = facts_of(folder);
  if (facts.path.empty() || facts.is_own) return;
  if (origin == Origin::copy) return make_copy_with(folder, packed);
  // Asked first, so that a folder which cannot be a restore may still be called a copy.
  const keeper::Config config = keeper::load_config(folder).value_or(Json::object());
  const fs::path secrets = folder / keeper::credentials_folder;
  if (facts.has_credentials) {
    const keeper::Tls tls(Credentials::load(secrets));
    tls.set_cluster(config.cluster);
    keeper::refuse_clone(tls, folder, config);
  }
  make_at_home(folder, "");
}

void settle_keeper_origin(const fs::path& folder, Origin origin, const fs::path& credentials) {
  const FolderFacts facts = facts_of(folder);
  const fs::path secrets = folder / keeper::credentials_folder;
  if (origin != Origin::copy || credentials.empty()) {
    settle_cluster_origin(folder, origin, {facts});
    if (origin != Origin::copy) return declare_origin(folder, origin, "");
    make_at_home(folder, copy_name_of(Credentials::load(secrets)));
    return remark(
        "troth: start each other folder of this copy with --copy, and with --credentials naming a copy of "
        "{}\n",
        secrets.string());
  }
  const Credentials given = Credentials::load(credentials);
  if (facts.path.empty() || (facts.is_own && facts.copy == copy_name_of(given))) return;
  // One that has drawn keys of its own by mistake may still take the others'.
  if (facts.is_own && facts.copy.empty()) refuse_as_no_copy(facts.path);
  require_nothing_shared(facts);
  const Credentials own = Credentials::load(secrets);
  if (given.cluster_id() != own.cluster_id() || copy_name_of(given) == copy_name_of(own) ||
      given.generation() < facts.generation + (facts.is_own ? 0 : 1)) {
    throw std::runtime_error(
        fmt::format("{} are not the credentials of a copy of this cluster. Start the copy's first keeper "
                    "without --credentials, and give the others those that it makes",
                    credentials.string()));
  }
  make_copy_with(folder, given.pack());
}

}  // namespace troth::cli
