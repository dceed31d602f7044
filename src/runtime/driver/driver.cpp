// What a troth::driver does: it lets any thread use one Dialogue, and keeps that going between their calls.
//
// A thread that waits does the reading and writing itself. One at a time sleeps in poll(), and the others on
// a condition. The driver's own thread sends what a call has left over, and looks in a few times a second.
#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <condition_variable>
#include <csignal>
#include <fstream>
#include <iostream>
#include <iterator>
#include <sstream>
#include <thread>

#include "base/clock.hpp"
#include "base/environment.hpp"
#include "base/terminal_text.hpp"
#include "launch/driver.hpp"
#include "launch/launch.hpp"
#include "runtime/domain/error_ledger.hpp"
#include "runtime/domain/names.hpp"
#include "runtime/driver/companion.hpp"
#include "runtime/driver/dialogue.hpp"
#include "runtime/guest/children.hpp"
#include "runtime/task/held_memory.hpp"
#include "runtime/task/outside.hpp"
#include "runtime/task/process_domain.hpp"
#include "runtime/task/task_kinds.hpp"
#include "troth/job.hpp"

namespace troth::runtime {
namespace {

using namespace std::chrono_literals;

// Returns those that were blocked before.
sigset_t block_signals() {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  return before;
}

// A signal's handler may call exit() in a thread that is in the middle of a call. This knows whether that
// thread may have the mutex.
class Lock {
 public:
  explicit Lock(std::mutex& mutex) : mutex_(mutex) { lock(); }
  ~Lock() {
    if (is_held_here) unlock();
  }
  Lock(const Lock&) = delete;
  Lock& operator=(const Lock&) = delete;

  void lock() {
    if (own_signals_) block_signals();
    is_held_here = true;
    mutex_.lock();
  }
  void unlock() {
    mutex_.unlock();
    is_held_here = false;
    if (own_signals_) pthread_sigmask(SIG_SETMASK, &*own_signals_, nullptr);
  }

  // For a long wait, which a handler can then always take over. It would slow down a call.
  void defer_signals() {
    if (!own_signals_) own_signals_ = block_signals();
  }
  void admit_signals() {
    if (!own_signals_) return;
    unlock();
    own_signals_.reset();
    lock();
  }

  static inline thread_local std::atomic<bool> is_held_here{false};

 private:
  std::mutex& mutex_;
  std::optional<sigset_t> own_signals_;
};

// What that thread was doing while it did not have the mutex.
thread_local bool is_user_here = false;
thread_local bool polls_here = false;

// Whether the first thread has ended, and the caller is the only other one.
bool is_last_thread() {
  std::string line;
  std::getline(std::ifstream("/proc/self/stat"), line, '\0');
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  const std::vector<std::string> all(std::istream_iterator<std::string>(fields), {});
  constexpr std::size_t threads = 17;
  return all.size() > threads && all.front() == "Z" && all[threads] == "2";
}

constexpr std::chrono::milliseconds look_interval = 50ms;
constexpr Duration get_spin_time = 100us;
// After this long with no call and no get, it is idle.
constexpr Duration idle_time = 1s;
// For so long a full log waits for a checkpoint. Then it goes to a file, until one has come.
constexpr Duration checkpoint_patience = 2s;

Instant time_now() { return std::chrono::steady_clock::now(); }

struct RemoteCell : Cell {
  Called called;
  std::uint64_t last_use = 0;  // see Dialogue::release()
};

class Driver final : public Outside {
 public:
  explicit Driver(Prologue prologue) : starting_point_(std::move(prologue)) {}

  Parcel* new_parcel(const detail::ParcelShape& shape) override { return new_own_parcel(shape); }
  void release(Cell& cell) override;

  Cell* call(std::uint32_t kind, detail::OwnedParcel arguments, const hints& wishes, Site site);
  detail::OwnedParcel fetch(Cell& cell, detail::Fingerprinter fingerprinter);
  void finish();
  // Returns an error of which the program has not been told, or "".
  std::string close(bool cancels);

  // In a child of fork(), whose copy of the lock may be held for good.
  std::atomic<bool> is_forked{false};
  // The job has ended, and the program has been told how.
  std::atomic<bool> is_settled{false};
  const int exceptions = std::uncaught_exceptions();

 private:
  struct Leave {
    void operator()(Driver* driver) const { driver->leave(); }
  };

  // Starts the job, if it has none. Throws if it has ended, or is ending. Otherwise close() waits for as long
  // as the result lasts.
  [[nodiscard]] std::unique_ptr<Driver, Leave> enter();
  void leave();
  void start();
  [[noreturn]] void throw_ending();
  void turn(bool listens);
  void sleep(Lock& lock);
  template <class Holds>
  void wait(Lock& lock, const Holds& holds, Duration spin_time = {});
  // Returns false if the program has no other thread left.
  bool look_after();
  void end_turn();
  template <class HasRoom>
  void await_room(Lock& lock, std::size_t bytes, const HasRoom& has_room);
  void spill();

  const StartingPoint starting_point_;
  std::mutex mutex_;  // guards the rest
  std::optional<Companion> companion_;
  std::optional<Dialogue> dialogue_;
  std::optional<std::string> ending_;  // "" if the job is done
  bool has_thrown_ = false;            // that
  bool is_closing_ = false;
  bool has_sent_close_ = false;
  int users_ = 0;  // threads in a call or a get
  std::uint64_t last_id_ = 0;
  Instant used_at_;
  std::optional<std::uint64_t> stalled_at_;  // what was synced when it last gave up waiting for more
  Instant next_spill_;
  std::string spill_problem_;  // that it has told of
  int bell_ = -1;              // for the one in poll()
  bool is_polled_ = false;
  std::atomic<std::uint32_t> turns_{0};  // not a condition, which a handler could not use from inside a wait
  std::condition_variable_any has_left_over_;
  std::thread thread_;
};

std::unique_ptr<Driver, Driver::Leave> Driver::enter() {
  if (ending_) throw_ending();
  if (is_closing_) throw error("the driver is ending its job");
  used_at_ = time_now();
  if (!dialogue_) start();
  ++users_;
  is_user_here = true;
  return std::unique_ptr<Driver, Leave>(this);
}

void Driver::leave() {
  if (std::exchange(is_user_here, false)) --users_;
}

void Driver::start() {
  companion_.emplace(starting_point_);
  dialogue_.emplace(companion_->is_on_cluster(), starting_point_.scratch_folder());
  bell_ = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  // The program's signals are for its own threads.
  const sigset_t before = block_signals();
  const std::shared_ptr<void> masked(nullptr, [&](void*) { pthread_sigmask(SIG_SETMASK, &before, nullptr); });
  thread_ = std::thread([this, before] {
    // The last thread to end calls exit(0), and the signals are then its own.
    if (!look_after()) pthread_sigmask(SIG_SETMASK, &before, nullptr);
  });
}

void Driver::throw_ending() {
  has_thrown_ = true;
  throw error(ending_->empty() ? "the driver's job has ended" : *ending_);
}

void Driver::turn(bool listens) {
  if (ending_) return;
  try {
    dialogue_->receive();
    if (dialogue_->wire() != nullptr && dialogue_->wire()->is_closed()) dialogue_->hang_up();
    if (const int line = listens ? companion_->listen() : -1; line >= 0) dialogue_->connect(line);
    dialogue_->send();
    ending_ = companion_->ending();
  } catch (const std::exception& problem) {
    ending_ = problem.what();
  }
  // It may be waiting for what has just been read, or on a socket that is closed.
  if (is_polled_) eventfd_write(bell_, 1);
  end_turn();
  if (!ending_) return;
  dialogue_->hang_up();
  companion_.reset();
}

void Driver::end_turn() {
  turns_.fetch_add(1);
  turns_.notify_all();
}

void Driver::sleep(Lock& lock) {
  if (std::exchange(is_polled_, true)) {
    const std::uint32_t seen = turns_.load();
    lock.unlock();
    turns_.wait(seen);
    return lock.lock();
  }
  polls_here = true;
  const Wire* const wire = dialogue_->wire();
  const auto events =
      static_cast<short>(POLLIN | (wire != nullptr && wire->unsent_bytes() != 0 ? POLLOUT : 0));
  std::array<pollfd, 3> watched{{{bell_, POLLIN, 0},
                                 {companion_->descriptor(), POLLIN, 0},
                                 {wire != nullptr ? wire->socket() : -1, events, 0}}};
  lock.unlock();
  poll(watched.data(), watched.size(), look_interval.count());
  lock.lock();
  is_polled_ = polls_here = false;
  if (eventfd_t rings = 0; watched[0].revents != 0) eventfd_read(bell_, &rings);
  turn(watched[1].revents != 0);
  end_turn();
}

template <class Holds>
void Driver::wait(Lock& lock, const Holds& holds, Duration spin_time) {
  if (holds()) return;
  if (!ending_) dialogue_->send();
  if (is_polled_) eventfd_write(bell_, 1);
  for (const Instant until = time_now() + spin_time; !holds();) {
    if (ending_) throw_ending();
    if (is_polled_ || time_now() >= until) {
      lock.defer_signals();
      sleep(lock);
      continue;
    }
    lock.unlock();
    std::this_thread::yield();
    lock.lock();
    turn(false);
  }
}

void Driver::spill() try {
  dialogue_->spill();
  spill_problem_.clear();
} catch (const std::system_error& problem) {
  next_spill_ = time_now() + checkpoint_patience;
  if (std::exchange(spill_problem_, problem.what()) == problem.what()) return;
  const std::string remark = fmt::format(
      "troth: the driver waits, since its job saves no checkpoint (see `troth status`) and its log of calls "
      "has "
      "no room in TMPDIR: {}\n",
      problem.what());
  (void)std::fputs(remark.c_str(), stderr);
}

template <class HasRoom>
void Driver::await_room(Lock& lock, std::size_t bytes, const HasRoom& has_room) {
  Instant patient_until = Instant::max();
  wait(lock, [&] {
    if (ending_ || !dialogue_->is_log_full(bytes)) return has_room();
    const Instant now = time_now();
    patient_until = std::min(patient_until, now + checkpoint_patience);
    if (now >= patient_until) stalled_at_ = dialogue_->synced();
    if (stalled_at_ == dialogue_->synced() && now >= next_spill_) spill();
    return has_room();
  });
}

bool Driver::look_after() {
  Lock lock(mutex_);
  for (Instant next_word; !ending_;) {
    if (const Instant now = time_now(); now >= next_word) {
      next_word = now + look_interval;
      if (is_last_thread()) return false;
      const bool is_in_use = now < used_at_ + idle_time;
      if (!is_in_use && dialogue_->needs_job()) dialogue_->hurry();
      companion_->say_whether_busy(is_in_use || users_ != 0 || dialogue_->needs_job());
    }
    if (!is_polled_) turn(true);
    if (!is_polled_ && !ending_ && dialogue_->has_unsent()) {
      sleep(lock);
    } else if (!ending_) {
      has_left_over_.wait_for(lock, look_interval);
    }
  }
  return true;
}

Cell* Driver::call(std::uint32_t kind, detail::OwnedParcel arguments, const hints& wishes, Site site) {
  // The frames that release these follow the call's, and are made once the lock is free.
  std::vector<future<void>> inputs;
  for (const Handle& handle : arguments->handles()) {
    if (handle.role == Role::input && handle.cell == nullptr)
      throw error(fmt::format("task {} cannot wait for an empty remote", task_kinds().at(kind).name));
  }
  inputs.reserve(arguments->handle_count);
  auto cell = std::make_unique<RemoteCell>();
  Lock lock(mutex_);
  const auto use = enter();
  await_room(lock, arguments->total_bytes, [&] { return dialogue_->has_room(arguments->total_bytes); });
  cell->called = {++last_id_, kind, site};
  cell->address = {.slot = static_cast<std::uint32_t>(last_id_),
                   .generation = static_cast<std::uint32_t>(last_id_ >> 32)};
  cell->references.store(1, relaxed);
  cell->last_use = last_id_;
  for (const Handle& handle : arguments->handles()) {
    if (handle.cell != nullptr) static_cast<RemoteCell*>(handle.cell)->last_use = last_id_;
    inputs.push_back(detail::Access::adopt<future<void>>(handle.cell));
  }
  dialogue_->call(cell->called, std::move(arguments), wishes);
  // While the socket is full, whoever is waiting for that sends many frames at once.
  const Wire* const wire = dialogue_->wire();
  if (wire == nullptr || wire->unsent_bytes() != 0) return cell.release();
  dialogue_->send();
  if (is_polled_ && wire->unsent_bytes() != 0) eventfd_write(bell_, 1);
  if (!is_polled_ && dialogue_->has_unsent()) has_left_over_.notify_one();
  return cell.release();
}

// The frame leaves with the next, or at the next look.
void Driver::release(Cell& cell) {
  if (cell.references.fetch_sub(1, std::memory_order_acq_rel) != 1) return;
  const std::unique_ptr<RemoteCell> last(static_cast<RemoteCell*>(&cell));
  if (is_forked.load(relaxed) || Lock::is_held_here) return;
  const Lock lock(mutex_);
  if (!ending_ && !has_sent_close_) dialogue_->release(last->called.id, last->last_use);
}

detail::OwnedParcel Driver::fetch(Cell& cell, detail::Fingerprinter fingerprinter) {
  Lock lock(mutex_);
  const auto use = enter();
  await_room(lock, 0, [this] { return !dialogue_->is_log_full(0); });
  const std::uint64_t ticket = dialogue_->ask(static_cast<RemoteCell&>(cell).called, fingerprinter);
  detail::OwnedParcel value;
  wait(
      lock, [&] { return (value = dialogue_->take_answer(ticket)) != nullptr; },
      companion_ && companion_->is_on_cluster() ? Duration{} : get_spin_time);
  used_at_ = time_now();
  if (dialogue_->wire() != nullptr && dialogue_->wire()->unsent_bytes() != 0) has_left_over_.notify_one();
  return value;
}

void Driver::finish() {
  (void)close(false);
  const Lock lock(mutex_);
  if (!ending_->empty()) throw_ending();
}

std::string Driver::close(bool cancels) {
  Lock lock(mutex_);
  // If this is a signal's handler, the wait that it has interrupted will never go on.
  leave();
  if (std::exchange(polls_here, false)) is_polled_ = false;
  if (dialogue_ && !ending_ && !cancels) {
    is_closing_ = true;
    wait(lock, [this] { return users_ == 0 || ending_.has_value(); });
    if (!std::exchange(has_sent_close_, true)) dialogue_->close();
    wait(lock, [this] { return ending_.has_value(); });
    if (ending_->empty()) ending_ = dialogue_->loss();
  }
  lock.admit_signals();
  if (!ending_) ending_ = "";
  if (dialogue_) dialogue_->hang_up();
  companion_.reset();
  if (is_polled_) eventfd_write(bell_, 1);
  end_turn();
  has_left_over_.notify_one();
  std::string untold = cancels || std::exchange(has_thrown_, true) ? "" : *ending_;
  is_settled = untold.empty();
  std::thread thread = std::move(thread_);
  lock.unlock();
  if (thread.joinable()) thread.get_id() == std::this_thread::get_id() ? thread.detach() : thread.join();
  return untold;
}

// It is never destroyed, since a remote may outlive main().
constinit Driver* the_driver = nullptr;

Driver& driver_of_process() {
  if (the_driver == nullptr || the_driver->is_forked.load(relaxed))
    throw error("only the process that has made a troth::driver can use it, and no task or forked child");
  return *the_driver;
}

// A script must not go on as if the calls had run.
void close_or_exit(bool cancels) {
  if (the_driver->is_forked.load(relaxed) || (Lock::is_held_here && (cancels || the_driver->is_settled)))
    return;
  const std::string untold =
      Lock::is_held_here
          ? "the job is cancelled, since a signal's handler has called exit() in the middle of a "
            "call; have it set a flag instead"
          : the_driver->close(cancels);
  if (untold.empty()) return;
  fmt::print(stderr, "troth: {}\n", as_text(untold));
  std::exit(1);  // NOLINT(concurrency-mt-unsafe): the C library goes on with the rest of its handlers
}

}  // namespace
}  // namespace troth::runtime

namespace troth::detail {

// NOLINTBEGIN(concurrency-mt-unsafe): no other thread runs yet
void open_driver(int argc, char** argv) {
  if (runtime::the_driver != nullptr || runtime::ProcessDomain::get() != nullptr)
    throw error("a program can have only one troth::driver, and none beside troth::run");
  runtime::Prologue prologue = runtime::end_prologue();
  if (runtime::runs_drivers_tasks()) {
    const bool is_on_host = variable(launch::launch_variable) == nullptr;
    if (!is_on_host) unsetenv("TROTH_OUT");  // which the prologue may have set, and `troth link` has taken
    const int status = run_job(argc, argv, nullptr);
    std::cout.flush();
    std::clog.flush();
    (void)std::fflush(nullptr);
    if (status == 0 && is_on_host) launch::tell_driver(launch::LinkWord::ended, "");
    std::_Exit(status);  // exit handlers and destructors would undo what main() has done
  }
  if (variable(launch::launch_variable) != nullptr) {
    fmt::print(stderr,
               "troth: this program has a troth::driver, which makes its own job; start it with `troth "
               "drive`, or with TROTH_CLUSTER set\n");
    std::exit(1);
  }
  runtime::close_task_kinds();
  static constexpr std::array<std::byte, 1> no_heap{};
  runtime::held_memory::parents_heap = no_heap;
  runtime::outside = runtime::the_driver = new runtime::Driver(std::move(prologue));
  runtime::see_all_waits();
  pthread_atfork(nullptr, nullptr, [] { runtime::the_driver->is_forked.store(true); });
  on_exit([](int status, void*) { runtime::close_or_exit(static_cast<std::uint8_t>(status) != 0); }, nullptr);
}
// NOLINTEND(concurrency-mt-unsafe)

void finish_driver() { runtime::driver_of_process().finish(); }

void close_driver() noexcept {
  runtime::close_or_exit(std::uncaught_exceptions() > runtime::the_driver->exceptions);
}

Cell* call(std::uint32_t kind, OwnedParcel arguments, const hints& wishes, SourceLine where) {
  if (runtime::the_driver == nullptr) release(arguments.release());  // it is a task's
  return runtime::driver_of_process().call(kind, std::move(arguments), wishes, runtime::site_of(where));
}

OwnedParcel fetch(Cell* cell, Fingerprinter fingerprinter) {
  if (cell == nullptr) throw error("get() was called on an empty remote");
  OwnedParcel value = runtime::driver_of_process().fetch(*cell, fingerprinter);
  if (value->failed) throw error(std::string(runtime::message_of(*value)));
  if (value->handle_count != 0) throw error("get() cannot give a value that holds a future");
  return value;
}

}  // namespace troth::detail
