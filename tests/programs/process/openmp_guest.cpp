// Returns how many threads OpenMP would use in a thread that a task starts.
#include <future>
#include <troth/troth.hpp>

extern "C" int omp_get_max_threads();

namespace {

int root(const std::vector<std::string>& /*arguments*/) {
  return std::async(std::launch::async, omp_get_max_threads).get();
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
