// Runs its argument in a shell, from a task, and gives the status.
#include <cstdlib>
#include <troth/troth.hpp>

namespace {

int root(const std::vector<std::string>& arguments) {
  return std::system(arguments.at(0).c_str());  // NOLINT(cert-env33-c, concurrency-mt-unsafe)
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
