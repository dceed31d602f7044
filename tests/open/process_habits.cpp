// process_habits reap|steered: things that a program may do in its process.
#include <sys/wait.h>
#include <unistd.h>

#include <troth/troth.hpp>

namespace {

long reap_children() {
  if (fork() == 0) _exit(3);
  long reaped = 0;
  while (wait(nullptr) > 0) ++reaped;
  return reaped;
}

// As a static library may choose its kernels.
long steered() { return std::getenv("KERNEL") != nullptr ? 2 : 1; }  // NOLINT(concurrency-mt-unsafe)

std::vector<troth::future<long>> root(const std::vector<std::string>& arguments) {
  const auto on = [](unsigned node) { return troth::hints{.place = troth::on_node(node), .pinned = true}; };
  if (arguments.at(0) == "reap") return {troth::spawn<reap_children>(on(0))};
  return {troth::spawn<steered>(on(0)), troth::spawn<steered>(on(1))};
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
