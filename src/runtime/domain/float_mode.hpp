// A thread's floating-point state: rounding, flush-to-zero, precision, traps and the flags that have been
// raised. Every task starts in the job's, and a coroutine keeps its own across an await, so no schedule can
// change it.
#pragma once

#include <cstdint>

namespace troth::runtime {

class FloatMode {
 public:
  // That of main() when it started the job, which -ffast-math changes. Set before any worker is made.
  static FloatMode of_job;

  static FloatMode of_thread() {
    FloatMode mode;
    asm volatile("stmxcsr %0; fnstcw %1" : "=m"(mode.sse_), "=m"(mode.x87_));
    // The C library reports the flags of both units together, so one can stand for the other.
    mode.sse_ |= inexact | x87_flags();
    return mode;
  }

  friend bool operator==(const FloatMode&, const FloatMode&) = default;

  [[nodiscard]] FloatMode without_flags() const {
    FloatMode mode = *this;
    mode.sse_ = (sse_ & ~flags) | inexact;
    return mode;
  }

  // Loading a mode that is already in force costs nothing that can be measured. Reading one takes 15 cycles,
  // and clearing the x87 flags 40.
  void apply() const {
    if (x87_flags() != 0) [[unlikely]] {
      asm volatile("fnclex");
    }
    asm volatile("ldmxcsr %0; fldcw %1" : : "m"(sse_), "m"(x87_) : "memory");
  }
  // The runtime's mode. It uses no x87 arithmetic, so flags that cannot trap are left for the next apply().
  static void leave() {
    std::uint16_t x87 = 0;
    asm volatile("fnstcw %0" : "=m"(x87));
    const FloatMode usual;
    if (x87 != usual.x87_) return usual.apply();
    asm volatile("ldmxcsr %0" : : "m"(usual.sse_) : "memory");
  }

 private:
  static constexpr std::uint32_t flags = 0x3f;
  // Nearly all arithmetic raises this flag. It starts raised, or it would have to be cleared for every task.
  static constexpr std::uint32_t inexact = 0x20;

  static std::uint32_t x87_flags() {
    std::uint16_t status = 0;
    asm volatile("fnstsw %0" : "=a"(status));
    return status & flags;
  }

  std::uint32_t sse_ = 0x1f80 | inexact;  // the processor's defaults
  std::uint16_t x87_ = 0x37f;
};

// The runtime's own arithmetic must not meet the traps that a program has turned on.
class WithoutTraps {
 public:
  WithoutTraps() : WithoutTraps(true) {}
  explicit WithoutTraps(bool is_needed) {
    if (is_needed) asm volatile("stmxcsr %0" : "=m"(before_));
    if (has_traps()) [[unlikely]] {
      load(before_ | masks);
    }
  }
  ~WithoutTraps() {
    if (has_traps()) [[unlikely]] {
      load(before_);
    }
  }
  WithoutTraps(const WithoutTraps&) = delete;
  WithoutTraps& operator=(const WithoutTraps&) = delete;

 private:
  static constexpr std::uint32_t masks = 0x1f80;

  [[nodiscard]] bool has_traps() const { return (before_ & masks) != masks; }
  static void load(std::uint32_t mode) { asm volatile("ldmxcsr %0" : : "m"(mode) : "memory"); }

  std::uint32_t before_ = masks;
};

inline constinit FloatMode FloatMode::of_job{};

}  // namespace troth::runtime
