// One thread's share of a launch::Cost for each kind of task.
#pragma once

#include <vector>

#include "launch/spending.hpp"
#include "runtime/domain/domain.hpp"

namespace troth::runtime {

class Profile {
 public:
  // In the order of launch::Cost. They fill a cache line, so threads share none.
  enum Count : std::uint8_t {
    nanoseconds,
    segments,
    bytes_read,
    copied_bytes,
    sent_bytes,
    received_bytes,
    received_argument_bytes,
    moved_tasks,
    counts
  };

  static std::size_t words() { return task_kinds().size() * counts; }

  static std::vector<std::uint64_t> sum_of(std::span<const OwnCount> profiles) {
    std::vector<std::uint64_t> sum(words());
    for (std::size_t word = 0; word < profiles.size(); ++word) sum[word % sum.size()] += profiles[word].get();
    return sum;
  }

  Profile(const Domain& domain, std::uint32_t thread)
      : words_(domain.profiles.subspan(thread * domain.kinds.size() * counts, domain.kinds.size() * counts)) {
  }

  void add(std::size_t kind, Count count, std::uint64_t amount) {
    if (kind < words_.size() / counts) words_[kind * counts + count].add(static_cast<std::int64_t>(amount));
  }

  // So many bytes of a value, or of a task's arguments, come from another domain. Nobody reads it yet.
  void note_arrival(Parcel& parcel, std::uint64_t bytes) {
    add(parcel.maker_kind, sent_bytes, bytes);
    if (!parcel.failed && 2 * bytes > parcel.total_bytes) parcel.marks |= unread_copy;
  }
  // Returns its size if it has come from another domain, and this is its first reader here.
  static std::uint64_t take_if_unread_copy(Parcel& parcel) {
    if (parcel.failed) return 0;
    const std::atomic_ref marks(parcel.marks);
    if ((marks.load(relaxed) & unread_copy) == 0) return 0;
    return (marks.fetch_and(~unread_copy & UINT8_MAX, relaxed) & unread_copy) != 0 ? parcel.total_bytes : 0;
  }
  // The task has come from another domain.
  void note_move(Task& task, launch::TraceRecord::Arrival how) {
    add(task.spec.kind, moved_tasks, 1);
    task.arguments->marks = how * first_arrival;
  }
  static std::uint32_t arrival_of(Task& task) {
    return std::atomic_ref(task.arguments->marks).load(relaxed) / first_arrival;
  }

 private:
  // A parcel's marks. The recorder's is 1.
  static constexpr std::uint8_t unread_copy = 2;
  static constexpr std::uint8_t first_arrival = 4;

  std::span<OwnCount> words_;
};

// `profile` is from Profile::sum_of().
launch::Spending spending_of(std::span<const std::uint64_t> profile, launch::Moments moments);

}  // namespace troth::runtime
