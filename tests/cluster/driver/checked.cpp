// For the checking mode. It prints how often each kind of task ran, and with an argument has one that
// differs.
#include <atomic>
#include <troth/troth.hpp>

namespace {

using troth::buffer;
using troth::future;

std::array<std::atomic<int>, 4> runs;

struct Padded {
  char first;
  double second;
};

buffer<int> increment(buffer<int> numbers) {
  ++runs[0];
  numbers = troth::writable(std::move(numbers));
  ++numbers.mutable_data()[0];
  return numbers;
}
// Its padding differs each time.
buffer<Padded> padded() {
  buffer<Padded> one(1);
  std::memset(one.mutable_data(), ++runs[1], sizeof(Padded));
  one.mutable_data()->first = 1;
  one.mutable_data()->second = 2;
  return one;
}
void sets(troth::promise<int> promise) { promise.set_value(++runs[2]); }
int spawns() {
  troth::spawn<[] {}>();
  return ++runs[3];
}
int counts(const buffer<Padded>& /*after*/) { return ++runs[1]; }
int term(int index) { return index; }
int add(int left, int right) { return left + right; }

troth::task<std::vector<int>> root(std::vector<std::string> arguments) {
  buffer<int> zero(1);
  zero.mutable_data()[0] = 0;
  future<buffer<int>> numbers = troth::spawn<increment>(std::move(zero));
  numbers = troth::spawn<increment>(std::move(numbers));
  const int incremented = (co_await numbers)[0];
  const future<buffer<Padded>> one = troth::spawn<padded>();
  co_await one;
  if (!arguments.empty()) troth::spawn<counts>(one);
  troth::promise<int> promise;
  const future<int> promised = promise.get_future();
  troth::spawn<sets>(std::move(promise));
  co_await promised;
  co_await troth::spawn<spawns>();
  const int total = co_await troth::parallel_reduce<term, add>({0, 101});
  co_return {incremented, total, runs[0], runs[1], runs[2], runs[3]};
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
