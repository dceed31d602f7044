// Its constructor reads the file data/seed, and closes it.
#include <fcntl.h>
#include <unistd.h>

#include <array>

extern "C" {
std::array<char, 2> constructed_seed{};
}

namespace {

[[gnu::constructor]] void read_seed() {
  const int file = open("data/seed", O_RDONLY | O_CLOEXEC);
  [[maybe_unused]] const ssize_t count = read(file, constructed_seed.data(), 1);
  close(file);
}

}  // namespace
