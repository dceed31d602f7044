// The program whose jobs record.py leaves in a release's cluster. A stored job carries its own runtime, so
// this is compiled against that release. Usage: program say TEXT [INPUT] | fail TEXT | hold FILE
#include <cstdio>
#include <filesystem>
#include <numeric>
#include <thread>
#include <troth/troth.hpp>

namespace {

using troth::future;
using troth::spawn;
using Numbers = troth::buffer<long>;

constexpr long blocks = 12;
constexpr long block_numbers = 100;

Numbers count_from(long first) {
  Numbers numbers(block_numbers);
  std::iota(numbers.mutable_data(), numbers.mutable_data() + block_numbers, first);
  return numbers;
}

long weigh(const Numbers& numbers, long weight) {
  return weight * std::reduce(numbers.begin(), numbers.end());
}

bool soon_exists(const std::string& file) {
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  return std::filesystem::exists(file);
}

// Its checkpoint has values on every machine, tasks that wait for an unset promise, and a coroutine with a
// history. It gives three times the sum of the numbers below 1,200.
troth::task<long> hold(std::string file) {
  troth::promise<long> weight;
  std::vector<future<long>> parts;
  for (long block = 0; block < blocks; ++block) {
    const troth::hints place{.place = troth::on_machine(block), .pinned = true};
    const future<Numbers> numbers = spawn<count_from>(place, block * block_numbers);
    co_await numbers;
    parts.push_back(spawn<weigh>(numbers, weight.get_future()));
  }
  for (bool released = false; !released;) released = co_await spawn<soon_exists>(file);
  weight.set_value(3);
  long total = 0;
  for (const future<long>& part : parts) total += co_await part;
  co_return total;
}

troth::task<troth::report> root(std::vector<std::string> arguments) {
  std::printf("asked to %s\n", arguments.at(0).c_str());
  if (arguments[0] == "fail") throw std::runtime_error(arguments.at(1));
  troth::report report{arguments.at(1)};
  if (arguments[0] == "hold") report.text = std::to_string(co_await spawn<hold>(arguments[1]));
  if (arguments.size() > 2)
    report.files.push_back({"copy-of-" + arguments[2], co_await troth::input(arguments[2])});
  co_return report;
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
