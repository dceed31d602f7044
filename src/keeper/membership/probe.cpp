#include "keeper/membership/probe.hpp"

#include <fmt/format.h>

#include "control/loop.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

// The network can reset a connection too, but a closed port is closed every time, and says so at once.
bool answers(const Tls& tls, const Member& member, const Json& ping, Timeout timeout, const Action& on_life) {
  for (int tries_left = 3;; std::this_thread::sleep_for(5ms)) {
    try {
      Connection connection(tls, member.address, timeout);
      on_life();
      const Json answer = connection.call("ping", ping);
      return member.boot.empty() ? answer.at("name") == member.name : answer.at("boot") == member.boot;
    } catch (const NetworkError& error) {
      if (--tries_left > 0 && error.cause() == NetworkError::Cause::closed) continue;
      log_line(fmt::format("{} does not answer: {}", member.name, error.what()));
      return false;
    }
  }
}

}  // namespace

void probe(const Tls& tls, const Member& member, const Json& ping, Timeout timeout,
           const std::function<void(bool)>& then, const std::function<void()>& on_life) {
  in_background([=] {
    bool answered = true;
    const std::shared_ptr<void> ending(nullptr, [&](void*) { then(answered); });
    answered = answers(tls, member, ping, timeout, on_life);
  });
}

}  // namespace troth::keeper
