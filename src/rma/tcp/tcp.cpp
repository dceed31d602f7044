// One thread's part in driving a TCP transport: from ports to lanes, and between lanes and their sockets.
#include "rma/tcp/tcp.hpp"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <thread>

#include "base/require.hpp"
#include "rma/tcp/hub.hpp"

namespace troth::rma {
namespace {

// One call moves about this much each way, so that neither direction starves the other.
constexpr std::size_t call_bytes = 256 << 10;
// Short writes always go. Only bulk is left for the next call.
constexpr std::size_t short_write_bytes = 8 << 10;
constexpr unsigned polls_before_yield = 4;
constexpr std::size_t max_ready = 64;
constexpr std::size_t first_batch_bytes = 1000;
constexpr std::size_t second_batch_bytes = 16 << 10;
// Nothing can pass between joined chains.
constexpr std::size_t joined_bytes = 4 << 10;

class TcpDriver final : public Driver {
 public:
  TcpDriver(Hub& hub, Port& port, Allocator& allocator) : hub_(hub), agent_(hub.exposure, port, allocator) {}

  void flush() override { flush({&agent_.port(), 1}); }
  void flush_all() override { flush(hub_.exposure.endpoint.ports); }
  void flush_without_patience() override {
    flush(hub_.exposure.endpoint.ports, true);
    hub_.end_patience();
    flush();
  }

  std::span<const Completion> poll() override {
    std::array<epoll_event, max_ready> buffer;  // NOLINT(*-member-init)
    const int count = epoll_wait(hub_.descriptor(), buffer.data(), max_ready, 0);
    const auto ready = std::span(buffer).first(static_cast<std::size_t>(std::max(count, 0)));
    const Instant now = hub_.clock.now();
    bool has_callers = false;
    // Epoll reports a socket for as long as it is ready, so one that is passed over is not lost.
    std::size_t read_bytes = 0;
    for (const epoll_event& event : ready) {
      if (event.data.u32 == Hub::switchboard_event) {
        has_callers = true;
      } else if (Lane& lane = hub_.lane(event.data.u32); lane.lock.try_lock()) {
        // Every connection is read once. Only the first few with bulk are read on.
        read_bytes += serve(lane, event.events, read_bytes < call_bytes ? call_bytes / 2 : 1, now);
      } else {
        passed_over_ = true;
      }
    }
    moved_ |= read_bytes != 0;
    passed_over_ |= !hub_.tend(now, has_callers, &agent_);
    // Answers do not wait for whoever handles the completions.
    if (agent_.port().has_posts()) flush();
    return agent_.completions();
  }

  void finish() override {
    agent_.finish();
    flush();
    // All that there is to do is another thread's, and that one may be waiting for this very core.
    fruitless_polls_ = passed_over_ && !moved_ ? fruitless_polls_ + 1 : 0;
    passed_over_ = moved_ = false;
    if (fruitless_polls_ >= polls_before_yield) std::this_thread::yield();
  }

 private:
  // The lanes that one flush uses for one peer.
  struct Route {
    Lanes* lanes = nullptr;
    Batch* small = nullptr;
    std::size_t last_small = SIZE_MAX;  // where the last record of that begins, if it is a small chain's
  };

  // Returns how far the peer's stream advanced. Requires: the lane's lock, which it lets go of.
  std::size_t serve(Lane& lane, std::uint32_t events, std::size_t budget, Instant now) {
    Link& link = lane.link;
    const std::uint64_t start = link.inbox.position();
    if ((events & EPOLLOUT) != 0) link.blocked = false;
    if (events != EPOLLOUT && link.connection() != nullptr) link.read(budget, scratch_, agent_, hub_.clock);
    const std::size_t advance = link.inbox.position() - start;
    if (advance != 0) hub_.note_heard(lane, advance, now);
    // Writing is left to finish(), so that the caller sees what has come first and its replies share the
    // write.
    hub_.use_and_unlock(lane, now, [] {});
    return advance;
  }

  void flush(std::span<Port> ports, bool even_held = false) {
    const Instant now = hub_.clock.now();
    for (Port& port : ports) {
      if (even_held || now >= port.held_until())
        agent_.drain(port, [&](const Post& post) { stage(post, now); });
    }
    if (!staged_.empty()) mail_staged();
    if (hub_.may_have_due(now)) {
      found_.clear();
      hub_.find_due(now, found_);
      for (Lane* const lane : found_)
        writers_.emplace_back(lane->urgency.load(std::memory_order_relaxed), lane);
    }
    write_in_order(now);
    hub_.tend(now, false, nullptr);
  }

  void stage(const Post& post, Instant now) {
    Route& route = routes_[post.to];
    if (route.lanes == nullptr) route.lanes = &hub_.lanes_to(post.to);
    const bool small = post.large_bytes == 0 && post.priority != last_priority;
    if (small && join(route, post)) return;
    if (small && route.small == nullptr) route.small = &batch_for(route.lanes->choose_for_small());
    Lane* const lane =
        small ? nullptr : &route.lanes->choose_for_large(post.wire_bytes(), post.priority, now);
    Batch& batch = small ? *route.small : batch_for(*lane);
    if (!small) {
      // At once, since the next choice depends on it.
      lane->backlog.fetch_add(post.wire_bytes(), std::memory_order_relaxed);
      batch.wire_bytes += post.wire_bytes();
    }
    pad(batch);
    if (&batch == route.small) route.last_small = small ? batch.records.size() : SIZE_MAX;
    append(batch, post, small ? post.record().first(sizeof post + post.frame_bytes) : post.record());
    batch.urgency = std::min(batch.urgency, post.priority);
  }

  // Small chains of one priority become one long frame, so that all that follows is done once for them.
  static bool join(const Route& route, const Post& post) {
    if (route.last_small == SIZE_MAX) return false;
    Post& last = *reinterpret_cast<Post*>(&route.small->records[route.last_small]);
    if (last.priority != post.priority || last.receipt != 0 || last.frame_bytes >= joined_bytes) return false;
    last.receipt = post.receipt;
    last.frame_bytes += post.frame_bytes;
    last.record_bytes = static_cast<std::uint32_t>(Post::padded(sizeof last + last.frame_bytes));
    append(*route.small, post, post.frame());
    return true;
  }

  static void append(Batch& batch, const Post& post, Bytes bytes) {
    std::vector<std::byte>& records = batch.records;
    if (records.size() + bytes.size() > records.capacity())
      records.reserve(std::max(second_batch_bytes, 2 * (records.size() + bytes.size())));
    records.insert(records.end(), bytes.begin(), bytes.end());
    batch.patience = std::min(batch.patience, post.patience);
  }

  static void pad(Batch& batch) { batch.records.resize(Post::padded(batch.records.size())); }

  Batch& batch_for(Lane& lane) {
    std::unique_ptr<Batch>& batch = staged_[&lane];
    if (!batch) {
      batch = std::make_unique<Batch>();
      batch->records.reserve(first_batch_bytes);
    }
    return *batch;
  }

  void mail_staged() {
    for (auto& [lane, batch] : staged_) {
      pad(*batch);
      writers_.emplace_back(batch->urgency, lane);
      lane->mail.push(*batch.release());
    }
    for (const auto& [peer, route] : routes_) {
      if (Lane* const wanted = route.lanes->take_wanted()) hub_.desire(*wanted);
    }
    staged_.clear();
    routes_.clear();
  }

  // The lane with the most urgent data goes first.
  void write_in_order(Instant now) {
    std::ranges::sort(writers_);
    std::size_t written = 0;
    for (const auto& [urgency, lane] : writers_) {
      if (!(lane->mail.empty() ? lane->lock.try_lock() : lane->lock.try_lock_or_flag())) {
        passed_over_ = true;
        continue;
      }
      hub_.use_and_unlock(*lane, now, [&, lane = lane] { write(*lane, now, written); });
    }
    writers_.clear();
    moved_ |= written != 0;
  }

  void write(Lane& lane, Instant now, std::size_t& written) {
    Link& link = lane.link;
    while (lane.due <= now && link.can_write() &&
           (written < call_bytes || link.backlog() <= short_write_bytes)) {
      // Lanes before this one may have taken a while, and the ack in the write times the round trip.
      const std::size_t bytes = link.write(scratch_, written == 0 ? now : hub_.clock.now());
      hub_.note_written(lane, bytes, now);
      written += bytes;
      if (!link.is_behind() && !link.outbox.has_queued() && link.inbox.unacknowledged() == 0)
        lane.due = Instant::max();
    }
  }

  Hub& hub_;
  Agent agent_;
  boost::unordered_flat_map<Peer, Route> routes_;  // these four last for one flush
  boost::unordered_flat_map<Lane*, std::unique_ptr<Batch>> staged_;
  std::vector<std::pair<std::int64_t, Lane*>> writers_;
  std::vector<Lane*> found_;
  bool passed_over_ = false;  // since the last finish(), a lock was held
  bool moved_ = false;        // and bytes were read or written
  unsigned fruitless_polls_ = 0;
  Scratch scratch_;
};

}  // namespace

std::unique_ptr<Driver> Hub::make_driver(Port& port, Allocator& allocator) {
  return std::make_unique<TcpDriver>(*this, port, allocator);
}

std::unique_ptr<Transport> make_tcp_transport(const Endpoint& endpoint, const TcpOptions& options,
                                              const Clock& clock) {
  require(endpoint.self < options.addresses.size(), "this peer has no address");
  require(!options.key.empty(), "the transport needs a key");
  return std::make_unique<Hub>(endpoint, options, clock);
}

}  // namespace troth::rma
