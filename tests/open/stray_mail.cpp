// Usage: stray_mail loser   the second of two trials waits for a message, and the first is good
//        stray_mail error   emits what a task failed to make, and then waits for the message "end"
#include <troth/troth.hpp>

namespace {

using Bytes = troth::buffer<char>;
using troth::future;
using troth::spawn;

std::size_t size_of(const Bytes& message) { return message.size(); }
future<std::size_t> measure(const future<Bytes>& message) { return spawn<size_of>(message); }
bool is_good(std::size_t /*size*/) { return true; }
Bytes fail() { throw troth::user_error("resonance"); }
std::size_t index_of(const std::optional<troth::found<std::size_t>>& first) {
  return first ? first->index : 2;
}

future<std::size_t> root(const std::vector<std::string>& arguments) {
  future<std::size_t> end = spawn<size_of>(troth::receive("end"));
  if (arguments.at(0) == "error") {
    troth::emit("answer", spawn<fail>());
    return end;
  }
  return spawn<index_of>(troth::first_of<is_good>(
      std::vector{end, spawn<measure>({.droppable = true}, troth::receive("never"))}));
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
