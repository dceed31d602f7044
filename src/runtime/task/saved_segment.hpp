// A running segment's task as it was before the segment began, made from its bookmark. It is fit only to be
// written out, since its handles are mere addresses.
//
// What the segment has done goes in a parcel: a future for each promise that it made, and one last buffer
// with its Deeds and facts. A task's first segment has that at the end of its arguments, and is marked as
// `begun`. So it is saved, loaded and moved like any other task. A later segment has it as its history's last
// event.
#pragma once

#include <deque>

#include "runtime/store/saved_image.hpp"

namespace troth::runtime {

class SavedSegment {
 public:
  // Requires: the caller holds the bookmark's lock for as long as this lasts.
  SavedSegment(ThreadContext& context, const Bookmark& mark);
  ~SavedSegment();
  SavedSegment(const SavedSegment&) = delete;
  SavedSegment& operator=(const SavedSegment&) = delete;

  Task& task() { return task_; }

 private:
  Handle handle_for(const Address& address, Role role, const Origin* origin = nullptr);
  void list_arguments();
  void list_deeds();
  // Of the handles and buffers that have been listed, with the body of `model`.
  void make_parcel(const Parcel& model);
  void rewind_history();

  Task task_;
  ThreadContext& context_;
  const Bookmark& mark_;
  Coroutine coroutine_;
  History::Store store_;
  Origin unknown_origin_{};
  std::deque<Cell> cells_;
  std::vector<Handle> handles_;
  std::vector<Slice> buffers_;  // each with a reference, which the parcel takes
  Parcel* parcel_ = nullptr;
};

}  // namespace troth::runtime
