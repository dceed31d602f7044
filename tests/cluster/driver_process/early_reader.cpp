// early_reader STEP... does each step before it makes its driver, and then the shell's command in AFTERWARDS.
// It prints what the steps have found, as main() has it and as a task does.
#include <fcntl.h>
#include <sys/mman.h>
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
int table_descriptor = -1;
char* mapped_table = nullptr;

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

std::string read_word(const std::string& name) { return first_word(std::ifstream(name)); }

// The second half first, and the last byte through the mapping.
bool fill_table() {
  mapped_table[4] = 'E';
  return pwrite(table_descriptor, "CD", 2, 2) == 2 && pwrite(table_descriptor, "AB", 2, 0) == 2;
}

// Returns false for any other verb.
bool change(const std::string& verb, const std::string& name) {
  if (verb == "rotate") {
    std::filesystem::rename(name, name + ".old");
  } else if (verb == "clear") {
    std::filesystem::remove_all(name);
    std::filesystem::create_directory(name);
  } else if (verb == "point") {
    std::filesystem::remove(name);
    std::filesystem::create_symlink("out", name);
  } else if (verb == "empty") {
    std::filesystem::resize_file(name, 0);
  } else if (verb == "shell") {
    return std::system(name.c_str()) == 0;
  } else if (verb == "pipe") {
    return pclose(popen(name.c_str(), "r")) == 0;
  } else if (verb == "make") {
    std::fstream(name, std::ios::in | std::ios::out | std::ios::trunc) << "made";
  } else if (verb == "table") {
    table_descriptor = open(name.c_str(), O_RDWR | O_CREAT | O_TRUNC, S_IRUSR | S_IWUSR);
    if (ftruncate(table_descriptor, 5) != 0) return false;
    mapped_table =
        static_cast<char*>(mmap(nullptr, 5, PROT_READ | PROT_WRITE, MAP_SHARED, table_descriptor, 0));
  } else {
    return false;
  }
  return true;
}

std::string take(const std::string& verb, const std::string& name, const char* program) {
  if (change(verb, name)) return verb;
  if (verb == "name") return program;
  if (verb == "absolute") return read_word(std::filesystem::absolute(name));
  if (char byte = '?'; verb == "inherited")
    return read(std::stoi(name), &byte, 1) > 0 ? std::string(1, byte) : "";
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
    if (verb == "make") std::cout << cluster.call<read_word>(name).get() << '\n';
    if (verb == "table" && !cluster.call<fill_table>().get()) return 2;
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
