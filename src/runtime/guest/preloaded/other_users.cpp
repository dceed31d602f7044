#include "runtime/guest/preloaded/other_users.hpp"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "launch/file_notes.hpp"
#include "runtime/guest/imports.hpp"

namespace troth::runtime {
namespace {

decltype(&execve) library_execve = nullptr;
decltype(&chroot) library_chroot = nullptr;
decltype(&setuid) library_setuid = nullptr;
decltype(&setreuid) library_setreuid = nullptr;
decltype(&setresuid) library_setresuid = nullptr;

// The loader passes over spaces.
void leave_if_unreadable(char* const* environment) {
  const int before = errno;
  for (; environment != nullptr && *environment != nullptr; ++environment) {
    const std::string_view entry = *environment;
    constexpr std::string_view variable = "LD_PRELOAD=";
    if (!entry.starts_with(variable)) continue;
    const std::size_t name = entry.find(launch::watching_library);
    if (name == std::string_view::npos) continue;
    const std::size_t start = std::max(entry.find_last_of(": ", name) + 1, variable.size());
    const std::size_t bytes = name + launch::watching_library.size() - start;
    std::array<char, 512> path{};  // the stack may be small
    if (bytes >= path.size()) continue;
    entry.copy(path.data(), bytes, start);
    if (syscall(SYS_access, path.data(), R_OK) != 0) std::fill_n(*environment + start, bytes, ' ');
  }
  errno = before;
}

template <auto& Function, class... Arguments>
int changing_rights(Arguments... arguments) noexcept {
  const int outcome = Function(arguments...);
  leave_if_unreadable(__environ);
  return outcome;
}

int starting_program(const char* path, char* const* arguments, char* const* environment) noexcept {
  leave_if_unreadable(environment);
  return library_execve(path, arguments, environment);
}

}  // namespace

void spare_other_users() {
  redirect_calls([](std::string_view name, void* function) -> void* {
    if (name == "chroot") return in_place_of(library_chroot, function, changing_rights<library_chroot>);
    if (name == "setuid") return in_place_of(library_setuid, function, changing_rights<library_setuid>);
    if (name == "setreuid") return in_place_of(library_setreuid, function, changing_rights<library_setreuid>);
    if (name == "setresuid")
      return in_place_of(library_setresuid, function, changing_rights<library_setresuid>);
    return name == "execve" ? in_place_of(library_execve, function, starting_program) : nullptr;
  });
}

}  // namespace troth::runtime
