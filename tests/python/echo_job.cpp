// Gives back what it was given. Usage: echo_job files NAME... | variable NAME | stdin | fail MESSAGE
#include <cstdlib>
#include <troth/troth.hpp>

namespace {

troth::task<troth::report> root(std::vector<std::string> arguments) {
  const std::string mode = arguments.at(0);
  if (mode == "fail") throw std::runtime_error(arguments.at(1));
  troth::report report;
  if (mode == "variable") {
    const char* value = std::getenv(arguments.at(1).c_str());
    report.text = value != nullptr ? value : "unset";
  } else if (mode == "stdin") {
    const troth::buffer<char> bytes = co_await troth::standard_input();
    report.text.assign(bytes.data(), bytes.size());
  } else {
    for (std::size_t index = 1; index < arguments.size(); ++index) {
      const troth::buffer<char> bytes = co_await troth::input(arguments[index]);
      report.files.push_back({"echo-" + arguments[index], bytes});
    }
  }
  co_return report;
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
