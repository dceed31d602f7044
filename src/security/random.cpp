// By itself, since sim_keeper links its own in its place.
#include <fmt/ranges.h>
#include <openssl/rand.h>

#include <vector>

#include "security/credentials.hpp"

namespace troth::security {

std::string random_hex(std::size_t bytes) {
  std::vector<unsigned char> random(bytes);
  if (RAND_bytes(random.data(), static_cast<int>(bytes)) != 1) {
    throw std::runtime_error("the system's random generator failed");
  }
  return fmt::format("{:02x}", fmt::join(random, ""));
}

}  // namespace troth::security
