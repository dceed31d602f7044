// process_habits [reap]: tasks that a variable steers, or one that has a library wait for all its children.
#include <dlfcn.h>

#include <troth/troth.hpp>

namespace {

// As a static library may choose its kernels.
long steered() { return std::getenv("HASTE") != nullptr ? 2 : 1; }  // NOLINT(concurrency-mt-unsafe)

long reap() {
  const auto wait_for_any = reinterpret_cast<int (*)(int*)>(
      dlsym(RTLD_DEFAULT, "wait"));  // as a library that a task opens finds it
  return wait_for_any(nullptr);
}

std::vector<troth::future<long>> root(const std::vector<std::string>& arguments) {
  const auto on = [](unsigned node) { return troth::hints{.place = troth::on_node(node), .pinned = true}; };
  if (!arguments.empty()) return {troth::spawn<reap>(on(0))};
  return {troth::spawn<steered>(on(0)), troth::spawn<steered>(on(1))};
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
