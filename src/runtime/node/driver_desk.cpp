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
             [this](Parcel& parcel) { context.release(parcel); }),
        earlier_calls(desk.credit_.calls()) {}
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
  const std::uint64_t earlier_calls;
  std::uint64_t told_allowed = 0;
  std::vector<Arrival> batch;
  std::list<Get> gets;
  std::list<Get> answered;  // whose values the wire may still be reading
  std::optional<RoomRequest> room;
  Epoch told_synced = 0;
};

DriverDesk::DriverDesk(const launch::Launch& launch, Domain& domain, Threads& threads)
    : launch_(launch),
      domain_(domain),
      threads_(threads),
      credit_(std::uint64_t{domain.attempt.topology.domains()} * domain.scheduler.workers()) {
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
  std::array<pollfd, 4> watched{{{bell_, POLLIN, 0},
                                 {drivers_exit_, POLLIN, 0},
                                 {has_keeper() ? -1 : launch::driver_descriptor, POLLRDHUP, 0},
                                 {socket, events, 0}}};
  ppoll(watched.data(), watched.size(), &timeout, nullptr);
  if (watched[1].revents != 0 || watched[2].revents != 0) leave_with_driver();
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
    domain_.driver.is_awaited.store(false);
    domain_.driver.unset_since.store(0);
    if (remotes_->is_closed() || stops_.load()) break;
    if (!has_keeper()) leave_with_driver();
  }
  // Its last calls must not outlive the driver either.
  while (!has_keeper() && !stops_.load()) rest(-1, 0, 1s);
}

void DriverDesk::serve(Line& line) {
  Wire& wire = line.wire;
  for (Instant news_at; !wire.is_closed() && !remotes_->is_closed() && !stops_.load();) {
    const bool has_taken = take_frames(line);
    const Instant now = domain_.clock.now();
    const Instant next_census = give_credit(line, now);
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
         std::clamp<Duration>(next_census - now, {}, awaits_value || holds_back ? nap : 1s));
  }
}

Instant DriverDesk::give_credit(Line& line, Instant now) {
  if (census_ != 0 && census_ <= cleared_.load()) {
    census_ = 0;
    // Its calls wait only for earlier ones, unless they wait for messages.
    credit_.end_census(domain_.driver.is_idle.load() ? DriverCensus{} : found_);
  }
  if (std::exchange(line.told_allowed, credit_.allowed()) != credit_.allowed())
    line.wire.put({.type = Frame::Type::credit, .number = credit_.allowed() - line.earlier_calls});
  if (census_ != 0 || asked_ != cleared_.load()) return Instant::max();  // its end rings the bell
  if (now < credit_.next_census()) return credit_.next_census();
  begin_wave(credit_.begin_census(now));
  census_ = asked_;
  return Instant::max();
}

bool DriverDesk::take_frames(Line& line) {
  for (std::size_t bytes = 0; line.batch.size() < longest_batch && bytes < Budget::notable_bytes << 4;) {
    std::optional<Arrival> arrival = line.wire.take();
    if (!arrival) break;
    bytes += arrival->parcel != nullptr ? arrival->parcel->total_bytes : 0;
    line.batch.push_back(std::move(*arrival));
  }
  if (line.batch.empty()) return false;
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
  domain_.driver.quiet_since.store(0);
  const std::uint64_t before = remotes_->position();
  for (Arrival& arrival : line.batch) {
    const Frame& frame = arrival.frame;
    if (frame.type == Frame::Type::get) {
      remotes_->note_await();
      line.gets.push_back({frame.number, &remotes_->find(frame.id)});
    } else if (frame.type == Frame::Type::hurry) {
      housekeeper.hurry_checkpoint();
    } else if (const Address result = remotes_->apply(arrival); frame.type == Frame::Type::call) {
      credit_.note_call(frame.id, result);
      domain_.driver.is_idle.store(false, relaxed);
    }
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
bool DriverDesk::bring(Line& line, Get& get) {
  Cell& cell = *get.cell;
  get.value = line.context.pin(cell);
  if (get.value != nullptr) return false;
  if (cell.away ? cell.wanted.load() : !cell.is_set()) return true;
  // A proxy that knows its size has had to decline its copy, or has lost it.
  const std::size_t bytes = cell.value_bytes.load(relaxed);
  if (bytes >= Budget::notable_bytes && !domain_.budget.has_room_for_copy(bytes)) {
    if (!get.room) get.room.emplace(domain_);
    if (get.room->ask(bytes + domain_.budget.limit() / 8)) return false;
    domain_.driver.insisted.store(&cell);
  }
  if (cell.away) {
    threads_.with_housekeeper([&](Housekeeper& each) {
      domain_.driver.quiet_since.store(0);
      each.context().want(cell, INT64_MIN + 1);
    });
  } else if (!is_evictable(*cell.value) || BlockStore(line.context).pin(*cell.value)) {
    get.value = cell.value;
  }
  return false;
}

void DriverDesk::begin_wave(const std::vector<Address>& results) {
  ++asked_;
  threads_.with_housekeeper([&](Housekeeper& housekeeper) {
    housekeeper.look_for_driver(results, [this](DriverCensus found) {
      found_ = std::move(found);
      cleared_.fetch_add(1);
      eventfd_write(bell_, 1);
    });
    housekeeper.pump();
  });
}

bool DriverDesk::answer_gets(Line& line) {
  bool has_news = false;
  bool is_awaited = false;
  bool finds_unset = false;
  const std::uint64_t quiet_since = domain_.driver.quiet_since.load();
  for (auto next = line.gets.begin(); next != line.gets.end();) {
    const auto get = next++;
    if (get->value == nullptr) {
      // A final cut may lack what comes during a pause, and nothing should have to be computed again for
      // that.
      if (!domain_.scheduler.is_paused() && bring(line, *get)) finds_unset = true;
      if (get->value == nullptr) is_awaited = true;
      if (get->value == nullptr) continue;
      if (domain_.driver.insisted.load(relaxed) == get->cell) domain_.driver.insisted.store(nullptr);
      get->clearance = has_keeper() ? asked_ + 1 : 0;
    }
    if (get->clearance > asked_ && asked_ == cleared_.load() && census_ == 0) begin_wave();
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
  domain_.driver.is_awaited.store(is_awaited, relaxed);
  domain_.driver.unset_since.store(finds_unset ? quiet_since : 0, relaxed);
  return has_news;
}

}  // namespace troth::runtime
