#include "runtime/node/lateness_probe.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <utility>

#include "runtime/domain/thread_sight.hpp"
#include "runtime/node/starting.hpp"

namespace troth::runtime {
namespace {

using ProbeClock = std::chrono::steady_clock;

constexpr int steps_of_probe = 40'000;  // about Lateness::task

// The time that the calling thread has spent ready and without a core, as its own kernel sees it.
class QueueTime {
 public:
  QueueTime() : file_(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)) {}
  ~QueueTime() { close(file_); }
  QueueTime(const QueueTime&) = delete;
  QueueTime& operator=(const QueueTime&) = delete;

  // It is 0 on a kernel that does not count it.
  [[nodiscard]] Duration read() const {
    std::array<char, 64> text{};
    const char* const end = text.data() + std::max<ssize_t>(pread(file_, text.data(), text.size(), 0), 0);
    const char* const second = std::find(std::as_const(text).data(), end, ' ');
    Duration::rep nanoseconds = 0;
    if (second != end) std::from_chars(second + 1, end, nanoseconds);
    return Duration(nanoseconds);
  }

 private:
  int file_;
};

void do_short_task() {
  std::uint64_t state = 0;
  for (int step = 0; step < steps_of_probe; ++step) {
    state = state * 6364136223846793005 + 1442695040888963407;
    asm volatile("" : "+r"(state));
  }
}

}  // namespace

Lateness LatenessProbe::take(Duration time) {
  const std::lock_guard hold(lock_);
  if (!thread_.joinable())
    start_patiently([&] { thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); }); });
  until_ = ProbeClock::now() + time;
  wanted_.notify_one();
  return std::exchange(sums_, {});
}

void LatenessProbe::run(const std::stop_token& stop) {
  name_runtime_thread();
  const QueueTime queue_time;
  std::unique_lock hold(lock_);
  while (wanted_.wait(hold, stop, [this] { return ProbeClock::now() < until_; }) && !stop.stop_requested()) {
    hold.unlock();
    const Duration queued_before = queue_time.read();
    const auto due = ProbeClock::now() + Lateness::nap;
    std::this_thread::sleep_for(Lateness::nap);
    do_short_task();
    const auto ended = ProbeClock::now();
    const Duration queued = queue_time.read() - queued_before;
    hold.lock();
    sums_.add(std::max<Duration>(ended - due - queued, Lateness::task / 2));
  }
}

}  // namespace troth::runtime
