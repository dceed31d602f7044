#include "runtime/node/input_readers.hpp"

#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>
#include <iostream>
#include <mutex>

#include "runtime/node/process_limits.hpp"
#include "runtime/node/seeks.hpp"

namespace troth::runtime {
namespace {

struct Place {
  off_t offset = 0;             // of the descriptor, if it is this process's own
  std::ptrdiff_t buffered = 0;  // by the streams, of which `unread` are yet to be used
  std::ptrdiff_t unread = 0;
  bool is_at_end = false;  // a stream has found nothing more, and only a shared descriptor hides that

  bool operator==(const Place&) const = default;
};

// A streambuf shows its pointers only to its own kind.
struct BufferView : std::streambuf {
  static void add_to(Place& place, const std::streambuf& buffer) {
    const char* const end = (buffer.*&BufferView::egptr)();
    place.buffered += end - (buffer.*&BufferView::eback)();
    place.unread += end - (buffer.*&BufferView::gptr)();
  }
};

// The clocks of the threads that main() has started.
std::vector<clockid_t> clocks_of_other_threads() {
  constexpr unsigned threads_run_time = 6;
  std::vector<clockid_t> clocks;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/task")) {
    const int thread = std::stoi(entry.path().filename());
    if (thread != syscall(SYS_gettid))
      clocks.push_back(static_cast<clockid_t>(~static_cast<unsigned>(thread) << 3U | threads_run_time));
  }
  return clocks;
}

struct Watch {
  explicit Watch(bool shared) : is_shared(shared), last(place()) { reading.after_replays = used(); }

  [[nodiscard]] Place place() const {
    // A task may open a file of its own in its place.
    if (is_shared && file_of(STDIN_FILENO) != file) return last;
    Place found{.offset = is_shared ? 0 : lseek(STDIN_FILENO, 0, SEEK_CUR),
                .buffered = stdin->_IO_read_end - stdin->_IO_read_base,
                .unread = stdin->_IO_read_end - stdin->_IO_read_ptr,
                .is_at_end = is_shared && (feof_unlocked(stdin) != 0 || std::cin.eof())};
    if (std::cin.rdbuf() != nullptr) BufferView::add_to(found, *std::cin.rdbuf());
    return found;
  }

  [[nodiscard]] std::int64_t used() const { return last.offset - last.unread; }

  [[nodiscard]] std::vector<std::int64_t> run_times() const {
    std::vector<std::int64_t> times;
    for (const clockid_t clock : threads) {
      timespec time{};
      clock_gettime(clock, &time);  // 0 once it has ended
      times.push_back(time.tv_sec * std::nano::den + time.tv_nsec);
    }
    return times;
  }

  // A thread of main's may read on every machine, so only what moves while those rest is the tasks' doing.
  void look() {
    const std::vector<std::int64_t> ran_before = std::exchange(ran, run_times());
    const Place before = std::exchange(last, place());
    if (before == last || run_times() != ran_before) return;
    has_read = true;
    reading.only_root = reading.only_root && is_in_root;
  }

  // No step of the new epoch has run here when the first worker comes, and one of the old may read until it
  // ends.
  void note_cut(bool ends_old_step) {
    const Epoch epoch = epochs->load();
    if (std::exchange(latest_epoch, epoch) == epoch && !ends_old_step) return;
    const Place now = place();
    reading.by_cut = now.offset - now.unread;
  }

  const bool is_shared;
  const std::pair<dev_t, ino_t> file = file_of(STDIN_FILENO);
  const std::vector<clockid_t> threads = clocks_of_other_threads();
  std::mutex lock;
  std::vector<std::int64_t> ran = run_times();  // before `last` was found
  Place last;
  const std::atomic<Epoch>* epochs = nullptr;
  Epoch latest_epoch = 0;  // whose cut has been noted
  bool is_in_root = false;
  bool has_read = false;
  InputReading reading;
};

// So that the next read of any kind goes on from where main() left off.
void give_back_read_ahead() {
  (void)std::fflush(stdin);
  std::streambuf* const input = std::cin.rdbuf();
  if (!std::ios::sync_with_stdio(true) && input != nullptr && input->in_avail() > 0)
    input->pubseekpos(input->pubseekoff(0, std::ios::cur));
}

constinit Watch* watch = nullptr;  // never destroyed, since tasks may outlast main()

}  // namespace

bool watch_sent_input() {
  // A thread of main's may be reading, even without a lock.
  if (!has_other_threads()) give_back_read_ahead();
  if (lseek(STDIN_FILENO, 0, SEEK_CUR) >= 0) watch = new Watch(false);
  return watches_input();
}

void watch_shared_input() {
  struct stat nothing {};
  stat("/dev/null", &nothing);
  if (file_of(STDIN_FILENO) != std::pair(nothing.st_dev, nothing.st_ino)) watch = new Watch(true);
}

bool watches_input() { return watch != nullptr; }

void watch_cuts_for_input(const Cut& cut) {
  if (watch != nullptr) watch->epochs = &cut.epoch;
}

void note_step_for_input(WatchedStep step) {
  const std::lock_guard hold(watch->lock);
  if (step == WatchedStep::epoch_begins || step == WatchedStep::old_step_ends)
    return watch->note_cut(step == WatchedStep::old_step_ends);
  // Replays run side by side.
  if (step == WatchedStep::replay_ends && watch->is_in_root) return;
  watch->look();
  watch->is_in_root = step == WatchedStep::root_begins;
  if (step == WatchedStep::replay_ends) watch->reading.after_replays = watch->used();
}

std::optional<InputReading> reading_of_input() {
  if (watch == nullptr) return std::nullopt;
  const std::lock_guard hold(watch->lock);
  if (!watch->is_in_root) watch->look();
  watch->note_cut(false);  // if every worker has slept through it
  return watch->has_read ? std::optional(watch->reading) : std::nullopt;
}

}  // namespace troth::runtime
