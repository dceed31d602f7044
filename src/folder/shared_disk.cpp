#include "folder/shared_disk.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <fstream>
#include <sstream>

namespace troth::keeper {

namespace {

constexpr std::size_t remembered_pairs = 4096;
constexpr Timeout proof_timeout = std::chrono::seconds(3);

std::optional<dev_t> device_of(const fs::path& path) {
  struct stat state {};
  return ::stat(path.c_str(), &state) == 0 ? std::optional(state.st_dev) : std::nullopt;
}

bool sees_file_of(const Caller& caller, const Member& seeker, const Member& maker) {
  const std::unique_ptr<Connection> held = caller.connect(maker.address, proof_timeout);
  const Json proof = held->call("prove_folder");  // it lasts as long as the connection
  const fs::path file = fs::path(proof.value("dir", maker.dir)) / plain_name(proof.at("file"));
  return caller.call(seeker.address, "seek_proof", {{"file", file}}, proof_timeout).at("found");
}

// One direction may be all that there is: a container sees less than its host, and a full disk makes no file.
bool either_sees(const Caller& caller, const Member& one, const Member& other) {
  try {
    if (sees_file_of(caller, one, other)) return true;
  } catch (const Refusal&) {
    return sees_file_of(caller, other, one);
  }
  try {
    return sees_file_of(caller, other, one);
  } catch (const Refusal&) {
    return false;
  }
}

}  // namespace

void HostCensus::add(const Member& member) {
  if (!member.kernel.empty()) kernels_.insert(member.kernel);
  if (!member.launched_on.empty()) hosts_.insert(member.launched_on);
}

DiskPairs::Kinship DiskPairs::compare(const Caller& caller, const Member& one, const Member& other) {
  const std::pair<std::string, std::string> pair = std::minmax(one.boot, other.boot);
  if (const std::scoped_lock lock(mutex_); known_.contains(pair)) return known_.at(pair);
  const auto volume = [&](const Member& member) {
    return caller.call(member.address, "ping", {{"wants_volume", true}}, proof_timeout)
        .value("volume", member.boot);
  };
  const Kinship kinship = either_sees(caller, one, other) ? Kinship::proven
                          : volume(one) == volume(other)  ? Kinship::likely
                                                          : Kinship::none;
  const std::scoped_lock lock(mutex_);
  if (known_.size() >= remembered_pairs) known_.clear();
  return known_[pair] = kinship;
}

// Hosts may mount one file system at different paths, so every tail of the path is tried below each folder
// above `dir`. A file that shows on another device is on a disk that this host merely has mounted.
bool is_on_disk_of(const fs::path& dir, const fs::path& file) {
  const fs::path own = fs::canonical(dir);
  const std::optional<dev_t> device = device_of(own);
  const auto is_here = [&](const fs::path& path) {
    return device_of(path).has_value() && device_of(path.parent_path()) == device;
  };
  if (is_here(file)) return true;
  for (fs::path above = own; device_of(above) == device; above = above.parent_path()) {
    fs::path tail = file.filename();
    for (fs::path rest = file.parent_path();; rest = rest.parent_path()) {
      if (is_here(above / tail)) return true;
      if (!rest.has_relative_path()) break;
      tail = rest.filename() / tail;
    }
    if (!above.has_relative_path()) break;
  }
  return false;
}

std::string volume_of(const Member& self) {
  const dev_t number = device_of(self.dir).value_or(0);
  const std::string device = fmt::format("{}:{}", major(number), minor(number));
  std::ifstream mounts("/proc/self/mountinfo");
  for (std::string line, word; std::getline(mounts, line);) {
    std::istringstream(line) >> word >> word >> word;
    if (word != device) continue;
    std::string source;
    std::istringstream(line.substr(line.find(" - "))) >> word >> word >> source;
    if (source.starts_with("//")) return source.substr(2, source.find('/', 2) - 2);
    if (const std::size_t end = source.find(":/"); end != std::string::npos) return source.substr(0, end);
  }
  return self.kernel + " " + device;
}

std::string describe_sharing(const Member& one, const Member& other, DiskPairs::Kinship kinship) {
  return fmt::format(
      "{} and {} keep their folders on one {} ({}), so both copies of a result would be lost "
      "together. Give a new cluster a folder on each host's own disk, with --disk or the keeper's --dir. To "
      "rely on the shared one, repeat the command that started the keepers with --one-disk",
      one.name, other.name,
      kinship == DiskPairs::Kinship::proven ? "file system" : "file system or file server, as it seems",
      one.dir);
}

}  // namespace troth::keeper
