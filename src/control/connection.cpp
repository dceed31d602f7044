#include "control/connection.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <boost/asio.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/endian/buffers.hpp>
#include <deque>
#include <future>
#include <mutex>
#include <set>

#include "control/addresses.hpp"
#include "control/thread_group.hpp"
#include "security/tls.hpp"

namespace troth::keeper {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;
using Cause = NetworkError::Cause;
using Header = boost::endian::big_uint32_buf_t;
constexpr std::uint32_t more_frames = 1U << 31;

namespace {

constexpr std::size_t record_bytes = std::size_t{16} << 10;  // the most in one record of TLS
constexpr std::size_t max_attachment_bytes = std::size_t{1} << 30;
constexpr std::size_t chunk_bytes = std::size_t{256} << 10;

// AES-GCM is safe for 2^24.5 full records under one key (RFC 8446, 5.5). One message can add 2^16 to these.
constexpr std::uint64_t usual_records_per_key = std::uint64_t{1} << 22;

// Parsing takes any depth, but copying and printing recurse.
bool is_shallow(const Json& value, int levels) {
  return !value.is_structured() ||
         (levels > 0 && std::all_of(value.begin(), value.end(),
                                    [&](const Json& each) { return is_shallow(each, levels - 1); }));
}

Json decode(const std::string& body) {
  constexpr int max_depth = 32;
  Json message = Json::parse(body, nullptr, false);
  if (!message.is_object()) throw std::invalid_argument("malformed frame: it is not a JSON object");
  if (!is_shallow(message, max_depth))
    throw std::invalid_argument("malformed frame: it is nested too deeply");
  return message;
}

// Makes room in `message` for the frame that follows `header`, and returns that room.
asio::mutable_buffer room_for_frame(const Header& header, std::string& message) {
  const std::size_t bytes = header.value() & ~more_frames;
  if (bytes > max_frame_bytes) {
    throw std::invalid_argument(
        fmt::format("a frame of {} bytes is over the limit of {}", bytes, max_frame_bytes));
  }
  if (message.size() + bytes > max_message_bytes)
    throw std::invalid_argument(fmt::format("a message is over the limit of {} bytes", max_message_bytes));
  message.resize(message.size() + bytes);
  return asio::buffer(message) + (message.size() - bytes);
}

// Any other failure of TLS means that bytes were changed on their way, and is worth another try.
bool is_about_certificates(error_code error) {
  if (error.category() != asio::error::get_ssl_category()) return false;
  switch (ERR_GET_REASON(static_cast<unsigned>(error.value()))) {
    case SSL_R_CERTIFICATE_VERIFY_FAILED:
    case SSL_R_PEER_DID_NOT_RETURN_A_CERTIFICATE:
    case SSL_R_SSLV3_ALERT_BAD_CERTIFICATE:
    case SSL_R_TLSV13_ALERT_CERTIFICATE_REQUIRED:
    case SSL_R_TLSV1_ALERT_DECRYPT_ERROR:
    case SSL_R_TLSV1_ALERT_UNKNOWN_CA:
      return true;
    default:
      return false;
  }
}

}  // namespace

struct Tls::Context {
  asio::ssl::context context;
  bool checks_host = false;
  std::atomic<bool> closed = false;
  std::atomic<bool> needs_door = false;  // one has led where dialling did not
  std::atomic<std::uint64_t> records_per_key = usual_records_per_key;
  std::mutex mutex;
  // These are guarded by mutex.
  std::string cluster;
  Names doors;
  std::set<asio::io_context*> connections;
};

Tls::Tls(const security::Credentials& credentials)
    : context_(new Context{security::make_tls_context(credentials)}) {}

Tls::Tls(const fs::path& authority, const security::CertificateFiles& own)
    : context_(new Context{security::make_tls_context(authority, own), true}) {}

void Tls::close_all() const {
  const std::lock_guard lock(context_->mutex);
  context_->closed = true;
  for (asio::io_context* connection : context_->connections) connection->stop();
}

void Tls::set_records_per_key(std::uint64_t count) const { context_->records_per_key = count; }

void Tls::set_cluster(const std::string& id) const {
  const std::lock_guard lock(context_->mutex);
  context_->cluster = id;
}

std::string Tls::cluster() const {
  const std::lock_guard lock(context_->mutex);
  return context_->cluster;
}

void Tls::set_doors(Names addresses) const {
  const std::lock_guard lock(context_->mutex);
  context_->doors = std::move(addresses);
}

Names Tls::doors() const {
  const std::lock_guard lock(context_->mutex);
  return context_->doors;
}

class Connection::Socket {
 public:
  using Done = std::function<void(error_code, std::size_t)>;

  Socket(const Tls& tls, std::string peer, Timeout timeout)
      : context_(tls.context_), tls_(io_, context_->context), peer_(std::move(peer)), timeout_(timeout) {
    SSL_set_msg_callback(session(), count_traffic);
    SSL_set_msg_callback_arg(session(), this);
    const std::lock_guard lock(context_->mutex);
    context_->connections.insert(&io_);
  }

  ~Socket() {
    const std::lock_guard lock(context_->mutex);
    context_->connections.erase(&io_);
  }

  Socket(const Socket&) = delete;
  Socket& operator=(const Socket&) = delete;
  Socket(Socket&&) = delete;
  Socket& operator=(Socket&&) = delete;

  void dial(const std::function<Timeout()>& on_connected) {
    const std::vector<tcp::endpoint> endpoints = endpoints_of_peer();
    await([&](const Done& done) {
      asio::async_connect(tls_.next_layer(), endpoints,
                          [done](error_code error, const tcp::endpoint&) { done(error, 0); });
    });
    if (on_connected) timeout_ = on_connected();
    handshake(asio::ssl::stream_base::client);
  }

  // Nothing that is done to a connected socket depends on its family.
  void adopt(Descriptor connected, asio::ssl::stream_base::handshake_type role) {
    tls_.next_layer().assign(tcp::v4(), connected.release());
    handshake(role);
  }

  Descriptor release() { return Descriptor(tls_.next_layer().release()); }

  void set_timeout(Timeout timeout) { timeout_ = timeout; }

  void watch_path() {
    watches_path_ = true;
    const int one = 1;
    ::setsockopt(descriptor(), SOL_SOCKET, SO_KEEPALIVE, &one, sizeof one);
    for (const int seconds : {TCP_KEEPIDLE, TCP_KEEPINTVL})
      ::setsockopt(descriptor(), IPPROTO_TCP, seconds, &one, sizeof one);
  }

  [[nodiscard]] tcp_info info() {
    tcp_info found{};
    socklen_t size = sizeof found;
    ::getsockopt(descriptor(), IPPROTO_TCP, TCP_INFO, &found, &size);
    return found;
  }
  [[nodiscard]] const std::string& peer() const { return peer_; }
  [[nodiscard]] std::uint64_t key_changes() const { return key_changes_; }
  SSL* session() { return tls_.native_handle(); }
  int descriptor() { return tls_.next_layer().native_handle(); }

  void write(std::string_view bytes) {
    if (bytes.size() > 2 * record_bytes && !streaming_) return write_together(bytes);
    while (!bytes.empty()) {
      change_key_if_due();
      bytes.remove_prefix(await([&](const Done& done) { tls_.async_write_some(asio::buffer(bytes), done); }));
    }
  }

  // The next `count` bytes or more, which stay to be read.
  std::string& peek(std::size_t count) {
    while (peeked_.size() < count) {
      await([&](const Done& done) {
        asio::async_read(tls_, asio::dynamic_buffer(peeked_), asio::transfer_at_least(1), done);
      });
    }
    return peeked_;
  }

  std::string read_some() {
    if (!peeked_.empty()) return std::exchange(peeked_, "");
    std::string some(record_bytes, '\0');
    some.resize(await([&](const Done& done) { tls_.async_read_some(asio::buffer(some), done); }));
    return some;
  }

  void read(asio::mutable_buffer into) {
    const std::size_t early = asio::buffer_copy(into, asio::buffer(peeked_));
    peeked_.erase(0, early);
    into += early;
    const bool is_long = into.size() > record_bytes;
    while (into.size() > 0) {
      // What has come already needs no handler, timer or epoll.
      error_code error = asio::error::would_block;
      if (is_long && !context_->closed && !gave_up_) into += tls_.read_some(into, error);
      if (error && error != asio::error::would_block) fail(error);
      if (error) into += await([&](const Done& done) { tls_.async_read_some(into, done); });
    }
  }

  void stream(const std::function<void(Json)>& on_message) {
    streaming_ = true;
    read_next(on_message);
    write_next();
    io_.restart();
    if (!context_->closed) io_.run();
  }

  void post(std::shared_ptr<const std::string> frame) {
    asio::post(io_, [this, frame = std::move(frame)] {
      outgoing_.push_back(frame);
      if (streaming_ && outgoing_.size() == 1) write_next();
    });
  }

 private:
  using Bio = std::unique_ptr<BIO, decltype(&BIO_free)>;

  static void count_traffic(int is_sent, int /*version*/, int type, const void* bytes, std::size_t size,
                            SSL* /*session*/, void* socket) {
    Socket& own = *static_cast<Socket*>(socket);
    if (is_sent != 0 && type == SSL3_RT_HEADER) ++own.records_under_key_;
    if (is_sent == 0 && type == SSL3_RT_HANDSHAKE && size != 0 &&
        *static_cast<const unsigned char*>(bytes) == SSL3_MT_KEY_UPDATE)
      ++own.key_changes_;
  }

  // The next write tells the other side. Requires: no write is under way.
  void change_key_if_due() {
    if (records_under_key_ < context_->records_per_key) return;
    records_under_key_ = 0;
    if (SSL_key_update(session(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) return;
    // TLS 1.2, which a site's etcd may speak, cannot. Whoever uses the connection dials again.
    ERR_clear_error();
    ::shutdown(descriptor(), SHUT_RDWR);
  }

  // Asio would copy each record once more, and make a system call and a packet of it.
  void write_together(std::string_view bytes) {
    if (!sealed_) {
      std::array<BIO*, 2> ends{};
      if (BIO_new_bio_pair(ends.data(), chunk_bytes + record_bytes, &ends[1], 1) != 1) throw std::bad_alloc();
      sealing_.reset(ends[0]);
      sealed_.reset(ends[1]);
    }
    for (; !bytes.empty(); bytes.remove_prefix(std::min(bytes.size(), chunk_bytes))) {
      change_key_if_due();
      seal(bytes.substr(0, chunk_bytes));
      for (char* start = nullptr; BIO_pending(sealed_.get()) > 0;) {
        const auto size = static_cast<std::size_t>(BIO_nread(sealed_.get(), &start, INT_MAX));
        for (asio::const_buffer rest(start, size); rest.size() > 0;)
          rest += await([&](const Done& done) { tls_.next_layer().async_write_some(rest, done); });
      }
    }
  }

  void seal(std::string_view bytes) {
    BIO* const usual = SSL_get_wbio(session());
    BIO_up_ref(usual);
    BIO_up_ref(sealing_.get());
    SSL_set0_wbio(session(), sealing_.get());
    for (std::size_t count = 0;
         !bytes.empty() && SSL_write_ex(session(), bytes.data(), bytes.size(), &count) == 1;)
      bytes.remove_prefix(count);
    SSL_set0_wbio(session(), usual);
    if (!bytes.empty()) fail(asio::error::broken_pipe);
  }

  std::vector<tcp::endpoint> endpoints_of_peer() {
    if (!context_->checks_host) {
      const Endpoint endpoint = resolve(peer_);
      return {{asio::ip::make_address(endpoint.host), endpoint.port}};
    }
    const auto [host, port] = split_port(peer_);
    security::expect_host(tls_.native_handle(), host);
    error_code error;
    const auto found = tcp::resolver(io_).resolve(host, port, tcp::resolver::numeric_service, error);
    if (error) fail(error);
    return {found.begin(), found.end()};
  }

  void handshake(asio::ssl::stream_base::handshake_type role) {
    connected_ = true;
    error_code ignored;
    ::fcntl(descriptor(), F_SETFD, FD_CLOEXEC);
    tls_.next_layer().set_option(tcp::no_delay(true), ignored);
    tls_.next_layer().non_blocking(true, ignored);
    await(
        [&](const Done& done) { tls_.async_handshake(role, [done](error_code error) { done(error, 0); }); });
  }

  // TCP_USER_TIMEOUT would also end a wait for a reader whose disk is busy.
  [[nodiscard]] bool is_cut() {
    const tcp_info state = info();
    return (state.tcpi_retransmits > 1 || state.tcpi_probes > 1) &&
           Timeout(state.tcpi_last_ack_recv) > usual_timeout;
  }

  std::size_t await(const std::function<void(const Done&)>& start) {
    if (context_->closed || gave_up_) fail(asio::error::operation_aborted);
    std::optional<error_code> outcome;
    std::size_t moved = 0;
    start([&](error_code error, std::size_t count) {
      outcome = error;
      moved = count;
    });
    io_.restart();
    const Timeout step = watches_path_ ? std::min(timeout_, Timeout(1000)) : timeout_;
    for (Timeout left = timeout_; !context_->closed; left -= step) {
      io_.run_for(step);
      if (outcome || left <= step || is_cut()) break;
    }
    if (!outcome && !context_->closed) io_.poll();  // it may be this process that was held up
    if (!outcome) {
      ::shutdown(descriptor(), SHUT_RDWR);
      gave_up_ = true;
      error_code ignored;
      // Closing also keeps a connect from going on to its next address.
      if (connected_) {
        tls_.next_layer().cancel(ignored);
      } else {
        tls_.next_layer().close(ignored);
      }
      io_.restart();
      io_.run();
      fail(asio::error::timed_out);
    }
    if (*outcome) fail(*outcome);
    return moved;
  }

  [[noreturn]] void fail(error_code error) {
    if (is_about_certificates(error)) {
      const long verdict = SSL_get_verify_result(tls_.native_handle());
      if (verdict == X509_V_ERR_CERT_NOT_YET_VALID || verdict == X509_V_ERR_CERT_HAS_EXPIRED) {
        throw NetworkError(Cause::stranger, fmt::format("{}: its {}, by this machine's clock", peer_,
                                                        X509_verify_cert_error_string(verdict)));
      }
      throw NetworkError(Cause::stranger,
                         fmt::format("{} does not accept these credentials ({})", peer_, error.message()));
    }
    const bool silent = error == asio::error::timed_out || error == asio::error::host_unreachable ||
                        error == asio::error::network_unreachable;
    throw NetworkError(silent ? Cause::silent : Cause::closed, fmt::format("{}: {}", peer_, error.message()),
                       error == asio::error::connection_refused);
  }

  void read_next(const std::function<void(Json)>& on_message) {
    const Done on_body = [this, &on_message](error_code error, std::size_t) {
      if (error) return io_.stop();
      if ((header_.value() & more_frames) == 0) on_message(decode(std::exchange(body_, {})));
      read_next(on_message);
    };
    const Done on_header = [this, on_body](error_code error, std::size_t) {
      if (error) return io_.stop();
      asio::async_read(tls_, room_for_frame(header_, body_), on_body);
    };
    asio::async_read(tls_, asio::buffer(&header_, sizeof header_), on_header);
  }

  void write_next() {
    if (outgoing_.empty()) return;
    const Done on_written = [this](error_code error, std::size_t) {
      if (error) return io_.stop();
      outgoing_.pop_front();
      write_next();
    };
    change_key_if_due();
    asio::async_write(tls_, asio::buffer(*outgoing_.front()), on_written);
  }

  std::shared_ptr<Tls::Context> context_;
  asio::io_context io_{1};
  asio::ssl::stream<tcp::socket> tls_;
  Bio sealing_{nullptr, BIO_free};  // the two ends of the buffer of write_together()
  Bio sealed_{nullptr, BIO_free};
  std::string peer_;
  Timeout timeout_;
  std::string peeked_;
  bool connected_ = false;
  bool gave_up_ = false;
  bool watches_path_ = false;
  bool streaming_ = false;
  std::uint64_t records_under_key_ = 0;  // that this side has sent
  std::atomic<std::uint64_t> key_changes_ = 0;
  Header header_{0};
  std::string body_;
  std::deque<std::shared_ptr<const std::string>> outgoing_;
};

Connection::Connection(const Tls& tls, const std::string& address, Timeout timeout,
                       const std::function<Timeout()>& on_connected)
    : tls_(tls) {
  const bool door_first = tls.context_->needs_door;
  if (door_first && dial_through_door(address, timeout)) return;
  try {
    socket_ = std::make_unique<Socket>(tls, address, timeout);
    socket_->dial(on_connected);
  } catch (const NetworkError&) {
    if (door_first || !dial_through_door(address, timeout)) throw;
    tls.context_->needs_door = true;
  }
}

bool Connection::dial_through_door(const std::string& address, Timeout timeout) {
  const Names doors = tls_.doors();
  if (std::ranges::count(doors, address) > 0) return false;
  for (const std::string& door : doors) {
    Json answer;
    try {
      socket_ = std::make_unique<Socket>(tls_, door, timeout);
      socket_->dial({});
      answer = call("pass", {{"to", address}});
    } catch (const std::runtime_error&) {
      continue;
    }
    if (answer.contains("unreached")) {
      const bool refuses = answer.at("refuses");
      throw NetworkError(refuses ? Cause::closed : Cause::silent,
                         fmt::format("{}: {}", address, answer["unreached"].get<std::string>()), refuses);
    }
    Descriptor passage = leave_tls();
    socket_ = std::make_unique<Socket>(tls_, address, timeout);
    socket_->adopt(std::move(passage), asio::ssl::stream_base::client);
    return true;
  }
  return false;
}

Descriptor Connection::leave_tls() { return socket_->release(); }

Connection::Connection(const Tls& tls, Descriptor accepted, Admit admit)
    : tls_(tls), socket_(std::make_unique<Socket>(tls, "the caller", 2 * usual_timeout)) {
  if (admit == Admit::scraper_too) security::admit_scraper(socket_->session());
  socket_->adopt(std::move(accepted), asio::ssl::stream_base::server);
}

bool Connection::is_from_member() const { return security::is_member(socket_->session()); }

Connection::~Connection() = default;

void Connection::set_timeout(Timeout timeout) { socket_->set_timeout(timeout); }

void Connection::watch_path() { socket_->watch_path(); }

void Connection::pace(std::uint64_t bytes_a_second) {
  ::setsockopt(socket_->descriptor(), SOL_SOCKET, SO_MAX_PACING_RATE, &bytes_a_second, sizeof bytes_a_second);
}

void Connection::send(const Json& message) { socket_->write(*encode_frame(message)); }

void Connection::send(Json message, std::string_view attachment) {
  if (attachment.empty()) return send(message);
  message["attached"] = attachment.size();
  socket_->write(std::string(*encode_frame(message)).append(attachment));
}

std::string Connection::receive_attachment(const Json& message) {
  const auto count = message.value("attached", std::size_t{0});
  if (count > max_attachment_bytes) throw std::invalid_argument("an attachment is over the limit");
  std::string bytes(count, '\0');
  socket_->read(asio::buffer(bytes));
  return bytes;
}

std::uint32_t Connection::resent_packets() const { return socket_->info().tcpi_total_retrans; }

std::uint64_t Connection::key_changes() const { return socket_->key_changes(); }

bool Connection::is_open() const {
  pollfd state{.fd = socket_->descriptor(), .events = POLLRDHUP};
  return ::poll(&state, 1, 0) == 0;
}

Json Connection::receive() {
  std::string body;
  for (Header header{more_frames}; (header.value() & more_frames) != 0;) {
    if (!body.empty() && !is_from_member()) throw std::invalid_argument("a scraper may send only one frame");
    socket_->read(asio::buffer(&header, sizeof header));
    socket_->read(room_for_frame(header, body));
  }
  return decode(body);
}

Json Connection::reply() {
  for (;;) {
    Json message = receive();
    if (message.contains("refused") &&
        message["refused"].get<std::string>().starts_with(other_version_refusal)) {
      throw NetworkError(Cause::other_version, "the keeper at " + socket_->peer() +
                                                   " is of another version of Troth" + other_version_advice);
    }
    if (message.contains("refused")) throw Refusal(message["refused"].get<std::string>());
    if (message.contains("foreign"))
      throw NetworkError(Cause::foreign,
                         socket_->peer() + " has these credentials, but belongs to another cluster");
    if (!message.contains("working")) return message;
  }
}

Json Connection::call(const std::string& type, Json request, std::string_view attachment) {
  request["type"] = type;
  request["format"] = launch::protocol;
  request["cluster"] = tls_.cluster();
  send(std::move(request), attachment);
  return reply();
}

Json Connection::keep_alive(const std::function<Json()>& work) {
  std::packaged_task<Json()> task(work);
  std::future<Json> result = task.get_future();
  ThreadGroup other;
  if (!other.start(std::ref(task))) task();
  while (result.wait_for(Timeout(400)) == std::future_status::timeout) {
    if (!is_stuck_ || !is_stuck_()) send({{"working", true}});
  }
  return result.get();
}

// A method's first letter would make a frame's length a gigabyte.
bool Connection::is_http() { return std::isupper(static_cast<unsigned char>(socket_->peek(1).front())) != 0; }

std::string Connection::receive_some() { return socket_->read_some(); }

void Connection::send_bytes(std::string_view bytes) { socket_->write(bytes); }

void Connection::receive_into(std::span<char> room) { socket_->read(asio::buffer(room.data(), room.size())); }

void Connection::receive_bytes(std::uint64_t count, const Sink& sink) {
  std::string chunk;
  for (; count > 0; count -= chunk.size()) {
    chunk.resize(std::min<std::uint64_t>(count, chunk_bytes));
    socket_->read(asio::buffer(chunk));
    sink(chunk);
  }
}

void Connection::stream(const std::function<void(Json)>& on_message) { socket_->stream(on_message); }

void Connection::post(std::shared_ptr<const std::string> frame) { socket_->post(std::move(frame)); }

void Connection::interrupt() { ::shutdown(socket_->descriptor(), SHUT_RDWR); }

std::shared_ptr<const std::string> encode_frame(const Json& message) {
  const std::string body = to_text(message);
  auto frames = std::make_shared<std::string>();
  for (std::string_view rest = body; !rest.empty();) {
    const std::string_view part = rest.substr(0, max_frame_bytes);
    rest.remove_prefix(part.size());
    const Header header(static_cast<std::uint32_t>(part.size()) | (rest.empty() ? 0 : more_frames));
    frames->append(header.data(), header.data() + sizeof header).append(part);
  }
  return frames;
}

}  // namespace troth::keeper
