#include "runtime/guest/input_readers.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <iostream>
#include <mutex>

#include "runtime/guest/main_threads.hpp"
#include "runtime/guest/process_limits.hpp"
#include "runtime/guest/seeks.hpp"
#include "runtime/task/worker.hpp"

namespace troth::runtime {
namespace {

struct Place {
  off_t offset = 0;             // of the descriptor, if it is this process's own
  std::ptrdiff_t buffered = 0;  // by the streams, of which `unread` are yet to be used
  std::ptrdiff_t unread = 0;
  bool is_at_end = false;  // a stream has found nothing more, and only a shared descriptor hides that

  [[nodiscard]] std::int64_t used() const { return offset - unread; }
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

// Who uses std::cin.
struct User {
  Epoch epoch = 0;  // of the step, or 0 for a thread that runs no task
  bool is_root = false;
  bool is_old = false;    // a cut has begun since the step did
  bool is_mains = false;  // a thread that main() started
  bool unused = false;

  bool operator==(const User&) const = default;
};

thread_local bool runs_root = false;

struct Watch {
  explicit Watch(bool shared) : is_shared(shared), last(place()) { reading.after_replays = last.used(); }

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

  // A thread of main's may read on every machine. Requires: the place has moved since `before` and
  // `ran_before`.
  bool tasks_have_moved_it(const Place& before, const MainThreads::RunTimes& ran_before) {
    if (tasks_use_cin || (root_uses_cin && is_in_root) || threads.run_times() == ran_before) return true;
    // A thread that seeks goes further than it reads.
    constexpr off_t block_bytes = 4096;
    const off_t least_read = std::clamp<off_t>(last.offset - before.offset, 1, block_bytes);
    return !threads_use_cin && !threads.may_have_read(least_read, ran_before);
  }

  void look() {
    const MainThreads::RunTimes ran_before = std::exchange(ran, threads.run_times());
    const Place before = std::exchange(last, place());
    if (before == last || !tasks_have_moved_it(before, ran_before)) return;
    has_read = true;
    reading.only_root = reading.only_root && is_in_root && !tasks_use_cin;
  }

  // Before the use.
  void note_use_of_cin(const User& user) {
    last_user.store(user);
    threads_use_cin = threads_use_cin || user.is_mains;
    if (user.epoch != 0) (user.is_root ? root_uses_cin : tasks_use_cin) = true;
    if (user.is_old) {
      new_reads = {};
    } else if (user.epoch > new_reads.epoch) {
      new_reads = {user.epoch, place().used()};
    }
  }

  // No step of the new epoch has run here when the first worker comes, and one of the old may read until it
  // ends.
  void note_cut(bool ends_old_step) {
    const Epoch epoch = epochs->load();
    if (std::exchange(latest_epoch, epoch) == epoch && !ends_old_step) return;
    reading.by_cut = new_reads.epoch == epoch ? new_reads.from : place().used();
  }

  const bool is_shared;
  const std::pair<dev_t, ino_t> file = file_of(STDIN_FILENO);
  std::mutex lock;
  MainThreads threads;
  MainThreads::RunTimes ran = threads.run_times();  // before `last` was found
  Place last;
  const std::atomic<Epoch>* epochs = nullptr;
  Epoch latest_epoch = 0;  // whose cut has been noted
  bool is_in_root = false;
  bool has_read = false;
  std::atomic<User> last_user{User{.is_old = true}};  // nobody at first
  bool root_uses_cin = false;
  bool tasks_use_cin = false;  // other than the root
  bool threads_use_cin = false;
  // Where the steps of an epoch began to read, if no older step has used std::cin since.
  struct {
    Epoch epoch = 0;
    std::int64_t from = 0;
  } new_reads;
  InputReading reading;
};

// The library's own, which is never destroyed. One that the program gave std::cin may have been.
constinit std::atomic<std::streambuf*> untied_buffer = nullptr;

void give_back(std::streambuf& input) { input.pubseekpos(input.pubseekoff(0, std::ios::cur)); }

// So that the next read of any kind goes on from where main() left off.
void give_back_read_ahead() {
  (void)std::fflush(stdin);
  std::streambuf* const input = std::cin.rdbuf();
  if (!std::ios::sync_with_stdio(true) && input != nullptr && input->in_avail() > 0) give_back(*input);
}

constinit std::atomic<Watch*> the_watch = nullptr;  // never destroyed, since tasks may outlast main()

// Each of a stream's input functions first flushes the stream that it is tied to, on the caller's thread.
class CinTie : std::streambuf {
 public:
  explicit CinTie(Watch& watch) : watch_(watch), former_(std::cin.tie()) { std::cin.tie(&stream_); }

 private:
  int sync() override {
    if (former_ != nullptr) former_->flush();
    User user;
    if (Worker* const worker = Worker::current(); worker != nullptr && worker->running() != nullptr) {
      const Epoch epoch = worker->thread().epoch.load();
      user = {epoch, runs_root, epoch != watch_.epochs->load()};
    } else {
      thread_local const bool is_mains = watch_.threads.has_caller();
      user.is_mains = is_mains;
    }
    if (watch_.last_user.load() == user) return 0;
    const std::lock_guard hold(watch_.lock);
    watch_.note_use_of_cin(user);
    return 0;
  }

  Watch& watch_;
  std::ostream* const former_;
  std::ostream stream_{this};
};

}  // namespace

bool watch_sent_input() {
  // A thread of main's may be reading, even without a lock.
  if (!has_other_threads()) give_back_read_ahead();
  if (lseek(STDIN_FILENO, 0, SEEK_CUR) < 0) return false;
  the_watch = new Watch(false);
  [[maybe_unused]] static const auto* const tie = new CinTie(*the_watch);
  return true;
}

void watch_shared_input() {
  struct stat nothing {};
  stat("/dev/null", &nothing);
  if (file_of(STDIN_FILENO) != std::pair(nothing.st_dev, nothing.st_ino)) the_watch = new Watch(true);
}

bool watches_input() { return the_watch != nullptr; }

void watch_cuts_for_input(const Cut& cut) {
  if (Watch* const watch = the_watch) watch->epochs = &cut.epoch;
}

void note_untied_input() { untied_buffer = std::cin.rdbuf(); }

// The thread's first use of either stream then shows as a read of its own. A character that has been put
// back is in a buffer of its own, and would be lost.
void note_new_thread_for_input() {
  if (watches_input()) return;
  std::streambuf* const input = untied_buffer;
  Place of_cin;
  if (input != nullptr && input == std::cin.rdbuf()) BufferView::add_to(of_cin, *input);
  const bool is_cin_ahead = input != nullptr && of_cin.unread > 0 && of_cin.buffered > 1;
  const bool is_stdin_ahead = stdin->_IO_read_ptr != stdin->_IO_read_end && stdin->_IO_save_base == nullptr;
  if (!(is_cin_ahead || is_stdin_ahead) || has_other_threads() || lseek(STDIN_FILENO, 0, SEEK_CUR) < 0)
    return;
  if (is_stdin_ahead) (void)std::fflush(stdin);
  if (is_cin_ahead) give_back(*input);
}

void note_thread_end_for_input() {
  Watch* const watch = the_watch;
  if (watch == nullptr) return;
  const std::lock_guard hold(watch->lock);
  watch->threads.note_end();
}

void note_first_workers_for_input() {
  Watch* const watch = the_watch;
  if (watch == nullptr) return;
  const std::lock_guard hold(watch->lock);
  watch->ran = watch->threads.run_times();
  watch->last = watch->place();
}

void note_step_for_input(WatchedStep step) {
  Watch* const watch = the_watch;
  const std::lock_guard hold(watch->lock);
  if (step == WatchedStep::epoch_begins || step == WatchedStep::old_step_ends)
    return watch->note_cut(step == WatchedStep::old_step_ends);
  // Replays run side by side.
  if (step == WatchedStep::replay_ends && watch->is_in_root) return;
  watch->look();
  runs_root = watch->is_in_root = step == WatchedStep::root_begins;
  if (step == WatchedStep::replay_ends) watch->reading.after_replays = watch->last.used();
}

std::optional<InputReading> reading_of_input() {
  Watch* const watch = the_watch;
  if (watch == nullptr) return std::nullopt;
  const std::lock_guard hold(watch->lock);
  if (!watch->is_in_root) watch->look();
  watch->note_cut(false);  // if every worker has slept through it
  return watch->has_read ? std::optional(watch->reading) : std::nullopt;
}

}  // namespace troth::runtime
