// Every write is a transaction within a transaction, as EtcdStore composes it. The outer has conditions on a
// receipt and on the guard. The inner writes that receipt first, with a value that no other write has.
#include "catalog/etcd_history.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "catalog/checked_value.hpp"
#include "catalog/etcd_log.hpp"
#include "catalog/protobuf.hpp"

namespace troth::catalog {
namespace {

// The fields of etcd's messages.
enum ChangeField : std::uint8_t { change_key = 1, change_revision = 3, change_value = 5 };
enum RequestField : std::uint8_t { request_transaction = 6 };
enum TransactionField : std::uint8_t { conditions = 1, on_success, on_failure };
enum ConditionField : std::uint8_t { is_greater = 1, condition_key = 3, condition_revision = 6 };
enum StepField : std::uint8_t { step_put = 2, step_deletion, step_transaction };
enum WriteField : std::uint8_t { write_key = 1, write_value };

struct State {
  struct Pair {
    std::uint64_t revision = 0;
    std::string_view value;
  };
  std::map<std::string_view, Pair> pairs;
  std::string_view last_receipt;
  std::map<std::string_view, std::vector<std::string_view>> deletions;  // by receipt
};

// No change since the last compaction is missing, and each deletion is of a key that was there.
State replay(const History& history) {
  State state;
  std::pair<std::uint64_t, std::uint64_t> last{history.compacted, 0};
  for (const Change& change : history.changes) {
    const Fields fields(change.message);
    const std::string_view key = fields.bytes(change_key);
    const bool is_recent = change.revision > history.compacted;
    if (is_recent) {
      const std::pair place{change.revision, change.place};
      require_sound(place == std::pair(last.first, last.second + 1) ||
                    place == std::pair(last.first + 1, std::uint64_t{0}));
      last = place;
    }
    if (change.is_deletion) {
      require_sound(state.pairs.erase(key) > 0 || !is_recent);
      if (is_recent) state.deletions[state.last_receipt].push_back(key);
      continue;
    }
    require_sound(fields.number(change_revision) == change.revision);
    state.pairs[key] = {change.revision, fields.bytes(change_value)};
    if (change.place == 0) state.last_receipt = fields.bytes(change_value);
  }
  return state;
}

// A damaged change that is alone under its key is found when it is read, and hides no other.
void check_shared_keys(const std::vector<Change>& changes, bool may_be_bare) {
  std::map<std::string_view, std::size_t> counts;
  std::set<std::string_view> damaged;
  for (const Change& change : changes) {
    const Fields fields(change.message);
    const std::string_view key = fields.bytes(change_key);
    ++counts[key];
    if (!change.is_deletion &&
        !strip_checksum(std::string(key), std::string(fields.bytes(change_value)), may_be_bare))
      damaged.insert(key);
  }
  for (const std::string_view key : damaged) require_sound(counts[key] == 1);
}

bool allows(const State& state, const Fields& transaction) {
  return std::ranges::all_of(transaction.repeated(conditions), [&](std::string_view message) {
    const Fields condition(message);
    const auto found = state.pairs.find(condition.bytes(condition_key));
    const std::uint64_t revision = found == state.pairs.end() ? 0 : found->second.revision;
    const std::uint64_t wanted = condition.number(condition_revision);
    return condition.number(is_greater) != 0 ? revision > wanted : revision == wanted;
  });
}

// Returns whether it changes anything, and so takes that revision.
bool carry_out(State& state, const Fields& transaction, std::uint64_t revision) {
  bool changes = false;
  for (const std::string_view message :
       transaction.repeated(allows(state, transaction) ? on_success : on_failure)) {
    const Fields step(message);
    if (const Fields put = step.message(step_put); !put.bytes(write_key).empty()) {
      state.pairs[put.bytes(write_key)] = {revision, put.bytes(write_value)};
      changes = true;
    }
    if (state.pairs.erase(step.message(step_deletion).bytes(write_key)) > 0 ||
        carry_out(state, step.message(step_transaction), revision))
      changes = true;
  }
  return changes;
}

std::string_view receipt_of(const Fields& inner, TransactionField branch) {
  return inner.message(branch).message(step_put).bytes(write_value);
}

bool deletes(const Fields& inner, std::string_view key) {
  return std::ranges::any_of(inner.repeated(on_success), [&](std::string_view step) {
    return Fields(step).message(step_deletion).bytes(write_key) == key;
  });
}

// A write that has been applied has changed its receipt, so its conditions can no longer hold.
void check_against_log(const State& state, std::uint64_t applied, const std::filesystem::path& data_dir) {
  std::map<std::uint64_t, bool> marks;  // by index: true for the last write, false for one that is missing
  for_each_request(data_dir, [&](std::uint64_t index, std::string_view request) {
    marks.erase(marks.lower_bound(index), marks.end());
    const Fields outer = Fields(request).message(request_transaction);
    const Fields inner = outer.message(on_success).message(step_transaction);
    const std::string_view receipt = receipt_of(inner, on_success);
    if (receipt.empty() || index > applied) return;
    if (const auto found = state.deletions.find(receipt); found != state.deletions.end()) {
      for (const std::string_view key : found->second) require_sound(deletes(inner, key));
    }
    if (state.last_receipt == receipt || state.last_receipt == receipt_of(inner, on_failure)) {
      marks[index] = true;
    } else if (allows(state, outer)) {
      marks[index] = false;
    }
  });
  // One from before the last write may have come before the guard was there.
  const auto last_write = std::ranges::find(marks, true, &decltype(marks)::value_type::second);
  require_sound(std::all_of(last_write == marks.end() ? marks.begin() : last_write, marks.end(),
                            [](const auto& each) { return each.second; }));
}

}  // namespace

void require_sound(bool holds) {
  if (!holds) throw std::out_of_range("etcd's database is damaged");
}

std::set<std::string> keys_in(std::string_view entry) {
  constexpr std::uint64_t entry_kind = 1;
  constexpr std::uint64_t entry_request = 4;
  std::set<std::string> keys;
  if (Fields(entry).number(entry_kind) != 0) return keys;  // it changes the members
  const Fields outer = Fields(entry).message(entry_request).message(request_transaction);
  for (const std::string_view step :
       outer.message(on_success).message(step_transaction).repeated(on_success)) {
    for (const auto kind : {step_put, step_deletion})
      keys.emplace(Fields(step).message(kind).bytes(write_key));
  }
  keys.erase("");
  return keys;
}

Contents apply_log(const History& history, const std::filesystem::path& data_dir, bool may_be_bare) {
  std::map<std::uint64_t, std::string> requests;
  for_each_request(data_dir, [&](std::uint64_t index, std::string_view request) {
    requests.erase(requests.lower_bound(index), requests.end());
    if (index > history.applied) requests[index] = request;
  });
  require_sound(history.applied + requests.size() ==
                std::max(history.applied, read_log_position(data_dir).second));
  State state = replay(history);
  std::uint64_t revision =
      std::max(history.compacted, history.changes.empty() ? 0 : history.changes.back().revision);
  for (const auto& [index, request] : requests) {
    if (carry_out(state, Fields(request).message(request_transaction), revision + 1)) ++revision;
  }
  Contents contents;
  for (const auto& [key, pair] : state.pairs) {
    Record record{std::string(key), std::string(pair.value), pair.revision};
    const std::optional<std::string> value = strip_checksum(record.key, record.value, may_be_bare);
    if (value) record.value = *value;
    (value ? contents.sound : contents.damaged).push_back(std::move(record));
  }
  return contents;
}

void check_history(const History& history, const std::filesystem::path& data_dir, bool may_be_bare) {
  check_shared_keys(history.changes, may_be_bare);
  check_against_log(replay(history), history.applied, data_dir);
}

}  // namespace troth::catalog
