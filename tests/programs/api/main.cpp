// Usage: api_cases CASE [ARGUMENT...], where CASE may be `all`, or `list` for the names that `all` runs.
#include "cases.hpp"

namespace {

task<std::string> root(Arguments arguments) {
  const std::string wanted = arguments.at(0);
  arguments.erase(arguments.begin());
  std::string names;
  for (const auto& [name, one] : cases()) {
    if (name != wanted && (one.special || (wanted != "all" && wanted != "list"))) continue;
    names += name + ' ';
    if (wanted != "list") co_await one.start(arguments);
  }
  if (names.empty()) throw std::invalid_argument("there is no case named " + wanted);
  co_return wanted == "list" ? names : "passed";
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
