// Returns how many threads OpenBLAS would use in a task.
#include <troth/troth.hpp>

extern "C" int openblas_get_num_threads();

namespace {

int root(const std::vector<std::string>& /*arguments*/) { return openblas_get_num_threads(); }

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
