// Tells a keeper's own folder from a copy, which has the same bytes and on another host may have its path.
#pragma once

#include "control/connection.hpp"
#include "folder/config.hpp"

namespace troth::keeper {

[[nodiscard]] Home home_of(const fs::path& dir);

// Whether `config`, which is in `dir`, was saved in another folder. So it is taken to be if an earlier
// version has left no proof of the contrary. Requires: this process does not hold the lock.
[[nodiscard]] bool is_copied(const fs::path& dir, const Config& config);
// Both are false if `then` was never noted.
[[nodiscard]] bool differ(const Home& then, const Home& now);
[[nodiscard]] bool is_another_than(const fs::path& dir, const Home& then);
// Asks the user what it is.
[[noreturn]] void refuse_copied(const std::string& dir);

// Notes in a keeper's `dir` which cluster's folder has started it, since it may lie outside that one.
void note_launcher(const fs::path& dir, const Home& launcher);
// Its inode is 0 if none is noted.
[[nodiscard]] Home launcher_of(const fs::path& dir);

// Whether `dir`, whose path is under `cluster`, is reached through a link. A copy of `cluster` shares it.
[[nodiscard]] bool is_linked(const fs::path& dir, const fs::path& cluster);
// Whether it is, and was started from another folder.
[[nodiscard]] bool is_borrowed(const fs::path& dir, const fs::path& cluster);
[[noreturn]] void refuse_borrowed(const std::string& dir, const std::string& cluster);

// Notes in the held `lock` of `dir` where that folder is, if the disk has room.
void sign_lock(const Descriptor& lock, const fs::path& dir);

// Whether its lock file is a hard link to one that another folder's keeper has signed, as after `cp -al`.
// Requires: this process does not hold the lock.
[[nodiscard]] bool shares_anothers_lock(const fs::path& dir);

// Whether `dir` is the very folder that its keeper last ran in, as far as can be told without that keeper,
// which listened at `address`. Earlier versions noted nothing, so theirs must be at its `last_path`,
// and on that host.
// Requires: this process does not hold the lock.
[[nodiscard]] bool seems_own_folder(const fs::path& dir, const std::string& address,
                                    const fs::path& last_path);

// Whether the keeper at `address` runs in `dir`. None if it cannot show that.
[[nodiscard]] std::optional<bool> runs_in(const Tls& tls, const std::string& address, const fs::path& dir);

// What launcher_of() gives for the folder of that keeper, if it tells.
[[nodiscard]] Home launcher_at(const Tls& tls, const std::string& address);

// As a copy that has kept its time is.
[[nodiscard]] bool is_older_than_its_folder(const fs::path& file);

// The keeper's side of runs_in() and launcher_at(). It keeps a file of a new name in `dir` until the caller
// hangs up.
void prove_folder(Connection& caller, const fs::path& dir);

}  // namespace troth::keeper
