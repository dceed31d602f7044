// Checks the structure of a stopped member's database, and then its history.
//
// etcd builds its index from whatever entries that file shows. Damage to a page's heading or to the tree can
// so hide a write or a deletion, while every value that is left passes its checksum.
#pragma once

#include <filesystem>

namespace troth::catalog {

// False, too, if the file is missing or has no sound meta page, which etcd notices by itself.
// `may_be_bare` is as for strip_checksum().
[[nodiscard]] bool may_hide_writes(const std::filesystem::path& data_dir, bool may_be_bare);

}  // namespace troth::catalog
