#include "sim/network.hpp"

#include <algorithm>
#include <unordered_map>
#include <utility>

#include "sim/plain_verbs.hpp"
#include "sim/verdict.hpp"

namespace troth::sim {
namespace {

using rma::Bytes;
using rma::Completion;
using rma::Peer;
using rma::Post;

// As in the TCP transport.
constexpr std::size_t packet_bytes = std::size_t{128} << 10;
constexpr Duration lone_ack = 40ms;
constexpr Duration unreachable_after = 3s;

Duration time_for(std::size_t bytes, double bytes_per_nanosecond) {
  return Duration(static_cast<std::int64_t>(static_cast<double>(bytes) / bytes_per_nanosecond));
}

void apply(const Flight& flight, rma::Agent& agent) {
  const Post& post = flight.post();
  const rma::ParsedFrame parsed = rma::parse_frame(post.frame());
  if (post.large_bytes == 0)
    return expect(agent.apply_whole(flight.from, parsed).empty(), "a chain is malformed");
  rma::Room room;
  expect(agent.begin(flight.from, parsed, room).empty(), "a chain is malformed");
  std::span<std::byte> rest = room.bytes;
  const auto land = [&](Bytes piece) {
    piece = piece.first(std::min(piece.size(), rest.size()));
    std::ranges::copy(piece, rest.begin());
    rest = rest.subspan(piece.size());
  };
  land(post.copied());
  std::ranges::for_each(post.pieces(), land);
  agent.apply_rest(flight.from, parsed.frame, parsed.code, room);
}

}  // namespace

// One domain's end of the network. Only poll() and seal() have places where a thread can be preempted.
class Network::Card final : public rma::Transport {
 public:
  Card(Network& network, const rma::Endpoint& endpoint, std::function<void()> readable)
      : exposure(endpoint),
        network_(network),
        timeline_(network.timeline_),
        model_(network.model_),
        self_(endpoint.self),
        readable_(std::move(readable)) {}

  std::unique_ptr<rma::Driver> make_driver(rma::Port& port, rma::Allocator& allocator) override;

  void send(const Post& post, Poller& sender) {
    expect(post.to < network_.cards_.size(), "a chain was posted to a domain that is no peer");
    const FlightPointer flight(new Flight(self_, post.record()));
    flight->extra_delay = show_to_tap(post);
    model_.plain_verbs ? lower_to_plain_verbs(flight, sender) : enqueue(flight);
  }

  void enqueue(const FlightPointer& flight) {
    const Post& post = flight->post();
    Queue& queue = queues_[post.to];
    queue.chains.emplace(post.priority, flight);
    const Duration patience = flight->unsent_bytes < packet_bytes ? post.patience : 0ns;
    queue.due = std::min(queue.due, timeline_.now() + patience);
    traffic_.queued_bytes += flight->unsent_bytes;
    traffic_.held_bytes += flight->record.size();
  }

  // With `all`, nothing waits out its patience.
  void release(bool all) {
    for (auto& [peer, queue] : queues_)
      queue.released = queue.released || all || queue.due <= timeline_.now();
    transmit();
  }

  void poll(Poller& poller) {
    for (const Completion& completion : std::exchange(completions_, {})) poller.agent.raise(completion);
    ++appliers_;
    for (const FlightPointer& flight : std::exchange(arrived_, {})) {
      if (!flight->verb) {
        apply(*flight, poller.agent);
      } else if (!exposure.sealed.load()) {
        flight->verb(poller);
      }
      if (flight->post().receipt != 0) acknowledge(*flight);
    }
    --appliers_;
  }

  void seal() override {
    exposure.sealed.store(true);
    while (appliers_ != 0) timeline_.sleep(1us);
  }

  [[nodiscard]] Instant next_deadline() const override {
    Instant next = Instant::max();
    for (const auto& [peer, queue] : queues_) {
      if (!queue.released) next = std::min(next, queue.due);
    }
    return next;
  }
  [[nodiscard]] int descriptor() const override { return -1; }
  [[nodiscard]] rma::Traffic traffic() const override { return traffic_; }

  [[nodiscard]] Instant now() const { return timeline_.now(); }
  [[nodiscard]] bool has_input() const { return !arrived_.empty() || !completions_.empty(); }

  rma::Exposure exposure;

 private:
  struct Queue {
    std::multimap<std::int64_t, FlightPointer> chains;  // by priority
    Instant due = Instant::max();
    bool released = false;
  };

  struct Pipe {
    Instant free_at;
    Instant last_arrival;
  };

  Duration show_to_tap(const Post& post) {
    const rma::ParsedFrame parsed = rma::parse_frame(post.frame());
    network_.program_.read(parsed.code);
    rma::Notice notice;
    for (const rma::Step& step : network_.program_.steps()) {
      if (step.verb >= rma::Verb::notify) notice = step.notice;
    }
    const Bytes large = post.copied_bytes != 0 || post.piece_count == 0 ? post.copied() : post.pieces()[0];
    return network_.tap_(self_, post.to, notice, post.large_bytes == 0 ? parsed.payload : large);
  }

  [[nodiscard]] Duration cost_of(std::size_t bytes) const {
    return model_.packet_cost + time_for(bytes, model_.bytes_per_nanosecond);
  }

  void use_cpu(std::size_t bytes) {
    network_.cpu_times_[self_] +=
        model_.cpu_for_packet +
        Duration(static_cast<std::int64_t>(static_cast<double>(bytes) * model_.cpu_nanoseconds_for_byte));
  }

  // When the pipe to `peer` will take another packet.
  Instant has_room_at(Peer peer) {
    return model_.pipes ? pipes_[peer].free_at - pipe_time(peer, model_.pipes->buffer_bytes) : Instant{};
  }
  [[nodiscard]] Duration pipe_time(Peer peer, std::size_t bytes) const {
    const NetworkModel::Pipes& pipes = *model_.pipes;
    return time_for(bytes, network_.are_far(self_, peer) ? pipes.far_bytes_per_nanosecond
                                                         : pipes.near_bytes_per_nanosecond);
  }

  void transmit_at(Instant time) {
    if (time >= next_transmit_) return;
    next_transmit_ = time;
    timeline_.at(time, [this, time] {
      if (next_transmit_ != time) return;
      next_transmit_ = Instant::max();
      transmit();
    });
  }

  // Sends one packet, to the peer with the most urgent chain and, among equals, the longest wait.
  void transmit() {
    const Instant now = timeline_.now();
    if (sending_until_ > now && !model_.has_one_queue) return transmit_at(sending_until_);
    const auto ready_at = [&](const auto& entry) {
      return entry.second.released ? std::max(now, has_room_at(entry.first)) : Instant::max();
    };
    const auto next = std::ranges::min_element(queues_, {}, [&](const auto& entry) {
      return std::tuple(ready_at(entry), entry.second.chains.begin()->first, entry.second.due);
    });
    if (next == queues_.end()) return;
    if (ready_at(*next) > now) return transmit_at(ready_at(*next));
    const Peer to = next->first;
    auto& chains = next->second.chains;
    std::vector<FlightPointer> ended;
    std::size_t bytes = 0;
    while (!chains.empty() && bytes < packet_bytes) {
      Flight& chain = *chains.begin()->second;
      const std::size_t part = std::min(chain.unsent_bytes, packet_bytes - bytes);
      bytes += part;
      chain.unsent_bytes -= part;
      if (chain.unsent_bytes != 0) break;
      traffic_.held_bytes -= chain.record.size();
      ended.push_back(chains.extract(chains.begin()).mapped());
    }
    if (chains.empty()) queues_.erase(next);
    traffic_.queued_bytes -= bytes;
    traffic_.bytes_sent += bytes;
    ++traffic_.packets_sent;
    traffic_.round_trip = 2 * (model_.latency + model_.mean_jitter + 2 * model_.packet_cost);
    traffic_.least_round_trip = 2 * (model_.latency + 2 * model_.packet_cost);
    use_cpu(bytes);

    const Instant leaves = std::max(sending_until_, now);
    sending_until_ = leaves + cost_of(bytes);
    transmit_at(model_.has_one_queue ? now : sending_until_);
    Instant arrival = reach(to) + model_.packet_cost;
    if (model_.pipes) arrival = through_pipe(to, bytes, leaves, arrival);
    timeline_.at(network_.after_stall(to, arrival),
                 [target = network_.cards_[to], from = self_, bytes, ended = std::move(ended)] {
                   target->receive(from, bytes, ended);
                 });
  }

  // Delays a packet that would have arrived at `arrival`. A pipe keeps its packets in order.
  Instant through_pipe(Peer to, std::size_t bytes, Instant leaves, Instant arrival) {
    Pipe& pipe = pipes_[to];
    pipe.free_at = std::max(pipe.free_at, leaves) + pipe_time(to, bytes);
    arrival += pipe.free_at - timeline_.now() + network_.dice_.exponential(model_.mean_jitter);
    if (network_.are_far(self_, to)) arrival += model_.pipes->far_extra_latency;
    return pipe.last_arrival = std::max(pipe.last_arrival, arrival);
  }

  // When what leaves now gets to `peer`.
  Instant reach(Peer peer) {
    const Instant open = network_.open_at(self_, peer);
    if (open - timeline_.now() > unreachable_after) {
      timeline_.at(timeline_.now() + unreachable_after,
                   [this, peer] { complete({.kind = Completion::Kind::unreachable, .peer = peer}); });
    }
    return network_.after_stall(self_, open) + model_.latency;
  }

  void receive(Peer from, std::size_t bytes, const std::vector<FlightPointer>& chains) {
    use_cpu(bytes);
    traffic_.bytes_received += bytes;
    if (bytes == packet_bytes) {
      const Duration took = std::max(cost_of(bytes), model_.pipes ? pipe_time(from, bytes) : 0ns);
      traffic_.awaited += std::min(took, now() - std::exchange(awaited_until_, now()));
    }
    Instant& busy_until = model_.has_one_queue ? sending_until_ : receiving_until_;
    busy_until = std::max(busy_until, timeline_.now()) + cost_of(bytes);
    for (const FlightPointer& chain : chains) {
      deliver(busy_until + std::exchange(chain->extra_delay, {}) + network_.mishap(), chain);
    }
  }

  void deliver(Instant time, const FlightPointer& chain) {
    timeline_.at(time, [this, chain] {
      arrived_.push_back(chain);
      readable_();
    });
  }

  void acknowledge(const Flight& flight) {
    const Duration lazily(network_.dice_.scaled(lone_ack.count()));
    const Completion receipt{.kind = Completion::Kind::sent, .peer = self_, .tag = flight.post().receipt};
    timeline_.at(reach(flight.from) + lazily,
                 [sender = network_.cards_[flight.from], receipt] { sender->complete(receipt); });
  }

  void complete(const Completion& completion) {
    completions_.push_back(completion);
    readable_();
  }

  Network& network_;
  Timeline& timeline_;
  const NetworkModel& model_;
  const Peer self_;
  const std::function<void()> readable_;
  std::map<Peer, Queue> queues_;  // none is empty
  std::unordered_map<Peer, Pipe> pipes_;
  Instant next_transmit_ = Instant::max();
  Instant sending_until_;
  Instant awaited_until_;
  Instant receiving_until_;
  std::vector<FlightPointer> arrived_;
  std::vector<Completion> completions_;
  std::uint32_t appliers_ = 0;
  rma::Traffic traffic_;
};

class Network::Driver final : public rma::Driver {
 public:
  Driver(Card& card, rma::Port& port, rma::Allocator& allocator)
      : card_(card), poller_{card.exposure, allocator, rma::Agent(card.exposure, port, allocator)} {}

  void flush() override { flush({&poller_.agent.port(), 1}, false); }
  void flush_all() override { flush(card_.exposure.endpoint.ports, false); }
  void flush_without_patience() override { flush(card_.exposure.endpoint.ports, true); }

  std::span<const Completion> poll() override {
    card_.poll(poller_);
    flush();
    return poller_.agent.completions();
  }

  void finish() override {
    poller_.agent.finish();
    poller_.views.clear();
    std::swap(poller_.outgoing, poller_.held_back);
    if (!poller_.outgoing.empty() || poller_.agent.port().has_posts()) flush();
  }

 private:
  void flush(std::span<rma::Port> ports, bool all) {
    for (rma::Port& port : ports) {
      if (all || card_.now() >= port.held_until())
        poller_.agent.drain(port, [&](const Post& post) { card_.send(post, poller_); });
    }
    for (const FlightPointer& flight : std::exchange(poller_.outgoing, {})) card_.enqueue(flight);
    card_.release(all);
  }

  Card& card_;
  Poller poller_;
};

std::unique_ptr<rma::Driver> Network::Card::make_driver(rma::Port& port, rma::Allocator& allocator) {
  return std::make_unique<Driver>(*this, port, allocator);
}

Network::Network(Timeline& timeline, const NetworkModel& model, std::uint64_t seed, std::uint32_t domains,
                 Tap tap)
    : timeline_(timeline),
      model_(model),
      seed_(seed),
      dice_(seed),
      tap_(std::move(tap)),
      cards_(domains),
      cpu_times_(domains) {}

std::unique_ptr<rma::Transport> Network::connect(const rma::Endpoint& endpoint,
                                                 std::function<void()> readable) {
  auto card = std::make_unique<Card>(*this, endpoint, std::move(readable));
  cards_[endpoint.self] = card.get();
  return card;
}

bool Network::has_input(Peer domain) const {
  return cards_[domain] != nullptr && cards_[domain]->has_input();
}

void Network::partition(std::vector<bool> side, bool one_way, Instant until) {
  partitions_.push_back({std::move(side), one_way, until});
}

Instant Network::open_at(Peer from, Peer to) const {
  Instant open = timeline_.now();
  for (const Partition& cut : partitions_) {
    if (cut.side[from] != cut.side[to] && (cut.side[from] || !cut.one_way)) open = std::max(open, cut.until);
  }
  return open;
}

bool Network::are_far(Peer first, Peer second) const {
  const std::uint32_t zones = model_.pipes->zones;
  return mix(first, 0) % zones != mix(second, 0) % zones;
}

Duration Network::mishap() {
  if (!dice_.one_in(model_.delayed_one_in)) return {};
  return dice_.up_to(model_.longest_delay) / (1 << dice_.below(8));
}

}  // namespace troth::sim
