// Keeps at most one proved connection for each channel: dials, accepts, shakes hands and stays within a
// limit. One thread at a time uses it, and the only data that it moves is of peers that cannot reach each
// other.
//
// Closing a connection loses nothing, because the streams live above it. So any doubt is settled by closing.
#pragma once

#include <sys/epoll.h>

#include <map>
#include <unordered_map>

#include "rma/tcp/connection.hpp"
#include "rma/tcp/stall.hpp"
#include "rma/tcp/tcp.hpp"

namespace troth::rma {

class Switchboard {
 public:
  // The streams that connections carry.
  class Streams {
   public:
    virtual ~Streams() = default;
    // Until disconnected(), the channel has the use of the connection's socket and TLS stream.
    virtual void connected(Connection& connection) = 0;
    virtual void disconnected(Channel channel) = 0;
    // Asked when a connection or a dial has ended.
    virtual bool needs_connection(Channel channel) = 0;
  };

  Switchboard(Peer self, const TcpOptions& options, Streams& streams);

  // Accepts callers and goes on with handshakes, without waiting.
  void serve(Instant now);
  // Does the timed work, dialling included.
  void work(Instant now);

  // Has the next work() dial the peer, unless that is already in hand.
  void want(Channel channel);
  // Gives up the connection or the dial, unless its turn has not ended.
  void hang_up(Channel channel, Instant now);
  // Call it at each tick of a silence, and once after. It looks for another way to the peer, and calls
  // nothing of `streams`.
  void note_silence(Channel channel, unsigned ticks, Instant now);
  // A `complaint` goes to stderr.
  void close(Connection& connection, Instant now, std::string_view complaint);

  // The channel's connection, or our dial.
  [[nodiscard]] Connection* connection_of(Channel channel) { return lines_[channel].connection; }
  // Whether a dial is held up by our own limit, and not by the peer.
  [[nodiscard]] bool awaits_room(Channel channel) { return full_ && lines_[channel].wanted; }
  // Whether a connection that is not needed would crowd out none that is.
  [[nodiscard]] bool has_spare_room() const { return open_.size() < max_connections_ / 2; }
  [[nodiscard]] Instant next_deadline() const { return std::min(next_dial_, next_sweep_); }
  // Readable when serve() has work.
  [[nodiscard]] int descriptor() const { return epoll_.get(); }
  // How much longer than others a peer may take that has not been heard from lately. In a large cluster the
  // network finds each path on first use, and forgets those that fall silent.
  [[nodiscard]] Duration first_contact_time() const;

 private:
  static constexpr std::size_t max_ready = 16;
  // When others wait for room, a busy connection keeps its place at least this long.
  static constexpr Duration first_turn = std::chrono::seconds(1);

  struct Line {
    Connection* connection = nullptr;  // established, or our own dial
    Instant next_dial;
    Duration backoff{0};
    Duration turn =
        first_turn;  // doubles until one is long enough, so that a slow peer is reached in the end
    bool wanted = false;
    Instant refused_until;
    std::optional<Stall> stall;
    std::vector<Connection*> spares;  // dials that take the place of `connection` if they get through
    Peer third = no_peer;             // of the latest connection
    Peer third_tried = no_peer;
    Duration return_wait{0};
  };

  void dial_wanted(Instant now);
  bool dial_peer(Channel channel, Instant now);
  Connection* start_dial(Channel channel, Peer third, Instant now);
  void accept_callers(Instant now);
  void sweep(Instant now);
  void end_turn(Connection& connection);
  bool make_room(std::size_t limit, Instant now);
  Connection& add(Descriptor socket, const SocketAddress& address, Instant now, std::uint32_t events);
  void watch(int operation, int descriptor, std::uint32_t events, Connection* connection);
  void shake_hands(Connection& connection, Instant now);
  void answer(Connection& connection, Bytes input, Instant now);
  std::string_view read_greeting(Connection& connection, Bytes input, TlsStream::Output& output);
  [[nodiscard]] std::string_view check_greeting(const Connection& connection) const;
  void greet(Connection& connection, TlsStream::Output& output);
  bool loses_crossing(const Connection& caller, Instant now);
  void establish(Connection& connection, Instant now);
  void replace(Line& line, Connection& connection);
  bool may_complain(const std::string& about, Instant now);
  static void say(std::string_view text);
  void close(Connection& connection);
  void discard(Connection& connection);

  // In detours.cpp.
  void report_stall(Channel channel, std::string_view when, Instant now);
  Peer next_third(Channel channel);
  void dial_spare(Channel channel, Peer third, Instant now);
  void drop_spares(Line& line);
  void prefer(Connection& dial);
  void note_route(Line& line, Connection& connection, Instant now);
  void try_return(Connection& detour, Instant now);
  void pass_third(Connection& dial, Instant now);
  void splice(Connection& caller, Instant now);
  void pump(Connection& end, std::uint32_t events);

  Peer self_;
  Streams& streams_;
  Descriptor listener_;
  Descriptor epoll_;
  TlsContext tls_;
  Digest identity_;
  std::size_t max_connections_;
  std::vector<SocketAddress> addresses_;
  std::unordered_map<Channel, Line> lines_;
  std::vector<Channel> wanted_;
  std::vector<std::unique_ptr<Connection>> open_;
  std::vector<std::unique_ptr<Connection>> closed_;  // kept until no epoll_event can point to them
  std::map<std::string, Instant> complaints_;
  Instant next_dial_ = Instant::max();
  Instant next_sweep_ = Instant::max();
  Duration callers_turn_ = first_turn;  // as Line::turn
  bool full_ = false;
  bool listening_ = true;
};

}  // namespace troth::rma
