// One loop sets 1,000 promises of 1 MiB, each for a waiting coroutine. Usage: readers FORM [any_worker]
// FORM is where the loop runs: in the readers' "parent" or in a "child" of it, at once; or in the parent once
// they have all started, which is "late", or "awaiting" if the loop awaits a future that is already set.
#include <troth/troth.hpp>

namespace {

using troth::future;
using troth::spawn;
using Value = troth::buffer<char>;

troth::task<int> read_value(troth::promise<int> start, future<Value> value) {
  start.set_value(0);
  co_return (co_await value).empty() ? 0 : 1;
}

void fulfil(troth::promise<Value> duty) { duty.set_value(Value(1 << 20)); }

void fulfil_all(std::vector<troth::promise<Value>> duties) {
  for (troth::promise<Value>& duty : duties) fulfil(std::move(duty));
}

troth::task<int> root(std::vector<std::string> arguments) {
  const std::string& form = arguments.at(0);
  std::vector<troth::promise<Value>> duties(1000);
  std::vector<future<int>> reads;
  std::vector<future<int>> starts;
  for (troth::promise<Value>& duty : duties) {
    troth::promise<int> start;
    starts.push_back(start.get_future());
    reads.push_back(
        spawn<read_value>({.any_worker = arguments.size() > 1}, std::move(start), duty.get_future()));
  }
  if (form == "late" || form == "awaiting") {
    for (const future<int>& start : starts) co_await start;
  }
  if (form == "child") {
    spawn<fulfil_all>(std::move(duties));
  } else if (form == "awaiting") {
    for (troth::promise<Value>& duty : duties) {
      co_await troth::ready(0);
      fulfil(std::move(duty));
    }
  } else {
    fulfil_all(std::move(duties));
  }
  int count = 0;
  for (const future<int>& read : reads) count += co_await read;
  co_return count;
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
