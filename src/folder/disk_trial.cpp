#include "folder/disk_trial.hpp"

#include <fmt/format.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <random>
#include <sstream>

#include "control/loop.hpp"

namespace troth::keeper {

namespace {

constexpr std::size_t mebibyte = 1 << 20;
constexpr std::size_t most_mebibytes = 16;  // in one write; a capped disk may let a few through at once
constexpr std::uint64_t least_room_bytes = 128 * mebibyte;
constexpr double telling_seconds = 0.3;

double time_of(const Action& action) {
  const Instant began = now();
  action();
  return std::chrono::duration<double>(now() - began).count();
}

double try_writes(const fs::path& folder, double sync_seconds) {
  std::string noise(mebibyte, '\0');  // which no file system can compress
  std::ranges::generate(noise, [next = std::minstd_rand(std::random_device()())]() mutable {
    return static_cast<char>(next());
  });
  std::optional<Draft> name(folder);
  const OpenFile file(name->path(), O_WRONLY);
  name.reset();
  for (std::size_t count = 1;; count *= 2) {
    const double seconds = time_of([&] {
      for (std::size_t written = 0; written < count; ++written) file.write_all(noise);
      file.sync();
    });
    if (count == most_mebibytes || seconds > telling_seconds + sync_seconds)
      return static_cast<double>(count * mebibyte) / std::max(seconds - sync_seconds, seconds / 2);
  }
}

}  // namespace

void touch(const fs::path& folder, bool syncs) {
  fs::last_write_time(folder, fs::file_time_type::clock::now());
  if (syncs) OpenFile(folder, O_RDONLY | O_DIRECTORY).sync();
}

DiskPace try_disk(const fs::path& folder) {
  DiskPace pace;
  try {
    pace.sync_seconds = time_of([&] { touch(folder, true); });
    if (fs::space(folder).available >= least_room_bytes)
      pace.bytes_a_second = try_writes(folder, pace.sync_seconds);
  } catch (const std::system_error& error) {
    pace.fails = error.code() == std::errc::io_error;
  }
  return pace;
}

std::optional<std::uint64_t> bytes_moved_by(dev_t device) {
  constexpr std::uint64_t sector_bytes = 512;
  constexpr std::size_t sectors_read = 2;
  constexpr std::size_t sectors_written = 6;
  const std::string file = fmt::format("/sys/dev/block/{}:{}/stat", major(device), minor(device));
  std::istringstream text(read_text(file).value_or(""));
  std::array<std::uint64_t, sectors_written + 1> counts{};
  for (std::uint64_t& count : counts) text >> count;
  // Some drivers count nothing, and every file system has been read from.
  if (!text || counts[sectors_read] == 0) return std::nullopt;
  return (counts[sectors_read] + counts[sectors_written]) * sector_bytes;
}

}  // namespace troth::keeper
