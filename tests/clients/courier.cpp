// Usage: courier marker NOTES  main() adds numbers up to the line END, and appends each line to NOTES.txt
//        courier spread        other machines emit the standard input
//        courier steal         the same, but a task takes it from descriptor 0
//        courier ask           emits "asked", and returns the messages a and b with the input between
//        courier peek WAY      a task copies what it can read to the file "seen"
//        courier peek WAY N    main() reads N lines first, and afterwards prints its place and the next
//        courier daemon GATE   a detached process can read the standard input until GATE exists
//        courier copy          a task reads and prints through a copy of descriptor 0
//        courier script STEP...  takes the steps in turn, and returns the messages
//
// A step is NAME=TEXT to emit, NAME to receive, or NAME:TEXT for a file of the result. A TEXT
// may be $VARIABLE. The step @LIBRARY opens that, and emits "precise" if its third() is.
#include <dlfcn.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <troth/troth.hpp>

namespace {

using Bytes = troth::buffer<char>;

long sum_of_main = 0;
int copy_of_input = -1;

std::string text_of(const Bytes& bytes) { return {bytes.data(), bytes.size()}; }

troth::future<void> publish(const std::string& name, const Bytes& input) {
  return troth::emit(name + "-of-" + std::to_string(input.size()), input);
}

Bytes steal() {
  Bytes byte(1);
  return read(STDIN_FILENO, byte.mutable_data(), 1) == 1 ? byte : Bytes();
}

// The C library leaves such a stream's descriptor unset, and so it may be 0.
std::string patch_in_memory() {
  char* text = nullptr;
  std::size_t bytes = 0;
  std::FILE* const stream = open_memstream(&text, &bytes);
  stream->_fileno = STDIN_FILENO;
  const bool is_patched = std::fputs("ab", stream) >= 0 && std::fseek(stream, 1, SEEK_SET) == 0 &&
                          std::ftell(stream) == 1 && std::fputs("c", stream) >= 0;
  std::string whole = std::fclose(stream) == 0 && is_patched ? text : "";
  std::free(text);  // NOLINT(cppcoreguidelines-no-malloc)
  return whole;
}

void peek(const std::string& way) {
  std::ofstream seen("seen");
  if (std::fpos_t place{}; way == "tell") {
    seen << std::cin.tellg() << ' ' << std::ftell(stdin) << ' ' << lseek(dup(STDIN_FILENO), 0, SEEK_CUR)
         << ' ' << (std::fgetpos(stdin, &place) == 0 ? place.__pos : -1);
  }
  if (std::fpos_t place{}; way == "roam" && std::fgetpos(stdin, &place) == 0) {
    seen << std::cin.tellg() << ' ' << std::cin.seekg(0, std::ios::end).tellg() << ' ';
    if (std::fsetpos(stdin, &place) == 0) seen << std::cin.tellg();
  }
  if (way == "memory") seen << patch_in_memory();
  if (way == "rewind") std::rewind(stdin);
  if (way == "seek") lseek(STDIN_FILENO, 0, SEEK_SET);
  if (way == "measure") std::cin.seekg(0, std::ios::end).seekg(0);
  if (std::array<char, 16> bytes{}; way == "pread")
    seen.write(bytes.data(), std::max<ssize_t>(pread(STDIN_FILENO, bytes.data(), bytes.size(), 0), 0));
  if (struct stat input{}; way == "map" && fstat(STDIN_FILENO, &input) == 0) {
    const void* const bytes = mmap(nullptr, input.st_size, PROT_READ, MAP_PRIVATE, STDIN_FILENO, 0);
    if (bytes != MAP_FAILED) seen.write(static_cast<const char*>(bytes), input.st_size);
  }
  if (way == "stream" || way == "rewind" || way == "seek" || way == "measure") seen << std::cin.rdbuf();
  if (way == "name") seen << std::ifstream("/dev/stdin").rdbuf();
  if (struct stat input{}; way == "size" && fstat(STDIN_FILENO, &input) == 0) {
    std::string bytes(input.st_size, ' ');
    seen << bytes.substr(0, std::fread(bytes.data(), 1, bytes.size(), stdin));
  }
  const bool is_command = way == "cat" || way.find(' ') != std::string::npos;
  // NOLINTNEXTLINE(cert-env33-c,concurrency-mt-unsafe)
  if (is_command && std::system((way + " >seen").c_str()) != 0) throw std::runtime_error(way);
}

bool use_copy() {
  std::array<char, 64> line{};
  [[maybe_unused]] const ssize_t count = read(copy_of_input, line.data(), line.size());
  return write(copy_of_input, "printed", 7) > 0;
}

bool is_precise(const std::string& library) {
  return reinterpret_cast<double (*)()>(dlsym(dlopen(library.c_str(), RTLD_NOW), "third"))() == 1.0 / 3;
}

troth::task<troth::report> follow_script(std::vector<std::string> steps) {
  troth::report report;
  for (const std::string& step : steps) {
    if (step.starts_with('@')) {
      if (is_precise(step.substr(1))) co_await troth::emit("precise", std::string());
      continue;
    }
    const std::size_t mark = step.find_first_of("=:");
    const std::string name = step.substr(0, mark);
    if (mark == std::string::npos) {
      report.text += text_of(co_await troth::receive(name));
      continue;
    }
    // NOLINTNEXTLINE(concurrency-mt-unsafe)
    const std::string text = step[mark + 1] == '$' ? std::getenv(&step[mark + 2]) : step.substr(mark + 1);
    Bytes bytes(text.size());
    text.copy(bytes.mutable_data(), bytes.size());
    if (step[mark] == ':') {
      report.files.push_back({name, bytes});
    } else {
      co_await troth::emit(name, bytes);
    }
  }
  co_return report;
}

troth::task<troth::report> root(std::vector<std::string> words) {
  const std::string mode = words.at(0);
  words.erase(words.begin());
  troth::report report;
  if (mode == "script") co_return co_await troth::spawn<follow_script>(words);
  if (mode == "peek") {
    co_await troth::spawn<peek>(words.at(0));
    co_return report;
  }
  if (mode == "marker") {
    report.text = std::to_string(sum_of_main);
    if (words.size() > 1) report.text += text_of(co_await troth::receive(words[1]));
    if (words.size() > 2) report.text += text_of(co_await troth::standard_input());
    co_return report;
  }
  if (mode == "copy") co_await troth::spawn<use_copy>();
  if (mode == "ask") {
    std::cerr << "about to ask\n";
    co_await troth::emit("asked", mode);
    report.text = text_of(co_await troth::receive("a"));
  }
  const troth::future<Bytes> input = mode == "steal" ? troth::spawn<steal>() : troth::standard_input();
  for (unsigned machine = 1; (mode == "spread" || mode == "steal") && machine < 3; ++machine) {
    (void)troth::spawn<publish>({.place = troth::on_machine(machine), .pinned = true},
                                std::to_string(machine), input);
  }
  report.text += text_of(co_await input);
  if (mode == "ask") report.text += text_of(co_await troth::receive("b"));
  co_return report;
}

void start_daemon(const std::filesystem::path& gate) {
  if (fork() != 0) return (void)wait(nullptr);
  if (daemon(1, 1) != 0) _exit(1);
  close(STDOUT_FILENO);
  close(STDERR_FILENO);
  while (!std::filesystem::exists(gate)) usleep(10000);
  _exit(0);
}

}  // namespace

int main(int argc, char** argv) {
  const std::vector<std::string> words(argv + 1, argv + argc);
  const std::string& mode = words.at(0);
  if (mode == "copy") copy_of_input = dup(STDIN_FILENO);
  if (mode == "daemon") start_daemon(words.at(1));
  for (std::string line; mode == "marker" && line != "END"; usleep(1000)) {
    std::getline(std::cin, line);
    std::ofstream(words.at(1) + ".txt", std::ios::app) << line << '\n';
    sum_of_main += std::strtol(line.c_str(), nullptr, 10);
  }
  const long skipped = mode == "peek" && words.size() > 2 ? std::stol(words[2]) : 0;
  std::string line;
  for (long count = 0; count < skipped; ++count) std::getline(std::cin, line);
  const int status = troth::run<root>(argc, argv);
  if (status == 0 && skipped > 0 && std::cout << std::cin.tellg() && std::getline(std::cin, line))
    std::cout << ' ' << line << '\n';
  return status;
}
