// Arrays as NumPy's tofile() and fromfile() have them.
#pragma once

#include <cstring>
#include <span>
#include <troth/troth.hpp>

using Bytes = troth::buffer<char>;

template <class T>
std::span<const T> as(const Bytes& bytes) {
  return {reinterpret_cast<const T*>(bytes.data()), bytes.size() / sizeof(T)};
}

inline troth::file file_of(const std::string& name, std::span<const std::byte> contents) {
  Bytes bytes(contents.size());
  std::memcpy(bytes.mutable_data(), contents.data(), bytes.size());
  return {name, std::move(bytes)};
}
