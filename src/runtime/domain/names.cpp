#include "runtime/domain/names.hpp"

#include <fmt/format.h>

#include "base/text.hpp"

// The linker's marks around the constants of the program, or of the shared library that Troth is in.
#pragma GCC visibility push(hidden)
extern "C" const char __ehdr_start[];  // NOLINT(*-reserved-identifier,cert-dcl*,*-naming,*-c-arrays)
extern "C" const char _edata[];        // NOLINT(*-reserved-identifier,cert-dcl*,*-naming,*-c-arrays)
#pragma GCC visibility pop

namespace troth::runtime {
namespace {

std::uintptr_t image_start() { return reinterpret_cast<std::uintptr_t>(__ehdr_start); }
std::uintptr_t image_bytes() { return reinterpret_cast<std::uintptr_t>(_edata) - image_start(); }

std::string_view without_folder(std::string_view path) { return path.substr(path.rfind('/') + 1); }

std::string_view file_of(Site site) {
  const std::string_view path = site.file != 0 && site.file < image_bytes() ? &__ehdr_start[site.file] : "?";
#ifdef TROTH_SIMULATED
  // An error is a value, whose size must not depend on where the simulator was built.
  return without_folder(path);
#else
  return path;
#endif
}

}  // namespace

std::vector<detail::TaskKind>& task_kinds() {
  static std::vector<detail::TaskKind> kinds{{nullptr, "(forward)"},
                                             {nullptr, "(job)", false, true},
                                             {nullptr, "troth::emit"},
                                             {nullptr, "troth::receive"}};
  return kinds;
}

Site site_of(detail::SourceLine where) {
  const std::uintptr_t offset = reinterpret_cast<std::uintptr_t>(where.file) - image_start();
  return {offset < image_bytes() ? static_cast<std::uint32_t>(offset) : 0, where.line};
}

detail::SourceLine line_of(Site site) { return detail::SourceLine(&__ehdr_start[site.file], site.line); }

std::string describe(const Origin& promise) {
  const std::string_view label(promise.label.data(), promise.label_size);
  return fmt::format("promise {}#{:016x} (made by task {} at {}:{})",
                     label.empty() ? "" : fmt::format("'{}' ", label), promise.name,
                     task_kinds().at(promise.maker).name, file_of(promise.site), promise.site.line);
}

std::string_view describe(const TaskSpec& task, std::span<char> room) {
  const auto written =
      fmt::format_to_n(room.data(), room.size(), "promise #{:016x} (the result of task {}, spawned at {}:{})",
                       task.name, task_kinds().at(task.kind).name, file_of(task.site), task.site.line);
  return clip({room.data(), written.out}, room.size() - 1);
}

std::string describe(const TaskSpec& task) {
  std::array<char, 1024> room{};
  return std::string(describe(task, room));
}

std::string describe_briefly(std::uint32_t kind, Site site) {
  std::string name;
  int depth = 0;
  for (const char each : task_kinds().at(kind).name) {
    if (each == '<') ++depth;
    if (depth == 0) name += each;
    if (each == '>' && depth > 0) --depth;
  }
  if (site.file == 0) return name;
  return fmt::format("{} at {}:{}", name, without_folder(file_of(site)), site.line);
}

}  // namespace troth::runtime
