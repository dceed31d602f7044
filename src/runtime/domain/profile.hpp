// Where one worker's time went, for the job's report. Short tasks are sampled, and count for those they stand
// for.
#pragma once

#include <vector>

#include "runtime/domain/names.hpp"
#include "runtime/domain/scheduler.hpp"

namespace troth::runtime {

class Profile {
 public:
  // The first word is the bytes that tasks read, and then come the nanoseconds in each kind.
  static constexpr std::size_t first_kind = 1;

  // Whole cache lines, so that workers share none.
  static std::size_t words() { return (first_kind + task_kinds().size() + 7) / 8 * 8; }

  static std::vector<std::uint64_t> sum_of(std::span<const OwnCount> profiles) {
    std::vector<std::uint64_t> sum(words());
    for (std::size_t word = 0; word < profiles.size(); ++word) sum[word % sum.size()] += profiles[word].get();
    return sum;
  }

  Profile(std::span<OwnCount> profiles, std::uint32_t thread)
      : words_(profiles.subspan(thread * words(), words())) {}

  void add(std::uint32_t kind, std::uint64_t nanoseconds, std::uint64_t bytes_read) {
    words_.front().add(static_cast<std::int64_t>(bytes_read));
    words_[first_kind + kind].add(static_cast<std::int64_t>(nanoseconds));
  }

 private:
  std::span<OwnCount> words_;
};

}  // namespace troth::runtime
