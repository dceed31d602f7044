#include "runtime/node/driver_desk.hpp"

#include <poll.h>
#include <sys/eventfd.h>

#include "base/linux.hpp"
#include "base/socket_transfer.hpp"
#include "launch/driver.hpp"
#include "runtime/budget/lock_waiters.hpp"
#include "runtime/node/starting.hpp"
#include "runtime/store/block_store.hpp"

namespace troth::runtime {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t longest_batch = 64;
// A driver is held back once it is this many calls ahead of the workers, by whichever allows more.
constexpr std::int64_t most_calls_ahead = 4096;
constexpr std::int64_t calls_ahead_of_each_worker = 8;
// After any news the desk stays awake for this long. Then it looks for a value ever less often.
constexpr Duration spin_time = 100us;
constexpr int wait_in_naps = 8;
constexpr Duration longest_nap = 1ms;

// Tasks may still be running, so nothing is unwound.
[[noreturn]] void leave_with_driver() {
  (void)std::fflush(stdout);
  std::_Exit(1);
}

}  // namespace

struct DriverDesk::Line {
  Line(DriverDesk& desk, int socket)
      : context(desk.domain_),
        wire(socket, std::bind_front(&DriverDesk::allocate, &desk, std::ref(*this)),
             [this](Parcel& parcel) { context.release(parcel); }) {}
  ~Line() {
    for (std::list<Get>* const list : {&gets, &answered}) forget(*list);
    for (const Arrival& arrival : batch) {
      if (arrival.parcel != nullptr) context.release(*arrival.parcel);
    }
  }
  Line(const Line&) = delete;
  Line& operator=(const Line&) = delete;

  void forget(std::list<Get>& list) {
    for (const Get& get : std::exchange(list, {})) {
      if (get.value != nullptr) context.unpin(*get.cell, *get.value);
      context.release(*get.cell);
    }
  }

  ThreadContext context;
  Wire wire;
  std::vector<Arrival> batch;
  std::list<Get> gets;
  std::list<Get> answered;  // whose values the wire may still be reading
  std::optional<RoomRequest> room;
  Epoch told_synced = 0;
};

DriverDesk::DriverDesk(const launch::Launch& launch, Domain& domain, Threads& threads)
    : launch_(launch), domain_(domain), threads_(threads) {
  bell_ = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  if (!has_keeper()) drivers_exit_ = open_exit_watch(launch::pid_of_driver());
  if (has_keeper()) {
    listener_ = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0);
    const sockaddr_un address = launch::desk_address(launch.key);
    if (bind(listener_, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
        listen(listener_, SOMAXCONN) != 0)
      throw std::system_error(errno, std::generic_category(), "cannot listen for the driver");
  }
  threads.with_housekeeper(
      [&](Housekeeper& housekeeper) { remotes_.emplace(housekeeper.context(), !launch.restore.empty()); });
  start_patiently([this] { thread_ = std::thread([this] { run(); }); });
}

void DriverDesk::stop() {
  if (stops_.exchange(true)) return;
  eventfd_write(bell_, 1);
  thread_.join();
}

DriverDesk::~DriverDesk() {
  stop();
  for (const int descriptor : {bell_, listener_, drivers_exit_}) close(descriptor);
}

void DriverDesk::note_synced(Epoch epoch) {
  synced_.store(epoch);
  eventfd_write(bell_, 1);
}

void DriverDesk::rest(int socket, short events, Duration longest) const {
  const timespec timeout{longest / 1s, (longest % 1s).count()};
  std::array<pollfd, 3> watched{{{bell_, POLLIN, 0}, {drivers_exit_, POLLIN, 0}, {socket, events, 0}}};
  ppoll(watched.data(), watched.size(), &timeout, nullptr);
  if (watched[1].revents != 0) leave_with_driver();
  if (eventfd_t rings = 0; watched[0].revents != 0) eventfd_read(bell_, &rings);
}

int DriverDesk::await_line() {
  if (!has_keeper()) {
    const int socket = launch::give_driver_a_line();
    if (socket < 0) domain_.fail("cannot make a socket for the driver");
    return socket;
  }
  for (; !stops_.load(); rest(listener_, POLLIN, 1s)) {
    const int socket = accept4(listener_, nullptr, nullptr, SOCK_CLOEXEC);
    if (socket >= 0 && is_own_user(socket)) return socket;
    if (socket >= 0) close(socket);
  }
  return -1;
}

void DriverDesk::run() {
  note_runtime_thread();
  FloatMode::leave();
  for (bool is_ready = launch_.restore.empty(); !is_ready && !stops_.load(); rest(-1, 0, longest_nap)) {
    threads_.with_housekeeper(
        [&](Housekeeper& housekeeper) { is_ready = housekeeper.has_started() && remotes_->is_complete(); });
  }
  for (int socket = 0; (socket = await_line()) >= 0;) {
    Line line(*this, socket);
    line.wire.put({.type = Frame::Type::hello, .id = hash_of_kinds(), .number = remotes_->position()});
    serve(line);
    domain_.driver.awaited_since.store({});
    if (remotes_->is_closed() || stops_.load()) return;
    if (!has_keeper()) leave_with_driver();
  }
}

void DriverDesk::serve(Line& line) {
  Wire& wire = line.wire;
  for (Instant news_at; !wire.is_closed() && !remotes_->is_closed() && !stops_.load();) {
    const bool has_taken = take_frames(line);
    const Instant now = domain_.clock.now();
    if (answer_gets(line) || has_taken) news_at = now;
    if (const Epoch synced = synced_.load(); std::exchange(line.told_synced, synced) != synced)
      wire.put({.type = Frame::Type::synced, .number = remotes_->position_at(synced)});
    const bool is_flushed = wire.flush();
    if (is_flushed && !line.answered.empty()) line.forget(line.answered);
    if (now == news_at) continue;
    const bool awaits_value = std::ranges::count(line.gets, nullptr, &Get::value) != 0;
    if (now < news_at + spin_time && (awaits_value || !has_keeper())) {
      std::this_thread::yield();
      continue;
    }
    const bool holds_back = wire.lacks_room() || !line.batch.empty();
    const Duration nap = std::min((now - news_at) / wait_in_naps, longest_nap);
    rest(wire.socket(), static_cast<short>((holds_back ? 0 : POLLIN) | (is_flushed ? 0 : POLLOUT)),
         awaits_value || holds_back ? nap : 1s);
  }
}

// Its calls wait only for earlier ones, unless they wait for messages.
bool DriverDesk::is_ahead_of_workers() {
  const std::int64_t workers = std::int64_t{domain_.attempt.topology.domains()} * domain_.scheduler.workers();
  const std::int64_t most = std::max(most_calls_ahead, workers * calls_ahead_of_each_worker);
  if (asked_ == cleared_.load()) {
    if (unfinished_.load() < most / 2 || domain_.driver.is_idle.load()) calls_behind_ = calls_at_wave_;
    if (calls_ - calls_behind_ >= most / 4 && domain_.clock.now() >= wave_at_ + longest_nap) begin_wave();
  }
  return calls_ - calls_behind_ >= most;
}

bool DriverDesk::take_frames(Line& line) {
  for (std::size_t bytes = 0; line.batch.size() < longest_batch && bytes < Budget::notable_bytes << 4;) {
    std::optional<Arrival> arrival = line.wire.take();
    if (!arrival) break;
    bytes += arrival->parcel != nullptr ? arrival->parcel->total_bytes : 0;
    line.batch.push_back(std::move(*arrival));
  }
  if (line.batch.empty() || is_ahead_of_workers()) return false;
  // While a worker is awake the agent looks every tick, and only what is to be sent needs it sooner.
  const bool needs_agent = !domain_.alone() || domain_.scheduler.all_asleep();
  while (!threads_.try_with_housekeeper([&](Housekeeper& housekeeper) { apply(line, housekeeper); })) {
    if (stops_.load()) return false;
    std::this_thread::yield();
  }
  if (needs_agent || remotes_->is_closed()) domain_.signals.wake_agent();
  return line.batch.empty();
}

void DriverDesk::apply(Line& line, Housekeeper& housekeeper) {
  if (domain_.driver.is_being_judged) return;
  const std::uint64_t before = remotes_->position();
  for (Arrival& arrival : line.batch) {
    const Frame& frame = arrival.frame;
    if (frame.type == Frame::Type::get) {
      remotes_->note_await();
      line.gets.push_back({frame.number, &remotes_->find(frame.id), domain_.clock.now()});
    } else if (frame.type == Frame::Type::hurry) {
      housekeeper.hurry_checkpoint();
    } else {
      remotes_->apply(arrival);
    }
    if (frame.type == Frame::Type::call) ++calls_;
    if (frame.type == Frame::Type::call) domain_.driver.is_idle.store(false, relaxed);
  }
  line.batch.clear();
  if (remotes_->position() != before) remotes_->commit();
  if (remotes_->is_closed()) housekeeper.spawn_root();
}

Parcel* DriverDesk::allocate(Line& line, const detail::ParcelShape& shape,
                             std::span<const std::uint64_t> sizes) {
  const std::size_t bytes = shape.body_bytes + shape.buffer_bytes;
  const Budget& budget = domain_.budget;
  if (bytes >= Budget::notable_bytes && !budget.is_under_ceiling_with(bytes)) {
    // Tasks free memory as they end. After the last, only eviction can, and then it fits or never will.
    if (!line.room || !domain_.scheduler.is_at_rest(budget.blocked_tasks())) {
      line.room.emplace(domain_);
      return nullptr;
    }
    if (line.room->ask(bytes + budget.limit() - budget.tight())) return nullptr;
    line.room.reset();
    if (!domain_.driver.is_idle.load()) return nullptr;
  }
  line.room.reset();
  Parcel* const parcel = line.context.new_parcel(shape);
  std::ranges::transform(sizes, parcel->buffers().begin(), [&](std::uint64_t size) {
    Block* const block = size != 0 ? line.context.new_block(size) : nullptr;
    return Slice{block, block != nullptr ? block->data() : nullptr, size};
  });
  return parcel;
}

// The value may lie in another domain, or on the disk.
void DriverDesk::bring(Line& line, Get& get) {
  Cell& cell = *get.cell;
  get.value = line.context.pin(cell);
  if (get.value != nullptr || (cell.away ? cell.wanted.load() : !cell.is_set())) return;
  // A proxy that knows its size has had to decline its copy, or has lost it.
  const std::size_t bytes = cell.value_bytes.load(relaxed);
  if (bytes >= Budget::notable_bytes && !domain_.budget.has_room_for_copy(bytes)) {
    if (!get.room) get.room.emplace(domain_);
    if (get.room->ask(bytes + domain_.budget.limit() / 8)) return;
    domain_.driver.insisted.store(&cell);
  }
  if (cell.away) {
    threads_.with_housekeeper([&](Housekeeper& each) { each.context().want(cell, INT64_MIN + 1); });
  } else if (!is_evictable(*cell.value) || BlockStore(line.context).pin(*cell.value)) {
    get.value = cell.value;
  }
}

void DriverDesk::begin_wave() {
  ++asked_;
  calls_at_wave_ = calls_;
  wave_at_ = domain_.clock.now();
  threads_.with_housekeeper([this](Housekeeper& housekeeper) {
    housekeeper.look_for_driver([this](std::int64_t unfinished) {
      unfinished_.store(unfinished);
      cleared_.fetch_add(1);
      eventfd_write(bell_, 1);
    });
    housekeeper.pump();
  });
}

bool DriverDesk::answer_gets(Line& line) {
  bool has_news = false;
  Instant awaited_since{};
  for (auto next = line.gets.begin(); next != line.gets.end();) {
    const auto get = next++;
    if (get->value == nullptr) {
      // A final cut may lack what comes during a pause, and nothing should have to be computed again for
      // that.
      if (!domain_.scheduler.is_paused()) bring(line, *get);
      if (get->value == nullptr && awaited_since == Instant{}) awaited_since = get->since;
      if (get->value == nullptr) continue;
      if (domain_.driver.insisted.load(relaxed) == get->cell) domain_.driver.insisted.store(nullptr);
      get->clearance = has_keeper() ? asked_ + 1 : 0;
    }
    if (get->clearance > asked_ && asked_ == cleared_.load()) begin_wave();
    if (get->clearance > cleared_.load()) continue;
    if (const char* const misuse = has_keeper() ? nullptr : domain_.attempt.misuse_of_input())
      domain_.fail(misuse);
    if (domain_.has_failed()) break;
    Parcel& value = *get->value;
    if (value.failed) domain_.errors.note_caught(line.context, value, 1);
    ByteWriter head;
    write_head(head,
               {.type = value.failed ? Frame::Type::failure : Frame::Type::value, .number = get->ticket},
               &value);
    line.wire.put(head.bytes());
    line.wire.lend(value);
    line.answered.splice(line.answered.end(), line.gets, get);
    has_news = true;
  }
  domain_.driver.awaited_since.store(awaited_since, relaxed);
  return has_news;
}

}  // namespace troth::runtime
