// A task whose code is steered by a variable.
#include <troth/troth.hpp>

namespace {

// As a static library may choose its kernels.
long steered() { return std::getenv("HASTE") != nullptr ? 2 : 1; }  // NOLINT(concurrency-mt-unsafe)

std::vector<troth::future<long>> root(const std::vector<std::string>& /*arguments*/) {
  const auto on = [](unsigned node) { return troth::hints{.place = troth::on_node(node), .pinned = true}; };
  return {troth::spawn<steered>(on(0)), troth::spawn<steered>(on(1))};
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
