// Turns the names of functions, and the backtrace of a `crashed` message, into text for people.
#pragma once

#include <cxxabi.h>

#include <cstdlib>
#include <memory>
#include <sstream>
#include <string>

#include "base/text.hpp"

namespace troth::launch {

// A task's function, without template arguments.
inline std::string short_function_name(std::string_view name) {
  std::string bare;
  int depth = 0;
  for (const char each : name) {
    depth += each == '<' ? 1 : 0;
    if (depth == 0) bare += each;
    depth -= each == '>' && depth > 0 ? 1 : 0;
  }
  return bare.empty() ? std::string(name) : bare;
}

// Each line of `frames` is a function's symbol, and perhaps a space and its place.
inline std::string readable_backtrace(const std::string& frames) {
  constexpr std::size_t longest_name = 120;
  std::string text;
  std::istringstream lines(frames);
  for (std::string line; std::getline(lines, line);) {
    std::string name = line.substr(0, line.find(' '));
    const std::string place = line.substr(name.size());
    const std::unique_ptr<char, decltype(&std::free)> plain(
        name.starts_with("_Z") ? abi::__cxa_demangle(name.c_str(), nullptr, nullptr, nullptr) : nullptr,
        &std::free);
    if (plain) name = plain.get();
    if (name.size() > longest_name) name = std::string(clip(name, longest_name)) + "...";
    text += "\n    " + name + place;
  }
  return text;
}

}  // namespace troth::launch
