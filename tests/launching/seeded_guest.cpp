// seeded_guest FOLDER HOW [WORD]: takes a seed from its surroundings, and says it once FOLDER/release exists.
#include <dlfcn.h>
#include <fcntl.h>
#include <glob.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <thread>
#include <troth/troth.hpp>

#include "file_steps.hpp"
#include "release.hpp"

extern "C" long size_at_start;  // in seed_library.cpp

namespace {

std::string first_word(std::FILE* stream) {
  std::array<char, 256> word{};
  return stream != nullptr && std::fscanf(stream, "%255s", word.data()) == 1 ? word.data() : "none";
}

std::string value_in_environ(const std::string& prefix) {
  for (char** each = environ; *each != nullptr; ++each) {
    if (std::string_view(*each).starts_with(prefix)) return *each + prefix.size();
  }
  return "none";
}

// NOLINTBEGIN(concurrency-mt-unsafe,cert-env33-c)
long size_of(const std::filesystem::path& file, const std::string& how) {
  struct stat state {};
  if (how == "early") return size_at_start;
  if (how == "stat") return static_cast<long>(std::filesystem::file_size(file));
  if (how == "lstat") lstat(file.c_str(), &state);
  if (how == "appended") return std::ofstream(file, std::ios::app | std::ios::ate).tellp();
  if (how == "ftell") return std::ftell(std::fopen(file.c_str(), "a"));
  if (how == "fstat") fstat(open(file.c_str(), O_WRONLY | O_APPEND), &state);
  if (how == "fstatat") fstatat(open(file.parent_path().c_str(), O_PATH), "seed", &state, 0);
  if (how == "dlsym") reinterpret_cast<decltype(&stat)>(dlsym(RTLD_DEFAULT, "stat"))(file.c_str(), &state);
  if (how == "syscall") syscall(SYS_stat, file.c_str(), &state);
  if (how == "glob") {
    glob_t found{};
    glob((file.string() + "*").c_str(), 0, nullptr, &found);
    return static_cast<long>(found.gl_pathc);
  }
  return state.st_size;
}

long time_of(const std::filesystem::path& path, const std::string& how) {
  struct stat state {};
  if (how == "stat") stat(path.c_str(), &state);
  if (how == "fstat") fstat(open(path.c_str(), O_RDONLY), &state);
  if (how == "fstatat") fstatat(open(path.c_str(), O_RDONLY), "", &state, AT_EMPTY_PATH);
  if (how != "library") return state.st_mtime;
  const auto time = std::chrono::file_clock::to_sys(std::filesystem::last_write_time(path));
  return std::chrono::floor<std::chrono::seconds>(time).time_since_epoch().count();
}

std::string seed_from(const std::filesystem::path& folder, const std::string& how, std::string word) {
  const std::filesystem::path file = folder / "seed";
  if (how == "word" || how == "main") return word;
  if (how == "fopen") return first_word(std::fopen(file.c_str(), "r"));
  if (how == "freopen") return first_word(std::freopen(file.c_str(), "r", stdin));
  if (how == "openat") return first_word(fdopen(openat(open(folder.c_str(), O_PATH), "seed", O_RDONLY), "r"));
  if (how == "command") return first_word(popen(("cat " + file.string()).c_str(), "r"));
  if (how == "size") return std::to_string(size_of(file, word));
  if (how == "time") return std::to_string(time_of(file, word));
  if (how == "steps") return take_steps(file, word);
  if (how == "access") return access(file.c_str(), F_OK) == 0 ? "2" : "1";
  if (how == "kernel") return has_appeared(file) ? "2" : "1";
  if (how == "canonical") return std::filesystem::canonical(file / ".").filename();
  if (how == "output") {
    std::filesystem::create_directories(folder / "made/here");
    const bool is_first = !std::filesystem::exists(folder / "made/here/log");
    std::ofstream(folder / "made/here/log", std::ios::app) << (is_first ? "header" : word);
    return word;
  }
  if (how == "listing") return std::filesystem::directory_iterator(folder / "seeds")->path().filename();
  if (how == "stream") return std::ifstream(file) >> word ? word : "none";
  if (how == "scratch" || how == "renamed") {
    std::ofstream(how == "scratch" ? file : folder / "draft") << word;
    if (how == "renamed") std::filesystem::rename(folder / "draft", file);
    std::ifstream(file) >> word;
    std::filesystem::remove(file);
    return word;
  }
  if (how == "temporary") {
    std::string place = folder / "workXXXXXX";
    std::string name = mkdtemp(place.data()) + std::string("/fileXXXXXX");
    dprintf(mkstemp(name.data()), "%s", word.c_str());
    std::ifstream(name) >> word;
    std::filesystem::remove_all(place);
    return word;
  }
  if (how == "linked") {
    std::filesystem::create_hard_link(file, "own");
    return std::ifstream("own") >> word ? word : "none";
  }
  if (how == "late") return take_steps(file, "pause read");
  if (how == "spelt") return value_in_environ(word == "colour" ? "COLORTERM=" : word);
  // The name comes in small letters, so that it is nowhere to be found.
  std::ranges::transform(word, word.begin(), toupper);
  return how == "getenv" ? std::getenv(word.c_str()) : value_in_environ(word + '=');
}
// NOLINTEND(concurrency-mt-unsafe,cert-env33-c)

troth::future<troth::report> hold(const std::string& release, const std::string& seed) {
  if (has_appeared(release)) return troth::ready(troth::report{.text = seed, .files = {}});
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  return troth::spawn<hold>(release, seed);
}

troth::future<troth::report> root(const std::vector<std::string>& arguments) {
  return troth::spawn<hold>(arguments.at(0) + "/release",
                            seed_from(arguments.at(0), arguments.at(1), arguments.back()));
}

}  // namespace

int main(int argc, char** argv) {
  if (argv[2] == std::string_view("main")) take_steps(std::filesystem::path(argv[1]) / "seed", argv[3]);
  return troth::run<root>(argc, argv);
}
