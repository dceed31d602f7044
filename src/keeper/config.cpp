#include "keeper/config.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <fstream>
#include <iterator>

namespace troth::keeper {

namespace {

constexpr const char* lock_file = "keeper.lock";

flock whole_file() { return {.l_type = F_WRLCK, .l_whence = SEEK_SET}; }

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

std::optional<int> running_keeper(const fs::path& dir) {
  const Descriptor file(::open((dir / lock_file).c_str(), O_RDONLY | O_CLOEXEC));
  flock lock = whole_file();
  if (::fcntl(file.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK || lock.l_pid <= 0)
    return std::nullopt;
  return lock.l_pid;
}

Shape shape_of(const Config& config, std::uint32_t cores, std::uint64_t memory_bytes) {
  Shape shape{.cores = cores, .nodes = config.nodes, .workers = config.workers};
  const std::uint32_t own_cores = cores / config.machines_on_host;
  if (shape.nodes == 0) shape.nodes = shape.workers == 0 ? 1 : std::max(1U, own_cores / shape.workers);
  if (shape.workers == 0) shape.workers = std::max(1U, own_cores / shape.nodes);
  shape.domains = config.tcp ? shape.nodes : 1;
  // The rest is for the kernel, the keeper, and the pages of checkpoints on their way to disk.
  const std::uint64_t own_memory = memory_bytes / 10 * 8 / config.machines_on_host;
  shape.domain_memory_bytes = (config.memory_bytes > 0 ? config.memory_bytes : own_memory) / shape.domains;
  shape.crowded = std::uint64_t{shape.nodes} * shape.workers * config.machines_on_host > cores;
  return shape;
}

std::uint32_t usable_cores() {
  cpu_set_t allowed;
  if (::sched_getaffinity(0, sizeof allowed, &allowed) != 0) throw_errno("cannot read the affinity mask");
  return static_cast<std::uint32_t>(CPU_COUNT(&allowed));
}

std::uint64_t usable_memory_bytes() {
  auto bytes = static_cast<std::uint64_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const bool unified = line.starts_with("0::");
    if (!unified && line.find(":memory:") == std::string::npos) continue;
    const fs::path root = unified ? "/sys/fs/cgroup" : "/sys/fs/cgroup/memory";
    for (fs::path group = line.substr(line.find('/'));; group = group.parent_path()) {
      std::ifstream file(root / group.relative_path() / (unified ? "memory.max" : "memory.limit_in_bytes"));
      if (std::uint64_t limit = 0; file >> limit) bytes = std::min(bytes, limit);
      if (!group.has_relative_path()) break;
    }
  }
  return bytes;
}

}  // namespace troth::keeper
