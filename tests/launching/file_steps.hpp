// What programs do to their logs and scratch files.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <sstream>
#include <thread>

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
