#include "control/loop.hpp"

#include <boost/asio.hpp>
#include <random>
#include <thread>

#include "base/terminal_text.hpp"
#include "control/thread_group.hpp"
#include "memory/poison.hpp"

namespace troth::keeper {

namespace asio = boost::asio;
using boost::system::error_code;

namespace {

constexpr int max_unwritten_lines = 10000;
std::atomic<int> unwritten_lines = 0;

// Never destroyed, since detached threads may log while the process exits.
SerialQueue& log_queue() {
  static auto* const queue = new SerialQueue;
  return *queue;
}

// The loop that runs, if any. Never destroyed either.
struct Running {
  std::mutex mutex;
  Loop* loop = nullptr;
};
Running& running() {
  static auto* const state = new Running;
  return *state;
}

void set_running(Loop* loop) {
  const std::lock_guard lock(running().mutex);
  running().loop = loop;
}

struct Watch {
  asio::posix::stream_descriptor descriptor;
  std::function<bool(int)> on_ready;
};

void await_ready(const std::shared_ptr<Watch>& watch) {
  const std::function<void(error_code)> on_ready = [watch](error_code error) {
    if (!error && watch->on_ready(watch->descriptor.native_handle())) await_ready(watch);
  };
  watch->descriptor.async_wait(asio::posix::descriptor_base::wait_read, on_ready);
}

// For scripts/shake: other threads' news comes in unusual orders, though each thread's own order is kept.
void shake() {
  static const char* const seed = std::getenv("TROTH_SHAKE_SEED");
  static std::atomic<unsigned long> draws = 0;
  if (seed == nullptr) return;
  std::seed_seq sequence{std::strtoul(seed, nullptr, 10), draws++};
  std::this_thread::sleep_for(std::chrono::milliseconds(std::minstd_rand(sequence)() % 50));
}

}  // namespace

Instant now() { return std::chrono::steady_clock::now(); }

double unix_seconds() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

void log_line(const std::string& text) {
  const std::string line =
      log_time(static_cast<std::int64_t>(unix_seconds() * 1000)) + " " + as_text(text) + "\n";
  if (unwritten_lines >= max_unwritten_lines) return;
  ++unwritten_lines;
  log_queue().post([line] {
    (void)TEMP_FAILURE_RETRY(
        ::write(STDERR_FILENO, line.data(), line.size()));  // a full disk must not stop the keeper
    --unwritten_lines;
  });
}

void flush_log() {
  for (const Instant limit = now() + std::chrono::seconds(2); unwritten_lines > 0 && now() < limit;)
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

void in_background(Action work) {
  if (give_to_thread(work)) return;
  const std::lock_guard lock(running().mutex);
  if (running().loop == nullptr) throw std::system_error(EAGAIN, std::generic_category());
  running().loop->after(std::chrono::milliseconds(50),
                        [work = std::move(work)]() mutable { in_background(std::move(work)); });
}

void sleep_for(Duration time) { std::this_thread::sleep_for(time); }

void Condition::notify_all() { real_.notify_all(); }

void Condition::wait_until(std::unique_lock<std::mutex>& lock, Instant deadline) {
  real_.wait_until(lock, deadline);
}

struct Loop::State {
  asio::io_context io{1};
  asio::signal_set interrupts{io, SIGINT};
  asio::signal_set notices{io, SIGTERM};
};

Loop::Loop() : state_(std::make_unique<State>()) {}
Loop::~Loop() { set_running(nullptr); }

void Loop::run(Action on_notice) {
  state_->interrupts.async_wait([this](error_code, int) { stop(); });
  state_->notices.async_wait([on_notice = std::move(on_notice)](error_code, int) { on_notice(); });
  set_running(this);
  state_->io.run();
}

void Loop::stop() { state_->io.stop(); }

void Loop::post(Action action) {
  if (memory::address_sanitizer && !state_->io.get_executor().running_in_this_thread()) shake();
  asio::post(state_->io, std::move(action));
}

void Loop::after(Duration delay, Action action) {
  auto timer = std::make_shared<asio::steady_timer>(state_->io, delay);
  timer->async_wait([timer, action = std::move(action)](error_code) { action(); });
}

void Loop::watch(Descriptor descriptor, std::function<bool(int)> on_ready) {
  await_ready(std::make_shared<Watch>(Watch{{state_->io, descriptor.release()}, std::move(on_ready)}));
}

}  // namespace troth::keeper
