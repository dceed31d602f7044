// Checks the changes in a stopped member's database against each other, and against its log.
//
// A value's checksum is tested only if etcd gives that value. So it shows neither a change that has come to
// bear another's key, nor a wrong revision or deletion, nor that the latest changes are missing.
#pragma once

#include <cstdint>
#include <filesystem>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/store.hpp"

namespace troth::catalog {

struct Change {
  std::uint64_t revision = 0;
  std::uint64_t place = 0;  // in its transaction
  bool is_deletion = false;
  std::string_view message;
};

struct History {
  std::vector<Change> changes;  // in order
  std::uint64_t compacted = 0;  // the revision up to which only the latest of each key need be there
  std::uint64_t applied = 0;    // the index in the log after which etcd will go on
};

// Throws std::out_of_range at damage. `may_be_bare` is as for strip_checksum().
void check_history(const History& history, const std::filesystem::path& data_dir, bool may_be_bare);

// The same, unless `holds`.
void require_sound(bool holds);

// All of a member's keys, with etcd's revisions as versions.
struct Contents {
  std::vector<Record> sound;
  std::vector<Record> damaged;  // as they are stored
};

// What etcd would have once it had applied the rest of its log. Throws as check_history() does.
[[nodiscard]] Contents apply_log(const History& history, const std::filesystem::path& data_dir,
                                 bool may_be_bare);

// The keys that an entry of the log writes or deletes if its conditions hold.
[[nodiscard]] std::set<std::string> keys_in(std::string_view entry);

}  // namespace troth::catalog
