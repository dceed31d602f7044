// A program that uses its surroundings as real ones do. The first argument chooses how.
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <future>
#include <iostream>
#include <thread>
#include <troth/troth.hpp>

namespace {

using troth::future;
using troth::report;

long sum_of_input = 0;
std::promise<long> question;
std::future<long> answer;

report say(std::string text) { return {.text = std::move(text), .files = {}}; }
report say_number(long number) { return say(std::to_string(number)); }

report say_after(long /*first*/, std::string text) { return say(std::move(text)); }

report with_files(const std::vector<std::string>& names) {
  report made = say("files");
  for (std::string name : names) {
    troth::buffer<char> bytes(name.size());
    std::ranges::copy(name, bytes.mutable_data());
    // Arguments must be UTF-8, so a digit after % stands for a byte that is not.
    if (name.starts_with('%')) name = std::string(1, static_cast<char>(0xf0 + name.at(1) - '0'));
    made.files.push_back({std::move(name), std::move(bytes)});
  }
  return made;
}

long large_locals(long index) {
  std::array<volatile char, std::size_t{48} << 20> array;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  for (std::size_t at = 0; at < array.size(); at += 4096) array.at(at) = 7;
  return array.at(index);
}

long leaves(const std::string& how) {
  if (how == "exit") std::exit(0);  // NOLINT(concurrency-mt-unsafe)
  if (how == "quick_exit") std::quick_exit(0);
  if (how == "_exit") _exit(0);
  if (how == "thread") std::thread([] { std::exit(0); }).join();  // NOLINT(concurrency-mt-unsafe)
  if (how == "thread-abort") std::thread([] { std::abort(); }).join();
  return 0;
}

// Counts the children that ended as they were told to.
long outlives_children() {
  long count = 0;
  for (const bool aborts : {true, false}) {
    const pid_t child = fork();
    if (child == 0) aborts ? std::abort() : _exit(0);
    int status = -1;
    waitpid(child, &status, 0);
    count += (aborts ? WIFSIGNALED(status) : status == 0) ? 1 : 0;
  }
  return count;
}

long asks_mains_thread() {
  question.set_value(6);
  return answer.get();
}

// Goes on, with checkpoints, until the file exists.
future<long> hold(const std::string& release, long round) {
  if (round == 0) std::cout << "holding on\n";
  if (std::filesystem::exists(release + "-fail")) throw troth::user_error("told to fail");
  if (std::filesystem::exists(release)) return troth::ready(42L);
  if (secure_getenv("TROTH_CHATTY") != nullptr) std::cout << std::string(std::size_t{256} << 10, '.') << '\n';
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  return troth::spawn<hold>({.place = troth::on_machine(static_cast<std::uint32_t>(round))}, release,
                            round + 1);
}

troth::task<report> say_input() {
  const troth::buffer<char> bytes = co_await troth::standard_input();
  co_return say({bytes.data(), bytes.size()});
}

future<report> root(std::vector<std::string> arguments) {
  const std::string what = arguments.at(0);
  const auto number = [](future<long> value) { return troth::spawn<say_number>(std::move(value)); };
  if (what == "latin1") return troth::ready(say("5 \xb5s"));
  if (what == "files") return troth::ready(with_files({arguments.begin() + 1, arguments.end()}));
  if (what == "sum") return troth::ready(say_number(sum_of_input));
  if (what == "rest") return troth::spawn<say_input>({.place = troth::on_machine(1), .pinned = true});
  if (what == "stack") return number(troth::spawn<large_locals>(0));
  if (what == "leave") return number(troth::spawn<leaves>(arguments.at(1)));
  if (what == "children") return number(troth::spawn<outlives_children>());
  if (what == "hold") return number(troth::spawn<hold>(arguments.at(1), 0));
  if (what == "seeded") {
    // Dashes stand for underscores, so that the name is nowhere to be found.
    std::string name = arguments.at(2);
    std::ranges::replace(name, '-', '_');
    const char* const variable = secure_getenv(name.c_str());
    const std::string seed = variable != nullptr ? variable : std::to_string(sum_of_input);
    return troth::spawn<say_after>(troth::spawn<hold>(arguments.at(1), 0), "seed " + seed);
  }
  if (what == "pool")
    return number(troth::spawn<asks_mains_thread>({.place = troth::on_node(1), .pinned = true}));
  if (what == "variable") {
    const char* const value = secure_getenv(arguments.at(1).c_str());
    return troth::ready(say(value != nullptr ? value : "unset"));
  }
  throw troth::user_error("no such case: " + what);
}

}  // namespace

int main(int argc, char** argv) {
  const std::string what = argc > 1 ? argv[1] : "";
  if (what == "--mistyped") {
    std::cerr << "unknown option --mistyped\nRun with --help for more information.\n";
    return 2;
  }
  const bool reads = what == "sum" || std::string(argv[argc - 1]) == "input";
  for (long number = 0; reads && std::cin >> number;) sum_of_input += number;
  if (what == "pool")
    answer =
        std::async(std::launch::async, [asked = question.get_future()]() mutable { return asked.get() * 7; });
  return troth::run<root>(argc, argv);
}
