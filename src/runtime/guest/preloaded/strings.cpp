// This library's own versions of what the compiler calls for bytes and strings, for the reason in
// system_calls.cpp. It is built with -fno-builtin, or each would call itself.
#include <cstddef>

namespace troth::runtime {

using Byte = unsigned char;

Byte* move_bytes(Byte* target, const Byte* source, std::size_t count) asm("memmove");
Byte* move_bytes(Byte* target, const Byte* source, std::size_t count) {
  for (std::size_t done = 0; done < count; ++done) {
    const std::size_t at = target < source ? done : count - 1 - done;
    target[at] = source[at];
  }
  return target;
}

Byte* fill_bytes(Byte* target, int byte, std::size_t count) asm("memset");
Byte* fill_bytes(Byte* target, int byte, std::size_t count) {
  for (std::size_t at = 0; at < count; ++at) target[at] = static_cast<Byte>(byte);
  return target;
}

int compare_bytes(const Byte* one, const Byte* other, std::size_t count) asm("memcmp");
int compare_bytes(const Byte* one, const Byte* other, std::size_t count) {
  for (std::size_t at = 0; at < count; ++at) {
    if (one[at] != other[at]) return one[at] - other[at];
  }
  return 0;
}

const Byte* find_byte(const Byte* bytes, int byte, std::size_t count) asm("memchr");
const Byte* find_byte(const Byte* bytes, int byte, std::size_t count) {
  for (std::size_t at = 0; at < count; ++at) {
    if (bytes[at] == static_cast<Byte>(byte)) return bytes + at;
  }
  return nullptr;
}

std::size_t length_of(const char* text) asm("strlen");
std::size_t length_of(const char* text) {
  std::size_t length = 0;
  while (text[length] != 0) ++length;
  return length;
}

[[gnu::alias("memmove")]] Byte* copy_bytes(Byte*, const Byte*, std::size_t) asm("memcpy");
[[gnu::alias("memcmp")]] int bytes_differ(const Byte*, const Byte*, std::size_t) asm("bcmp");

}  // namespace troth::runtime
