// A library that throws and catches.
#include <stdexcept>

extern "C" void refuse() { throw std::out_of_range("no such layer"); }

// An exception of the caller's passes through this.
extern "C" long guard(void (*call)()) {
  try {
    call();
  } catch (const std::logic_error&) {
    return 1;
  }
  return 0;
}
