// Gives the length of $TOKEN, so that its result holds no secret. With an argument it first waits for that
// message.
#include <cstdlib>
#include <cstring>
#include <troth/troth.hpp>

namespace {

troth::task<std::size_t> root(std::vector<std::string> arguments) {
  if (!arguments.empty()) co_await troth::receive(arguments[0]);
  const char* const token = std::getenv("TOKEN");
  co_return token != nullptr ? std::strlen(token) : 0;
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
