// Decoded objects that outlive one call. Their type is erased, so that a struct may hold futures of itself.
#pragma once

#include <new>

#include "troth/detail/calls.hpp"

namespace troth::detail {

struct Decoded {
  void (*destroy)(Decoded*);
  Decoded* next_dropped = nullptr;
  const void* object = nullptr;  // what it holds, or keeps a share of
};

// Stands for the decoded value of a future that has no reference of its own, and so is never awaited.
inline Decoded borrowed_mark{};

template <class T>
struct DecodedAs : Decoded {
  T value;

  // `make` returns the T.
  template <class Make>
  static DecodedAs* create(const Make& make) {
    void* memory = allocate(sizeof(DecodedAs));
    try {
      auto* const made = new (memory) DecodedAs{{&destroy_this}, make()};
      made->object = std::addressof(made->value);
      note_held(memory, sizeof(DecodedAs), 1);
      return made;
    } catch (...) {
      deallocate(memory, sizeof(DecodedAs));
      throw;
    }
  }

  static void destroy_this(Decoded* erased) {
    static_cast<DecodedAs*>(erased)->~DecodedAs();
    note_held(erased, sizeof(DecodedAs), -1);
    deallocate(erased, sizeof(DecodedAs));
  }
};

}  // namespace troth::detail
