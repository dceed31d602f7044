// Replaces a dozen values of 1 MiB, spread over the machines, again and again. It never ends.
#include <thread>
#include <troth/troth.hpp>

namespace {

using Words = std::vector<std::uint64_t>;
using Strips = std::vector<troth::future<Words>>;

constexpr int strip_count = 12;

Words first_strip() { return Words(std::size_t{1} << 17); }

Words advance(Words words, std::uint64_t round) {
  for (std::uint64_t& word : words) word += round;
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  return words;
}

std::uint64_t round_after(const Words& /*strip*/, std::uint64_t round) { return round + 1; }
std::uint64_t first_of(const std::vector<std::uint64_t>& rounds) { return rounds.front(); }

troth::future<int> turn(std::uint64_t round, Strips strips) {
  std::vector<troth::future<std::uint64_t>> rounds;
  for (int index = 0; troth::future<Words> & strip : strips) {
    const auto place = troth::tile(index / 4, index % 4);
    strip = troth::spawn<advance>({.place = place}, strip, round);
    rounds.push_back(troth::spawn<round_after>({.place = place}, strip, round));
    ++index;
  }
  return troth::spawn<turn>(troth::spawn<first_of>(rounds), std::move(strips));
}

troth::future<int> root(const std::vector<std::string>& /*arguments*/) {
  return troth::spawn<turn>(0, Strips(strip_count, troth::spawn<first_strip>()));
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
