// A coroutine holds a lock across an await, and its worker's next task waits for that lock.
#include <semaphore>
#include <troth/troth.hpp>

namespace {

std::binary_semaphore turn(1);

int wake_and_wait(troth::promise<int> wanted) {
  wanted.set_value(3);
  turn.acquire();
  return 4;
}

troth::task<int> root(std::vector<std::string> /*arguments*/) {
  troth::promise<int> wanted;
  const troth::future<int> early = wanted.get_future();
  turn.acquire();
  const troth::future<int> late = troth::spawn<wake_and_wait>(std::move(wanted));
  const int three = co_await early;
  turn.release();
  co_return three + co_await late;
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
