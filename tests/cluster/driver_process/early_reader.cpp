// early_reader STEP... does each step before it makes its driver, and then the shell's command in AFTERWARDS.
// It prints what the steps have found, as main() has it and as a task does.
#include <sched.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <iostream>
#include <sstream>
#include <troth/driver.hpp>
#include <troth/troth.hpp>

// NOLINTBEGIN(concurrency-mt-unsafe,cert-env33-c)
namespace {

std::string& found() {
  static std::string text;
  return text;
}
std::string tell() { return found(); }
std::string threads() { return std::getenv("OMP_NUM_THREADS"); }
std::string as_text(const troth::buffer<char>& bytes) { return {bytes.begin(), bytes.end()}; }
troth::future<std::string> rest() { return troth::spawn<as_text>(troth::standard_input()); }
void emit(const std::string& name) { troth::emit(name, std::string("payload")); }

std::string first_word(std::istream&& stream) {
  std::string word = "none";
  stream >> word;
  return word;
}

std::string take(const std::string& verb, const std::string& name, const char* program) {
  if (verb == "name") return program;
  if (verb == "read") return first_word(std::ifstream(name));
  if (verb == "input") return first_word(std::move(std::cin));
  if (verb == "exists") return std::filesystem::exists(name) ? "yes" : "no";
  if (verb == "enter") return std::to_string(chdir(name.c_str()));
  if (verb == "remove") return std::to_string(std::remove(name.c_str()));
  if (verb == "list") return std::to_string(std::distance(std::filesystem::directory_iterator(name), {}));
  if (verb == "log") *new std::ofstream(name) << "header" << std::endl;
  if (verb == "guard") (void)std::atexit([] { std::cerr << "guard\n"; });
  if (verb == "extend") {
    setenv(name.c_str(), (std::getenv(name.c_str()) + std::string("+")).c_str(), 1);
    return std::getenv(name.c_str());
  }
  return name;
}

}  // namespace

int main(int argc, char** argv) try {
  std::vector<std::pair<std::string, std::string>> steps;
  for (const std::string word : std::span(argv + 1, argc - 1)) {
    const auto& [verb, name] =
        steps.emplace_back(word.substr(0, word.find(':')), word.substr(word.find(':') + 1));
    found() += take(verb, name, argv[0]) + ' ';
  }
  troth::driver cluster(argc, argv);
  if (const char* const command = std::getenv("AFTERWARDS"); command != nullptr && std::system(command) != 0)
    return 2;
  const std::filesystem::path first_folder = std::filesystem::current_path();
  setenv("WORD", "late", 1);
  unsetenv("TROTH_CLUSTER");
  if (chdir("/") != 0) return 2;
  std::cout << found() << '\n' << cluster.call<tell>().get() << '\n';
  for (const auto& [verb, name] : steps) {
    if (verb == "rest") std::cout << cluster.call<rest>().get() << '\n';
    if (verb == "threads") std::cout << cluster.call<threads>().get() << '\n';
    if (verb == "emit") cluster.call<emit>(name);
    if (verb != "abandon") continue;
    while (!std::filesystem::exists(first_folder / "field")) usleep(5000);
    std::exit(3);
  }
  troth::driver::finish();
} catch (const troth::error& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
// NOLINTEND(concurrency-mt-unsafe,cert-env33-c)
