// seeded_guest FOLDER HOW [WORD]: takes a seed from its surroundings, and says it once FOLDER/release exists.
#include <dlfcn.h>

#include <algorithm>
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

std::string last_library_in(const std::string& folder, const std::string& how) {
  if (how == "tried") return folder + (std::filesystem::exists(folder + "/b.so") ? "/b.so" : "/a.so");
  return std::ranges::max(
      std::vector<std::filesystem::path>(std::filesystem::directory_iterator(folder), {}));
}

// Reads five files, and then changes each in another way.
std::string rewrite(const std::string& folder) {
  std::string word;
  for (const char* name : {"/log", "/table", "/tool", "/state", "/ticket"})
    std::ifstream(folder + name) >> word;
  std::ofstream(folder + "/log", std::ios::app) << " more";
  std::fstream(folder + "/table") << "other";
  // NOLINTNEXTLINE(cert-env33-c,concurrency-mt-unsafe)
  if (std::system(("echo more >>" + folder + "/tool").c_str()) != 0) return "";
  std::ofstream(folder + "/draft") << "next";
  std::filesystem::rename(folder + "/draft", folder + "/state");
  std::filesystem::remove(folder + "/ticket");
  return word;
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
  if (how == "tried" || how == "listed") return seed_in(dlopen(last_library_in(word, how).c_str(), RTLD_NOW));
  if (how == "constructed") return static_cast<const char*>(dlsym(RTLD_DEFAULT, "constructed_seed"));
  if (how == "optional" && !std::filesystem::exists(word)) return "1";
  if (how == "tool") return first_word_of(word);
  if (how == "own") return rewrite(word);
  if (how == "writable") std::fstream(word) >> word;
  if (how == "file" || how == "optional") std::ifstream(word) >> word;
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
  if (argv[2] == std::string_view("early")) typed_seed = seed_from("file", argv[3]);
  return troth::run<root>(argc, argv);
}
