// What a troth::driver does: it lets any thread use one Dialogue, and keeps that going between their calls.
//
// A thread that waits does the reading and writing itself. One at a time sleeps in poll(), and the others on
// a condition. The driver's own thread sends what a call has left over, and looks in a few times a second.
#include <poll.h>
#include <sys/eventfd.h>

#include <condition_variable>
#include <thread>

#include "base/clock.hpp"
#include "base/environment.hpp"
#include "launch/driver.hpp"
#include "launch/launch.hpp"
#include "runtime/domain/error_ledger.hpp"
#include "runtime/domain/names.hpp"
#include "runtime/driver/companion.hpp"
#include "runtime/driver/dialogue.hpp"
#include "runtime/task/held_memory.hpp"
#include "runtime/task/outside.hpp"
#include "runtime/task/process_domain.hpp"
#include "runtime/task/task_kinds.hpp"
#include "troth/job.hpp"

namespace troth::runtime {
namespace {

using namespace std::chrono_literals;
using Lock = std::unique_lock<std::mutex>;

constexpr std::chrono::milliseconds look_interval = 50ms;
constexpr Duration get_spin_time = 100us;
// After this long with no call and no get, it is idle.
constexpr Duration idle_time = 1s;

Instant time_now() { return std::chrono::steady_clock::now(); }

struct RemoteCell : Cell {
  Called called;
};

class Driver final : public Outside {
 public:
  explicit Driver(std::vector<std::string> command) : command_(std::move(command)) {}

  Parcel* new_parcel(const detail::ParcelShape& shape) override { return new_own_parcel(shape); }
  void note_padded(Bytes part, const void* elements, std::size_t bytes, detail::Digester digest) override {
    note_own_padding(part, elements, bytes, digest);
  }
  void release(Cell& cell) override;

  Cell* call(std::uint32_t kind, detail::OwnedParcel arguments, const hints& wishes, Site site);
  detail::OwnedParcel fetch(Cell& cell, detail::Fingerprinter fingerprinter);
  void close();

  // In a child of fork(), whose copy of the lock may be held for good.
  std::atomic<bool> is_forked{false};

 private:
  // Starts the job, if it has none. Throws if it has ended.
  Lock enter();
  void turn(bool listens);
  void sleep(Lock& lock);
  template <class Holds>
  void wait(Lock& lock, const Holds& holds, Duration spin_time = {});
  void look_after();

  const std::vector<std::string> command_;
  const int exceptions_ = std::uncaught_exceptions();
  std::mutex mutex_;  // guards the rest
  std::optional<Companion> companion_;
  std::optional<Dialogue> dialogue_;
  std::optional<std::string> ending_;  // "" if the job is done
  std::uint64_t last_id_ = 0;
  Instant used_at_;
  int bell_ = -1;  // for the one in poll()
  bool is_polled_ = false;
  std::condition_variable turned_;
  std::condition_variable has_left_over_;
  std::thread thread_;
};

Lock Driver::enter() {
  if (is_forked.load(relaxed)) throw error("a process that a driver has forked cannot use it");
  Lock lock(mutex_);
  if (ending_) throw error(ending_->empty() ? "the driver's job has ended" : *ending_);
  used_at_ = time_now();
  if (dialogue_) return lock;
  companion_.emplace(command_);
  dialogue_.emplace(companion_->is_on_cluster());
  bell_ = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  // The program's signals are for its own threads.
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  const std::shared_ptr<void> masked(nullptr, [&](void*) { pthread_sigmask(SIG_SETMASK, &before, nullptr); });
  turn(true);
  thread_ = std::thread([this] { look_after(); });
  return lock;
}

void Driver::turn(bool listens) {
  if (ending_) return;
  try {
    dialogue_->receive();
    const bool has_closed = dialogue_->wire() != nullptr && dialogue_->wire()->is_closed();
    if (has_closed) dialogue_->hang_up();
    if (const int line = listens || has_closed ? companion_->listen(has_closed) : -1; line >= 0)
      dialogue_->connect(line);
    dialogue_->send();
    ending_ = companion_->ending();
  } catch (const std::exception& problem) {
    ending_ = problem.what();
  }
  // It may be waiting for what has just been read, or on a socket that is closed.
  if (is_polled_) eventfd_write(bell_, 1);
  turned_.notify_all();
  if (!ending_) return;
  dialogue_->hang_up();
  companion_.reset();
}

void Driver::sleep(Lock& lock) {
  if (std::exchange(is_polled_, true)) return turned_.wait(lock);
  const Wire* const wire = dialogue_->wire();
  const auto events =
      static_cast<short>(POLLIN | (wire != nullptr && wire->unsent_bytes() != 0 ? POLLOUT : 0));
  std::array<pollfd, 3> watched{{{bell_, POLLIN, 0},
                                 {companion_->descriptor(), POLLIN, 0},
                                 {wire != nullptr ? wire->socket() : -1, events, 0}}};
  lock.unlock();
  poll(watched.data(), watched.size(), look_interval.count());
  lock.lock();
  is_polled_ = false;
  if (eventfd_t rings = 0; watched[0].revents != 0) eventfd_read(bell_, &rings);
  turn(watched[1].revents != 0);
  turned_.notify_all();
}

template <class Holds>
void Driver::wait(Lock& lock, const Holds& holds, Duration spin_time) {
  if (holds()) return;
  if (!ending_) dialogue_->send();
  if (is_polled_) eventfd_write(bell_, 1);
  for (const Instant until = time_now() + spin_time; !holds();) {
    if (ending_) throw error(ending_->empty() ? "the driver's job has ended" : *ending_);
    if (is_polled_ || time_now() >= until) {
      sleep(lock);
      continue;
    }
    lock.unlock();
    std::this_thread::yield();
    lock.lock();
    turn(false);
  }
}

void Driver::look_after() {
  Lock lock(mutex_);
  for (Instant next_word; !ending_;) {
    if (const Instant now = time_now(); now >= next_word) {
      next_word = now + look_interval;
      const bool is_in_use = now < used_at_ + idle_time;
      if (!is_in_use && dialogue_->needs_job()) dialogue_->hurry();
      companion_->say_whether_busy(is_in_use || dialogue_->needs_job());
    }
    if (!is_polled_) turn(true);
    if (!is_polled_ && !ending_ && dialogue_->has_unsent()) {
      sleep(lock);
    } else if (!ending_) {
      has_left_over_.wait_for(lock, look_interval);
    }
  }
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
  Lock lock = enter();
  wait(lock, [&] { return dialogue_->has_room(arguments->total_bytes); });
  cell->called = {++last_id_, kind, site};
  cell->address = {.slot = static_cast<std::uint32_t>(last_id_),
                   .generation = static_cast<std::uint32_t>(last_id_ >> 32)};
  cell->references.store(1, relaxed);
  for (const Handle& handle : arguments->handles())
    inputs.push_back(detail::Access::adopt<future<void>>(handle.cell));
  dialogue_->call(cell->called, std::move(arguments), wishes);
  // While the socket is full, whoever is waiting for that sends many frames at once.
  const Wire* const wire = dialogue_->wire();
  if (wire == nullptr || wire->unsent_bytes() != 0) return cell.release();
  dialogue_->send();
  if (wire->unsent_bytes() != 0) is_polled_ ? void(eventfd_write(bell_, 1)) : has_left_over_.notify_one();
  return cell.release();
}

// The frame leaves with the next, or at the next look.
void Driver::release(Cell& cell) {
  if (cell.references.fetch_sub(1, std::memory_order_acq_rel) != 1) return;
  const std::unique_ptr<RemoteCell> last(static_cast<RemoteCell*>(&cell));
  if (is_forked.load(relaxed)) return;
  const Lock lock(mutex_);
  if (!ending_) dialogue_->log({.type = Frame::Type::release, .id = last->called.id});
}

detail::OwnedParcel Driver::fetch(Cell& cell, detail::Fingerprinter fingerprinter) {
  Lock lock = enter();
  wait(lock, [this] { return dialogue_->has_room(0); });
  const std::uint64_t ticket = dialogue_->ask(static_cast<RemoteCell&>(cell).called, fingerprinter);
  detail::OwnedParcel value;
  wait(
      lock, [&] { return (value = dialogue_->take_answer(ticket)) != nullptr; },
      companion_ && companion_->is_on_cluster() ? Duration{} : get_spin_time);
  used_at_ = time_now();
  if (dialogue_->wire() != nullptr && dialogue_->wire()->unsent_bytes() != 0) has_left_over_.notify_one();
  return value;
}

void Driver::close() {
  if (is_forked.load(relaxed)) return;
  Lock lock(mutex_);
  if (dialogue_ && !ending_ && std::uncaught_exceptions() <= exceptions_) {
    dialogue_->log({.type = Frame::Type::close});
    wait(lock, [this] { return ending_.has_value(); });
    if (!ending_->empty()) fmt::print(stderr, "troth: {}\n", *ending_);
  }
  if (!ending_) ending_ = "";
  if (dialogue_) dialogue_->hang_up();
  if (is_polled_) eventfd_write(bell_, 1);
  has_left_over_.notify_one();
  lock.unlock();
  if (thread_.joinable()) thread_.join();
  lock.lock();
  companion_.reset();
}

// It is never destroyed, since a remote may outlive main().
constinit Driver* the_driver = nullptr;

Driver& driver_of_process() {
  if (the_driver == nullptr)
    throw error("only the program that has made a troth::driver can call with it; a task uses spawn");
  return *the_driver;
}

}  // namespace
}  // namespace troth::runtime

namespace troth::detail {

// NOLINTBEGIN(concurrency-mt-unsafe): no other thread runs yet
void open_driver(int argc, char** argv) {
  if (runtime::the_driver != nullptr || runtime::ProcessDomain::get() != nullptr)
    throw error("a program can have only one troth::driver, and none beside troth::run");
  if (variable(launch::driven_variable) != nullptr) {
    unsetenv(launch::driven_variable);
    if (variable(launch::launch_variable) == nullptr) fcntl(launch::driver_descriptor, F_SETFD, FD_CLOEXEC);
    std::exit(run_job(argc, argv, nullptr));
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
  runtime::outside = runtime::the_driver = new runtime::Driver({argv, argv + argc});
  pthread_atfork(nullptr, nullptr, [] { runtime::the_driver->is_forked.store(true); });
}
// NOLINTEND(concurrency-mt-unsafe)

void close_driver() noexcept { runtime::the_driver->close(); }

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
