// A job whose result is its arguments and more, in nested futures. With REPORT it copies its inputs to files.
#include "cases.hpp"

namespace {

#ifdef REPORT
task<troth::report> root(Arguments arguments) {
  troth::report made;
  if (arguments.at(0) == "pieces") {
    // Each machine in turn reads a piece. The last may be empty, or `overrun` the input.
    const std::uint64_t size = troth::input_size(arguments.at(1)) + std::stoul(arguments.at(3));
    const std::size_t step = std::stoul(arguments.at(2));
    troth::file copy{"copy", co_await troth::input(arguments[1], 0, 3)};
    for (std::uint64_t offset = 3; offset <= size; offset += step)
      copy.pieces.push_back(
          troth::input(arguments[1], offset, std::min(step, size - offset), on(copy.pieces.size())));
    co_return troth::report{std::to_string(size), {copy, {"again", copy.bytes, {copy.pieces.at(0)}}}};
  }
  for (const std::string& name : arguments) {
    const buffer<char> bytes = co_await spawn<same<buffer<char>>>(on(1), troth::input(name));
    made.text += std::to_string(bytes.size()) + ' ';
    made.files.push_back({name + ".copy", bytes});
  }
  made.text += "bytes";
  co_return made;
}
#else
struct Link {
  future<Link> next;
};

struct Outcome {
  Arguments arguments;
  std::vector<future<long>> sums;
  future<std::pair<future<double>, bool>> nested;
  future<void> nothing;
  future<Link> chain;
};

Outcome root(const Arguments& arguments) {
  const std::pair inner(spawn<same<double>>(on(2), 0.1), true);
  const future<long> four = ready(4L);
  Outcome made{arguments, {spawn<add>(on(1), 1L, 2L), four, four}, ready(inner), ready()};
  if (arguments.at(0) == "chain" || arguments.at(0) == "ring") {
    promise<Link> last;
    made.chain = last.get_future();
    for (long left = std::stol(arguments.at(1)); left > 1; --left) made.chain = ready(Link{made.chain});
    last.set_value({arguments[0] == "ring" ? made.chain : future<Link>()});
  }
  return made;
}
#endif

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
