// A library's thread may be in the middle of getenv() while Troth adds its variables, before main(). The
// result says whether the array that such a thread reads is still whole.
#include <unistd.h>

#include <troth/troth.hpp>

namespace {

char** early_array = nullptr;
std::size_t early_count = 0;
const char* first_entry = nullptr;

// NOLINTBEGIN(concurrency-mt-unsafe)
[[gnu::constructor(101)]] void start_as_a_static_library() {
  unsetenv("BLIS_NUM_THREADS");
  setenv("LIBRARYS_OWN", "1", 1);
  early_array = environ;
  first_entry = *environ;
  while (environ[early_count] != nullptr) ++early_count;
}
// NOLINTEND(concurrency-mt-unsafe)

std::string root(const std::vector<std::string>& /*arguments*/) {
  return *early_array == first_entry && early_array[early_count] == nullptr ? "whole" : "changed";
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
