// What enters a job while it runs, and what leaves it. See docs/programs/messages.md.
#pragma once

#include <string>

#include "troth/spawn.hpp"

namespace troth {

namespace detail {

// `contents` is a buffer's promise.
Cell* emit_buffer(const std::string& name, Cell* contents, SourceLine where);
Cell* receive_buffer(const std::string& name, std::size_t element_bytes, SourceLine where);

template <class Elements>
buffer<typename Elements::value_type> buffer_of(const Elements& elements) {
  buffer<typename Elements::value_type> copy(elements.size());
  std::copy(elements.begin(), elements.end(), copy.mutable_data());
  return copy;
}

inline constexpr hints prompt_copy{.manner = Manner::prompt};

}  // namespace detail

// Makes the bytes of a buffer, vector or string a file of the job, as soon as they are set. The future is set
// once the file is safe, and it then outlives the job's failure.
template <class T>
future<void> emit(const std::string& name, const future<T>& contents,
                  detail::SourceLine where = detail::SourceLine::here()) {
  if constexpr (detail::is_a<T, buffer>) {
    static_assert(detail::is_dense<typename T::value_type>(),
                  "troth: every run must emit the same bytes, so the elements of a file can have no padding");
    return detail::Access::adopt<future<void>>(
        detail::emit_buffer(name, detail::Access::cell(contents), where));
  } else {
    static_assert(detail::is_a<T, std::vector> || std::is_same_v<T, std::string>,
                  "troth: emit takes a buffer, a std::vector or a std::string, or a future of one");
    return troth::emit(name, troth::spawn<detail::buffer_of<T>>(detail::prompt_copy, contents, where), where);
  }
}

template <class T>
future<void> emit(const std::string& name, const T& contents,
                  detail::SourceLine where = detail::SourceLine::here()) {
  return troth::emit(name, troth::ready(contents), where);
}

// The message of that name, whenever it is sent. Every call, in every run, gives the same.
template <class T = char>
[[nodiscard]] future<buffer<T>> receive(const std::string& name,
                                        detail::SourceLine where = detail::SourceLine::here()) {
  return detail::Access::adopt<future<buffer<T>>>(detail::receive_buffer(name, sizeof(T), where));
}

}  // namespace troth
