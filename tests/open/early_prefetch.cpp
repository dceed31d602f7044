// A task prefetches a value, drops its future, and runs on until GATE exists. Usage: early_prefetch GATE 1|0
#include <unistd.h>

#include <filesystem>
#include <troth/troth.hpp>

namespace {

long twice(long value) { return 2 * value; }

troth::future<long> update(bool prefetches) {
  const troth::future<long> value = troth::spawn<twice>({.place = troth::on_machine(0)}, 1);
  troth::future<long> result = troth::spawn<twice>({.place = troth::on_machine(1)}, value);
  if (prefetches) troth::prefetch({.place = troth::on_machine(1)}, value);
  return result;
}

troth::task<long> root(std::vector<std::string> arguments) {
  const troth::future<long> result = update(arguments.at(1) == "1");
  while (!std::filesystem::exists(arguments[0])) usleep(10'000);
  co_return co_await result;
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
