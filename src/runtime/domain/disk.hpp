#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "runtime/domain/bytes.hpp"

namespace troth::runtime {

// The folder of a job's checkpoints and evicted values. Any thread may use it, and all but remove() may throw
// std::exception.
class Disk {
 public:
  virtual ~Disk() = default;
  virtual void append(const std::string& name, Bytes bytes) = 0;
  // Returns how much it read, which is less only where the file ends.
  virtual std::size_t read(const std::string& name, std::uint64_t offset, std::span<std::byte> into) = 0;
  // The same, for many reads of one file. `name` must outlast it.
  using Reader = std::function<std::size_t(std::uint64_t offset, std::span<std::byte> into)>;
  virtual Reader reader_of(const std::string& name) {
    return
        [this, &name](std::uint64_t offset, std::span<std::byte> into) { return read(name, offset, into); };
  }
  // That range will soon be read.
  virtual void expect_read(const std::string& /*name*/, std::uint64_t /*offset*/,
                           std::size_t /*bytes*/) noexcept {}
  // Gives a file a second name, which outlasts the removal of the first.
  virtual void link(const std::string& name, const std::string& new_name) = 0;
  virtual void remove(const std::string& name) = 0;
  // How much more append() may take.
  [[nodiscard]] virtual std::uint64_t room() const { return std::uint64_t{1} << 50; }
  // Then to write to it frees no memory.
  [[nodiscard]] virtual bool is_in_memory() const { return false; }
  // These two matter only then. The first is for the housekeeper, and deletes checkpoints if the heap has
  // come to need their memory. The second throws unless `bytes` more would fit beside the heap.
  virtual void follow_heap(std::size_t /*resident_bytes*/, bool /*may_delete*/) {}
  virtual void require_memory_for(std::uint64_t /*bytes*/) const {}
  // For messages.
  [[nodiscard]] virtual std::string place() const { return "the disk"; }
};

}  // namespace troth::runtime
