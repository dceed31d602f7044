// Whose files may be trusted. Anybody can make a folder in /tmp or /scratch before its user does.
#pragma once

#include <filesystem>

namespace troth::security {

// Throws std::runtime_error if another account could have written that file or folder: if it, or a link that
// stands in its place, belongs to neither this user nor root, or if everybody may replace what it holds.
void require_own(const std::filesystem::path& path);

// The same, and also if every account could replace a folder on the way to it, or another has one of
// those in a place like /tmp.
// It takes from the folder's group the right to write, or throws if the folder is not this user's alone.
void require_guarded(const std::filesystem::path& folder);

}  // namespace troth::security
