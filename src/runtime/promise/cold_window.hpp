// Lets a home evict a value that peers read without its knowledge. See models/evict.pml.
//
// Each attach is counted in the window before it looks at `source`, and its reader tells the home when it has
// finished with a large value. To evict one, the home puts a *cold head* in `source`, and then finds the two
// counts equal: so nobody has the old pointer. A reader that gets a cold head *recalls* the value. The home
// reads it back and answers, and the reader, whose read is open all the while, pulls as usual.
#pragma once

#include "runtime/promise/export.hpp"

namespace troth::runtime {

// Requires, as long as it lasts: the lock of the link, which is a home's.
class ColdWindow {
 public:
  ColdWindow(ThreadContext& context, Link& link);

  // Whether peers are served from memory.
  [[nodiscard]] bool is_open() const;
  [[nodiscard]] bool is_being_read() const { return is_open() && has_reads(); }
  // Returns false, and stays open, if a peer may be reading.
  bool shut();
  // Makes it hold the blocks or stubs that the value now has. Returns the references that it had.
  // Requires: it is not open, and the value's slices cannot change meanwhile.
  [[nodiscard]] std::vector<Block*> follow(Parcel& value);
  // Requires: it has followed a value that is still pinned.
  void open();

  // For the publisher of a cold value. Returns what goes in `source`.
  const Export& hide(Export& image);
  // Leaves the window as if it had never been shut. Requires: it has no reader left.
  void discard();

 private:
  [[nodiscard]] Window window() const;
  [[nodiscard]] bool has_reads() const;

  ThreadContext& context_;
  Link& link_;
  const bool is_published_;  // a publisher needs no lock, so this is read once
};

// For a reader whose attach at the home has ended, with a value that may be evictable.
void end_read(ThreadContext& context, const Cell& proxy, bool at_once);
// The answer is a `progress` for that pull.
void recall(ThreadContext& context, const Cell& proxy, std::uint32_t pull, std::int64_t priority);
void answer_recall(ThreadContext& context, const Recall& recall);

// For `read_ended` and `recall`.
void on_cold_notice(ThreadContext& context, const Message& message);

}  // namespace troth::runtime
