// Tasks that a variable steers, which they find without getenv().
#include <unistd.h>

#include <troth/troth.hpp>

namespace {

long steered() {
  for (char** each = environ; *each != nullptr; ++each) {
    if (std::string_view(*each).starts_with("HASTE=")) return 2;
  }
  return 1;
}

std::vector<troth::future<long>> root(const std::vector<std::string>& /*arguments*/) {
  const auto on = [](unsigned node) { return troth::hints{.place = troth::on_node(node), .pinned = true}; };
  return {troth::spawn<steered>(on(0)), troth::spawn<steered>(on(1))};
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
