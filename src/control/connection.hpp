// An authenticated connection between two keepers, two catalogs, or a client and either a keeper or etcd.
//
// A frame is a four-byte big-endian length and that much JSON, inside TLS. A message that is too long for one
// takes several, and all but the last have the length's top bit set. A request is an object with
// "type", "cluster", and launch::protocol as "format". Its reply may follow any number of {"working": true},
// which show that the other side is alive, so that one short timeout serves requests of any length. A frame
// with "attached" is followed by that many raw bytes.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <stdexcept>

#include "control/files.hpp"
#include "security/credentials.hpp"

namespace troth::keeper {

using Timeout = std::chrono::milliseconds;
inline constexpr Timeout usual_timeout{5000};
inline constexpr Timeout bulk_timeout{30000};  // a busy disk can hold up one write for this long
inline constexpr std::size_t max_frame_bytes = std::size_t{64} << 20;
inline constexpr std::size_t max_message_bytes = std::size_t{1} << 30;

// How a keeper of any release begins its answer to a request of another protocol.
inline constexpr const char* other_version_refusal = "this keeper is of another version of Troth";
inline constexpr const char* other_version_advice =
    "; every machine and client needs the same one. To upgrade, first run `troth down` with the cluster's "
    "own";

class NetworkError : public std::runtime_error {
 public:
  enum class Cause {
    silent,
    closed,    // or bytes were changed on their way
    stranger,  // it has other credentials
    foreign,   // it has these credentials, but is of another cluster
    other_version,
  };
  NetworkError(Cause cause, const std::string& what, bool refused = false)
      : std::runtime_error(what), cause_(cause), refused_(refused) {}
  [[nodiscard]] Cause cause() const { return cause_; }
  // The machine is up, and nothing listens there.
  [[nodiscard]] bool refused() const { return refused_; }

 private:
  Cause cause_;
  bool refused_;
};

// The other side understood a request and answered {"refused": why}.
class Refusal : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Copies share one context, and may be used from any thread.
class Tls {
 public:
  explicit Tls(const security::Credentials& credentials);
  // For a service with an authority of its own, such as a site's etcd. Its certificate must name its host.
  Tls(const fs::path& authority, const security::CertificateFiles& own);

  // Makes every connection of this context fail, now or later. One that streams ends.
  void close_all() const;

  // Each side of a connection changes its key after this many records, at the most. For tests.
  void set_records_per_key(std::uint64_t count) const;

  // Clusters may share credentials, so each has an id too. From now on every request names it, and a keeper
  // of another cluster turns the request away.
  void set_cluster(const std::string& id) const;
  [[nodiscard]] std::string cluster() const;  // "" until then

  // A keeper that cannot be dialled is reached through one of these, if it can be. See
  // keeper/machine/passage.hpp.
  void set_doors(Names addresses) const;
  [[nodiscard]] Names doors() const;

 private:
  friend class Connection;
  struct Context;
  std::shared_ptr<Context> context_;
};

// Each call blocks, and throws NetworkError once the other side has made no progress for `timeout`.
class Connection {
 public:
  // `on_connected` is called before the handshake, and gives the timeout from then on.
  Connection(const Tls& tls, const std::string& address, Timeout timeout = usual_timeout,
             const std::function<Timeout()>& on_connected = {});
  enum class Admit { members, scraper_too };
  Connection(const Tls& tls, Descriptor accepted, Admit admit = Admit::members);
  ~Connection();
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  Connection(Connection&&) = delete;
  Connection& operator=(Connection&&) = delete;

  void set_timeout(Timeout timeout);
  // From now on a wait ends after `usual_timeout` if not even the other side's kernel answers.
  void watch_path();
  // Has the kernel spread what is sent from now on evenly, at no more than this rate.
  void pace(std::uint64_t bytes_a_second);
  // How many packets the kernel has had to send again.
  [[nodiscard]] std::uint32_t resent_packets() const;
  // How often the other side has changed its key.
  [[nodiscard]] std::uint64_t key_changes() const;
  // Whether the other side has not closed it, as far as is known.
  [[nodiscard]] bool is_open() const;

  void send(const Json& message);
  void send(Json message, std::string_view attachment);
  // What follows `message`, which has just been received.
  [[nodiscard]] std::string receive_attachment(const Json& message);
  [[nodiscard]] Json receive();
  [[nodiscard]] Json reply();
  Json call(const std::string& type, Json request = Json::object(), std::string_view attachment = {});

  // Runs `work` on another thread, and meanwhile tells the other side that it is being done. That stops while
  // the predicate says that it is stuck, so that the other side gives up.
  void set_stuck_predicate(std::function<bool()> is_stuck) { is_stuck_ = std::move(is_stuck); }
  [[nodiscard]] Json keep_alive(const std::function<Json()>& work);

  // Otherwise the caller is a scraper, which may only look.
  [[nodiscard]] bool is_from_member() const;
  // Waits for the caller's first bytes, and says whether they begin an HTTP request in place of a frame.
  [[nodiscard]] bool is_http();
  // Returns at least one byte.
  [[nodiscard]] std::string receive_some();

  void send_bytes(std::string_view bytes);
  void receive_bytes(std::uint64_t count, const Sink& sink);
  void receive_into(std::span<char> room);

  // Turns the connection into a two-way stream of messages, until either side closes it.
  void stream(const std::function<void(Json)>& on_message);
  // These two may be called from any thread. `frame` is from encode_frame().
  void post(std::shared_ptr<const std::string> frame);
  void interrupt();

  // Gives up the bare socket. Requires: the other side does the same at the same point.
  [[nodiscard]] Descriptor leave_tls();

 private:
  class Socket;
  // Returns false if no door answers for that address.
  bool dial_through_door(const std::string& address, Timeout timeout);

  Tls tls_;
  std::unique_ptr<Socket> socket_;
  std::function<bool()> is_stuck_;
};

[[nodiscard]] std::shared_ptr<const std::string> encode_frame(const Json& message);

}  // namespace troth::keeper
