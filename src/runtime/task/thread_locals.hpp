// Where the calling thread's thread_local variables lie.
#pragma once

#include <cstddef>
#include <span>

namespace troth::runtime {

// Whether an aligned word of `memory` could be the address of one, or of its end. Those of libraries that
// were opened later count too.
[[nodiscard]] bool points_at_thread_local(std::span<const std::byte> memory);

}  // namespace troth::runtime
