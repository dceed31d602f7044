// What the threads that drive one TCP transport share: the lanes, and what is due on them.
//
// Each lane has a lock of its own, and data moves under no other. The switchboard has one more, for opening
// and closing connections. Its holder may wait for a lane's lock. No other thread waits for either.
#pragma once

#include "rma/tcp/channel_set.hpp"
#include "rma/tcp/lanes.hpp"
#include "rma/tcp/switchboard.hpp"

namespace troth::rma {

class Hub final : public Transport, private Switchboard::Streams {
 public:
  // In place of a channel, in epoll's data.
  static constexpr std::uint32_t switchboard_event = UINT32_MAX;

  Hub(const Endpoint& endpoint, const TcpOptions& options, const Clock& clock);
  ~Hub() override;
  Hub(const Hub&) = delete;
  Hub& operator=(const Hub&) = delete;

  std::unique_ptr<Driver> make_driver(Port& port, Allocator& allocator) override;
  [[nodiscard]] Instant next_deadline() const override;
  [[nodiscard]] int descriptor() const override { return epoll_.get(); }
  [[nodiscard]] Traffic traffic() const override;
  void seal() override;

  Lanes& lanes_to(Peer peer);
  Lane& lane(Channel channel) { return lanes_to(peer_of(channel)).at(lane_of(channel)); }

  // Takes the lane's mail, and lets go of its lock. `work` runs in between, and again if more mail comes.
  template <class Work>
  void use_and_unlock(Lane& lane, Instant now, Work work) {
    // A holder that went on for as long as others kept posting would starve its own tasks.
    for (int round = 0;; ++round) {
      take_mail(lane, now);
      if (round < most_rounds) work();
      publish(lane, now);
      if (lane.lock.try_unlock()) return;
    }
  }
  // Requires, for these two: the lane's lock.
  void note_heard(Lane& lane, std::size_t bytes, Instant now);
  void note_written(Lane& lane, std::size_t bytes, Instant now);
  // Asks for a connection for the lane, if there is room to spare.
  void desire(Lane& lane);

  // Makes all that is queued due.
  void end_patience();
  // Appends the lanes that have a write due.
  void find_due(Instant now, std::vector<Lane*>& lanes);
  [[nodiscard]] bool may_have_due(Instant now) const { return now >= next_write_.load(); }
  // Opens and closes connections. Returns false if another thread is doing so. Silence is counted only with
  // an `agent`.
  bool tend(Instant now, bool readable, Agent* agent);

  Exposure exposure;
  const Clock& clock;

 private:
  static constexpr int most_rounds = 3;

  void connected(Connection& connection) override;
  void disconnected(Channel channel) override;
  bool needs_connection(Channel channel) override;

  template <class Work>
  void with_lane(Lane& lane, Work work);
  void take_mail(Lane& lane, Instant now);
  void publish(Lane& lane, Instant now);
  void watch_socket(Lane& lane, int socket, std::uint32_t events);
  // Asks for a connection for the lane, or that its failed one be closed.
  void call_switchboard(Lane& lane);
  void answer_call(Channel channel, Instant now);
  void tick(Instant now, Agent& agent);
  [[nodiscard]] bool paths_are_long() const;
  static void note_rate(Lane& lane, Instant now);
  void note_silence(Lane& lane, Instant now);
  bool count_silence(Lane& lane, Instant now, Agent& agent);

  const std::uint32_t threads_;
  Descriptor epoll_;
  std::vector<std::atomic<Lanes*>> peers_;

  ChannelSet timed_;                                             // at least those with a `write_at`
  ChannelSet calling_;                                           // for the switchboard
  ChannelSet watched_;                                           // for silence
  alignas(64) std::atomic<Instant> next_write_{Instant::max()};  // no later than any lane's `write_at`
  std::atomic<Instant> next_tend_{Instant::max()};
  std::atomic<Instant> next_tick_{Instant::max()};
  std::atomic<std::uint32_t> recounting_{0};  // threads that are working out one of those three afresh

  alignas(64) std::atomic<std::uint64_t> bytes_sent_{0};
  std::atomic<std::uint64_t> bytes_received_{0};
  std::atomic<Duration::rep> awaited_nanoseconds_{0};
  std::atomic<Instant> awaited_until_{};  // so that lanes which wait together count once
  std::atomic<std::uint64_t> packets_sent_{0};
  std::atomic<std::uint64_t> queued_bytes_{0};
  std::atomic<std::uint64_t> held_bytes_{0};
  std::atomic<Duration> round_trip_{};
  std::atomic<Duration> least_round_trip_{};
  std::atomic<bool> short_of_connections_{false};  // one is closed for another only once it owes no ack

  alignas(64) SpinLock switchboard_lock_;
  Switchboard switchboard_;  // guarded by switchboard_lock_
};

}  // namespace troth::rma
