// ender WAY makes calls that end with the emitted file "saved" once the folder "release" exists, prints a
// line, and then ends in that way.
#include <pthread.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <iostream>
#include <thread>
#include <troth/driver.hpp>
#include <troth/troth.hpp>

// NOLINTBEGIN(concurrency-mt-unsafe)
namespace {

int await_folder(const std::string& path) {
  while (!std::filesystem::exists(path)) std::this_thread::sleep_for(std::chrono::milliseconds(5));
  return 1;
}
void save(int /*after*/) { troth::emit("saved", std::string("saved")); }

}  // namespace

int main(int argc, char** argv) {
  troth::driver& cluster = *new troth::driver(argc, argv);
  const std::string way = argv[1];
  const troth::remote<int> slow = cluster.call<await_folder>(std::filesystem::absolute("release").string());
  cluster.call<save>(slow);
  if (way.starts_with("handler")) (void)std::signal(SIGTERM, [](int) { std::exit(0); });
  if (way == "handler_among_threads") {
    std::thread([slow] {
      sigset_t all;
      sigfillset(&all);
      pthread_sigmask(SIG_BLOCK, &all, nullptr);
      slow.get();
    }).detach();
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
  if (way == "throw") {
    for (int i = 0; i < 6000; ++i) cluster.call<await_folder>(std::filesystem::absolute("release").string());
  }
  if (way == "children") {
    if (fork() == 0) _exit(0);
    while (wait(nullptr) > 0) {
    }
  }
  std::cout << "called" << std::endl;
  if (way == "handler" || way == "handler_among_threads") slow.get();
  if (way == "handler_in_finish" || way == "finish") troth::driver::finish();
  if (way == "last_thread") pthread_exit(nullptr);
  std::exit(way == "256" ? 256 : way == "throw" ? 3 : 0);
}
// NOLINTEND(concurrency-mt-unsafe)
