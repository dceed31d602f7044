#include "control/files.hpp"

#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <fmt/format.h>

#include "security/credentials.hpp"

namespace troth::keeper {

void throw_errno(const std::string& what) { throw std::system_error(errno, std::generic_category(), what); }

Descriptor::Descriptor(const fs::path& path, int flags)
    : number_(::open(path.c_str(), flags | O_CLOEXEC, 0666)) {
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

Blob Checksum::blob() const {
  const XXH128_hash_t hash = XXH3_128bits_digest(&state_->hash);
  return {fmt::format("{:016x}{:016x}", hash.high64, hash.low64), state_->bytes};
}

Draft::Draft(const fs::path& folder)
    : path_(folder / (".draft-" + security::random_hex(8))), file_(path_, O_WRONLY | O_CREAT | O_EXCL) {}

Draft::~Draft() { discard(path_); }

void Draft::append(std::string_view bytes) {
  write_all(file_.get(), bytes, path_.parent_path());
  checksum_.add(bytes);
}

void Draft::publish(const fs::path& target) {
  // Linux will not run a program that is open for writing.
  if (::close(file_.release()) != 0) throw_errno("cannot write " + target.string());
  fs::rename(path_, target);
}

void read_chunks(const fs::path& path, const Sink& sink) {
  constexpr std::size_t chunk_bytes = std::size_t{128} << 10;  // stays in the second-level cache
  const Descriptor file(path, O_RDONLY);
  const auto chunk = std::make_unique_for_overwrite<std::array<char, chunk_bytes>>();
  for (;;) {
    const ssize_t count = ::read(file.get(), chunk->data(), chunk_bytes);
    if (count == 0) return;
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) throw_errno("cannot read " + path.string());
    sink({chunk->data(), static_cast<std::size_t>(count)});
  }
}

Blob identify(const fs::path& path) {
  Checksum checksum;
  read_chunks(path, [&](std::string_view bytes) { checksum.add(bytes); });
  return checksum.blob();
}

std::optional<std::string> read_text(const fs::path& path) {
  try {
    return read_whole_file(path);
  } catch (const std::system_error&) {
    return std::nullopt;
  }
}

void replace_file(const fs::path& path, std::string_view content) {
  Draft draft(path.parent_path());
  draft.append(content);
  draft.publish(path);
}

std::vector<fs::path> list_folder(const fs::path& folder) {
  std::vector<fs::path> entries;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    entries.push_back(entry->path());
  }
  return entries;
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
