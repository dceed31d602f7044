#include "keeper/node/sealed_program.hpp"

#include <fcntl.h>
#include <sys/mman.h>

namespace troth::keeper {

SealedProgram::SealedProgram(const fs::path& file, const Blob& blob) {
  constexpr unsigned flags = MFD_CLOEXEC | MFD_ALLOW_SEALING;
  constexpr unsigned executable = 0x10;  // MFD_EXEC, which Linux has from 6.3 on
  int memory = ::memfd_create("program", flags | executable);
  if (memory < 0 && errno == EINVAL) memory = ::memfd_create("program", flags);
  if (memory < 0) throw_errno("a driver's job runs its program from memory, which this system refuses");
  memory_ = Descriptor(memory);
  Checksum checksum;
  read_chunks(file, [&](std::string_view bytes) {
    checksum.add(bytes);
    write_all(memory, bytes, "the program's copy in memory");
  });
  if (checksum.blob().hash != blob.hash) throw std::runtime_error("its copy of the program is damaged");
  if (::fcntl(memory, F_ADD_SEALS, F_SEAL_WRITE | F_SEAL_GROW | F_SEAL_SHRINK | F_SEAL_SEAL) != 0)
    throw_errno("cannot seal the program");
  memory_ = Descriptor(path(), O_RDONLY);  // one that is open for writing might not run
}

fs::path SealedProgram::path() const {
  return fs::canonical("/proc/self") / "fd" / std::to_string(memory_.get());
}

}  // namespace troth::keeper
