// A driver that takes one order a line, and answers each with a line. "keep BYTES" makes a remote of that
// size, "check" compares it with what it should be, and "call" needs no earlier remote.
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

}  // namespace

int main(int argc, char** argv) {
  troth::driver cluster(argc, argv);
  troth::remote<Words> kept;
  std::size_t bytes = 0;
  for (std::string verb; std::cin >> verb;) {
    try {
      if (verb == "keep" && std::cin >> bytes) kept = cluster.call<build>(bytes);
      const bool is_wrong =
          verb == "check" ? !cluster.call<is_right>(kept, bytes).get()
                          : cluster.call<count>(verb == "keep" ? kept : cluster.call<build>(8)).get() == 0;
      std::cout << (is_wrong ? "wrong" : "right") << std::endl;
    } catch (const troth::error& error) {
      std::cout << "error: " << error.what() << std::endl;
    }
  }
}
