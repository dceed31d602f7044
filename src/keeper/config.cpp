#include "keeper/config.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <fstream>
#include <iterator>

#include "base/limits.hpp"

namespace troth::keeper {

namespace {

constexpr const char* lock_file = "keeper.lock";

flock whole_file() { return {.l_type = F_WRLCK, .l_whence = SEEK_SET}; }

std::optional<flock> lock_on(const fs::path& dir) {
  const Descriptor file(::open((dir / lock_file).c_str(), O_RDONLY | O_CLOEXEC));
  flock lock = whole_file();
  if (::fcntl(file.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return std::nullopt;
  return lock;
}

}  // namespace

std::optional<Json> load_versioned(const fs::path& file) {
  const std::optional<std::string> text = read_text(file);
  if (!text) return std::nullopt;
  Json content = Json::parse(*text, nullptr, false);
  if (!content.is_object()) throw std::runtime_error(file.string() + " is damaged");
  if (content["format"] != format_version) {
    throw std::runtime_error(file.string() + " was written by another version of Troth");
  }
  return content;
}

void save_config(const fs::path& dir, const Config& config) {
  const std::string text = Json(config).dump(2) + "\n";
  if (read_text(dir / config_file) != text) replace_whole_file(dir / config_file, text);
}

Names read_addresses(const fs::path& file) {
  std::ifstream stream(file);
  return {std::istream_iterator<std::string>(stream), {}};
}

void make_private_folder(const fs::path& dir) {
  if (fs::is_directory(dir)) return;
  make_durable_folder(dir);
  fs::permissions(dir, fs::perms::owner_all);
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
  shape.crowded = std::uint64_t{shape.nodes} * shape.workers * config.machines_on_host > cores;
  return shape;
}

}  // namespace troth::keeper
