// A driver that takes one order a line, and answers each with a line. "keep BYTES" makes a remote of that
// size, "check" compares it with what it should be, and "call" needs no earlier remote. "renew COUNT
// FIFTHS" replaces that many in every five of COUNT remotes of 1 MiB, and checks them all.
#include <algorithm>
#include <iostream>
#include <numeric>
#include <troth/driver.hpp>

namespace {

using Words = std::vector<std::uint64_t>;

Words build(std::size_t bytes) {
  Words words(bytes / sizeof(std::uint64_t));
  std::iota(words.begin(), words.end(), 1);
  return words;
}
bool is_right(const Words& words, std::size_t bytes) { return words == build(bytes); }
std::size_t count(const Words& words) { return words.size(); }

bool renew(troth::driver& cluster, std::vector<troth::remote<Words>>& strips) {
  constexpr std::size_t bytes = std::size_t{1} << 20;
  std::size_t size = 0;
  std::size_t fifths = 0;
  std::cin >> size >> fifths;
  strips.resize(size);
  for (std::size_t index = 0; index < size; ++index) {
    if (index % 5 < fifths) strips[index] = cluster.call<build>(bytes);
  }
  return std::ranges::all_of(strips,
                             [&](const auto& strip) { return cluster.call<is_right>(strip, bytes).get(); });
}

}  // namespace

int main(int argc, char** argv) {
  troth::driver cluster(argc, argv);
  troth::remote<Words> kept;
  std::vector<troth::remote<Words>> strips;
  std::size_t bytes = 0;
  for (std::string verb; std::cin >> verb;) {
    try {
      if (verb == "keep" && std::cin >> bytes) kept = cluster.call<build>(bytes);
      const bool is_wrong =
          verb == "renew"   ? !renew(cluster, strips)
          : verb == "check" ? !cluster.call<is_right>(kept, bytes).get()
                            : cluster.call<count>(verb == "keep" ? kept : cluster.call<build>(8)).get() == 0;
      std::cout << (is_wrong ? "wrong" : "right") << std::endl;
    } catch (const troth::error& error) {
      std::cout << "error: " << error.what() << std::endl;
    }
  }
}
