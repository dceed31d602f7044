#include "keeper/node/lingerers.hpp"

#include "control/policy.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr Duration patience_for_answer = 3s;
constexpr Duration patience_with_silence = 60s;
constexpr int growth_of_patience = 4;

}  // namespace

Lingerers::Lingerers(Machine& machine, Action on_news, const Action& on_answers)
    : machine_(machine),
      lifetime_(machine.loop),
      on_news_(std::move(on_news)),
      on_answers_(lifetime_.bind(on_answers)) {}

void Lingerers::take(std::vector<Remains> all) {
  for (Remains& remains : all) {
    const std::weak_ptr weak =
        processes_.emplace_back(std::make_shared<Process>(Process{std::move(remains)}));
    const DomainProcess& process = *processes_.back()->process;
    process.redirect({[this, weak](const Json& message) { on_message(weak.lock(), message); },
                      [this, weak](int /*status*/) { on_exit(weak.lock()); }});
    process.send({{"type", "linger"}});
  }
}

bool Lingerers::is_asking() const {
  return std::ranges::any_of(processes_, [](const auto& process) { return !process->remnant; });
}

void Lingerers::on_message(const std::shared_ptr<Process>& process, const Json& message) {
  process->quiet_ticks = 0;
  try {
    const std::string type = message.at("type");
    if (type == "lingering") {
      on_remnant(process, message);
    } else if (type == "progress") {
      process->progress = message;
      note_taken(process->attempt, message);
    } else if (type == "failed" || type == "crashed" || type == "child_killed") {
      process->process->kill();
    }
  } catch (const Json::exception&) {
    process->process->kill();
  }
}

void Lingerers::on_remnant(const std::shared_ptr<Process>& process, const Json& message) {
  const launch::Remnant remnant = message;
  message.at("libraries").get_to(process->libraries);
  if (!std::exchange(process->remnant, remnant)) {
    // The next attempt has a checkpoint to load.
    if (remnant.running.empty() || memory_bytes(process->local) > machine_.shape.domain_memory_bytes / 2)
      return on_exit(process);
    for (const launch::Lingerer& each : remnant.running) tasks_[each.name] = {each, process};
    on_answers_();
  }
  for (auto& [name, task] : tasks_) {
    if (task.from != process || task.state != Task::State::runs ||
        std::ranges::count(remnant.ended, task.lingerer) == 0)
      continue;
    task.state = Task::State::is_audited;
    audit(process, name);
  }
  if (remnant.running.empty()) return process->process->kill();
  std::erase_if(tasks_, [&](const auto& each) {
    const Task& task = each.second;
    return task.from == process && task.state == Task::State::runs &&
           std::ranges::count(remnant.running, task.lingerer) == 0;
  });
  on_news_();
}

void Lingerers::audit(const std::shared_ptr<Process>& process, std::uint64_t name) {
  const auto conclude = [this, from = process.get(), name](bool is_sound) {
    const auto task = tasks_.find(name);
    if (task == tasks_.end() || task->second.from.get() != from) return;
    is_sound ? void(task->second.state = Task::State::has_value) : void(tasks_.erase(task));
    on_news_();
  };
  lifetime_.offload([audit = process->audit] { return audit().trouble == Trouble::none; }, conclude,
                    [conclude](const std::string& /*error*/) { conclude(false); });
}

void Lingerers::on_exit(const std::shared_ptr<Process>& process) {
  process->process.reset();
  processes_.remove(process);
  std::erase_if(tasks_, [&](const auto& each) {
    return each.second.from == process && each.second.state == Task::State::runs;
  });
  on_news_();
  on_answers_();
}

void Lingerers::follow(const Order& order) {
  if (may_linger(order, last_, machine_.self.boot)) return;
  tasks_.clear();
  if (!std::exchange(processes_, {}).empty()) on_news_();
}

void Lingerers::tick() {
  for (const auto& process : std::list(processes_)) {
    const Duration age = ++process->ticks * tick_period;
    // A task may spin for a lock that a parked one holds, and nothing tells that from work.
    const bool may_spin = process->remnant && process->remnant->has_parked && age > patience_beside_parked_;
    if (may_spin) patience_beside_parked_ *= growth_of_patience;
    if (!process->remnant && age > patience_for_answer) {
      on_exit(process);
    } else if (may_spin || ++process->quiet_ticks * tick_period > patience_with_silence) {
      process->process->kill();
    }
  }
}

void Lingerers::stop() {
  for (const auto& process : processes_) process->process->kill();
}

std::vector<launch::Lingerer> Lingerers::list(std::size_t local) const {
  std::vector<launch::Lingerer> own;
  for (const auto& [name, task] : tasks_) {
    if (task.from->local == local) own.push_back(task.lingerer);
  }
  return own;
}

std::uint64_t Lingerers::memory_bytes(std::size_t local) const {
  std::uint64_t bytes = 0;
  for (const auto& process : processes_)
    bytes += process->local == local && process->remnant ? process->remnant->memory_bytes : 0;
  return bytes;
}

launch::LingererNews Lingerers::news(std::size_t local, const std::string& identity) const {
  launch::LingererNews news{.memory_bytes = memory_bytes(local)};
  for (const auto& [name, task] : tasks_) {
    const Process& from = *task.from;
    if (from.local != local) continue;
    // The last of a process is over only once that has given its memory back.
    if (task.state != Task::State::has_value || (from.process && from.remnant->running.empty())) {
      news.awaited.push_back(name);
    } else if (from.identity == identity) {
      news.values.emplace_back(name, from.prepared->folder / "result" / launch::lingered_file(name));
      if (std::ranges::count(news.libraries, from.libraries) == 0) news.libraries.push_back(from.libraries);
    }
  }
  return news;
}

void Lingerers::note_taken(std::uint32_t attempt, const Json& progress) {
  for (const Json& each : progress.value("taken", Json::array())) {
    const auto task = tasks_.find(each.at(0));
    if (task != tasks_.end()) task->second.taken = {.attempt = attempt, .epoch = each.at(1)};
  }
}

void Lingerers::note_cut(const Checkpoint& cut) {
  std::erase_if(tasks_, [&](const auto& each) {
    const Task& task = each.second;
    return task.state == Task::State::has_value && cut.attempt != 0 && task.taken.attempt == cut.attempt &&
           task.taken.epoch <= cut.epoch;
  });
}

std::vector<int> Lingerers::pids() const {
  std::vector<int> all;
  for (const auto& process : processes_) all.insert(all.end(), process->pids.begin(), process->pids.end());
  return all;
}

// The coordinator judges one that is stuck as it does any other.
void Lingerers::add_to(Tally& tally) const {
  for (const auto& process : processes_) {
    tally.stillness.include(process->progress.stillness);
    tally.longest_task_seconds = std::max(tally.longest_task_seconds, process->progress.longest_task_seconds);
    if (tally.note.empty()) tally.note = "long tasks of an earlier attempt go on, on " + machine_.self.name;
  }
}

}  // namespace troth::keeper
