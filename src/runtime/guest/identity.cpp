#include "runtime/guest/identity.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include "runtime/guest/libraries.hpp"
#include "runtime/store/local_disk.hpp"
#include "runtime/task/task_kinds.hpp"

namespace troth::runtime {

std::string identity() {
  const auto program = map_file("/proc/self/exe");
  return fmt::format("program={:016x} {}{}", XXH3_64bits(program->data(), program->size()),
                     library_fingerprint(), task_kinds_fingerprint(library_addresses()));
}

}  // namespace troth::runtime
