// Tasks that last until a file exists, or for ever on one machine. They note what they do in a folder.
//   laggards long|fickle FOLDER GATE
//   laggards stuck FOLDER PREFIX     where the program's path begins so, a look-up never returns
#include <unistd.h>

#include <chrono>
#include <filesystem>
#include <fstream>
#include <numeric>
#include <thread>
#include <troth/troth.hpp>

namespace {

using namespace std::chrono_literals;
using troth::future;
using troth::spawn;
using Arguments = std::vector<std::string>;

void note(const Arguments& arguments, const std::string& what) {
  std::ofstream(arguments.at(1) + "/" + what, std::ios::app) << "ran\n";
}

void await_gate(const Arguments& arguments, const std::string& who) {
  note(arguments, who);
  while (!std::filesystem::exists(arguments.at(2))) std::this_thread::sleep_for(10ms);
}

long sum(const std::vector<long>& terms) { return std::reduce(terms.begin(), terms.end()); }

long noted(const Arguments& arguments, const std::string& who, long value) {
  note(arguments, who);
  return value;
}

// It returns a future, so that it cannot linger.
future<long> idle(const Arguments& arguments, troth::buffer<long> given) {
  troth::buffer<long> own = troth::writable(std::move(given));
  ++*own.mutable_data();
  await_gate(arguments, "idle");
  return troth::ready(own[0]);
}

future<long> busy(const Arguments& arguments, troth::promise<long> early) {
  early.set_value(10);
  future<long> child = spawn<noted>({.place = troth::on_machine(0)}, arguments, "child", 100);
  await_gate(arguments, "busy");
  return child;
}

troth::task<long> driver(Arguments arguments) {
  const long first = co_await spawn<noted>(arguments, "first", 1000);
  const future<long> second = spawn<noted>(arguments, "second", 10 * first);
  await_gate(arguments, "driver");
  co_return first + co_await second;
}

future<long> long_tasks(const Arguments& arguments) {
  troth::buffer<long> zeros(1000);
  std::fill_n(zeros.mutable_data(), zeros.size(), 0);
  troth::promise<long> early;
  const future<long> reader = spawn<noted>(arguments, "reader", early.get_future());
  return spawn<sum>(std::vector{reader,
                                spawn<idle>({.place = troth::on_machine(1)}, arguments, std::move(zeros)),
                                spawn<busy>({.place = troth::on_machine(3)}, arguments, std::move(early)),
                                spawn<driver>({.place = troth::on_machine(2)}, arguments)});
}

long fickle(const Arguments& arguments, troth::promise<long> early) {
  early.set_value(getpid());
  await_gate(arguments, "fickle");
  return -getpid();
}

long look_up(long index, const Arguments& arguments) {
  while (std::filesystem::read_symlink("/proc/self/exe").string().starts_with(arguments.at(2))) pause();
  return index;
}

future<long> root(const Arguments& arguments) {
  if (arguments.at(0) == "long") return long_tasks(arguments);
  std::vector<future<long>> terms;
  if (arguments.at(0) == "fickle") {
    troth::promise<long> early;
    terms.push_back(early.get_future());
    terms.push_back(spawn<fickle>(arguments, std::move(early)));
    return spawn<sum>(terms);
  }
  for (long index = 0; index < 30; ++index)
    terms.push_back(spawn<look_up>({.place = troth::on_machine(index)}, index, arguments));
  return spawn<sum>(terms);
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
