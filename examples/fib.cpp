// Fibonacci, with a task for every call. Usage: fib N
#include <troth/troth.hpp>

long add(long a, long b) { return a + b; }

// Nothing here waits: add starts when both of its futures are set, and its result becomes this task's.
troth::future<long> fib(int n) {
  if (n < 2) return troth::ready<long>(n);
  return troth::spawn<add>(troth::spawn<fib>(n - 1), troth::spawn<fib>(n - 2));
}

troth::future<long> root(const std::vector<std::string>& args) {
  if (args.size() != 1) throw std::invalid_argument("usage: fib N");
  return troth::spawn<fib>(std::stoi(args[0]));
}

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
