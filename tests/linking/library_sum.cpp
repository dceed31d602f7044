// Prints what a library that is linked after Troth says.
#include <troth/troth.hpp>

extern "C" int sum();

namespace {

int root(const std::vector<std::string>& /*arguments*/) { return sum(); }

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
