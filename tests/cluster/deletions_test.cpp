// The note of deletions, on a disk that is full.
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>
#include <unistd.h>

#include <atomic>
#include <filesystem>
#include <fstream>
#include <string>
#include <thread>

#include "folder/leftovers.hpp"

namespace troth::keeper {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t disk_bytes = 1 << 20;

// Only this process sees the disk. Requires: it has one thread.
void mount_small_disk(const fs::path& dir) {
  const uid_t user = getuid();
  const gid_t group = getgid();
  ASSERT_EQ(unshare(CLONE_NEWUSER | CLONE_NEWNS), 0);
  std::ofstream("/proc/self/setgroups") << "deny";
  std::ofstream("/proc/self/uid_map") << "0 " << user << " 1";
  std::ofstream("/proc/self/gid_map") << "0 " << group << " 1";
  ASSERT_EQ(mount("disk", dir.c_str(), "tmpfs", 0, ("size=" + std::to_string(disk_bytes)).c_str()), 0);
}

void note_deletion(const fs::path& dir, const std::string& result) {
  Deletions one;
  one.old_results = {result};
  note_deletions(dir, one);
}

TEST(Deletions, AReaderNeverMeetsTheFileThatAWriterBlanks) {
  const fs::path dir = fs::temp_directory_path();
  ASSERT_NO_FATAL_FAILURE(mount_small_disk(dir));
  note_deletion(dir, "first");
  std::ofstream(dir / "ballast") << std::string(disk_bytes, 'x');
  ASSERT_EQ(fs::space(dir).available, 0U);

  std::atomic<bool> is_written = false;
  const std::jthread writer([&] {
    for (int each = 0; each < 300; ++each) note_deletion(dir, std::to_string(each));
    is_written = true;
  });
  while (!is_written) ASSERT_FALSE(read_deletions(dir / deletions_file).old_results.empty());
  EXPECT_EQ(read_deletions(dir / deletions_file).old_results.size(), 301U);
}

}  // namespace
}  // namespace troth::keeper
