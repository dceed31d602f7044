// A JSON object on a disk, with a checksum of itself. One changed digit could otherwise name another file,
// which would pass its own check.
#pragma once

#include "control/files.hpp"

namespace troth::keeper {

[[nodiscard]] std::string encode_checked(Json note);
// None if it is torn or damaged. One that an earlier version wrote has no checksum, and is believed.
[[nodiscard]] std::optional<Json> decode_checked(const std::string& text);

}  // namespace troth::keeper
