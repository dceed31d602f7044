// The one number that keepers, clients and programs must share. Each refuses any other, so none has code for
// another's words. Raise it with the first change to what they say after a release.
//
// What is stored has formats of its own, and those of every release stay readable.
#pragma once

#include <string_view>

namespace troth::launch {

inline constexpr int protocol = 7;

// The runtime puts this into every program, so that a client need not run one to know its protocol.
inline constexpr const char* protocol_mark = "Troth's protocol number 7,";
static_assert(std::string_view(protocol_mark).end()[-2] == '0' + protocol);

}  // namespace troth::launch
