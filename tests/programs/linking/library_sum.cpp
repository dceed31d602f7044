// Prints what a library that is linked after Troth says.
#include <troth/troth.hpp>

extern "C" int sum();

namespace {

int ask() { return sum(); }

troth::future<int> root(const std::vector<std::string>& /*arguments*/) {
  return troth::spawn<ask>({.place = troth::on_node(0), .pinned = true});
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
