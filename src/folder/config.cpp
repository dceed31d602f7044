#include "folder/config.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <iterator>

#include "base/limits.hpp"
#include "catalog/checked_value.hpp"
#include "folder/own_folder.hpp"
#include "security/ownership.hpp"

namespace troth::keeper {

namespace {

constexpr const char* spare_config_file = "keeper.spare";  // the same, with a checksum

// What a keeper replaces or deletes in its folder.
constexpr std::array keepers_names{"work",    "checkpoints", "cache",    kept_folder, "logs",
                                   "catalog", address_file,  peers_file, stop_file,   "guide",
                                   "deleted", "standing",    "owners"};

flock whole_file() { return {.l_type = F_WRLCK, .l_whence = SEEK_SET}; }

std::optional<flock> lock_on(const fs::path& dir) {
  const Descriptor file(::open((dir / lock_file).c_str(), O_RDONLY | O_CLOEXEC));
  flock lock = whole_file();
  if (::fcntl(file.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return std::nullopt;
  return shares_anothers_lock(dir) ? std::nullopt : std::optional(lock);
}

void refuse_if_in_use(const fs::path& dir) {
  if (fs::exists(dir / lock_file) && fs::exists(dir / kept_folder)) return;  // a keeper has lost its settings
  for (const char* name : keepers_names) {
    if (!fs::exists(fs::symlink_status(dir / name))) continue;
    throw std::runtime_error(
        fmt::format("{} is not a keeper's, and a keeper would delete it; give the keeper a folder of its own",
                    (dir / name).string()));
  }
}

void require_known_format(const Json& content, const fs::path& file, int latest) {
  const Json format = content.value("format", Json());
  if (!format.is_number_integer() || format < 1 || format > latest)
    throw std::runtime_error(file.string() + " was written by another version of Troth");
}

std::optional<Json> load_spare_config(const fs::path& dir) {
  const std::optional<std::string> stored = read_text(dir / spare_config_file);
  if (!stored) return std::nullopt;
  security::require_own(dir / spare_config_file);
  const std::optional<std::string> text = catalog::strip_checksum(config_file, *stored, false);
  return text ? std::optional(Json::parse(*text)) : std::nullopt;
}

// Whatever the umask, none is left open to all.
void make_missing_folders(const fs::path& dir, mode_t mode) {
  if (fs::is_directory(dir)) return;
  make_missing_folders(dir.parent_path(), S_IRWXU | S_IRWXG | S_IROTH | S_IXOTH);
  if (::mkdir(dir.c_str(), mode) != 0 && errno != EEXIST) throw_errno("cannot make " + dir.string());
  sync_name(dir);
}

}  // namespace

std::optional<Json> load_versioned(const fs::path& file, int latest) {
  if (!fs::exists(file)) return std::nullopt;
  security::require_own(file);
  Json content = Json::parse(read_whole_file(file), nullptr, false);
  if (!content.is_object()) throw std::runtime_error(file.string() + " is damaged");
  require_known_format(content, file, latest);
  return content;
}

std::optional<Json> load_config(const fs::path& dir) {
  std::optional<Json> spare = load_spare_config(dir);
  Json saved = Json::parse(read_text(dir / config_file).value_or(""), nullptr, false);
  if (!spare) {
    if (!fs::exists(dir / config_file)) refuse_if_in_use(dir);
    return load_versioned(dir / config_file, config_format);
  }
  require_known_format(*spare, dir / spare_config_file, config_format);
  const auto is_like_spare = [&](const auto& entry) {
    return saved.contains(entry.key()) && saved[entry.key()].type() == entry.value().type();
  };
  const auto fields = spare->items();
  if (!saved.is_object() || !std::all_of(fields.begin(), fields.end(), is_like_spare)) return spare;
  security::require_own(dir / config_file);
  // The user may edit the rest, but who this machine is never changes.
  const std::string cluster = spare->at("cluster");
  if (cluster.empty() || cluster == not_yet_joined || saved["cluster"].get<std::string>().empty())
    return saved;
  for (const char* field : {"format", "name", "cluster", "founding_machines"})
    saved[field] = spare->at(field);
  for (const char* field : {"home", "copy"}) {
    if (spare->contains(field)) saved[field] = spare->at(field);
  }
  return saved;
}

void save_config(const fs::path& dir, const Config& config) {
  const auto save = [&](const char* name, const std::string& text) {
    if (read_text(dir / name) != text) replace_whole_file(dir / name, text);
  };
  Json fields = config;
  fields["format"] = config_format;
  const std::string text = fields.dump(2) + "\n";
  save(spare_config_file, catalog::add_checksum(config_file, text));
  save(config_file, text);
}

Names read_addresses(const fs::path& file) {
  std::ifstream stream(file);
  return {std::istream_iterator<std::string>(stream), {}};
}

void make_private_folder(const fs::path& dir) {
  make_missing_folders(fs::absolute(dir.has_filename() ? dir : dir.parent_path()), S_IRWXU);
  security::require_guarded(dir);
}

Descriptor lock_folder(const fs::path& dir) {
  Descriptor file(dir / lock_file, O_RDWR | O_CREAT);
  flock lock = whole_file();
  if (::fcntl(file.get(), F_SETLK, &lock) != 0) {
    throw std::runtime_error(fmt::format("a keeper is already running in {}", dir.string()));
  }
  return file;
}

bool is_locked_elsewhere(const fs::path& dir) {
  const std::optional<flock> lock = lock_on(dir);
  return lock && lock->l_pid <= 0;
}

std::optional<int> running_keeper(const fs::path& dir) {
  const std::optional<flock> lock = lock_on(dir);
  return lock && lock->l_pid > 0 ? std::optional(lock->l_pid) : std::nullopt;
}

Shape shape_of(const Config& config, std::uint32_t cores, std::uint64_t memory_bytes) {
  Shape shape{.cores = cores, .nodes = config.nodes, .workers = config.workers};
  const std::uint32_t own_cores = cores / config.machines_on_host;
  if (shape.nodes == 0) shape.nodes = shape.workers == 0 ? 1 : std::max(1U, own_cores / shape.workers);
  if (shape.workers == 0) shape.workers = std::max(1U, own_cores / shape.nodes);
  shape.domains = config.tcp ? shape.nodes : 1;
  const std::uint64_t own_memory = default_budget(memory_bytes) / config.machines_on_host;
  shape.domain_memory_bytes = (config.memory_bytes > 0 ? config.memory_bytes : own_memory) / shape.domains;
  shape.domain_share_bytes = memory_bytes / 16 * 15 / config.machines_on_host / shape.domains;
  shape.crowded = std::uint64_t{shape.nodes} * shape.workers * config.machines_on_host > cores;
  return shape;
}

}  // namespace troth::keeper
