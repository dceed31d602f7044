#include "runtime/job/mail.hpp"

#include "runtime/task/dropping.hpp"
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
    if (const std::string failure = failure_of(*task); failure.empty()) {
      requests.push_back(request_of(*task));
      asked_.emplace(task->letter, task);
    } else if (failure_.empty()) {
      failure_ = abridged(failure, flow_.domain().failure.size() - 1);
    }
  }
  posted.free(flow_);
  const int cause = outbox_.write_error.load();
  if (cause == 0) return host_.post(requests);
  if (!std::exchange(has_failed_, true)) host_.cannot_emit(std::generic_category().message(cause));
}

void Mail::ready(std::uint32_t serial) {
  const auto entry = (asked_.contains(serial) ? asked_ : unsent_).extract(serial);
  flow_.domain().driver.is_idle.store(false);
  if (entry) flow_.make_ready(*entry.mapped());
}

bool Mail::drop_unwanted(bool all) {
  return std::erase_if(unsent_, [&](const auto& entry) {
           Task& task = *entry.second;
           if (!all && !task.is_in_dropped_scope() && !has_no_reader(task)) return false;
           drop_task(flow_, task, flow_.domain().cut.epoch.load());
           return true;
         }) != 0;
}

}  // namespace troth::runtime
