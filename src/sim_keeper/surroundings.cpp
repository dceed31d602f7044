// What the linker takes in place of control/loop.cpp, control/caller.cpp and security/random.cpp. The clock
// and the log are in scheduler.cpp.
#include <fmt/format.h>

#include "sim_keeper/network.hpp"

namespace troth {

std::string security::random_hex(std::size_t bytes) {
  std::string text;
  while (text.size() < 2 * bytes) text += fmt::format("{:016x}", keeper::simulated::dice().any());
  return text.substr(0, 2 * bytes);
}

namespace keeper {

using namespace simulated;

double unix_seconds() { return 1.8e9 + std::chrono::duration<double>(now().time_since_epoch()).count(); }

void flush_log() {}

void in_background(Action work) {
  start_thread(current_process(), dice().up_to(dice().one_in(30) ? 50ms : Duration(200us)),
               [work = std::move(work)] { run_logged(work); });
}

void sleep_for(Duration time) { park(nullptr, now() + time); }

void Condition::notify_all() { wake(this); }

void Condition::wait_until(std::unique_lock<std::mutex>& lock, Instant deadline) {
  lock.unlock();
  park(this, deadline);
  lock.lock();
}

struct Loop::State {
  Process& process;
};

Loop::Loop() : state_(new State{current_process()}) {}
Loop::~Loop() = default;
void Loop::post(Action action) { after({}, std::move(action)); }
void Loop::after(Duration delay, Action action) { schedule(state_->process, delay, std::move(action)); }

Json Caller::call(const std::string& address, const std::string& type, const Json& request,
                  Timeout timeout) const {
  return state_->network.call(address, type, request, timeout);
}

// The rest of the keeper is linked too, and names these, but never runs.
// NOLINTBEGIN(readability-convert-member-functions-to-static,performance-unnecessary-value-param,readability-named-parameter)
void Loop::run(Action) { violation("Loop::run is not modelled"); }
void Loop::stop() { violation("Loop::stop is not modelled"); }
void Loop::watch(Descriptor, std::function<bool(int)>) { violation("Loop::watch is not modelled"); }
Caller::Caller(Tls, Duration) { violation("TLS is not modelled"); }
std::unique_ptr<Connection> Caller::connect(const std::string&, Timeout, Timeout) const {
  violation("connections are not modelled");
}
void Caller::keep(const std::string&, std::unique_ptr<Connection>) const {
  violation("connections are not modelled");
}
void Caller::prune() const { violation("connections are not modelled"); }
// NOLINTEND(readability-convert-member-functions-to-static,performance-unnecessary-value-param,readability-named-parameter)

}  // namespace keeper
}  // namespace troth
