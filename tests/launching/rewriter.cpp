// Returns the file out.txt, which holds "new". With `read`, a task first reads in.txt, which
// no argument names.
#include <troth/troth.hpp>

namespace {

troth::report write(const troth::buffer<char>& /*input*/) {
  troth::buffer<char> bytes(3);
  std::ranges::copy(std::string_view("new"), bytes.mutable_data());
  return {"written", {{"out.txt", std::move(bytes)}}};
}

troth::future<troth::report> read_and_write() { return troth::spawn<write>(troth::input("in.txt")); }

troth::future<troth::report> root(std::vector<std::string> arguments) {
  if (arguments != std::vector<std::string>{"read"}) return troth::ready(write({}));
  return troth::spawn<read_and_write>();
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
