// A plain task that lasts until a file exists, with whatever the words put beside it. Each run of a task
// notes its process in a folder.
//   stayers FOLDER GATE [coroutine] [lock] [churn] [ballast] [mail] [group] [spawns] [further]
//                       [unasked] [tool] [main-lock] [main-port] [tiles] [echo]
//   DRIVEN_FOLDER=FOLDER stayers
#include <fcntl.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <unistd.h>

#include <chrono>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <numeric>
#include <thread>
#include <troth/driver.hpp>
#include <troth/troth.hpp>

namespace {

using namespace std::chrono_literals;
using troth::future;
using troth::spawn;
using Arguments = std::vector<std::string>;
using Bytes = troth::buffer<char>;

constexpr troth::hints beside{.place = troth::on_machine(1), .pinned = true};
constexpr troth::hints further{.place = troth::on_machine(2), .pinned = true};

bool has(const Arguments& arguments, const std::string& word) {
  return std::ranges::count(arguments, word) > 0;
}

void note(const Arguments& arguments, const std::string& what) {
  std::ofstream(arguments.at(0) + "/" + what, std::ios::app) << getpid() << '\n';
}

void await_gate(const Arguments& arguments, const std::string& who) {
  note(arguments, who);
  for (; !std::filesystem::exists(arguments.at(1)); std::this_thread::sleep_for(10ms))
    note(arguments, who + "-beats");
}

Bytes ones(std::size_t count) {
  Bytes bytes(count);
  std::fill_n(bytes.mutable_data(), count, 1);
  return bytes;
}

long count(const Bytes& bytes) { return std::reduce(bytes.begin(), bytes.end(), 0L); }
long sum(const std::vector<long>& terms) { return std::reduce(terms.begin(), terms.end()); }
long nothing_of(const Bytes& ballast, long /*after*/) { return count(ballast) - std::ssize(ballast); }
long zero() { return 0; }

Bytes slow(const Arguments& arguments, const Bytes& input) {
  await_gate(arguments, "slow");
  if (has(arguments, "spawns")) spawn<zero>();
  return ones(2 * count(input));
}

// Its value is far larger than the budget, unless its tiles share their bytes.
std::vector<Bytes> tiles(const Arguments& arguments) {
  await_gate(arguments, "slow");
  return {500, ones(1UL << 20)};
}

long count_tiles(const std::vector<Bytes>& all) {
  return count(all.back()) * std::ssize(all) / (1L << 20) * 200;
}

// Its value fits in the budget only as long as the first part is its input.
std::pair<Bytes, Bytes> echo(const Arguments& arguments, const Bytes& input) {
  await_gate(arguments, "slow");
  return {input, ones(input.size())};
}

long count_echo(const std::pair<Bytes, Bytes>& both) {
  return (count(both.first) + count(both.second)) / 1000;
}

// It is on no worker while its tool runs.
troth::task<long> with_tool(Arguments arguments, future<Bytes> output) {
  const std::string command = "exec </dev/null; cd " + arguments.at(0) + "; echo $$ >>tool; until [ -e " +
                              arguments.at(1) + " ]; do echo $$ >>tool-beats; sleep 0.01; done";
  FILE* const tool = popen(command.c_str(), "r");  // NOLINT(cert-env33-c)
  co_await output;
  co_return pclose(tool);
}

troth::task<long> coroutine(Arguments arguments) {
  const int file = open((arguments.at(0) + "/lock").c_str(), O_CREAT | O_RDWR | O_CLOEXEC, 0600);
  if (has(arguments, "lock") && flock(file, LOCK_EX) != 0) throw std::runtime_error("it has no lock");
  await_gate(arguments, "coroutine");
  close(file);
  co_return 0;
}

// It returns a future, so it cannot linger, and it spends much of its time in the heap.
future<long> churn(const Arguments& arguments) {
  note(arguments, "churn");
  while (!std::filesystem::exists(arguments.at(1))) {
    for (int turn = 0; turn < 10'000; ++turn) Bytes(1UL << 20).mutable_data()[0] = 0;
  }
  return spawn<zero>();
}

future<long> root(const Arguments& arguments) {
  if (has(arguments, "tiles")) return spawn<count_tiles>(beside, spawn<tiles>(beside, arguments));
  if (has(arguments, "echo"))
    return spawn<count_echo>(beside, spawn<echo>(beside, arguments, spawn<ones>(beside, 50'000'000UL)));
  const future<Bytes> input = has(arguments, "mail") ? troth::receive<char>("input") : spawn<ones>(50'000UL);
  const future<Bytes> output = spawn<slow>(has(arguments, "further") ? further : beside, arguments, input);
  if (has(arguments, "mail")) troth::emit("output", output);
  std::vector terms{spawn<count>(output)};
  if (has(arguments, "coroutine")) terms.push_back(spawn<coroutine>(beside, arguments));
  if (has(arguments, "tool")) terms.push_back(spawn<with_tool>(beside, arguments, output));
  for (int each = 0; each < 4 && has(arguments, "churn"); ++each)
    terms.push_back(spawn<churn>(beside, arguments));
  for (int piece = 0; piece < 48 && has(arguments, "ballast"); ++piece)
    terms.push_back(spawn<nothing_of>(beside, spawn<ones>(beside, 1UL << 20), terms.front()));
  for (int group = 0; group < 4 && has(arguments, "group"); ++group)
    terms.push_back(spawn<zero>({.group = true}));
  return spawn<sum>(terms);
}

}  // namespace

int main(int argc, char** argv) {
  const Arguments words(argv + 1, argv + argc);
  if (!has(words, "unasked")) troth::let_linger<slow>();
  troth::let_linger<tiles>();
  troth::let_linger<echo>();
  if (has(words, "main-lock")) flock(open(words.at(0).c_str(), O_RDONLY | O_CLOEXEC), LOCK_SH);
  if (has(words, "main-port")) socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const char* const folder = std::getenv("DRIVEN_FOLDER");  // NOLINT(concurrency-mt-unsafe)
  if (folder == nullptr) return troth::run<root>(argc, argv);
  troth::driver cluster(argc, argv);
  const Arguments arguments{folder, std::string(folder) + "/release"};
  const auto output =
      cluster.call<slow>({.place = troth::on_machine(0)}, arguments, cluster.call<ones>(50'000UL));
  std::cout << cluster.call<count>(output).get() << '\n';
}
