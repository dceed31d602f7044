// A channel is a pair of streams with one peer, and the connection that carries them. A peer has several,
// which are called its lanes; lanes.hpp says why.
#pragma once

#include "rma/memory.hpp"

namespace troth::rma {

using Channel = std::uint32_t;

inline constexpr std::uint32_t max_lanes = 16;
inline constexpr std::uint32_t main_lane = 0;

constexpr Channel channel_of(Peer peer, std::uint32_t lane) { return peer * max_lanes + lane; }
constexpr Peer peer_of(Channel channel) { return channel / max_lanes; }
constexpr std::uint32_t lane_of(Channel channel) { return channel % max_lanes; }

}  // namespace troth::rma
