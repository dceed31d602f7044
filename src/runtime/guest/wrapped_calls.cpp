// The linker sends the program's calls of std::ios::sync_with_stdio here.
#include "runtime/guest/read_ahead.hpp"
#include "runtime/inspect/output_files.hpp"

// NOLINTBEGIN(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
extern "C" {

bool __real__ZNSt8ios_base15sync_with_stdioEb(bool);

bool __wrap__ZNSt8ios_base15sync_with_stdioEb(bool in_step) {
  const bool was_in_step = __real__ZNSt8ios_base15sync_with_stdioEb(in_step);
  if (was_in_step && !in_step) {
    troth::runtime::note_untied_streams();
    troth::runtime::note_untied_input();
  }
  return was_in_step;
}
}
// NOLINTEND(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
