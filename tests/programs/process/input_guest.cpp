// input_guest CASE GATE [HABIT...]: reads two numbers from the standard input, and awaits GATE in between.
// Its tasks read it themselves, which fails the job, unless they have the habit "asks".
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <ext/stdio_filebuf.h>
#include <filesystem>
#include <fstream>
#include <future>
#include <iostream>
#include <set>
#include <sstream>
#include <thread>
#include <troth/troth.hpp>

// NOLINTNEXTLINE(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
extern "C" ssize_t __read_chk(int descriptor, void* bytes, std::size_t count, std::size_t room);

namespace {

using troth::future;
using troth::spawn;
using Bytes = troth::buffer<char>;

std::set<std::string> habits;
bool has(const std::string& habit) { return habits.contains(habit); }

int copy_of_input = -1;
std::ifstream own_stream;

long digit_from(int descriptor) {
  char byte = ' ';
  while (std::isspace(byte) != 0 && read(descriptor, &byte, 1) == 1) continue;
  return std::isdigit(byte) != 0 ? byte - '0' : 0;
}

long read_here() {
  long number = 0;
  if (has("read")) return digit_from(STDIN_FILENO);
  if (std::array<char, 80> block{}; has("block")) return read(STDIN_FILENO, block.data(), block.size());
  if (std::array<char, 80> block{}; has("fortified"))
    return __read_chk(STDIN_FILENO, block.data(), 40, block.size());
  if (has("own-buffer")) return __gnu_cxx::stdio_filebuf<char>(stdin, std::ios::in).sbumpc();
  if (has("closed-file") || has("closed-copy")) {
    std::FILE* const file =
        has("closed-file") ? std::fopen("/dev/stdin", "r") : fdopen(dup(STDIN_FILENO), "r");
    return std::fgetc(file) + std::fclose(file);
  }
  if (has("dup") || has("opened")) return digit_from(copy_of_input);
  if (has("pread")) return pread(STDIN_FILENO, &number, 1, 0);
  if (has("mmap")) return mmap(nullptr, 1, PROT_READ, MAP_PRIVATE, STDIN_FILENO, 0) == MAP_FAILED ? 0 : 1;
  if (has("child")) return std::system("cat >/dev/null");  // NOLINT(cert-env33-c,concurrency-mt-unsafe)
  if (has("rdbuf")) return std::cin.rdbuf()->sgetc();
  if (has("rewind")) std::rewind(stdin);
  if (has("scanf")) return std::scanf("%ld", &number) == 1 ? number : 0;  // NOLINT(cert-err34-c)
  if (has("by-name")) return std::ifstream("/dev/stdin").get();
  if (has("wide")) return std::wcin >> number ? number : 0;
  if ((has("own-stream") ? own_stream : std::cin) >> number) return number;
  if (has("throws")) throw std::runtime_error("no number");
  if (has("aborts")) std::abort();
  if (has("exits")) std::exit(2);  // NOLINT(concurrency-mt-unsafe)
  while (has("insists") && !(std::cin >> number)) std::cin.clear();
  return number;
}

std::promise<void> wanted;
std::future<long> loaded;

long read_number(long before) {
  if (has("loading-thread")) {
    wanted.set_value();
    return loaded.get();
  }
  return 10 * before + (has("helpers") ? std::async(std::launch::async, read_here).get() : read_here());
}

std::string text_of(const Bytes& bytes) { return {bytes.data(), bytes.size()}; }

// `before` is 0, or the first number.
troth::task<long> ask_number(long before) {
  std::istringstream numbers(text_of(co_await troth::standard_input()));
  long number = 0;
  for (int left = before == 0 ? 1 : 2; left > 0; --left) numbers >> number;
  co_return 10 * before + number;
}

future<long> next_number(unsigned node, const future<long>& before) {
  const troth::hints there{.place = troth::on_node(node), .pinned = true};
  return has("asks") ? spawn<ask_number>(there, before) : spawn<read_number>(there, before);
}

future<long> hold(const std::string& gate, long number) {
  const std::ofstream mark(gate + ".reached");
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  return std::filesystem::exists(gate) ? troth::ready(number) : spawn<hold>(gate, number);
}

troth::task<std::string> rest() { co_return '<' + text_of(co_await troth::standard_input()) + '>'; }

troth::task<std::string> root(std::vector<std::string> arguments) {
  const std::string& what = arguments.at(0);
  const std::string& gate = arguments.at(1);
  const future<long> none = troth::ready(0L);
  if (what == "nothing") co_return std::to_string(co_await spawn<hold>(gate, 0));
  if (what == "size") co_return std::to_string((co_await troth::standard_input()).size());
  if (what == "rest") {
    std::vector<future<std::string>> each;
    each.reserve(troth::nodes());
    for (unsigned node = 0; node < troth::nodes(); ++node)
      each.push_back(spawn<rest>({.place = troth::on_node(node), .pinned = true}));
    std::string all;
    for (const future<std::string>& one : each) all += co_await future<std::string>(one);
    co_return all;
  }
  if (what == "one-node") co_return std::to_string(co_await next_number(1, none));
  if (what == "two-nodes") co_return std::to_string(co_await next_number(1, next_number(0, none)));
  if (what == "two-tasks")
    co_return std::to_string(co_await next_number(1, spawn<hold>(gate, next_number(0, none))));
  // The root itself, which a restore replays.
  const long first = has("asks") ? co_await ask_number(0) : read_number(0);
  co_await spawn<hold>(gate, first);
  co_return std::to_string(has("asks") ? co_await ask_number(first) : read_number(first));
}

// As a stream that has gone leaves it.
void give_cin_a_dead_buffer() {
  alignas(std::filebuf) static std::array<char, sizeof(std::filebuf)> room;
  auto* const buffer = new (room.data()) std::filebuf;
  std::cin.rdbuf(buffer);
  std::destroy_at(buffer);
  room.fill(7);
}

void start_waiting_reader() {
  std::promise<std::filesystem::path> started;
  std::thread([&] {
    started.set_value(std::filesystem::canonical("/proc/thread-self"));
    read_here();
  }).detach();
  const std::filesystem::path call = started.get_future().get() / "syscall";
  for (std::string line; !line.starts_with("0 0x0 ");) std::getline(std::ifstream(call), line);
}

// It reads once the job has made its mark, and then opens the gate.
void start_reading_process(const std::string& gate) {
  if (fork() != 0) return;
  while (!std::filesystem::exists(gate + ".reached")) usleep(10'000);
  digit_from(STDIN_FILENO);
  std::filesystem::create_directory(gate);
  _exit(0);
}

}  // namespace

int main(int argc, char** argv) {
  habits.insert(argv + 3, argv + argc);
  if (has("untied")) std::ios::sync_with_stdio(false);
  if (has("dup")) copy_of_input = dup(STDIN_FILENO);
  if (has("opened")) copy_of_input = open("/dev/stdin", O_RDONLY);
  if (has("own-stream")) own_stream.open("/dev/stdin");
  if (has("own-file")) own_stream.open(argv[0]);
  if (has("busy-thread")) {
    std::thread([] {
      for (;; std::this_thread::yield()) std::ifstream("/proc/self/maps").ignore();
    }).detach();
  }
  if (has("header")) read_here();
  if (has("header-once") && std::filesystem::create_directory(argv[2])) read_here();
  if (has("all")) std::cin.ignore(std::numeric_limits<std::streamsize>::max());
  if (std::string most(100'000, ' '); has("bulk")) std::cin.read(most.data(), std::ssize(most));
  if (has("put-back")) has("scanf") ? (void)std::ungetc('x', stdin) : (void)std::cin.putback('x');
  if (has("both")) (void)std::getchar();
  if (has("dead-buffer")) give_cin_a_dead_buffer();
  if (has("waiting-thread")) start_waiting_reader();
  if (has("reading-process")) start_reading_process(argv[2]);
  if (has("idle-process") && fork() == 0) _exit(0);
  if (has("loading-thread")) {
    std::packaged_task<long()> load([asked = wanted.get_future()] {
      asked.wait();
      std::cin.tie(nullptr);
      return read_here();
    });
    loaded = load.get_future();
    std::thread(std::move(load)).detach();
  }
  const int status = troth::run<root>(argc, argv);
  if (has("trailer")) std::printf("%ld\n", read_here());
  return status;
}
