// Drops a chain of droppable steps that wait, each for the one before, and the first for a message.
// Arguments: their number, and "coroutines", "hopping" or "plain".
#include <thread>
#include <troth/troth.hpp>

namespace {

using namespace troth;

long size_of(const buffer<char>& message) { return static_cast<long>(message.size()); }
long after(long before) { return before + 1; }
task<long> await(future<long> before) { co_return co_await before + 1; }

// The steps have begun to wait by its end.
long answer() {
  std::this_thread::sleep_for(std::chrono::seconds(2));
  return 42;
}
long outlast(const future<long>& /*unread*/, long value) { return value; }

future<long> root(const std::vector<std::string>& arguments) {
  const std::string& kind = arguments.at(1);
  future<long> last = spawn<size_of>({.droppable = true}, receive("never"));
  for (long step = std::stol(arguments.at(0)); step != 0; --step) {
    const hints trial{.place = on_machine(kind == "hopping" ? step : 0), .pinned = true, .droppable = true};
    last = kind == "coroutines" ? spawn<await>(trial, std::move(last)) : spawn<after>(trial, std::move(last));
  }
  return spawn<outlast>(std::move(last), spawn<answer>());
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
