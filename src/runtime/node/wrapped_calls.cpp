// The linker sends the program's calls of these functions here, those of the C++ library included, since each
// would otherwise show that its nodes were forked.
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include "runtime/node/children.hpp"
#include "runtime/node/open_files.hpp"
#include "runtime/node/output_files.hpp"

using troth::runtime::prepare_to_seek;
using troth::runtime::wait_for_own_child;

// NOLINTBEGIN(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
extern "C" {

off_t __real_lseek(int, off_t, int);
int __real_fseek(std::FILE*, long, int);
pid_t __real_wait4(pid_t, int*, int, rusage*);
pid_t __real_waitpid(pid_t, int*, int);
int __real_waitid(idtype_t, id_t, siginfo_t*, int);
bool __real__ZNSt8ios_base15sync_with_stdioEb(bool);

off_t __wrap_lseek(int descriptor, off_t offset, int whence) {
  return prepare_to_seek(descriptor, offset, whence, nullptr) ? __real_lseek(descriptor, offset, whence) : -1;
}
[[gnu::alias("__wrap_lseek")]] off_t __wrap_lseek64(int, off_t, int);

int __wrap_fseek(std::FILE* stream, long offset, int whence) {
  return prepare_to_seek(fileno(stream), offset, whence, stream) ? __real_fseek(stream, offset, whence) : -1;
}
[[gnu::alias("__wrap_fseek")]] int __wrap_fseeko(std::FILE*, off_t, int);
[[gnu::alias("__wrap_fseek")]] int __wrap_fseeko64(std::FILE*, off_t, int);

void __wrap_rewind(std::FILE* stream) {
  __wrap_fseek(stream, 0, SEEK_SET);
  std::clearerr(stream);
}

pid_t __wrap_waitpid(pid_t child, int* status, int options) {
  const auto wait = [&](int with) { return __real_waitpid(child, status, with); };
  return wait_for_own_child(child <= 0, options, std::cref(wait));
}

pid_t __wrap_wait(int* status) { return __wrap_waitpid(-1, status, 0); }

pid_t __wrap_wait4(pid_t child, int* status, int options, rusage* usage) {
  const auto wait = [&](int with) { return __real_wait4(child, status, with, usage); };
  return wait_for_own_child(child <= 0, options, std::cref(wait));
}

pid_t __wrap_wait3(int* status, int options, rusage* usage) {
  return __wrap_wait4(-1, status, options, usage);
}

int __wrap_waitid(idtype_t kind, id_t id, siginfo_t* wanted, int options) {
  siginfo_t unwanted{};
  siginfo_t* const child = wanted != nullptr ? wanted : &unwanted;
  const auto wait = [&](int with) { return __real_waitid(kind, id, child, with) == 0 ? child->si_pid : -1; };
  return wait_for_own_child(kind == P_ALL || kind == P_PGID, options, std::cref(wait)) < 0 ? -1 : 0;
}

// std::ios::sync_with_stdio
bool __wrap__ZNSt8ios_base15sync_with_stdioEb(bool in_step) {
  const bool was_in_step = __real__ZNSt8ios_base15sync_with_stdioEb(in_step);
  if (was_in_step && !in_step) troth::runtime::note_untied_streams();
  return was_in_step;
}
}
// NOLINTEND(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
