#include "catalog/network.hpp"

#include <sys/socket.h>

#include <boost/beast/http/message.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <sstream>

#include "catalog/etcd_login.hpp"
#include "control/acceptor.hpp"

namespace troth::catalog {
namespace {

namespace http = boost::beast::http;
using keeper::Connection;
using keeper::Json;
using keeper::NetworkError;
using namespace std::chrono_literals;

constexpr std::uint64_t max_body_bytes = std::uint64_t{1} << 30U;
constexpr unsigned max_callers = 2048;
constexpr auto client_idle_limit = 10s;
constexpr auto server_idle_limit = 3 * client_idle_limit;  // so that the client always hangs up first
constexpr auto grace = 5s;  // by which a connection outlives its caller's patience, to be of use to the next
constexpr auto rest_time = 20ms;

keeper::Timeout time_until(Instant deadline) {
  return std::max(std::chrono::ceil<keeper::Timeout>(deadline - keeper::now()), 1ms);
}

// Returns whether the connection can take another request.
bool post_to_etcd(Connection& etcd, const Request& request, Reply& reply) {
  http::request<http::string_body> message(http::verb::post, request.verb, 11, request.body);
  message.set(http::field::host, request.endpoint);
  if (!request.token.empty()) message.set(http::field::authorization, request.token);
  message.prepare_payload();
  std::ostringstream text;
  text << message;
  etcd.send_bytes(text.view());

  http::response_parser<http::string_body> parser;
  parser.body_limit(max_body_bytes);
  parser.eager(true);
  for (std::string unparsed; !parser.is_done();) {
    unparsed += etcd.receive_some();
    boost::beast::error_code error;
    while (!error && !unparsed.empty() && !parser.is_done())
      unparsed.erase(0, parser.put(boost::asio::buffer(unparsed), error));
    if (error && error != http::error::need_more) throw boost::system::system_error(error);
  }
  reply.ok = parser.get().result() == http::status::ok;
  reply.body = std::move(parser.get().body());
  return parser.keep_alive();
}

// The replies to one call(), which may leave before they have all come.
struct Gathering {
  std::mutex mutex;
  std::condition_variable arrived;
  // These are guarded by mutex.
  std::vector<Reply> replies;
  std::size_t awaited = 0;
  bool over = false;
};

}  // namespace

Network::Network(const keeper::Tls& tls) : tls_(tls), caller_(tls, client_idle_limit) {}

Network::~Network() { stop(); }

void Network::serve(int listener, Handler handler) {
  listener_ = keeper::Descriptor(listener);
  const auto converse = [this, handler = std::move(handler)](keeper::Descriptor socket) {
    try {
      Connection caller(tls_, std::move(socket));
      caller.set_timeout(server_idle_limit);
      for (;;) {
        const Json request = caller.receive();
        caller.send(Json::object(), handler(request.at("type"), caller.receive_attachment(request)));
      }
    } catch (const NetworkError&) {
      return;  // every conversation ends so
    }
  };
  if (!threads_.start([this, converse] { keeper::accept_connections(listener_, max_callers, converse); }))
    throw std::runtime_error("cannot start a thread for the catalog");
}

void Network::call_with(const keeper::Tls& tls) {
  const std::scoped_lock lock(mutex_);
  if (!stopped_) caller_ = keeper::Caller(later_tls_.emplace_back(tls), client_idle_limit);
}

keeper::Caller Network::current_caller() const {
  const std::scoped_lock lock(mutex_);
  return caller_;
}

void Network::log_in(const std::string& user, const std::filesystem::path& password_file) {
  if (!user.empty() || !password_file.empty()) login_ = std::make_unique<EtcdLogin>(user, password_file);
}

Reply Network::exchange(const Request& request, Instant deadline,
                        const std::function<bool()>& may_send) const {
  const auto send = [&](const Request& each) { return transmit(each, deadline, may_send); };
  const auto ask = [&](const Request& each) { return transmit(each, deadline, [] { return true; }); };
  return login_ ? login_->call(request, send, ask, deadline) : send(request);
}

Reply Network::transmit(const Request& request, Instant deadline,
                        const std::function<bool()>& may_send) const {
  Reply reply{.maybe_delivered = false};
  try {
    const keeper::Caller caller = current_caller();
    std::unique_ptr<Connection> connection = caller.connect(request.endpoint, time_until(deadline), grace);
    connection->set_timeout(time_until(request.may_finish_late ? deadline + grace : deadline));
    bool reusable = true;
    reply.maybe_delivered = keeper::now() < deadline && may_send();
    if (!reply.maybe_delivered) {
      reply.body = "the connection came too late";
    } else if (request.verb.starts_with('/')) {
      reusable = post_to_etcd(*connection, request, reply);
    } else {
      reply.body =
          connection->receive_attachment(connection->call(request.verb, Json::object(), request.body));
      reply.ok = true;
    }
    if (reusable) caller.keep(request.endpoint, std::move(connection));
  } catch (const NetworkError& failure) {
    reply.refused = failure.refused();
    reply.body = failure.what();
  } catch (const std::exception& failure) {
    reply.body = failure.what();
  }
  return reply;
}

void Network::send(Request request, Instant deadline, std::function<void(Reply)> done) {
  threads_.start([this, request = std::move(request), deadline, done = std::move(done)] {
    done(exchange(request, deadline, [] { return true; }));
  });
}

std::vector<Reply> Network::call(std::vector<Request> requests, Instant deadline) {
  const auto gathering = std::make_shared<Gathering>();
  std::unique_lock lock(gathering->mutex);
  gathering->replies.resize(requests.size(), {.maybe_delivered = false, .body = "no answer"});
  for (std::size_t index = 0; index < requests.size(); ++index) {
    const bool started =
        threads_.start([this, gathering, index, request = std::move(requests[index]), deadline] {
          Reply reply = exchange(request, deadline, [&] {
            const std::lock_guard sending(gathering->mutex);
            return gathering->replies[index].maybe_delivered = !gathering->over;
          });
          const std::lock_guard answering(gathering->mutex);
          gathering->replies[index] = std::move(reply);
          if (--gathering->awaited == 0) gathering->arrived.notify_one();
        });
    if (started) ++gathering->awaited;
  }
  gathering->arrived.wait_until(lock, deadline, [&] { return gathering->awaited == 0; });
  gathering->over = true;
  std::vector<Reply> replies(requests.size());
  return std::exchange(gathering->replies, std::move(replies));
}

Reply Network::call(Request request, Instant deadline) {
  std::vector<Request> one;
  one.push_back(std::move(request));
  return std::move(call(std::move(one), deadline).front());
}

bool Network::rest(Instant deadline) const {
  std::this_thread::sleep_until(std::min(deadline, keeper::now() + rest_time));
  return !stopped_ && keeper::now() < deadline;
}

void Network::stop() {
  if (stopped_.exchange(true)) return;
  tls_.close_all();
  for (const std::scoped_lock lock(mutex_); const keeper::Tls& tls : later_tls_) tls.close_all();
  if (listener_.get() >= 0) ::shutdown(listener_.get(), SHUT_RDWR);
  threads_.close();
}

}  // namespace troth::catalog
