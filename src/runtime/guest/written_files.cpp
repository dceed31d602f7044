#include "runtime/guest/written_files.hpp"

#include <atomic>

namespace troth::runtime {
namespace {

using launch::OwnChanges;

constexpr int nobody = -1;
constexpr int busy = -2;

// A descriptor has one for the name that it was opened by, and one for each that is followed later.
struct Writer {
  std::atomic<int> descriptor{nobody};
  std::atomic<std::uint64_t> inode{0};
  std::atomic<std::uint64_t> name{0};
  std::atomic<std::uint64_t> token{0};

  bool hand_over(int from, int to) {
    return descriptor.load() == from && descriptor.compare_exchange_strong(from, to);
  }
};

constinit std::array<Writer, 256> writers{};

bool has_change(int descriptor, std::optional<std::uint64_t> name = std::nullopt) {
  return std::ranges::any_of(writers, [&](const Writer& writer) {
    return writer.descriptor == descriptor && writer.token != 0 && (!name || writer.name == *name);
  });
}

void end_change(const OwnChanges& changes, const OwnChanges::Change& change, int descriptor) {
  changes.leave_written(change, [&] { return launch::version_of(descriptor); });
  changes.end(change);
}

}  // namespace

void note_writer(const OwnChanges& changes, int descriptor, const OwnChanges::Change& change) {
  for (Writer& writer : writers) {
    if (!writer.hand_over(nobody, busy)) continue;
    writer.inode = launch::version_of(descriptor).inode;
    writer.name = change.name;
    writer.token = change.token;
    writer.descriptor = descriptor;
    return;
  }
  changes.end(change);
}

void begin_changes_of_writers(const OwnChanges& changes, const char* path) {
  std::optional<std::uint64_t> inode;
  for (const Writer& writer : writers) {
    const int descriptor = writer.descriptor;
    if (descriptor < 0) continue;
    if (!inode) inode = launch::version_at(path).inode;
    if (writer.inode != *inode || has_change(descriptor, OwnChanges::name_of(path))) continue;
    const OwnChanges::Change change = changes.begin(path);
    if (change.token != 0) note_writer(changes, descriptor, change);
  }
}

void note_closing(const OwnChanges& changes, int descriptor) {
  for (Writer& writer : writers) {
    if (descriptor < 0 || !writer.hand_over(descriptor, busy)) continue;
    if (writer.token != 0) end_change(changes, {writer.name, writer.token}, descriptor);
    writer.descriptor = nobody;
  }
}

// The stream may yet write, and to flush it here would hide an error from the program.
int close_noted(const OwnChanges& changes, std::FILE* stream, int (*close)(std::FILE*)) {
  int cause = errno;
  const int descriptor = fileno(stream);
  const int copy = descriptor >= 0 && has_change(descriptor) ? fcntl(descriptor, F_DUPFD_CLOEXEC, 0) : -1;
  if (copy < 0) {
    note_closing(changes, descriptor);
    errno = cause;
    return close(stream);
  }
  for (Writer& writer : writers) writer.hand_over(descriptor, copy);
  const int outcome = close(stream);
  cause = errno;
  note_closing(changes, copy);
  launch::call_unseen(SYS_close, copy, 0, 0, 0);
  errno = cause;
  return outcome;
}

}  // namespace troth::runtime
