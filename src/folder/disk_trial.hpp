// Measures a real disk.
#pragma once

#include <sys/types.h>

#include "control/files.hpp"
#include "folder/disk_gauge.hpp"

namespace troth::keeper {

// Changes the folder's time, which needs no room and leaves nothing behind. A sync of that must reach the
// disk. It throws std::system_error.
void touch(const fs::path& folder, bool syncs);

// Times a sync, and then larger and larger writes, until one takes long enough to show the disk's rate. It
// writes 31 MiB at most, to a file with no name, and nothing on a disk that is nearly full.
[[nodiscard]] DiskPace try_disk(const fs::path& folder);

// All that the device has read and written. None if the kernel does not count that, as for NFS.
[[nodiscard]] std::optional<std::uint64_t> bytes_moved_by(dev_t device);

}  // namespace troth::keeper
