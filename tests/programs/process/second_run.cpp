// Runs two jobs in turn, and then uses the calls that a job watches.
#include <cstdlib>
#include <troth/troth.hpp>

namespace {

int root(const std::vector<std::string>& /*words*/) { return std::system("true"); }

}  // namespace

int main(int argc, char** argv) {
  const int first = troth::run<root>(argc, argv);
  const int second = troth::run<root>(argc, argv);
  return first | second | root({});
}
