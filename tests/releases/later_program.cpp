// The program whose jobs record.py adds from 0.3.0 on, for the kinds of file that came with that release.
// Usage: later_program talk MEBIBYTES | groups FILE
#include <cstdlib>
#include <filesystem>
#include <thread>
#include <troth/troth.hpp>

namespace {

using troth::future;
using troth::spawn;

// Answers two messages with files that end in $TOKEN. Each MiB of its result's file is one letter.
troth::task<troth::report> talk(std::size_t mebibytes) {
  troth::report report;
  for (const std::string name : {"first", "second"}) {
    const troth::buffer<char> message = co_await troth::receive(name);
    const char* const token = std::getenv("TOKEN");
    report.text.append(message.begin(), message.end());
    co_await troth::emit("reply-" + name, report.text + (token != nullptr ? token : "unset"));
  }
  troth::buffer<char> letters(mebibytes << 20U);
  char* const bytes = letters.mutable_data();
  for (std::size_t at = 0; at < letters.size(); ++at) bytes[at] = static_cast<char>('a' + (at >> 20U) % 26);
  report.files.push_back({"letters", std::move(letters)});
  co_return report;
}

future<long> once_there_is(const std::string& file, long number) {
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  return std::filesystem::exists(file) ? troth::ready(number) : spawn<once_there_is>(file, number);
}

// Gives 0 if it begins after the file was made, as it would without its checkpoint.
future<long> group(const std::string& file, long number) {
  return spawn<once_there_is>(file, std::filesystem::exists(file) ? 0 : number);
}

troth::task<troth::report> root(std::vector<std::string> arguments) {
  if (arguments.at(0) == "talk") co_return co_await spawn<talk>(std::stoul(arguments.at(1)));
  const future<long> one = spawn<group>({.team = troth::part(0, 2), .group = true}, arguments.at(1), 1L);
  const future<long> other = spawn<group>({.team = troth::part(1, 2), .group = true}, arguments[1], 10L);
  const long first = co_await one;
  co_return troth::report{std::to_string(first + co_await other)};
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
