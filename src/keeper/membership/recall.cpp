#include "keeper/membership/recall.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

void Recall::tick(const std::set<std::string>& founders) {
  for (const std::string& founder : founders) call_if_due(founder, true);
  if (!machine_.config.join.empty()) call_if_due(machine_.config.join.front(), false);
}

void Recall::call_if_due(const std::string& founder, bool even_if_forgotten) {
  std::atomic<Instant>& next_call = next_calls_[founder];
  if (now() < next_call.load()) return;
  next_call = Instant::max();
  in_background([this, founder, even_if_forgotten, &next_call] {
    Duration pause = 500ms;
    const std::shared_ptr<void> ending(nullptr, [&](void*) { next_call = now() + pause; });
    bool forgotten = false;
    try {
      const std::string address = resolve(founder).text();
      const std::set<std::string> states = machine_.loop.ask([&] { return tree_.states_at(address); });
      forgotten = states.empty();
      if (forgotten ? !even_if_forgotten : !states.contains("down")) return;
      const Member& self = machine_.self;
      Connection(machine_.tls, address, 1s)
          .call("hello", {{"name", self.name},
                          {"boot", self.boot},
                          {"contact", catalog_.contact()},
                          {"forgotten", forgotten}});
    } catch (const NetworkError& error) {
      // Another cluster has the address now, and logs each call.
      if (forgotten && error.cause() == NetworkError::Cause::stranger) pause = 1min;
    } catch (const std::runtime_error&) {
      return;  // it is still away
    }
  });
}

}  // namespace troth::keeper
