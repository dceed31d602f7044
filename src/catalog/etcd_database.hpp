// Checks the structure of a stopped member's database, and then its history.
//
// etcd builds its index from whatever entries that file shows. Damage to a page's heading or to the tree can
// so hide a write or a deletion, while every value that is left passes its checksum.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "catalog/etcd_history.hpp"

namespace troth::catalog {

// False, too, if the file is missing or has no sound meta page, which etcd notices by itself.
// `may_be_bare` is as for strip_checksum().
[[nodiscard]] bool may_hide_writes(const std::filesystem::path& data_dir, bool may_be_bare);

// The index of the last entry of the log that the database reflects, or 0 if that cannot be read.
[[nodiscard]] std::uint64_t last_applied_index(const std::filesystem::path& data_dir);

// What etcd would read from the database and the whole log, or from the log alone. It writes nothing.
// None if that cannot be told.
[[nodiscard]] std::optional<Contents> read_stopped_member(const std::filesystem::path& data_dir,
                                                          bool with_database, bool may_be_bare);

}  // namespace troth::catalog
