// The catalog's calls, to other machines' services and to etcd. They go over the keeper's kind of connection.
// What this adds is a deadline for each, many at once, and knowing whether one that failed was delivered.
#pragma once

#include "control/caller.hpp"
#include "control/thread_group.hpp"

namespace troth::catalog {

struct Request {
  std::string endpoint;  // "host:port"
  std::string verb;      // a service's, or for etcd an HTTP path, which begins with "/"
  std::string body;
  // Otherwise its connection is closed at the deadline, which tells the server to drop it.
  bool may_finish_late = false;
  std::string token;  // of an EtcdLogin
};

struct Reply {
  bool ok = false;
  bool maybe_delivered = true;
  bool refused = false;  // the machine is up, and nothing listens there
  std::string body;      // unless `ok`, what went wrong
};

class EtcdLogin;

// Thread-safe.
class Network {
 public:
  // Runs on the thread of the caller's connection, and may block.
  using Handler = std::function<std::string(const std::string& verb, const std::string& body)>;

  // `tls` must be for this object alone, which closes it.
  explicit Network(const keeper::Tls& tls);
  ~Network();
  Network(const Network&) = delete;
  Network& operator=(const Network&) = delete;

  // Takes the listening socket. Call it once at most.
  void serve(int listener, Handler handler);

  // Later calls are made with `tls`, which this object closes too.
  void call_with(const keeper::Tls& tls);

  // All calls are made as that user of an etcd, unless both are empty. Call it before any. May throw.
  void log_in(const std::string& user, const std::filesystem::path& password_file);
  [[nodiscard]] bool has_login() const { return login_ != nullptr; }

  // `done` runs on another thread, perhaps a few seconds after the deadline, and not at all if the request
  // could not be started. Nothing is sent after the deadline.
  void send(Request request, Instant deadline, std::function<void(Reply)> done);

  // Sends them all at once, and waits until the deadline at most.
  [[nodiscard]] std::vector<Reply> call(std::vector<Request> requests, Instant deadline);
  [[nodiscard]] Reply call(Request request, Instant deadline);

  // The pause between two tries. Returns whether there is time, and a network, for another.
  [[nodiscard]] bool rest(Instant deadline) const;

  // No handler or callback runs after this returns, and calls fail.
  void stop();
  [[nodiscard]] bool stopped() const { return stopped_; }

 private:
  [[nodiscard]] keeper::Caller current_caller() const;
  // `may_send` is asked just before the first byte goes.
  [[nodiscard]] Reply exchange(const Request& request, Instant deadline,
                               const std::function<bool()>& may_send) const;
  // The same, with no login.
  [[nodiscard]] Reply transmit(const Request& request, Instant deadline,
                               const std::function<bool()>& may_send) const;

  const keeper::Tls tls_;
  mutable std::mutex mutex_;  // guards the next two
  keeper::Caller caller_;
  std::vector<keeper::Tls> later_tls_;
  std::unique_ptr<EtcdLogin> login_;
  keeper::Descriptor listener_;
  std::atomic<bool> stopped_ = false;
  keeper::ThreadGroup threads_;
};

}  // namespace troth::catalog
