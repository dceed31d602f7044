// A driver's *prologue* is what its program does before the troth::driver is made. Each process that runs
// tasks does that again, later and perhaps on another machine, and must arrive at the same state. So the
// driver records what its prologue was given, and those processes are given the same.
// See journal/interfaces/drivers-prologue.md.
#pragma once

#include <sys/stat.h>

#include <string>
#include <vector>

#include "base/input_kind.hpp"
#include "runtime/driver/prologue_files.hpp"

namespace troth::runtime {

// The process as it was before the program's own constructors ran.
struct ProgramStart {
  std::vector<std::string> words;
  std::vector<std::string> variables;
  std::string folder;
  InputKind input_kind = InputKind::empty;
  struct stat input {};
  off_t input_place = 0;
  std::vector<int> descriptors{};  // that it could read, besides the standard ones
};

struct Prologue {
  ProgramStart start;
  std::vector<FileCall> calls;
};

// Whether a driver or a keeper has started this process to run a driver's tasks.
[[nodiscard]] bool runs_drivers_tasks();

// In such a process the result is empty.
Prologue end_prologue();

// What such a process is given, as launch::prologue_descriptor or launch::prologue_input.
[[nodiscard]] std::string write_prologue(const Prologue& prologue, bool withholds_input);

}  // namespace troth::runtime
