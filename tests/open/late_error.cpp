// COUNT errors are live and uncaught when one more goes to another machine. That one is never caught.
// Usage: late_error COUNT
#include <troth/troth.hpp>

namespace {

using troth::future;
using troth::spawn;

long fail(troth::promise<long> begun, const std::string& message) {
  begun.set_value(0);
  throw std::runtime_error(message);
}

long pass_on(long value) { return value; }

troth::task<long> caught(future<long> failing) {
  try {
    co_return co_await failing;
  } catch (const troth::error&) {
    co_return 0;
  }
}

troth::task<long> root(std::vector<std::string> arguments) {
  const troth::hints here{.pinned = true};
  std::vector<future<long>> failures;
  for (long left = std::stol(arguments.at(0)); left >= 0; --left) {
    troth::promise<long> begun;
    const future<long> has_begun = begun.get_future();
    failures.push_back(
        spawn<fail>(here, std::move(begun), left > 0 ? std::to_string(left) : "the unread one"));
    co_await has_begun;
  }
  spawn<pass_on>({.place = troth::on_machine(1), .pinned = true}, failures.back());
  failures.pop_back();
  for (const future<long>& failure : failures) co_await spawn<caught>(here, failure);
  co_return 0;
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
