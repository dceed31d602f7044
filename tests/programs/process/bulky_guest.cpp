// Has 16 MiB of code that never runs, and prints how many bytes comparing its machine has made resident.
#include <unistd.h>

#include <fstream>
#include <iostream>

#include "runtime/guest/identity.hpp"

asm(".pushsection .text; .zero 16 << 20; .popsection");

namespace {

long resident_bytes() {
  long pages = 0;
  std::ifstream("/proc/self/statm") >> pages >> pages;
  return pages * sysconf(_SC_PAGESIZE);
}

}  // namespace

int main() {
  const long before = resident_bytes();
  if (troth::runtime::identity().empty()) return 1;
  std::cout << resident_bytes() - before << '\n';
}
