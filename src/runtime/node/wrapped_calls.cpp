// The linker sends the program's calls of these functions here. Troth cannot replace them, as it does others,
// since a program that is wholly static would then have no way to the originals.
#include <alloca.h>
#include <spawn.h>

#include <cstdarg>
#include <cstdio>

#include "runtime/node/file_reads.hpp"
#include "runtime/node/output_files.hpp"

using troth::runtime::note_command;

namespace {

// Calls `exec` with the arguments of execl() as an array. A forked child may take no memory.
int with_array(int (*exec)(const char*, char* const*), const char* program, char* first, std::va_list rest) {
  std::va_list counted;
  va_copy(counted, rest);
  std::size_t count = 1;
  for (const char* each = first; each != nullptr; each = va_arg(counted, char*)) ++count;
  va_end(counted);
  auto** const arguments = static_cast<char**>(alloca(count * sizeof(char*)));
  arguments[0] = first;
  for (std::size_t index = 1; index < count; ++index) arguments[index] = va_arg(rest, char*);
  return exec(program, arguments);
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl50-cpp,cert-dcl51-cpp,readability-identifier-naming)
extern "C" {

using Spawn = int(pid_t*, const char*, const posix_spawn_file_actions_t*, const posix_spawnattr_t*,
                  char* const*, char* const*);
Spawn __real_posix_spawn, __real_posix_spawnp;
std::FILE* __real_popen(const char*, const char*);
int __real_execve(const char*, char* const*, char* const*);
int __real_execv(const char*, char* const*);
int __real_execvp(const char*, char* const*);
std::FILE* __real_freopen64(const char*, const char*, std::FILE*);
bool __real__ZNSt8ios_base15sync_with_stdioEb(bool);

[[gnu::weak]] int __wrap_posix_spawn(pid_t* child, const char* program,
                                     const posix_spawn_file_actions_t* actions,
                                     const posix_spawnattr_t* manner, char* const* arguments,
                                     char* const* environment) {
  note_command(program, arguments);
  return __real_posix_spawn(child, program, actions, manner, arguments, environment);
}

[[gnu::weak]] int __wrap_posix_spawnp(pid_t* child, const char* name,
                                      const posix_spawn_file_actions_t* actions,
                                      const posix_spawnattr_t* manner, char* const* arguments,
                                      char* const* environment) {
  note_command(name, arguments);
  return __real_posix_spawnp(child, name, actions, manner, arguments, environment);
}

[[gnu::weak]] std::FILE* __wrap_popen(const char* command, const char* mode) {
  note_command(command);
  return __real_popen(command, mode);
}

[[gnu::weak]] int __wrap_execve(const char* program, char* const* arguments, char* const* environment) {
  note_command(program, arguments);
  return __real_execve(program, arguments, environment);
}

[[gnu::weak]] int __wrap_execv(const char* program, char* const* arguments) {
  note_command(program, arguments);
  return __real_execv(program, arguments);
}

[[gnu::weak]] int __wrap_execvp(const char* name, char* const* arguments) {
  note_command(name, arguments);
  return __real_execvp(name, arguments);
}

[[gnu::weak]] int __wrap_execl(const char* program, char* first, ...) {
  std::va_list rest;
  va_start(rest, first);
  const int outcome = with_array(__wrap_execv, program, first, rest);
  va_end(rest);
  return outcome;
}

[[gnu::weak]] int __wrap_execlp(const char* name, char* first, ...) {
  std::va_list rest;
  va_start(rest, first);
  const int outcome = with_array(__wrap_execvp, name, first, rest);
  va_end(rest);
  return outcome;
}

[[gnu::weak]] std::FILE* __wrap_freopen64(const char* path, const char* mode, std::FILE* stream) {
  return troth::runtime::note_opened(__real_freopen64(path, mode, stream), path, mode);
}

[[gnu::weak]] std::FILE* __wrap_freopen(const char* path, const char* mode, std::FILE* stream) {
  return __wrap_freopen64(path, mode, stream);
}

// std::ios::sync_with_stdio
bool __wrap__ZNSt8ios_base15sync_with_stdioEb(bool in_step) {
  const bool was_in_step = __real__ZNSt8ios_base15sync_with_stdioEb(in_step);
  if (was_in_step && !in_step) troth::runtime::note_untied_streams();
  return was_in_step;
}
}
// NOLINTEND(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl50-cpp,cert-dcl51-cpp,readability-identifier-naming)
