// Writes and reads plain records as bytes, for messages, histories and checkpoints.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <stdexcept>
#include <vector>

namespace troth::runtime {

using Bytes = std::span<const std::byte>;

inline constexpr std::size_t round_up(std::size_t size, std::size_t multiple) {
  return (size + multiple - 1) / multiple * multiple;
}

class ByteWriter {
 public:
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] Bytes bytes() const { return {storage_.data(), size_}; }
  void clear() { size_ = 0; }

  std::byte* extend(std::size_t count) {
    if (size_ + count > storage_.size()) [[unlikely]] {
      storage_.resize(std::max(size_ + count, 2 * storage_.size()));
    }
    size_ += count;
    return storage_.data() + size_ - count;
  }
  void append(Bytes more) {
    if (!more.empty()) std::memcpy(extend(more.size()), more.data(), more.size());
  }
  void pad_to(std::size_t multiple) {
    const std::size_t count = round_up(size_, multiple) - size_;
    std::fill_n(extend(count), count, std::byte{0});
  }
  template <class T>
  void put(const T& record) {
    static_assert(std::has_unique_object_representations_v<T>);
    std::memcpy(extend(sizeof record), &record, sizeof record);
  }
  // A length, then the items.
  template <class Range>
  void put_all(const Range& items) {
    put(std::uint64_t{items.size()});
    append(std::as_bytes(std::span(items)));
  }

 private:
  std::vector<std::byte> storage_;
  std::size_t size_ = 0;
};

class Malformed : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Throws Malformed rather than read past the end.
class ByteReader {
 public:
  explicit ByteReader(Bytes bytes) : rest_(bytes) {}

  [[nodiscard]] Bytes rest() const { return rest_; }

  Bytes take(std::size_t count) {
    if (count > rest_.size()) [[unlikely]] {
      throw Malformed("a record is cut short");
    }
    const Bytes taken = rest_.first(count);
    rest_ = rest_.subspan(count);
    return taken;
  }
  template <class T>
  T get() {
    T record;
    std::memcpy(&record, take(sizeof record).data(), sizeof record);
    return record;
  }
  template <class Range>
  Range get_all() {
    const auto count = get<std::uint64_t>();
    const Bytes items =
        take(std::min<std::size_t>(count, rest_.size() + 1) * sizeof(typename Range::value_type));
    Range range(count, typename Range::value_type{});
    if (count != 0) std::memcpy(range.data(), items.data(), items.size());
    return range;
  }

 private:
  Bytes rest_;
};

}  // namespace troth::runtime
