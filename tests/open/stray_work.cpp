// A task polls for a coroutine of its own worker. Usage: stray_work 1|0, where 0 leaves the bug's trigger
// out.
#include <unistd.h>

#include <atomic>
#include <troth/troth.hpp>

namespace {

using troth::future;
using troth::spawn;

std::atomic<bool> has_resumed{false};

long wake_and_poll(troth::promise<long> wanted, bool polls) {
  wanted.set_value(0);
  while (polls && !has_resumed) usleep(10'000);
  return 0;
}

troth::task<long> root(std::vector<std::string> words) {
  troth::promise<long> wanted;
  const future<long> early = wanted.get_future();
  const future<long> late = spawn<wake_and_poll>(std::move(wanted), words.at(0) == "1");
  co_await early;
  has_resumed = true;
  co_return co_await late;
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
