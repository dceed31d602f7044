#include "control/caller.hpp"

#include <algorithm>
#include <list>

#include "control/loop.hpp"

namespace troth::keeper {

namespace {

constexpr std::size_t max_idle = 16;
constexpr std::chrono::seconds idle_limit{3};  // each holds a thread of the other keeper

struct Idle {
  std::string address;
  std::unique_ptr<Connection> connection;
  Instant since;
};

}  // namespace

struct Caller::State {
  const Tls tls;
  std::mutex mutex;
  std::list<Idle> idle;  // newest first; guarded by mutex

  std::unique_ptr<Connection> take(const std::string& address) {
    const std::lock_guard lock(mutex);
    const auto found = std::ranges::find(idle, address, &Idle::address);
    if (found == idle.end()) return nullptr;
    std::unique_ptr<Connection> connection = std::move(found->connection);
    idle.erase(found);
    return connection;
  }

  void keep(const std::string& address, std::unique_ptr<Connection> connection) {
    const std::lock_guard lock(mutex);
    idle.push_front({address, std::move(connection), now()});
    if (idle.size() > max_idle) idle.pop_back();
  }
};

Caller::Caller(Tls tls) : state_(new State{std::move(tls)}) {}

Json Caller::call(const std::string& address, const std::string& type, const Json& request,
                  Timeout timeout) const {
  const auto ask = [&](std::unique_ptr<Connection> connection) {
    connection->set_timeout(timeout);
    Json answer = connection->call(type, request);
    state_->keep(address, std::move(connection));
    return answer;
  };
  try {
    if (std::unique_ptr<Connection> kept = state_->take(address)) return ask(std::move(kept));
  } catch (const NetworkError& error) {
    // It may have been closed while it lay idle, by a keeper that has restarted since.
    if (error.cause() != NetworkError::Cause::closed) throw;
  }
  return ask(std::make_unique<Connection>(state_->tls, address, timeout));
}

void Caller::prune() const {
  const std::lock_guard lock(state_->mutex);
  std::erase_if(state_->idle, [](const Idle& each) { return now() > each.since + idle_limit; });
}

}  // namespace troth::keeper
