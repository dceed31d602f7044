#include "keeper/membership/recall.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

void Recall::tick() {
  if (machine_.config.join.empty() || now() < next_call_.load()) return;
  next_call_ = Instant::max();
  in_background([this] {
    const std::shared_ptr<void> ending(nullptr, [this](void*) { next_call_ = now() + 500ms; });
    try {
      const std::string address = resolve(machine_.config.join.front()).text();
      if (!machine_.loop.ask([&] { return tree_.is_down(address); })) return;
      const Member& self = machine_.self;
      Connection(machine_.tls, address, 1s)
          .call("hello", {{"name", self.name}, {"boot", self.boot}, {"contact", catalog_.contact()}});
    } catch (const std::runtime_error&) {
      return;  // it is still away
    }
  });
}

}  // namespace troth::keeper
