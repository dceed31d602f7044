#include "runtime/node/result_files.hpp"

#include <fmt/format.h>

#include "base/whole_file.hpp"
#include "launch/spared_inputs.hpp"

namespace troth::runtime {

namespace fs = std::filesystem;

namespace {

[[noreturn]] void throw_errno(const fs::path& path) {
  throw std::system_error(errno, std::generic_category(), path.string());
}

}  // namespace

std::shared_ptr<DirectInputs> inputs_of_command(const std::vector<std::string>& arguments) {
  auto inputs = std::make_shared<DirectInputs>();
  for (const char* path : {"/proc/self/exe", "/proc/self/fd/0"}) inputs->add(path);
  for (const std::string& argument : arguments) inputs->add(launch::file_named_by(argument));
  return inputs;
}

void ResultFiles::begin(const std::string& name, Bytes bytes) {
  File& file = files_.emplace_back(File{.name = name});
  XXH3_128bits_reset(&file.hash);
  write(file, O_CREAT | O_TRUNC, bytes);
}

void ResultFiles::append(std::size_t file, Bytes bytes) { write(files_.at(file), O_APPEND, bytes); }

void ResultFiles::write(File& file, int flags, Bytes bytes) {
  const std::lock_guard hold(mutex_);
  if (abandoned_) return;
  if (drafts_ && hidden_.empty()) {
    std::string name = folder_ / ".troth-draft-XXXXXX";
    if (mkdtemp(name.data()) == nullptr) throw_errno(folder_ / file.name);
    hidden_ = name;
  }
  if (!bytes.empty()) XXH3_128bits_update(&file.hash, bytes.data(), bytes.size());
  file.bytes += bytes.size();
  const fs::path path = (drafts_ ? hidden_ : folder_) / file.name;
  const int descriptor = open(path.c_str(), O_WRONLY | O_CLOEXEC | flags, 0666);
  if (descriptor < 0) throw_errno(path);
  write_all(descriptor, {reinterpret_cast<const char*>(bytes.data()), bytes.size()}, folder_ / file.name);
  if (close(descriptor) != 0) throw_errno(path);
}

nlohmann::json ResultFiles::blob_of(std::size_t file) const {
  const XXH128_hash_t hash = XXH3_128bits_digest(&files_.at(file).hash);
  return {{"hash", fmt::format("{:016x}{:016x}", hash.high64, hash.low64)}, {"bytes", files_[file].bytes}};
}

bool ResultFiles::holds(const OpenFile& opened, const File& file) const {
  XXH3_state_t hash{};
  XXH3_128bits_reset(&hash);
  std::vector<char> chunk(std::min<std::uint64_t>(file.bytes + 1, 128 << 10));
  while (const ssize_t count = TEMP_FAILURE_RETRY(read(opened.descriptor(), chunk.data(), chunk.size()))) {
    if (count < 0) throw_errno(folder_ / file.name);
    XXH3_128bits_update(&hash, chunk.data(), static_cast<std::size_t>(count));
  }
  return XXH128_isEqual(XXH3_128bits_digest(&hash), XXH3_128bits_digest(&file.hash)) != 0;
}

void ResultFiles::check(const File& file) const {
  const fs::path target = folder_ / file.name;
  if (fs::is_directory(fs::symlink_status(target)))
    throw std::system_error(EISDIR, std::generic_category(), target.string());
  const OpenFile draft(hidden_ / file.name, O_RDONLY);
  // A power cut must not leave an empty file where there was a whole one.
  if (fs::exists(target)) draft.sync();
  if (!holds(draft, file))
    throw std::system_error(EIO, std::generic_category(), target.string() + " changed after it was written");
}

std::vector<std::string> ResultFiles::publish(const DirectInputs& inputs) {
  std::vector<std::string> spared;
  {
    const std::lock_guard hold(mutex_);
    if (abandoned_) return {};
    std::set<fs::path> taken;
    for (const File& file : files_) {
      check(file);
      taken.insert(folder_ / file.name);
    }
    for (const File& file : files_) {
      const fs::path wanted = folder_ / file.name;
      const bool is_input = inputs.contains(wanted);
      if (is_input && fs::file_size(wanted) == file.bytes && holds({wanted, O_RDONLY}, file)) continue;
      const fs::path target = is_input ? launch::spare_name(wanted, taken) : wanted;
      fs::rename(hidden_ / file.name, target);
      if (is_input) spared.push_back(launch::spared_message(wanted, target));
    }
  }
  abandon();
  return spared;
}

void ResultFiles::abandon() noexcept {
  const std::lock_guard hold(mutex_);
  abandoned_ = true;
  std::error_code ignored;
  if (!hidden_.empty()) fs::remove_all(hidden_, ignored);
}

}  // namespace troth::runtime
