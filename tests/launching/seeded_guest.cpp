// seeded_guest FOLDER HOW [WORD]: takes a seed from its surroundings, and says it once FOLDER/release exists.
#include <dlfcn.h>

#include <array>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <thread>
#include <troth/troth.hpp>

extern "C" int library_seed;  // in seed_library.cpp

namespace {

std::string first_word_of(const std::string& command) {
  std::array<char, 16> word{};
  FILE* const tool = popen(command.c_str(), "r");  // NOLINT(cert-env33-c)
  const int words = std::fscanf(tool, "%15s", word.data());
  return pclose(tool) == 0 && words == 1 ? word.data() : "";
}

std::string seed_in(void* library) {
  return std::to_string(*static_cast<int*>(dlsym(library, "library_seed")));
}

std::string seed_from(const std::string& how, std::string word) {
  if (how == "library") return std::to_string(library_seed);
  if (how == "plugin") return seed_in(dlopen(word.c_str(), RTLD_NOW));
  if (how == "newest") {
    void* const newer = dlopen("libnewer.so", RTLD_NOW);
    return seed_in(newer != nullptr ? newer : dlopen(word.c_str(), RTLD_NOW));
  }
  if (how == "opener") {
    void* const open_seed = dlsym(dlopen(word.c_str(), RTLD_NOW), "open_seed");
    return std::to_string(reinterpret_cast<int (*)()>(open_seed)());
  }
  if (how == "getenv") return std::getenv(word.c_str());  // NOLINT(concurrency-mt-unsafe)
  if (how == "tool") return first_word_of(word);
  if (how == "file") std::ifstream(word) >> word;
  return word;
}

troth::future<troth::report> hold(const std::string& release, const std::string& seed) {
  if (std::filesystem::exists(release)) return troth::ready(troth::report{.text = seed, .files = {}});
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  return troth::spawn<hold>(release, seed);
}

std::string typed_seed;

troth::future<troth::report> root(const std::vector<std::string>& arguments) {
  return troth::spawn<hold>(arguments.at(0) + "/release",
                            typed_seed.empty() ? seed_from(arguments.at(1), arguments.back()) : typed_seed);
}

}  // namespace

int main(int argc, char** argv) {
  if (argv[2] == std::string_view("stdin")) std::cin >> typed_seed;
  return troth::run<root>(argc, argv);
}
