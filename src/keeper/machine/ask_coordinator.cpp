#include "keeper/machine/ask_coordinator.hpp"

#include <thread>

namespace troth::keeper {

Json ask_coordinator(const Machine& machine, const std::string& type, const Json& request,
                     Duration patience) {
  using namespace std::chrono_literals;
  const Instant deadline = now() + patience;
  for (Duration pause = 5ms; now() < deadline; std::this_thread::sleep_for(pause)) {
    pause = std::min<Duration>(2 * pause, 200ms);
    try {
      Json answer = machine.caller.call(machine.self.address, type, request);
      if (answer.contains("redirect")) answer = machine.caller.call(answer["redirect"], type, request);
      if (!answer.contains("redirect") && !answer.contains("again")) return answer;
    } catch (const NetworkError&) {
      continue;
    } catch (const Refusal&) {
      break;
    }
  }
  return nullptr;
}

}  // namespace troth::keeper
