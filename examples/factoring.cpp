// A number's least factor, by trial division. Usage: factoring NUMBER
//
// Every stretch of divisors is spawned at once. Those after the first that has a factor are dropped.
#include <cmath>
#include <troth/troth.hpp>

using Number = std::uint64_t;
constexpr Number stretch = 1'000'000;

Number factor_from(Number first, Number number) {
  for (Number divisor = first; divisor < first + stretch; ++divisor) {
    if (number % divisor == 0) return divisor;
  }
  return 0;
}

bool is_factor(Number divisor) { return divisor != 0; }

Number or_itself(std::optional<troth::found<Number>> factor, Number number) {
  return factor ? factor->value : number;
}

troth::future<Number> root(std::vector<std::string> args) {
  const Number number = args.size() == 1 ? std::stoull(args[0]) : 0;
  if (number < 2) throw troth::user_error("usage: factoring NUMBER, from 2 up");
  std::vector<troth::future<Number>> trials;
  for (Number first = 2; static_cast<double>(first) <= std::sqrt(number) + 1; first += stretch)
    trials.push_back(troth::spawn<factor_from>({.droppable = true}, first, number));
  return troth::spawn<or_itself>(troth::first_of<is_factor>(std::move(trials)), number);
}

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
