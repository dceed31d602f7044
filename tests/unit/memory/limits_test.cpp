#include "base/limits.hpp"

#include <gtest/gtest.h>

#include <map>

namespace troth {
namespace {

namespace fs = std::filesystem;

class Limits : public testing::Test {
 protected:
  void TearDown() override { fs::remove_all(root_); }

  ControlGroups groups(const std::string& membership, const std::map<std::string, std::string>& files) {
    for (const auto& [name, contents] : files) {
      fs::create_directories((root_ / name).parent_path());
      std::ofstream(root_ / name) << contents << '\n';
    }
    std::ofstream(root_ / "membership") << membership;
    return ControlGroups(root_ / "membership", root_);
  }

 private:
  fs::path root_ = fs::temp_directory_path() / ("troth-limits-" + std::to_string(getpid()));
};

TEST_F(Limits, TheTightestGroupAboveAProcessCounts) {
  const ControlGroups found = groups("0::/job/step\n", {{"job/memory.max", "1000000"},
                                                        {"job/cpu.max", "250000 100000"},
                                                        {"job/step/memory.max", "max"},
                                                        {"job/step/cpu.max", "800000 100000"}});
  EXPECT_EQ(found.memory_bytes(), 1'000'000);
  EXPECT_EQ(found.cores(), 3);
}

TEST_F(Limits, VersionOneHasAFolderForEachController) {
  const ControlGroups found = groups("5:cpuset:/other\n4:cpu,cpuacct:/job\n3:memory:/job\n",
                                     {{"memory/job/memory.limit_in_bytes", "4096"},
                                      {"cpu,cpuacct/cpu.cfs_quota_us", "-1"},
                                      {"cpu,cpuacct/cpu.cfs_period_us", "100000"},
                                      {"cpu,cpuacct/job/cpu.cfs_quota_us", "50000"},
                                      {"cpu,cpuacct/job/cpu.cfs_period_us", "100000"}});
  EXPECT_EQ(found.memory_bytes(), 4096);
  EXPECT_EQ(found.cores(), 1);
}

TEST_F(Limits, AGroupMayHaveNone) {
  const ControlGroups found = groups("0::/\n", {{"memory.max", "max"}, {"cpu.max", "max 100000"}});
  EXPECT_EQ(found.memory_bytes(), UINT64_MAX);
  EXPECT_EQ(found.cores(), UINT32_MAX);
}

}  // namespace
}  // namespace troth
