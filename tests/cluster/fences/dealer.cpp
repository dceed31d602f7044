// Usage: dealer GATE
// The trunk reads words from the message "load", and gives each to a group. That makes the folder
// GATE.reached-WORD, waits until GATE-WORD exists, and emits the file WORD. The result is the message.
#include <chrono>
#include <filesystem>
#include <iterator>
#include <sstream>
#include <string>
#include <thread>
#include <troth/troth.hpp>
#include <vector>

namespace {

troth::future<void> answer(const std::string& gate, const std::string& word) {
  if (std::filesystem::exists(gate + "-" + word)) return troth::emit(word, word);
  std::filesystem::create_directory(gate + ".reached-" + word);
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  return troth::spawn<answer>(gate, word);
}

troth::task<std::string> root(std::vector<std::string> arguments) {
  const troth::buffer<char> load = co_await troth::receive("load");
  std::istringstream text(std::string(load.begin(), load.end()));
  const std::vector<std::string> words(std::istream_iterator<std::string>(text), {});
  std::vector<troth::future<void>> answers;
  for (const std::string& word : words) {
    const troth::hints group{.team = troth::part(answers.size(), words.size()), .group = true};
    answers.push_back(troth::spawn<answer>(group, arguments.at(0), word));
  }
  for (const troth::future<void>& each : answers) co_await each;
  co_return text.str();
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
