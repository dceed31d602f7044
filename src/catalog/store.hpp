// The catalog: the few small records that a cluster must agree on, behind compare-and-set.
//
// Invariants:
// 1. Every call that returns `ok` or `conflict` took effect at one instant between its start and its end.
// 2. A commit that returned `ok` is synced on two machines whenever the cluster has more than one.
// 3. A key never has the same version twice, even after it is erased and written again. A version may be
//    raised without a write, when the catalog moves or is mended: a `conflict` means "read again", not "the
//    value differs".
//
// Every call blocks for at most about `timeout`, retrying by itself meanwhile, and may come from any thread.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace troth::catalog {

using Timeout = std::chrono::milliseconds;

// Grows with every write to a key. Versions need not be consecutive.
using Version = std::uint64_t;
inline constexpr Version absent = 0;

// A transaction past either limit, or with an empty key, or that writes one key twice, throws
// std::invalid_argument. Keys and values are any bytes.
inline constexpr std::size_t max_transaction_bytes = std::size_t{1} << 20;
inline constexpr std::size_t max_transaction_keys = 116;  // conditions, and separately writes

// Whoever has last written this record is the only one to write the others.
inline constexpr const char* leader_key = "coordinator";

enum class Status {
  ok,
  conflict,     // commit only: a condition did not hold, and nothing was written
  unavailable,  // no answer in time, and nothing was or will be written
  unknown,      // commit only: it may have been written, or may be later, if its conditions then hold
};

struct Record {
  std::string key;
  std::string value;
  Version version = absent;
};

struct Condition {
  std::string key;
  Version version = absent;  // the key must have exactly this version
};

struct Write {
  std::string key;
  std::optional<std::string> value;  // none erases the key
};

// All of the writes happen, if all of the conditions hold.
struct Transaction {
  std::vector<Condition> conditions;
  std::vector<Write> writes;
};

struct Lookup {
  Status status = Status::unavailable;
  Record record;  // its version is `absent` if there is no such key
};

struct Listing {
  Status status = Status::unavailable;
  std::vector<Record> records;  // one snapshot, in order of key
};

struct Outcome {
  Status status = Status::unavailable;
  Version version = absent;  // if `ok`, the new version of every key that was given a value
};

class Store {
 public:
  virtual ~Store() = default;

  [[nodiscard]] virtual Lookup get(const std::string& key, Timeout timeout) = 0;
  [[nodiscard]] virtual Listing list(const std::string& prefix, Timeout timeout) = 0;

  // After `unknown` it is safe to send the same transaction again if it has a condition on a key that it
  // writes, since at most one of the two can succeed. On `conflict`, read to learn whose write is there.
  [[nodiscard]] virtual Outcome commit(const Transaction& transaction, Timeout timeout) = 0;

  [[nodiscard]] Outcome put(const std::string& key, std::string value, Version expected, Timeout timeout) {
    return commit({{{key, expected}}, {{key, std::move(value)}}}, timeout);
  }

  [[nodiscard]] Outcome erase(const std::string& key, Version expected, Timeout timeout) {
    return commit({{{key, expected}}, {{key, std::nullopt}}}, timeout);
  }
};

}  // namespace troth::catalog
