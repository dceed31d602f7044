// A Fortran array as its C descriptor gives it. Only the descriptor has the true distances between elements:
// inside a procedure, gfortran takes a pointer to a record's component for a contiguous array.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>

#include "troth/error.hpp"

namespace troth::foreign {

// CFI_cdesc_t as gfortran and flang lay it out. Their header is not used, since the build needs neither.
struct Descriptor {
  struct Dimension {
    std::ptrdiff_t lower_bound;
    std::ptrdiff_t extent;
    std::ptrdiff_t step_bytes;
  };

  char* first;
  std::size_t element_bytes;
  int version;
  std::int8_t rank;

  [[nodiscard]] const Dimension& dimension(int index) const {
    return reinterpret_cast<const Dimension*>(this + 1)[index];
  }
};

class Described {
 public:
  // `count` is the array's size as Fortran has it.
  Described(const Descriptor& descriptor, std::int64_t count) : descriptor_(descriptor), count_(count) {
    // gfortran gives an empty expression the very bounds of a(0:*).
    if (count < 0)
      throw error("the array is assumed-size, or an empty expression; pass a section or a variable");
    std::int64_t described = 1;
    for (int index = 0; index < descriptor.rank; ++index) described *= descriptor.dimension(index).extent;
    if (count != 0 && described != count) throw error("this Fortran compiler's descriptors are not known");
    if (count != 0 && descriptor.first == nullptr) throw error("the array is not allocated");
  }

  void pack(void* packed) const {
    auto* to = static_cast<char*>(packed);
    for_each_run([&](const char* run, std::size_t bytes) {
      std::memcpy(to, run, bytes);
      to += bytes;
    });
  }

  void unpack(const void* packed) const {
    const auto* from = static_cast<const char*>(packed);
    for_each_run([&](char* run, std::size_t bytes) {
      std::memcpy(run, from, bytes);
      from += bytes;
    });
  }

 private:
  // Calls use(start, bytes) for each stretch of adjacent elements, in Fortran's order.
  void for_each_run(const auto& use) const {
    if (count_ == 0) return;
    auto bytes = static_cast<std::ptrdiff_t>(descriptor_.element_bytes);
    int joined = 0;
    for (; joined < descriptor_.rank && descriptor_.dimension(joined).step_bytes == bytes; ++joined)
      bytes *= descriptor_.dimension(joined).extent;
    const auto walk = [&](const auto& self, char* start, int rank) -> void {
      if (rank == joined) return use(start, static_cast<std::size_t>(bytes));
      const auto& [lower_bound, extent, step_bytes] = descriptor_.dimension(rank - 1);
      for (std::ptrdiff_t index = 0; index < extent; ++index)
        self(self, start + index * step_bytes, rank - 1);
    };
    walk(walk, descriptor_.first, descriptor_.rank);
  }

  const Descriptor& descriptor_;
  std::int64_t count_;
};

}  // namespace troth::foreign
