#include "rma/tcp/hub.hpp"

#include <algorithm>
#include <system_error>

#include "base/require.hpp"

namespace troth::rma {
namespace {

using namespace std::chrono_literals;
constexpr auto relaxed = std::memory_order_relaxed;

constexpr Duration ack_delay = 40ms;
// Over a long path a lone ack is two costly packets, so one that only shows a sign of life waits longer.
constexpr Duration lazy_ack_delay = 250ms;
static_assert(lazy_ack_delay < (Stall::first_tick - 1) * tick_time);
constexpr std::size_t ack_bytes = 2 << 20;

constexpr unsigned hang_up_ticks = 2 * unreachable_ticks;
// A record whose length was changed in transit may never end. Giving it up must beat `unreachable`.
constexpr unsigned stalled_record_ticks = 15;
constexpr unsigned most_stall_doublings = 6;
// After this long without a word, reaching a peer counts as first contact.
constexpr Duration forgotten_after = 15s;

constexpr Instant at_once{};

void bring_forward(std::atomic<Instant>& deadline, Instant time) {
  for (Instant seen = deadline.load(); time < seen && !deadline.compare_exchange_weak(seen, time);) {
  }
}

// One pause or resumed connection should not swamp the average. A sample may be lost in a race.
void smooth(std::atomic<Duration>& shared, Duration sample) {
  const Duration average = shared.load(relaxed);
  shared.store(average == 0ns ? sample : average + (std::min(sample, 4 * average) - average) / 8, relaxed);
}

void end_silence(Lane& lane) {
  lane.silent_ticks = 0;
  lane.heard = lane.reconnected = false;
}

void adjust(std::atomic<std::uint64_t>& total, std::size_t from, std::size_t to) {
  if (from != to) total.fetch_add(to - from, relaxed);
}

}  // namespace

Hub::Hub(const Endpoint& endpoint, const TcpOptions& options, const Clock& clock)
    : exposure(endpoint),
      clock(clock),
      threads_(options.threads),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      peers_(options.addresses.size()),
      timed_(peers_.size() * max_lanes),
      calling_(peers_.size() * max_lanes),
      watched_(peers_.size() * max_lanes),
      switchboard_(endpoint.self, options, *this) {
  epoll_event event{.events = EPOLLIN, .data = {.u32 = switchboard_event}};
  if (!epoll_ || epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, switchboard_.descriptor(), &event) != 0)
    throw std::system_error(errno, std::generic_category(), "cannot listen for peers");
  for (Peer peer = endpoint.self + 1; options.dials_ahead && peer < peers_.size(); ++peer)
    desire(lane(channel_of(peer, main_lane)));
}

Hub::~Hub() {
  for (const auto& lanes : peers_) delete lanes.load();
}

Instant Hub::next_deadline() const {
  const Instant next = std::min({next_write_.load(), next_tend_.load(), next_tick_.load()});
  if (recounting_.load() != 0) return at_once;
  // A recount may have ended between the two looks.
  return std::min({next, next_write_.load(), next_tend_.load(), next_tick_.load()});
}

Traffic Hub::traffic() const {
  return {bytes_sent_.load(relaxed),     packets_sent_.load(relaxed),
          queued_bytes_.load(relaxed),   held_bytes_.load(relaxed),
          round_trip_.load(relaxed),     least_round_trip_.load(relaxed),
          bytes_received_.load(relaxed), Duration(awaited_nanoseconds_.load(relaxed))};
}

Lanes& Hub::lanes_to(Peer peer) {
  require(peer < peers_.size(), "posted to an unknown peer");
  Lanes* lanes = peers_[peer].load();
  if (lanes != nullptr) return *lanes;
  auto fresh = std::make_unique<Lanes>(peer, threads_);
  return peers_[peer].compare_exchange_strong(lanes, fresh.get()) ? *fresh.release() : *lanes;
}

// Waits for the lane's lock.
template <class Work>
void Hub::with_lane(Lane& lane, Work work) {
  while (!lane.lock.try_lock()) sched_yield();
  const Instant now = clock.now();
  take_mail(lane, now);
  work();
  use_and_unlock(lane, now, [] {});
}

void Hub::seal() {
  exposure.sealed.store(true);
  // Chains are applied only under a lane's lock, and whoever takes one after this sees the flag.
  for (const auto& peer : peers_) {
    const Lanes* const lanes = peer.load();
    for (std::uint32_t index = 0; lanes != nullptr && index < max_lanes; ++index) {
      if (Lane* const lane = lanes->find(index)) with_lane(*lane, [] {});
    }
  }
}

void Hub::end_patience() {
  // A lane with anything queued is watched.
  watched_.for_each([&](Channel channel) {
    Lane& patient = lane(channel);
    with_lane(patient, [&] {
      if (patient.link.outbox.has_queued()) patient.due = at_once;
    });
  });
}

void Hub::take_mail(Lane& lane, Instant now) {
  for (Batch* next = lane.mail.take_all(); next != nullptr;) {
    const std::unique_ptr<Batch> batch(std::exchange(next, next->next));
    lane.link.outbox.add(batch->records);
    lane.backlog.fetch_sub(batch->wire_bytes, relaxed);
    const bool may_wait = batch->patience > 0ns && lane.link.backlog() < batch_bytes;
    lane.due =
        std::min(lane.due, may_wait ? now + std::min(batch->patience, Instant::max() - now - 1ns) : at_once);
    lane.used = true;
    if (lane.link.connection() == nullptr) call_switchboard(lane);
  }
}

void Hub::note_heard(Lane& lane, std::size_t bytes, Instant now) {
  bytes_received_.fetch_add(bytes, relaxed);
  Inbox& inbox = lane.link.inbox;
  // A read that is large, or ends a chain, may have found bytes that came long before.
  const Instant since = std::exchange(lane.awaits_since, inbox.is_amid_chain() ? now : Instant::max());
  if (since < now && inbox.is_amid_chain() && bytes < batch_bytes) {
    const Instant counted = std::max(since, awaited_until_.exchange(now, relaxed));
    if (counted < now) awaited_nanoseconds_.fetch_add((now - counted).count(), relaxed);
  }
  if (Connection* const connection = lane.link.connection()) {
    connection->heard.store(true, relaxed);
    connection->last_used.store(now, relaxed);
  }
  lane.heard = true;
  const std::uint64_t acknowledged = lane.link.outbox.log().released();
  if (std::exchange(lane.acknowledged, acknowledged) != acknowledged || lane.excused_ticks != 0)
    end_silence(lane);
  lane.excused_ticks = lane.stalled_ticks = lane.stalls = 0;
  lane.remembered_until = now + forgotten_after;
  lane.used = true;
  if (const auto sample = inbox.take_round_trip(); sample && lane_of(lane.channel) == main_lane) {
    Lanes& lanes = lanes_to(peer_of(lane.channel));
    lanes.note_round_trip(*sample);
    smooth(round_trip_, *sample);
    smooth(least_round_trip_, lanes.round_trip());
  }
  if (inbox.unacknowledged() == 0) return;
  const bool is_lazy = paths_are_long() && !inbox.is_ack_awaited() && !short_of_connections_.load(relaxed);
  const Instant ack_at = now + (is_lazy ? lazy_ack_delay : ack_delay);
  lane.due = std::min(lane.due, inbox.unacknowledged() >= ack_bytes ? at_once : ack_at);
}

bool Hub::paths_are_long() const { return least_round_trip_.load(relaxed) > long_round_trip; }

void Hub::note_written(Lane& lane, std::size_t bytes, Instant now) {
  lane.link.connection()->last_used.store(now, relaxed);
  if (bytes == 0) return;
  bytes_sent_.fetch_add(bytes, relaxed);
  packets_sent_.fetch_add(1, relaxed);
}

// Tells other threads, epoll and the timers what has become of the lane.
void Hub::publish(Lane& lane, Instant now) {
  Link& link = lane.link;
  Connection* const connection = link.connection();
  const std::size_t backlog = link.backlog();
  adjust(lane.backlog, lane.counted_backlog, backlog);
  adjust(queued_bytes_, std::exchange(lane.counted_backlog, backlog), backlog);
  adjust(held_bytes_, std::exchange(lane.counted_held, link.held_bytes()), link.held_bytes());
  lane.connected.store(connection != nullptr, relaxed);
  lane.full.store(link.blocked, relaxed);
  lane.urgency.store(link.outbox.urgency(), relaxed);
  if (connection != nullptr) {
    watch_socket(lane, connection->socket.get(), link.blocked ? EPOLLIN | EPOLLOUT : EPOLLIN);
    connection->idle.store(!link.needs_peer() && lane.due == Instant::max(), relaxed);
    lane.used |= connection->tls->reader().is_mid_record();
  } else if (link.fault()) {
    call_switchboard(lane);
  }
  if (link.is_behind()) lane.due = at_once;

  const Instant write_at = link.can_write() ? lane.due : Instant::max();
  if (write_at != lane.write_at.load(relaxed)) lane.write_at.store(write_at);
  if (write_at != Instant::max()) {
    timed_.insert(lane.channel);
    bring_forward(next_write_, write_at);
  }
  if (lane.used && !std::exchange(lane.watched, true)) {
    if (now > lane.remembered_until) lane.excused_ticks = switchboard_.first_contact_time() / tick_time;
    watched_.insert(lane.channel);
    bring_forward(next_tick_, now + tick_time);
  }
}

void Hub::watch_socket(Lane& lane, int socket, std::uint32_t events) {
  if (events == lane.events) return;
  const int operation = events == 0 ? EPOLL_CTL_DEL : lane.events == 0 ? EPOLL_CTL_ADD : EPOLL_CTL_MOD;
  epoll_event event{.events = events, .data = {.u32 = lane.channel}};
  require(epoll_ctl(epoll_.get(), operation, socket, &event) == 0, "epoll_ctl failed");
  lane.events = events;
}

void Hub::find_due(Instant now, std::vector<Lane*>& lanes) {
  // A lane's holder stores `write_at` before it looks at `timed_` and `next_write_`, and this does the
  // reverse.
  ++recounting_;
  next_write_.store(Instant::max());
  Instant next = Instant::max();
  timed_.for_each([&](Channel channel) {
    Lane& found = lane(channel);
    Instant time = found.write_at.load();
    if (time == Instant::max()) {
      timed_.erase(channel);
      time = found.write_at.load();
      if (time != Instant::max()) timed_.insert(channel);
    }
    if (time <= now) lanes.push_back(&found);
    next = std::min(next, time);
  });
  bring_forward(next_write_, next);
  --recounting_;
}

void Hub::desire(Lane& lane) {
  lane.desired.store(true);
  call_switchboard(lane);
}

void Hub::call_switchboard(Lane& lane) {
  calling_.insert(lane.channel);
  bring_forward(next_tend_, at_once);
}

bool Hub::tend(Instant now, bool readable, Agent* agent) {
  const auto ticks = [&] { return agent != nullptr && now >= next_tick_.load(); };
  if (!readable && now < next_tend_.load() && !ticks()) return recounting_.load(relaxed) == 0;
  if (!switchboard_lock_.try_lock()) return false;
  ++recounting_;
  if (ticks()) tick(now, *agent);
  next_tend_.store(Instant::max());
  calling_.for_each([&](Channel channel) {
    calling_.erase(channel);
    answer_call(channel, now);
  });
  if (readable) switchboard_.serve(now);
  switchboard_.work(now);
  bring_forward(next_tend_, switchboard_.next_deadline());
  short_of_connections_.store(!switchboard_.has_spare_room(), relaxed);
  --recounting_;
  switchboard_lock_.unlock();
  return true;
}

void Hub::answer_call(Channel channel, Instant now) {
  Lane& caller = lane(channel);
  std::optional<std::string_view> fault;
  bool needed = false;
  bool newly_needed = false;
  with_lane(caller, [&] {
    fault = caller.link.fault();
    needed = caller.link.needs_peer();
    newly_needed = needed && caller.silent_ticks == 0 && caller.link.connection() == nullptr;
  });
  if (fault) {
    switchboard_.close(*switchboard_.connection_of(channel), now, *fault);
  } else if ((caller.desired.exchange(false) && switchboard_.has_spare_room()) || needed) {
    // An old dial that nothing waited for may be deep in TCP's backoff.
    if (newly_needed && !switchboard_.awaits_room(channel)) switchboard_.hang_up(channel, now);
    switchboard_.want(channel);
  }
}

void Hub::connected(Connection& connection) {
  Lane& taker = lane(connection.channel);
  with_lane(taker, [&] {
    taker.link.attach(connection);
    taker.reconnected = taker.silent_ticks != 0;
  });
}

void Hub::disconnected(Channel channel) {
  Lane& giver = lane(channel);
  with_lane(giver, [&] {
    watch_socket(giver, giver.link.socket(), 0);
    giver.link.detach();
    giver.stalled_ticks = 0;
    if (!giver.link.needs_peer()) giver.link.shrink();
  });
}

bool Hub::needs_connection(Channel channel) {
  Lane& asked = lane(channel);
  bool needed = false;
  with_lane(asked, [&] { needed = asked.link.needs_peer(); });
  return needed;
}

void Hub::tick(Instant now, Agent& agent) {
  next_tick_.store(Instant::max());
  watched_.for_each([&](Channel channel) {
    Lane& watched = lane(channel);
    bool hangs_up = false;
    bool stays = true;
    if (watched.lock.try_lock()) {
      note_rate(watched, now);
      hangs_up = count_silence(watched, now, agent);
      note_silence(watched, now);
      stays = watched.watched;
      use_and_unlock(watched, now, [] {});
    }
    if (stays) bring_forward(next_tick_, now + tick_time);
    if (hangs_up) switchboard_.hang_up(channel, now);
  });
}

void Hub::note_rate(Lane& lane, Instant now) {
  if (lane.link.connection() != nullptr && lane.clear_at.load(relaxed) > now - tick_time)
    lane.rate.store(pacing_rate(lane.link.socket()), relaxed);
}

void Hub::note_silence(Lane& lane, Instant now) {
  // A first contact is no stall until it is as near to `unreachable` as one.
  const unsigned excused = std::max(lane.excused_ticks, unreachable_ticks) - unreachable_ticks;
  const unsigned ticks = lane.silent_ticks - std::min(lane.silent_ticks, excused);
  const bool was_in_stall = std::exchange(lane.in_stall, ticks >= Stall::first_tick);
  if (lane.in_stall || was_in_stall) switchboard_.note_silence(lane.channel, ticks, now);
}

// Returns whether to hang up. A live peer acknowledges even part of a transfer, so a slow link is not silent.
bool Hub::count_silence(Lane& lane, Instant now, Agent& agent) {
  Link& link = lane.link;
  const bool used = std::exchange(lane.used, false);
  if (link.connection() != nullptr && link.connection()->tls->reader().is_mid_record() &&
      ++lane.stalled_ticks > stalled_record_ticks << lane.stalls) {
    lane.stalls = std::min(lane.stalls + 1, most_stall_doublings);
    link.fail({});
  }
  if (!link.needs_peer()) {
    end_silence(lane);
    lane.watched = used;
    if (used) return false;
    watched_.erase(lane.channel);
    link.shrink();
    return false;
  }
  const bool patient = !link.outbox.is_owed() && lane.due > now && link.connection() != nullptr;
  if (patient || switchboard_.awaits_room(lane.channel)) return false;
  // The peer's ack may be behind its own bulk. But its words prove nothing while ours are being lost, and
  // each new connection brings a few.
  if (std::exchange(lane.heard, false) && link.connection() != nullptr && !is_resending(link.socket())) {
    if (lane.reconnected) return false;
    end_silence(lane);
  }
  // A write shows whether the peer's machine still answers.
  if (link.outbox.is_owed() && lane.silent_ticks % Stall::step_ticks == Stall::first_tick - 1)
    lane.due = at_once;
  if (++lane.silent_ticks % unreachable_ticks == 0 && lane.silent_ticks > lane.excused_ticks)
    agent.raise({.kind = Completion::Kind::unreachable, .peer = peer_of(lane.channel)});
  // A new connection does not wait out TCP's backoff, and gets around a middlebox that forgot the old one.
  return lane.silent_ticks % hang_up_ticks == 0;
}

}  // namespace troth::rma
