// Usage: herald GATE STEP...
// After the message "begin", a group takes these steps, and returns a word. That is "none" at first.
//   read  the word becomes the message "load"
//   emit  the word is emitted as the file "word"
//   afar  the same, on the last machine. The message is read on the first.
//   wait  until GATE exists
//   end   the group returns, and the trunk takes the other steps
#include <algorithm>
#include <chrono>
#include <filesystem>
#include <string>
#include <thread>
#include <troth/troth.hpp>
#include <vector>

namespace {

void wait_for(const std::string& gate) {
  std::filesystem::create_directory(gate + ".reached");
  while (!std::filesystem::exists(gate)) std::this_thread::sleep_for(std::chrono::milliseconds(20));
}

void rest() {}

troth::future<void> publish(const std::string& word) { return troth::emit("word", word); }

troth::task<std::string> read_load() {
  const troth::buffer<char> load = co_await troth::receive("load");
  co_return std::string(load.begin(), load.end());
}

troth::task<std::string> take(std::vector<std::string> steps, std::string gate, std::string word) {
  for (const std::string& step : steps) {
    const troth::hints first{.place = troth::on_machine(0), .pinned = true};
    const troth::hints last{.place = troth::on_machine(troth::machines() - 1), .pinned = true};
    if (step == "read") word = co_await troth::spawn<read_load>(first);
    if (step == "afar") co_await troth::spawn<publish>(last, word);
    if (step == "emit") co_await troth::spawn<publish>(word);
    if (step == "wait") co_await troth::spawn<wait_for>(gate);
  }
  co_return word;
}

troth::task<troth::report> root(std::vector<std::string> words) {
  co_await troth::receive("begin");
  const auto end = std::ranges::find(words, "end");
  const std::vector<std::string> first(words.begin() + 1, end);
  const std::vector<std::string> others(end, words.end());
  troth::spawn<rest>({.team = troth::part(1, 2), .group = true});
  const troth::hints group{.team = troth::part(0, 2), .group = true};
  const std::string word = co_await troth::spawn<take>(group, first, words.at(0), std::string("none"));
  troth::report report;
  report.text = co_await troth::spawn<take>(others, words.at(0), word);
  co_return report;
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
