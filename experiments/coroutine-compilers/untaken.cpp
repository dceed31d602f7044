// None of these may evaluate its co_await. It prints those that do. Compile it with -I for this folder.
#include <string>
#include <troth/troth.hpp>

int evaluated = 0;
troth::future<long> next() { return ++evaluated, troth::ready(1L); }
long twice(long x) { return 2 * x; }

#define TRY(statement) evaluated = 0; statement; if (evaluated) wrong += #statement "\n";

troth::task<std::string> root(std::vector<std::string> arguments) {
  const bool more = !arguments.empty();
  std::string wrong;
  long sum = 0;
  TRY(sum = more ? co_await next() : 0)
  TRY(sum += more ? co_await next() : 0)
  TRY(sum = 1 + (more ? co_await next() : 0))
  TRY(sum = twice(more ? co_await next() : 0))
  TRY(sum = more && co_await next())
  TRY(if (more && co_await next()) ++sum)
  TRY(if (!(more && co_await next())) ++sum)
  TRY(if (more && co_await next() > 0 && sum > 0) ++sum)
  TRY(while (more && co_await next()) ++sum)
  co_return wrong;
}

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
