// What programs do to their logs and scratch files.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <thread>
#include <vector>

#include "release.hpp"

inline void write_in_another_process(const char* path) {
  const pid_t child = fork();
  if (child == 0) _exit(dprintf(open(path, O_WRONLY | O_CREAT | O_TRUNC, S_IRWXU), "own"));
  waitpid(child, nullptr, 0);
}

inline void append_on_many_threads(const std::filesystem::path& file) {
  std::array<std::jthread, 4> threads;
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int line = 0; line < 200; ++line) std::ofstream(file, std::ios::app) << "+";
    });
  }
}

// Each file is checked, and then made by whichever thread comes first.
inline void race_to_make_files(const std::filesystem::path& file) {
  for (int number = 0; number < 1000; ++number) {
    const std::string path = file.string() + std::to_string(number);
    if (std::filesystem::exists(path)) continue;
    std::array<std::jthread, 4> threads;
    for (std::jthread& thread : threads)
      thread = std::jthread([&] { std::ofstream(path, std::ios::app) << "+"; });
  }
}

// Returns how many bytes of its stack a thread takes to append to the file.
inline std::ptrdiff_t stack_to_append(const std::filesystem::path& path) {
  constexpr char unused = 0x5a;
  std::vector<char> stack(1 << 20, unused);
  struct Errand {
    const char* path;
    const char* top;
  } errand{path.c_str(), nullptr};
  const auto append = [](void* given) -> void* {
    auto& own = *static_cast<Errand*>(given);
    own.top = static_cast<const char*>(__builtin_frame_address(0));
    close(open(own.path, O_WRONLY | O_CREAT | O_APPEND, S_IRWXU));
    return nullptr;
  };
  // The second time, the loader has bound each function, which takes as much stack as the processor likes.
  for (int round = 0; round < 2; ++round) {
    std::ranges::fill(stack, unused);
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setstack(&attributes, stack.data(), stack.size());
    pthread_t thread{};
    if (pthread_create(&thread, &attributes, append, &errand) == 0) pthread_join(thread, nullptr);
    pthread_attr_destroy(&attributes);
  }
  return errand.top - &*std::ranges::find_if(stack, [](char byte) { return byte != unused; });
}

// Returns what they have found out.
inline std::string take_steps(const std::filesystem::path& file, const std::string& steps) {
  namespace fs = std::filesystem;
  static std::ofstream kept;
  const fs::path folder = file.parent_path();
  const fs::path older = file.string() + ".1";
  std::string found = "none";
  std::error_code ignored;
  struct stat state {};
  std::istringstream words(steps);
  for (std::string step; words >> step;) {
    if (step == "size" && fs::exists(file)) found = std::to_string(fs::file_size(file));
    if (step == "exists") found = fs::exists(file) ? "there" : "none";
    if (step == "miss") std::ifstream(folder / "missing") >> found;
    if (step == "read") std::ifstream(file) >> found;
    if (step == "read-older") std::ifstream(older) >> found;
    if (step == "write") std::ofstream(file) << "own";
    if (step == "child-writes") write_in_another_process(file.c_str());
    if (step == "append") std::ofstream(file, std::ios::app) << "+";
    if (step == "threads-append") append_on_many_threads(file);
    if (step == "threads-make") race_to_make_files(file);
    if (step == "stack") found = std::to_string(stack_to_append(file));
    if (step == "private") chmod(file.c_str(), S_IRWXU);
    if (step == "c-append" || step == "reopen") {
      std::FILE* const log =
          step == "reopen" ? std::freopen(file.c_str(), "a", stdout) : std::fopen(file.c_str(), "a");
      (void)std::fputs("+", log);
      (void)(step == "reopen" ? std::fflush(log) : std::fclose(log));
    }
    if (step == "keep-open") kept.open(file, std::ios::app);
    if (step == "log") kept << "+" << std::flush;
    if (step == "tell") kept.tellp();
    if (step == "draft") {
      std::ofstream(folder / "draft") << "own";
      fs::rename(folder / "draft", file);
    }
    if (step == "remove") fs::remove(file);
    if (step == "rotate") {
      fs::rename(older, file.string() + ".2", ignored);
      fs::rename(file, older, ignored);
    }
    if (step == "make-folders") fs::create_directories(file);
    if (step == "stat") stat(file.c_str(), &state);
    if (step == "fill-folder") std::ofstream(file / std::to_string(getpid())) << "own";
    if (step == "pause") {
      std::ofstream(folder / "started") << step;
      while (!has_appeared(folder / "go")) std::this_thread::sleep_for(std::chrono::milliseconds(20));
    }
  }
  return found;
}
