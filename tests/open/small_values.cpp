// Producers of lists, and a slow chain that drops each list in turn. Only one list need exist at a time.
// Usage: small_values BYTES_IN_A_LINK
#include <thread>
#include <troth/troth.hpp>

namespace {

using troth::future;
using troth::spawn;

constexpr int lists = 400;
constexpr int links = 2000;

struct Link {
  std::string contents;
  future<Link> next;
};

Link make_list(std::size_t bytes) {
  Link head;
  for (int index = 0; index < links; ++index) head = {std::string(bytes, 'x'), troth::ready(std::move(head))};
  return head;
}

int count_slowly(int count, const Link& head) {
  std::this_thread::sleep_for(std::chrono::milliseconds(10));
  return head.contents.empty() ? count : count + 1;
}

future<int> root(const std::vector<std::string>& arguments) {
  const std::size_t bytes = std::stoul(arguments.at(0));
  future<int> count = troth::ready(0);
  for (int index = 0; index < lists; ++index) count = spawn<count_slowly>(count, spawn<make_list>(bytes));
  return count;
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
