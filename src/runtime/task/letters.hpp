// The tasks of troth::emit and troth::receive. A worker takes each up twice.
//
// The first time, the task does not start: it is *posted*, and lies in no queue until the keeper has
// answered. To a checkpoint it is a task that has yet to run, so a later attempt simply posts it again. The
// second time it runs as any other. So neither call has an effect beyond its spawn.
//
// An emit whose contents have an error stays posted for good, so no attempt of its job can be done.
#pragma once

#include "launch/mail.hpp"
#include "runtime/domain/thread_context.hpp"

namespace troth::runtime {

// Returns false if the task is to run now. Requires: its input is pinned.
[[gnu::noinline]] bool post_letter(ThreadContext& context, Task& task);
// The function of either kind.
[[gnu::noinline]] void end_letter(std::uint32_t kind, detail::Invocation call);
[[nodiscard]] launch::MailRequest request_of(const Task& posted);
// The job's error if it is an emit whose contents have one, or else "".
[[nodiscard]] std::string failure_of(Task& posted);

// See launch/mail.hpp. These throw std::exception if the disk fails, or has changed the bytes.
class Envelope {
 public:
  Envelope(const Domain& domain, std::uint32_t serial);

  void write(Bytes bytes) const;
  [[nodiscard]] std::uint64_t size() const;
  // It also removes the file.
  void take(std::span<std::byte> into) const;

 private:
  Disk& disk_;
  std::string name_;
};

}  // namespace troth::runtime
