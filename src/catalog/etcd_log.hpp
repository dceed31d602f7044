// Reads etcd's write-ahead log, to find the newest one after every member has stopped.
//
// etcd's own way to revive one member, --force-new-cluster, throws away the entries after the commit index on
// its disk. That index is not synced, so after a crash it can be behind a write that was acknowledged. Raft
// promises that the log with the greatest (term, index) has every such write, so we keep the whole of that
// log.
//
// A log ends at its first damaged record.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>

namespace troth::catalog {

// The term and index of the last entry. Both are 0 if there is no log.
using LogPosition = std::pair<std::uint64_t, std::uint64_t>;

[[nodiscard]] LogPosition read_log_position(const std::filesystem::path& data_dir);

// Whether the log ends in anything but a write that a crash tore, so that it may have lost synced entries.
[[nodiscard]] bool is_log_damaged(const std::filesystem::path& data_dir);

// Where a damaged log would have ended, if an intact entry after the damage shows that.
[[nodiscard]] std::optional<LogPosition> read_position_past_damage(const std::filesystem::path& data_dir);

// Entries as a log stores them, each with its index.
using LogEntries = std::set<std::pair<std::uint64_t, std::string>>;

// The indexes that the damaged records would have if they were entries.
[[nodiscard]] std::set<std::uint64_t> find_damaged_entries(const std::filesystem::path& data_dir);

// The intact entries at those indexes, whether they come before or after any damage.
[[nodiscard]] LogEntries read_entries(const std::filesystem::path& data_dir,
                                      const std::set<std::uint64_t>& indexes);

// Writes an entry over a damaged record of a stopped member only if it has that record's size and checksum.
// So the log becomes what it was, whatever log the entries are from.
void restore_entries(const std::filesystem::path& data_dir, const LogEntries& entries);

// Whether the log is sound and has every entry from the first, so that etcd needs no database to replay it.
[[nodiscard]] bool is_log_complete(const std::filesystem::path& data_dir);

// Calls visit(index, request) for each entry. An entry replaces any at its index and beyond. The request of
// one that changes the members is empty.
void for_each_request(const std::filesystem::path& data_dir,
                      const std::function<void(std::uint64_t, std::string_view)>& visit);

// Copies a stopped member's folder, for --force-new-cluster to open. In the copy every entry is committed,
// and the member and its cluster have identities that nobody has seen. Empty entries make up its log to
// `applied`, since from 3.5.22 etcd panics there if its database is ahead of its log.
void copy_with_whole_log(const std::filesystem::path& data_dir, const std::filesystem::path& copy_dir,
                         std::uint64_t applied = 0);

}  // namespace troth::catalog
