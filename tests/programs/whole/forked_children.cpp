// On each node, a coroutine's children write to its buffer and its variables, and read a variable that it
// then changes.
#include <sys/wait.h>
#include <unistd.h>

#include <troth/troth.hpp>

namespace {

troth::task<std::string> fork_in_a_helper() {
  troth::buffer<long> numbers(1);
  long* const number = numbers.mutable_data();
  *number = 2;
  std::array<int, 2> gate{};
  if (pipe(gate.data()) != 0) co_return "no pipe";
  std::array<pid_t, 4> children{};
  volatile int turn = 0;
  co_await troth::ready();
  for (pid_t& child : children) {
    if (child = fork(); child == 0) {
      close(gate[1]);
      char nothing = 0;
      *number = read(gate[0], &nothing, 1);
      _exit(turn);
    }
    turn = turn + 1;
  }
  close(gate[1]);
  co_await troth::ready();
  std::string turns;
  for (const pid_t child : children) {
    int status = 0;
    waitpid(child, &status, 0);
    turns += WIFEXITED(status) ? std::to_string(WEXITSTATUS(status)) : "?";
  }
  co_return std::to_string(*number) + ' ' + turns;
}

troth::task<std::string> fork_children() { co_return co_await fork_in_a_helper(); }

troth::task<std::string> root(std::vector<std::string> /*arguments*/) {
  const std::string first =
      co_await troth::spawn<fork_children>({.place = troth::on_node(0), .pinned = true});
  co_return first + ", " + co_await troth::spawn<fork_children>({.place = troth::on_node(1), .pinned = true});
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
