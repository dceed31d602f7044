#include "control/caller.hpp"

#include <algorithm>
#include <list>

#include "control/loop.hpp"

namespace troth::keeper {

namespace {

constexpr std::size_t max_idle = 64;
constexpr Timeout slow_handshake{20};

struct Idle {
  std::string address;
  std::unique_ptr<Connection> connection;
  Instant since;
};

}  // namespace

struct Caller::State {
  const Tls tls;
  const Duration idle_limit;
  std::mutex mutex;
  std::condition_variable changed;
  // These are guarded by mutex.
  std::list<Idle> idle;                       // newest first
  std::map<std::string, Instant> handshakes;  // by address, when one that is under way began

  // Returns null if the caller is to dial. It waits while a handshake with that address is slow, since
  // another would only add to the load there.
  std::unique_ptr<Connection> take(const std::string& address, Instant deadline) {
    for (std::unique_lock lock(mutex);;) {
      if (const auto found = std::ranges::find(idle, address, &Idle::address); found != idle.end()) {
        std::unique_ptr<Connection> connection = std::move(found->connection);
        idle.erase(found);
        if (connection->is_open()) return connection;
        continue;
      }
      const auto handshake = handshakes.find(address);
      if (handshake == handshakes.end() || now() < handshake->second + slow_handshake) return nullptr;
      if (now() >= deadline) throw NetworkError(NetworkError::Cause::silent, address + " is slow to answer");
      changed.wait_until(lock, deadline);
    }
  }

  std::unique_ptr<Connection> dial(const std::string& address, Timeout timeout, Timeout grace) {
    bool is_first = false;
    const std::shared_ptr<void> ending(nullptr, [&](void*) {
      const std::lock_guard lock(mutex);
      if (is_first) handshakes.erase(address);
      changed.notify_all();
    });
    return std::make_unique<Connection>(tls, address, timeout, [&] {
      const std::lock_guard lock(mutex);
      is_first = handshakes.try_emplace(address, now()).second;
      return timeout + grace;
    });
  }
};

Caller::Caller(Tls tls, Duration idle_limit) : state_(new State{std::move(tls), idle_limit}) {}

std::unique_ptr<Connection> Caller::connect(const std::string& address, Timeout timeout,
                                            Timeout grace) const {
  prune();
  std::unique_ptr<Connection> connection = state_->take(address, now() + timeout);
  if (!connection) connection = state_->dial(address, timeout, grace);
  connection->set_timeout(timeout);
  return connection;
}

void Caller::keep(const std::string& address, std::unique_ptr<Connection> connection) const {
  const std::lock_guard lock(state_->mutex);
  state_->idle.push_front({address, std::move(connection), now()});
  if (state_->idle.size() > max_idle) state_->idle.pop_back();
  state_->changed.notify_all();
}

Json Caller::call(const std::string& address, const std::string& type, const Json& request,
                  Timeout timeout) const {
  const auto ask = [&](std::unique_ptr<Connection> connection) {
    Json answer = connection->call(type, request);
    keep(address, std::move(connection));
    return answer;
  };
  std::unique_ptr<Connection> connection = connect(address, timeout);
  try {
    return ask(std::move(connection));
  } catch (const NetworkError& error) {
    // The other machine may have restarted while the connection lay idle, or bytes were changed on the way.
    if (error.cause() != NetworkError::Cause::closed) throw;
  }
  return ask(state_->dial(address, timeout, {}));
}

void Caller::prune() const {
  const std::lock_guard lock(state_->mutex);
  std::erase_if(state_->idle, [&](const Idle& each) { return now() > each.since + state_->idle_limit; });
}

}  // namespace troth::keeper
