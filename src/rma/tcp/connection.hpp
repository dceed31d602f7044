// One socket and its TLS stream. The switchboard owns it, and lends it to a link once it is established.
#pragma once

#include <atomic>

#include "base/clock.hpp"
#include "rma/tcp/channel.hpp"
#include "rma/tcp/socket.hpp"
#include "rma/tcp/tls.hpp"

namespace troth::rma {

inline constexpr std::string_view damaged_record = "bytes were changed in transit, and will be sent again";

inline constexpr Peer no_peer = UINT32_MAX;

// What each end says first, inside TLS: the dialler, and then the listener. On a detour the dialler says it
// to the third peer, which says it back, and then begins anew with the peer that it wants.
struct Greeting {
  Peer from = 0;
  Peer to = 0;
  std::uint32_t lane = main_lane;
  Digest identity{};  // of the sender's build, which fixes the version of the protocol too
  Peer third = no_peer;
};

struct Connection {
  enum class Stage : std::uint8_t { connecting, proving, greeting, established, spliced, closed };

  [[nodiscard]] bool is_known() const { return dialled || stage == Stage::established; }

  Descriptor socket;
  std::optional<TlsStream> tls;
  bool dialled = false;
  Channel channel = 0;   // if is_known()
  Peer third = no_peer;  // that passes its bytes on

  // The switchboard's alone.
  SocketAddress address{};
  Stage stage = Stage::proving;
  bool answered = false;    // we have sent something
  bool asks_third = false;  // the handshake is with `third`
  Instant opened;
  Instant expires = Instant::max();    // for a caller that has proved nothing, and a spare dial
  Instant return_at = Instant::max();  // when a detour's dialler next tries the direct path
  Instant turn_ends;                   // until then it is closed for others' sake only if idle
  Greeting greeting;                   // the peer's
  std::size_t greeting_bytes = 0;
  Connection* spliced_to = nullptr;
  std::vector<std::byte> unsent;  // from `spliced_to`

  // The link tells the switchboard these.
  std::atomic<bool> heard{false};  // the peer's stream has advanced over it
  std::atomic<bool> idle{false};   // neither end waits for anything
  std::atomic<Instant> last_used{};
};

}  // namespace troth::rma
