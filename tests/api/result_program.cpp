// A job whose result is its arguments and more, in nested futures. With REPORT it copies its inputs to files.
#include "cases.hpp"

namespace {

#ifdef REPORT
task<troth::report> root(Arguments arguments) {
  troth::report made;
  for (const std::string& name : arguments) {
    const buffer<char> bytes = co_await spawn<same<buffer<char>>>(on(1), troth::input(name));
    made.text += std::to_string(bytes.size()) + ' ';
    made.files.push_back({name + ".copy", bytes});
  }
  made.text += "bytes";
  co_return made;
}
#else
struct Outcome {
  Arguments arguments;
  std::vector<future<long>> sums;
  future<std::pair<future<double>, bool>> nested;
};

Outcome root(const Arguments& arguments) {
  const std::pair inner(spawn<same<double>>(on(2), 0.1), true);
  return {arguments, {spawn<add>(on(1), 1L, 2L), ready(4L)}, ready(inner)};
}
#endif

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
