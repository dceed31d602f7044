#pragma once

#include <cstdint>
#include <fstream>
#include <string>

// The most memory that this process has had resident. getrusage() would count its parent's from before exec.
inline std::uint64_t peak_resident_bytes() {
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word && word != "VmHWM:";) {
  }
  std::uint64_t kibibytes = 0;
  status >> kibibytes;
  return kibibytes * 1024;
}
