// The limits of *letters*: messages and emitted files. To emit past either fails the job.
#pragma once

#include <cstddef>

namespace troth {

inline constexpr std::size_t max_letter_bytes = std::size_t{1} << 30;
inline constexpr std::size_t max_letters = 100'000;  // of one job

}  // namespace troth
