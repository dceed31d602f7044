#include <dlfcn.h>
#include <gtest/gtest.h>
#include <iconv.h>

#include <set>

#include "runtime/guest/libraries.hpp"

namespace troth::runtime {
namespace {

TEST(SystemModules, ThoseThatComputeATasksBytesAreCompared) {
  watch_libraries();
  iconv_close(iconv_open("KOI8-R", "UTF-8"));
  for (const char* const name : {"libz.so.1", "libpcre2-8.so.0"}) ASSERT_NE(dlopen(name, RTLD_NOW), nullptr);
  std::set<std::string> names;
  for (const auto& [path, build] : libraries_opened_since())
    names.insert(std::filesystem::path(path).filename());
  EXPECT_EQ(names, (std::set<std::string>{"KOI8-R.so", "libpcre2-8.so.0", "libz.so.1"}));
}

}  // namespace
}  // namespace troth::runtime
