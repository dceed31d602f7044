#include "keeper/membership/ledger.hpp"

#include <algorithm>
#include <atomic>

namespace troth::keeper {

using namespace std::chrono_literals;
using catalog::Status;

struct Ledger::State {
  struct Pending {
    catalog::Write write;
    Action then;
  };
  struct Batch {
    std::map<std::string, std::optional<std::string>> writes;
    std::vector<Action> callbacks;
  };

  catalog::Store& store;
  catalog::Record leadership;
  const Leader leader = Json::parse(leadership.value);
  std::atomic<std::uint64_t> writes = leader.moment.writes;
  std::mutex mutex;
  Condition changed;
  std::deque<Pending> queue;
  std::atomic<bool> closed = false;
  std::atomic<Instant> asked_at = Instant::max();

  Batch take() {
    std::unique_lock lock(mutex);
    changed.wait_for(lock, 1s, [&] { return closed || !queue.empty(); });
    Batch batch;
    // No one record is more than half of a transaction.
    for (std::size_t bytes = 0; !queue.empty() && bytes < catalog::max_transaction_bytes / 4 &&
                                batch.writes.size() + 1 < catalog::max_transaction_keys;
         queue.pop_front()) {
      Pending& next = queue.front();
      bytes += next.write.value.value_or("").size();
      batch.writes[next.write.key] = std::move(next.write.value);
      batch.callbacks.push_back(std::move(next.then));
    }
    return batch;
  }

  // Returns false if another keeper has taken over.
  bool commit(Batch& batch) {
    catalog::Transaction transaction;
    Leader next = leader;
    next.moment.writes = writes + 1;
    const std::string next_value = to_text(next);
    const auto note_landed = [&](catalog::Version version) {
      leadership = {leader_key, next_value, version};
      ++writes;
    };
    if (!batch.callbacks.empty()) batch.writes[leader_key] = next_value;
    for (const auto& [key, value] : batch.writes) transaction.writes.push_back({key, value});
    for (asked_at = now(); !closed; sleep_for(10ms)) {
      if (!transaction.writes.empty()) {
        transaction.conditions = {{leader_key, leadership.version}};
        const catalog::Outcome outcome = store.commit(transaction, 2s);
        if (outcome.status == Status::ok) {
          note_landed(outcome.version);
          break;
        }
        if (outcome.status != Status::conflict) continue;
      }
      const catalog::Lookup lookup = store.get(leader_key, 2s);
      if (lookup.status != Status::ok) continue;
      // If every write takes longer than a try, another would end in the same way.
      if (lookup.record.value == next_value) {
        note_landed(lookup.record.version);
        break;
      }
      // A lower version is from a snapshot, which lacks what this coordinator remembers.
      if (lookup.record.value != leadership.value || lookup.record.version < leadership.version) return false;
      leadership.version = lookup.record.version;
      if (transaction.writes.empty()) break;
    }
    asked_at = Instant::max();
    return !closed;
  }
};

Ledger::Ledger(Loop& loop, catalog::Store& store, catalog::Record leadership, Action on_deposed)
    : lifetime_(loop), state_(new State{store, std::move(leadership)}) {
  in_background([state = state_, on_deposed = lifetime_.bind(std::move(on_deposed))] {
    try {
      for (State::Batch batch = state->take(); state->commit(batch); batch = state->take()) {
        for (const Action& callback : batch.callbacks) callback();
      }
    } catch (const std::exception& error) {
      log_line(error.what());
    }
    on_deposed();
  });
}

Ledger::~Ledger() {
  const std::lock_guard lock(state_->mutex);
  state_->closed = true;
  state_->changed.notify_all();
}

void Ledger::write(std::string key, std::optional<std::string> value, Action then) {
  const std::lock_guard lock(state_->mutex);
  state_->queue.push_back({{std::move(key), std::move(value)}, lifetime_.bind(std::move(then))});
  state_->changed.notify_all();
}

void Ledger::confirm(Action then) { write(leader_key, std::nullopt, std::move(then)); }

Moment Ledger::moment() const { return {state_->leader.moment.timeline, state_->writes}; }

Duration Ledger::stalled_for() const {
  const Instant present = now();
  return present - std::min(present, state_->asked_at.load());
}

}  // namespace troth::keeper
