// The switchboard's answer to silence: spare dials, ways through a third peer, and the way back.
#include <fmt/format.h>

#include "rma/tcp/splice.hpp"
#include "rma/tcp/switchboard.hpp"

namespace troth::rma {
namespace {

// Others follow it, so this need only allow for a handshake over two long paths.
constexpr Duration spare_life = 3 * Stall::step_ticks * tick_time;
constexpr Duration first_return_wait = std::chrono::seconds(1);
constexpr Duration longest_return_wait = std::chrono::seconds(32);
constexpr Peer thirds_considered = 64;

}  // namespace

void Switchboard::note_silence(Channel channel, unsigned ticks, Instant now) {
  Line& line = lines_[channel];
  if (line.stall && ticks < line.stall->ticks()) {
    if (line.stall->has_dialled()) report_stall(channel, "for", now);
    line.stall.reset();
    drop_spares(line);
  }
  // A peer that refuses us has not stalled.
  if (ticks < Stall::first_tick || now < line.refused_until) return;
  if (!line.stall) line.stall.emplace();
  const Connection* const current = line.connection;
  const bool machine_answers = current != nullptr && current->stage != Connection::Stage::connecting &&
                               current->third == no_peer && !is_resending(current->socket.get());
  const Stall::Step step = line.stall->advance(ticks, machine_answers);
  if (step.direct) dial_spare(channel, no_peer, now);
  if (step.detour && addresses_.size() > 2) dial_spare(channel, next_third(channel), now);
  if (ticks == unreachable_ticks) report_stall(channel, "yet, after", now);
}

void Switchboard::report_stall(Channel channel, std::string_view when, Instant now) {
  const Stall& stall = *lines_[channel].stall;
  const Peer peer = peer_of(channel);
  const std::string subject = fmt::format("domain {} had no answer from domain {} at {} {}", self_, peer,
                                          host_of(addresses_[peer]), when);
  if (!may_complain(subject + stall.diagnosis(), now)) return;
  const std::chrono::duration<double> time = stall.ticks() * tick_time;
  say(fmt::format("{} {:.1f} s: {}", subject, time.count(), stall.diagnosis()));
}

// Each in turn, from a place that differs between pairs. One on either end's machine shares its paths.
Peer Switchboard::next_third(Channel channel) {
  const Peer peer = peer_of(channel);
  const auto count = static_cast<Peer>(addresses_.size());
  const auto host = [&](Peer which) { return host_of(addresses_[which]); };
  Peer& last = lines_[channel].third_tried;
  const Peer start = last != no_peer ? last : self_ + peer;
  last = no_peer;
  for (Peer step = 1; step <= std::min(count, thirds_considered); ++step) {
    const Peer third = (start + step) % count;
    if (third == self_ || third == peer) continue;
    if (host(third) != host(self_) && host(third) != host(peer)) return last = third;
    if (last == no_peer) last = third;
  }
  return last;
}

void Switchboard::dial_spare(Channel channel, Peer third, Instant now) {
  // It closes nothing, and takes at most half of what is left for callers.
  if (open_.size() >= max_connections_ * 7 / 8) return;
  Connection* const spare = start_dial(channel, third, now);
  if (spare == nullptr) return;
  spare->expires = now + spare_life;
  next_sweep_ = std::min(next_sweep_, spare->expires);
  lines_[channel].spares.push_back(spare);
}

void Switchboard::drop_spares(Line& line) {
  for (Connection* const spare : std::exchange(line.spares, {})) discard(*spare);
}

// The peer has proved the key over this dial. It is greeted over no other, or the ends could each keep one.
void Switchboard::prefer(Connection& dial) {
  Line& line = lines_[dial.channel];
  std::erase(line.spares, &dial);
  dial.expires = Instant::max();
  replace(line, dial);
}

void Switchboard::note_route(Line& line, Connection& connection, Instant now) {
  const bool is_direct = connection.third == no_peer;
  if (line.stall) line.stall->note_connection(is_direct ? std::nullopt : std::optional(connection.third));
  if (std::exchange(line.third, connection.third) != no_peer && is_direct) {
    const std::string text =
        fmt::format("domain {} reaches domain {} directly again", self_, peer_of(connection.channel));
    if (may_complain(text, now)) say(text);
  }
  if (is_direct || !connection.dialled) return;
  // A path may pass a handshake and nothing more, so each return that does not last puts off the next.
  line.return_wait = std::clamp(2 * line.return_wait, first_return_wait, longest_return_wait);
  connection.return_at = now + line.return_wait;
  next_sweep_ = std::min(next_sweep_, connection.return_at);
}

void Switchboard::try_return(Connection& detour, Instant now) {
  if (now >= detour.return_at) {
    detour.return_at = now + lines_[detour.channel].return_wait;
    dial_spare(detour.channel, no_peer, now);
  }
  next_sweep_ = std::min(next_sweep_, detour.return_at);
}

// The third peer has agreed, so what is said next reaches the one that we want.
void Switchboard::pass_third(Connection& dial, Instant now) {
  if (std::optional<Stall>& stall = lines_[dial.channel].stall) stall->note_third(dial.third);
  dial.asks_third = false;
  dial.address = addresses_[peer_of(dial.channel)];
  dial.tls.reset();
  dial.greeting_bytes = 0;
  dial.stage = Connection::Stage::proving;
  answer(dial, {}, now);
}

// Only a caller that has proved the key gets here, and only to a peer of this attempt.
void Switchboard::splice(Connection& caller, Instant now) {
  const SocketAddress& address = addresses_[caller.greeting.to];
  Descriptor socket = open_.size() < max_connections_ ? dial(address) : Descriptor();
  if (!socket) return close(caller);
  Connection& onward = add(std::move(socket), address, now, EPOLLIN);
  caller.tls.reset();
  caller.spliced_to = &onward;
  onward.spliced_to = &caller;
  for (Connection* const end : {&caller, &onward}) {
    end->stage = Connection::Stage::spliced;
    end->expires = Instant::max();
    end->heard.store(true);
  }
}

void Switchboard::pump(Connection& end, std::uint32_t events) {
  const std::array ends{&end, end.spliced_to};
  const std::array before{splice_events(*ends[0]), splice_events(*ends[1])};
  if (!pump_splice(end, events)) return close(end);
  for (const std::size_t side : {0, 1}) {
    if (const std::uint32_t after = splice_events(*ends[side]); after != before[side])
      watch(EPOLL_CTL_MOD, ends[side]->socket.get(), after, ends[side]);
  }
}

}  // namespace troth::rma
