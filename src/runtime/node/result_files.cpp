#include "runtime/node/result_files.hpp"

#include <fmt/format.h>

#include "base/whole_file.hpp"

namespace troth::runtime {

namespace fs = std::filesystem;

namespace {

[[noreturn]] void throw_errno(const fs::path& path) {
  throw std::system_error(errno, std::generic_category(), path.string());
}

}  // namespace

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

void ResultFiles::check(const File& file) const {
  const fs::path target = folder_ / file.name;
  if (fs::is_directory(fs::symlink_status(target)))
    throw std::system_error(EISDIR, std::generic_category(), target.string());
  const OpenFile draft(hidden_ / file.name, O_RDONLY);
  // A power cut must not leave an empty file where there was a whole one.
  if (fs::exists(target)) draft.sync();
  XXH3_state_t hash{};
  XXH3_128bits_reset(&hash);
  std::vector<char> chunk(std::min<std::uint64_t>(file.bytes + 1, 128 << 10));
  while (const ssize_t count = TEMP_FAILURE_RETRY(read(draft.descriptor(), chunk.data(), chunk.size()))) {
    if (count < 0) throw_errno(target);
    XXH3_128bits_update(&hash, chunk.data(), static_cast<std::size_t>(count));
  }
  if (XXH128_isEqual(XXH3_128bits_digest(&hash), XXH3_128bits_digest(&file.hash)) == 0)
    throw std::system_error(EIO, std::generic_category(), target.string() + " changed after it was written");
}

void ResultFiles::publish() {
  {
    const std::lock_guard hold(mutex_);
    if (abandoned_) return;
    for (const File& file : files_) check(file);
    for (const File& file : files_) fs::rename(hidden_ / file.name, folder_ / file.name);
  }
  abandon();
}

void ResultFiles::abandon() noexcept {
  const std::lock_guard hold(mutex_);
  abandoned_ = true;
  std::error_code ignored;
  if (!hidden_.empty()) fs::remove_all(hidden_, ignored);
}

}  // namespace troth::runtime
