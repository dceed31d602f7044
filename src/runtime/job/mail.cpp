#include "runtime/job/mail.hpp"

#include "runtime/task/letters.hpp"

namespace troth::runtime {

void Mail::tend() {
  if (!outbox_.has_tasks.load()) return;
  SharedVector<Task*> posted;
  {
    const std::lock_guard hold(outbox_.lock);
    posted = std::exchange(outbox_.tasks, {});
    outbox_.has_tasks.store(false);
  }
  std::vector<launch::MailRequest> requests;
  for (Task* const task : posted.items()) {
    requests.push_back(request_of(*task));
    asked_.emplace(task->letter, task);
  }
  posted.free(flow_);
  const int cause = outbox_.write_error.load();
  if (cause == 0) return host_.post(requests);
  if (!std::exchange(has_failed_, true)) host_.cannot_emit(std::generic_category().message(cause));
}

void Mail::ready(std::uint32_t serial) {
  const auto entry = (asked_.contains(serial) ? asked_ : unsent_).extract(serial);
  if (entry) flow_.make_ready(*entry.mapped());
}

bool Mail::drop_unwanted(bool all) {
  std::vector<Task*> unwanted;
  for (const auto& [serial, task] : unsent_) {
    const Cell& message = *task->result;
    if (all || task->is_in_dropped_scope() ||
        (!message.away && (message.references.load() & ~linked_bit) == 1))
      unwanted.push_back(task);
  }
  for (Task* const task : unwanted) ready(std::exchange(task->letter, unwanted_letter));
  return !unwanted.empty();
}

}  // namespace troth::runtime
