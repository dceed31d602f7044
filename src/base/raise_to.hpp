// An atomic maximum.
#pragma once

#include <atomic>

namespace troth {

// It writes only if `least` is the greater.
template <class T>
void raise_to(std::atomic<T>& value, T least) {
  for (T seen = value.load(); seen < least && !value.compare_exchange_weak(seen, least);) {
  }
}

}  // namespace troth
