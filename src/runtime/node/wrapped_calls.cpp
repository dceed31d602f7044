// The linker sends the program's calls of these functions here. Troth cannot replace them, as it does others,
// since a program that is wholly static would then have no way to the originals.
#include <cstdio>

#include "runtime/node/output_files.hpp"
#include "runtime/node/seeks.hpp"

using troth::runtime::prepare_to_seek;

// NOLINTBEGIN(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
extern "C" {

int __real_fseeko64(std::FILE*, off_t, int);
int __real_fsetpos64(std::FILE*, const fpos64_t*);
bool __real__ZNSt8ios_base15sync_with_stdioEb(bool);

int __wrap_fseeko64(std::FILE* stream, off_t offset, int whence) {
  return prepare_to_seek(stream, offset, whence) ? __real_fseeko64(stream, offset, whence) : -1;
}

int __wrap_fsetpos64(std::FILE* stream, const fpos64_t* position) {
  return prepare_to_seek(stream, 0, SEEK_SET) ? __real_fsetpos64(stream, position) : -1;
}

// std::ios::sync_with_stdio
bool __wrap__ZNSt8ios_base15sync_with_stdioEb(bool in_step) {
  const bool was_in_step = __real__ZNSt8ios_base15sync_with_stdioEb(in_step);
  if (was_in_step && !in_step) troth::runtime::note_untied_streams();
  return was_in_step;
}
}
// NOLINTEND(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
