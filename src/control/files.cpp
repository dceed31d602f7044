#include "control/files.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <fmt/format.h>

#include "control/abandoned_drafts.hpp"
#include "control/unfinished_files.hpp"

namespace troth::keeper {

namespace {

// The mask can be read only by setting it, so that is done before any thread starts.
const mode_t usual_mode = []() noexcept {
  const mode_t mask = ::umask(0);
  ::umask(mask);
  return 0666 & ~mask;
}();

std::vector<fs::path> list_folder(const fs::path& folder, std::error_code& error) {
  std::vector<fs::path> entries;
  for (fs::directory_iterator entry(folder, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    entries.push_back(entry->path());
  }
  return entries;
}

}  // namespace

void throw_errno(const std::string& what) { throw std::system_error(errno, std::generic_category(), what); }

mode_t new_file_mode() { return usual_mode; }

Descriptor::Descriptor(const fs::path& path, int flags, mode_t mode)
    : number_(::open(path.c_str(), flags | O_CLOEXEC, mode)) {
  if (number_ < 0) throw_errno("cannot open " + path.string());
}

Descriptor::~Descriptor() {
  if (number_ >= 0) ::close(number_);
}

struct Checksum::State {
  XXH3_state_t hash{};
  std::uint64_t bytes = 0;
};

Checksum::Checksum() : state_(std::make_unique<State>()) { XXH3_128bits_reset(&state_->hash); }
Checksum::~Checksum() = default;

void Checksum::add(std::string_view bytes) {
  if (bytes.empty()) return;
  XXH3_128bits_update(&state_->hash, bytes.data(), bytes.size());
  state_->bytes += bytes.size();
}

std::uint64_t Checksum::bytes() const { return state_->bytes; }

Blob Checksum::blob() const {
  const XXH128_hash_t hash = XXH3_128bits_digest(&state_->hash);
  return {fmt::format("{:016x}{:016x}", hash.high64, hash.low64), state_->bytes};
}

Draft::Draft(const fs::path& folder) : path_(new_draft_in(folder)), file_(create_unfinished(path_)) {}

Draft::~Draft() { discard_unfinished(path_); }

void Draft::append_unhashed(std::string_view bytes) { write_all(file_.get(), bytes, path_.parent_path()); }

void Draft::append(std::string_view bytes) {
  append_unhashed(bytes);
  if (expects_sync_ && is_writeback_due(checksum_.bytes(), bytes.size())) start_writeback(file_.get());
  checksum_.add(bytes);
}

void Draft::publish(const fs::path& target) {
  ::fchmod(file_.get(), usual_mode);  // which a file system with no modes may refuse
  publish_private(target);
}

void Draft::publish_private(const fs::path& target) {
  close();  // Linux will not run a program that is open for writing
  fs::rename(path_, target);
}

void Draft::close() {
  if (file_.get() >= 0 && ::close(file_.release()) != 0)
    throw_errno("cannot write to " + path_.parent_path().string());
}

void read_chunks(const fs::path& path, const Sink& sink) { read_open_file({path, O_RDONLY}, path, sink); }

void read_open_file(const Descriptor& file, const fs::path& path, const Sink& sink) {
  constexpr std::size_t chunk_bytes = std::size_t{128} << 10;  // stays in the second-level cache
  const auto chunk = std::make_unique_for_overwrite<std::array<char, chunk_bytes>>();
  for (;;) {
    const ssize_t count = ::read(file.get(), chunk->data(), chunk_bytes);
    if (count == 0) return;
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) throw_errno("cannot read " + path.string());
    sink({chunk->data(), static_cast<std::size_t>(count)});
  }
}

void consume_chunks(const fs::path& path, const Sink& sink) {
  constexpr off_t step_bytes = off_t{8} << 20;
  const Descriptor file(path, O_WRONLY);
  off_t taken = 0;
  off_t freed = 0;
  read_chunks(path, [&](std::string_view bytes) {
    sink(bytes);
    taken += std::ssize(bytes);
    for (; freed + step_bytes <= taken; freed += step_bytes)
      ::fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, freed, step_bytes);
  });
  discard(path);
}

Blob identify(const fs::path& path) {
  Checksum checksum;
  read_chunks(path, [&](std::string_view bytes) { checksum.add(bytes); });
  return checksum.blob();
}

Survey survey(const fs::path& path) {
  constexpr std::uint64_t chunk_bytes = launch::InputChecksums::chunk_bytes;
  Checksum whole;
  launch::InputChecksums checksums;
  XXH3_state_t chunk{};
  read_chunks(path, [&](std::string_view bytes) {
    whole.add(bytes);
    while (!bytes.empty()) {
      if (checksums.bytes % chunk_bytes == 0) {
        XXH3_64bits_reset(&chunk);
        checksums.chunks.emplace_back();
      }
      const std::size_t count = std::min(bytes.size(), chunk_bytes - checksums.bytes % chunk_bytes);
      XXH3_64bits_update(&chunk, bytes.data(), count);
      checksums.chunks.back() = XXH3_64bits_digest(&chunk);
      checksums.bytes += count;
      bytes.remove_prefix(count);
    }
  });
  return {whole.blob(), std::move(checksums)};
}

std::optional<std::string> read_extents(const fs::path& path, std::span<const launch::Extent> extents) {
  const Descriptor file(path, O_RDONLY);
  std::size_t total = 0;
  for (const launch::Extent& extent : extents) total += extent.bytes;
  std::string bytes(total, '\0');
  for (char* next = bytes.data(); const launch::Extent& extent : extents) {
    for (std::size_t done = 0; done < extent.bytes;) {
      const ssize_t count = TEMP_FAILURE_RETRY(
          ::pread(file.get(), next + done, extent.bytes - done, static_cast<off_t>(extent.offset + done)));
      if (count < 0) throw_errno("cannot read " + path.string());
      if (count == 0) return std::nullopt;
      done += static_cast<std::size_t>(count);
    }
    if (launch::InputChecksums::of({next, extent.bytes}) != extent.checksum) return std::nullopt;
    next += extent.bytes;
  }
  return bytes;
}

void evict(const fs::path& path) {
  ::posix_fadvise(Descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC)).get(), 0, 0, POSIX_FADV_DONTNEED);
}

std::optional<std::string> read_text(const fs::path& path) {
  try {
    return read_whole_file(path);
  } catch (const std::system_error&) {
    return std::nullopt;
  }
}

bool means_absence(const std::error_code& error) {
  return error == std::errc::no_such_file_or_directory || error == std::errc::not_a_directory;
}

std::optional<std::string> read_if_present(const fs::path& path) {
  try {
    return read_whole_file(path);
  } catch (const std::system_error& error) {
    if (!means_absence(error.code())) throw;
    return std::nullopt;
  }
}

std::vector<fs::path> read_folder(const fs::path& folder) {
  std::error_code error;
  std::vector<fs::path> entries = list_folder(folder, error);
  if (error && !means_absence(error)) throw std::system_error(error, "cannot list " + folder.string());
  return entries;
}

void replace_file(const fs::path& path, std::string_view content) {
  Draft draft(path.parent_path());
  draft.append(content);
  draft.publish_private(path);
}

std::vector<fs::path> list_folder(const fs::path& folder) {
  std::error_code ignored;
  return list_folder(folder, ignored);
}

void discard(const fs::path& path) {
  // remove_all() gives up when an entry comes or goes beneath it.
  std::error_code error;
  for (int tries = 0; tries < 5; ++tries) {
    fs::remove_all(path, error);
    if (!error) return;
  }
}

const std::string& plain_name(const std::string& name) {
  if (name.empty() || name == "." || name == ".." ||
      name.find_first_of(std::string("/\0", 2)) != std::string::npos) {
    throw std::invalid_argument(fmt::format("'{}' is not a plain file name", name));
  }
  return name;
}

}  // namespace troth::keeper
