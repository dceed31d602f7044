// The most that fits in a knapsack. Usage: knapsack ROOM [WEIGHT WORTH]...
//
// The recursion meets each state many times, from tasks that know nothing of each other. A memo gives them
// all the future of one task.
#include <troth/troth.hpp>

struct Item {
  long weight;
  long worth;
};
using Items = std::vector<Item>;

long better(long without, long with, long worth) { return std::max(without, with + worth); }

// The items are both read and passed on. As futures, they add only their names to each key.
troth::future<long> best(const troth::memo& table, const Items& items, const troth::future<Items>& same,
                         std::size_t next, long room) {
  if (next == items.size()) return troth::ready(0L);
  const auto rest = [&](long left) { return table.spawn<best>(table, same, same, next + 1, left); };
  const auto [weight, worth] = items[next];
  troth::future<long> without = rest(room);
  return weight > room ? without : troth::spawn<better>(without, rest(room - weight), worth);
}

troth::future<long> root(std::vector<std::string> args) {
  if (args.size() % 2 == 0) throw troth::user_error("usage: knapsack ROOM [WEIGHT WORTH]...");
  Items items;
  for (std::size_t at = 1; at < args.size(); at += 2)
    items.push_back({std::stol(args[at]), std::stol(args[at + 1])});
  const troth::future<Items> shared = troth::ready(std::move(items));
  const troth::memo table;
  return table.spawn<best>(table, shared, shared, std::size_t{0}, std::stol(args[0]));
}

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
