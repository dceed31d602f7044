// A task forks a child that stops at once. The task then changes or frees all that the child can reach, and
// other tasks reuse the memory. The result has a 1 for each child that still finds what it had at the fork.
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>
#include <troth/troth.hpp>

namespace {

using Bytes = troth::buffer<char>;
using Block = std::array<char, 20'000>;

constexpr troth::hints here{.place = troth::on_node(0), .pinned = true};
constexpr troth::hints there{.place = troth::on_node(1), .pinned = true};
constexpr std::size_t large = 1 << 20;

Bytes filled(std::size_t size, char with) {
  Bytes bytes(size);
  std::fill_n(bytes.mutable_data(), size, with);
  return bytes;
}

std::vector<char> vector_of_ones() {
  std::vector<char> ones(large, 1);
  return ones;
}

pid_t fork_to_ask(const auto& question) {
  const pid_t child = fork();
  if (child == 0) {
    (void)raise(SIGSTOP);
    _exit(question() ? 1 : 0);
  }
  waitpid(child, nullptr, WUNTRACED);
  return child;
}

bool has_only_ones(const auto& bytes) { return std::ranges::count(bytes, 1) == std::ssize(bytes); }

pid_t writes_later() {
  Bytes bytes = filled(large, 1);
  const pid_t child = fork_to_ask([&] { return has_only_ones(bytes); });
  std::fill_n(bytes.mutable_data(), large, 2);
  return child;
}

template <class Input>
pid_t reads(Input input) {  // NOLINT(performance-unnecessary-value-param)
  return fork_to_ask([&] { return has_only_ones(input); });
}

pid_t forks_in_a_thread(const Bytes& bytes) {
  pid_t child = 0;
  std::thread([&] { child = reads<const Bytes&>(bytes); }).join();
  return child;
}

pid_t child_allocates(const Bytes& bytes) {
  return fork_to_ask([&] {
    const Bytes copy = troth::writable(Bytes(bytes));
    for (std::size_t size = 1; size <= large; size *= 2) (void)filled(size, 3);
    return has_only_ones(copy) && has_only_ones(bytes);
  });
}

// No reader may share it, so it is decoded into the heap.
struct Own {
  mutable Block block;
};
Own own_ones() {
  Own own{};
  own.block.fill(1);
  return own;
}

troth::task<pid_t> awaits() {
  const troth::future<Own> future = troth::spawn<own_ones>(there);
  const Own& own = co_await future;
  const Bytes bytes = co_await troth::spawn<filled>(there, large, 1);
  co_await troth::ready();
  co_return fork_to_ask([&] { return has_only_ones(own.block) && has_only_ones(bytes); });
}

void reuse_memory() {
  std::vector<Bytes> all;
  for (int count = 0; count < 32; ++count) {
    for (const std::size_t size : {sizeof(Block), large}) all.push_back(filled(size, 2));
  }
}

troth::task<std::string> answer_of(troth::future<pid_t> forked) {
  const pid_t child = co_await forked;
  co_await troth::spawn<reuse_memory>(here);
  kill(child, SIGCONT);
  int status = 0;
  waitpid(child, &status, 0);
  co_return WIFEXITED(status) ? std::to_string(WEXITSTATUS(status)) : "?";
}

troth::task<std::string> ask_all() {
  using troth::spawn;
  static const std::array<troth::future<pid_t> (*)(), 7> cases{
      [] { return spawn<writes_later>(here); },
      [] { return spawn<reads<const Bytes&>>(here, spawn<filled>(there, large, 1)); },
      [] { return spawn<reads<Bytes>>(here, spawn<filled>(there, large, 1)); },
      [] { return spawn<reads<const std::vector<char>&>>(here, vector_of_ones()); },
      [] { return spawn<forks_in_a_thread>(here, filled(large, 1)); },
      [] { return spawn<child_allocates>(here, filled(large, 1)); },
      [] { return spawn<awaits>(here); }};
  std::string all;
  for (const auto start : cases) all += co_await answer_of(start());
  co_return all;
}

troth::future<std::string> root(const std::vector<std::string>& /*arguments*/) {
  return troth::spawn<ask_all>(here);
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
