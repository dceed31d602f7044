#pragma once

#include <array>
#include <vector>

#include "troth/future.hpp"
#include "troth/hints.hpp"

namespace troth {

// Brings values to the machine that a task with these hints would go to, as soon as each is set. Tasks that
// are spawned there later then spare a round trip. It is a hint: it makes no task and reads no error.
template <class... T>
void prefetch(const hints& wishes, const future<T>&... values) {
  detail::prefetch_values(std::array<detail::Cell*, sizeof...(T)>{detail::Access::cell(values)...}, wishes);
}

template <class T>
void prefetch(const hints& wishes, const std::vector<future<T>>& values) {
  std::vector<detail::Cell*> cells;
  cells.reserve(values.size());
  for (const future<T>& value : values) cells.push_back(detail::Access::cell(value));
  detail::prefetch_values(cells, wishes);
}

}  // namespace troth
