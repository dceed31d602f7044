// Room for a path, filled with zeros. It is neither on the stack, since a signal handler with a few kilobytes
// of that may open a file, nor from the allocator, which may open one too.
#pragma once

#include <sched.h>
#include <sys/mman.h>

#include <array>
#include <atomic>
#include <climits>
#include <cstdint>
#include <string_view>
#include <utility>

namespace troth::launch {

class PathBuffer {
 public:
  PathBuffer() {
    while (!borrow() && !map()) sched_yield();
  }

  PathBuffer(PathBuffer&& other) noexcept
      : text_(std::exchange(other.text_, nullptr)), loan_(std::exchange(other.loan_, nullptr)) {}
  PathBuffer(const PathBuffer&) = delete;
  PathBuffer& operator=(const PathBuffer&) = delete;
  PathBuffer& operator=(PathBuffer&&) = delete;

  ~PathBuffer() {
    if (loan_ != nullptr) {
      loan_->store(false);
    } else if (text_ != nullptr) {
      munmap(text_, size());
    }
  }

  [[nodiscard]] char* data() const { return text_; }
  [[nodiscard]] static constexpr std::size_t size() { return PATH_MAX; }

 private:
  bool borrow() {
    constexpr std::size_t count = 64;
    static constinit std::array<std::atomic<bool>, count> loans{};
    static constinit std::array<std::array<char, PATH_MAX>, count> rooms{};
    for (std::size_t index = 0; index < count; ++index) {
      if (loans.at(index).load() || loans.at(index).exchange(true)) continue;
      loan_ = &loans.at(index);
      rooms.at(index).fill(0);
      text_ = rooms.at(index).data();
      return true;
    }
    return false;
  }

  bool map() {
    void* const room = mmap(nullptr, size(), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (room != MAP_FAILED) text_ = static_cast<char*>(room);
    return text_ != nullptr;
  }

  char* text_ = nullptr;
  std::atomic<bool>* loan_ = nullptr;  // null if the room was mapped
};

// Unlike fmt, which takes kilobytes of the stack, these take none. Each returns the end of what it wrote.
inline char* put(char* at, std::string_view text) { return at + text.copy(at, text.size()); }

inline char* put_hex(char* at, std::uint64_t number) {
  constexpr std::string_view digits = "0123456789abcdef";
  for (int shift = 60; shift >= 0; shift -= 4) *at++ = digits[(number >> shift) % digits.size()];
  return at;
}

}  // namespace troth::launch
