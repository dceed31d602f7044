#include "runtime/promise/exchange.hpp"

namespace troth::runtime {
namespace {

enum class Route : std::uint8_t {
  direct,
  tree,
  tree_as_new_child,  // the relay must stay until this proxy releases
};

}  // namespace

void Exchange::fetch(Cell& cell, std::int64_t priority) {
  if (!cell.is_set()) {
    Link& link = directory_.link(cell);
    const Peer home = directory_.home_of(cell);
    const Peer to = link.wide ? directory_.overlay().parent(home) : home;
    Route route = link.wide ? Route::tree : Route::direct;
    if (to != home && std::exchange(link.relay, to) == nobody) route = Route::tree_as_new_child;
    ByteWriter& out = messenger_.begin(Topic::attach);
    directory_.write_subject(out, cell);
    out.put(priority);
    out.put(route);
    messenger_.send(to, pacing_.delivery(rma::control_priority));
  }
  flow_.release(cell);
}

void Exchange::on_attach(Message& message) {
  Cell& cell = directory_.read_subject(message.in);
  Link& link = *cell.link;
  const Link::Subscriber reader{message.from, message.in.get<std::int64_t>()};
  const auto route = message.in.get<Route>();
  if (route == Route::tree_as_new_child) directory_.count_child(cell, 1);
  if (route != Route::direct && cell.away) link.wide = true;
  if (route == Route::direct && link.direct_readers++ >= directory_.overlay().direct_readers()) {
    send_back(Topic::redirect, cell, reader);
  } else {
    subscribe(cell, reader);
  }
  flow_.release(cell);
}

void Exchange::subscribe(Cell& cell, Link::Subscriber reader) {
  Link& link = *cell.link;
  if (Parcel* const value = ThreadContext::pin(cell)) {
    send_value(cell, *value, reader);
    return flow_.unpin(cell, *value);
  }
  if (link.incoming != nullptr) return send_value(cell, *link.incoming, reader);
  link.subscribers.push_back(reader);
  if (std::exchange(link.waiting, true)) return;
  ThreadContext::retain(cell);
  cell.agent_waiter = {};
  if (!flow_.attach(cell, cell.agent_waiter)) return publish(cell);
  if (cell.away) flow_.want(cell, reader.priority);
}

void Exchange::publish(Cell& cell) {
  // A proxy that the agent waits on is not evicted, so the value is there.
  Link& link = *cell.link;
  link.waiting = false;
  for (const Link::Subscriber& reader : link.subscribers) {
    // The setter has the value, unless it has evicted it since.
    reader.peer == link.setter ? send_back(Topic::recheck, cell, reader)
                               : send_value(cell, *cell.value, reader);
  }
  link.subscribers.clear();
  if (cell.away) directory_.note_copy(cell);
  flow_.release(cell);
}

void Exchange::send_back(Topic topic, Cell& cell, Link::Subscriber reader) {
  ByteWriter& out = messenger_.begin(topic);
  directory_.write_subject(out, cell);
  out.put(reader.priority);
  messenger_.send(reader.peer, pacing_.delivery(rma::control_priority));
}

void Exchange::on_attach_again(Message& message) {
  Cell& cell = directory_.read_subject(message.in);
  if (message.topic == Topic::redirect) cell.link->wide = true;
  cell.wanted.load() ? fetch(cell, message.in.get<std::int64_t>()) : flow_.release(cell);
}

void Exchange::send_value(Cell& cell, Parcel& value, Link::Subscriber reader) {
  ByteWriter& out = messenger_.begin(Topic::value);
  directory_.write_subject(out, cell);
  out.put(reader.priority);
  directory_.write_parcel(out, value, reader.peer);
  directory_.count_copy_sent(cell);
  messenger_.send(reader.peer, pacing_.delivery(reader.priority), value);
}

void Exchange::on_value(Message& message) {
  Cell& cell = directory_.read_subject(message.in);
  const auto priority = message.in.get<std::int64_t>();
  Parcel& value = directory_.read_parcel(message.in);
  // A value that tasks are not about to read stays at its home while there is no room for it.
  if (Messenger::is_offered(message) && cell.address != root_address &&
      !directory_.has_room_for(value.total_bytes) && flow_.announce(cell, value.total_bytes)) {
    cell.link->evicted = true;
    messenger_.decline(message);
    flow_.release(value);
    return flow_.release(cell);
  }
  directory_.count_copy_received(cell);
  directory_.note_fetched(cell, value);
  const bool whole = messenger_.receive_bulk(message, value, priority, [this, &cell, &value] {
    if (cell.link->incoming == &value) cell.link->incoming = nullptr;
    flow_.fill(cell, value);
    directory_.note_copy(cell);
    flow_.release(cell);
  });
  if (whole) return;
  cell.link->incoming = &value;
  for (const Link::Subscriber& reader : cell.link->subscribers) send_value(cell, value, reader);
  cell.link->subscribers.clear();
}

void Exchange::send_home(Cell& cell, Parcel& value, Epoch epoch, std::int64_t priority) {
  const Peer home = directory_.home_of(cell);
  ByteWriter& out = messenger_.begin(Topic::set);
  directory_.write_subject(out, cell);
  out.put(epoch);
  out.put(priority);
  directory_.write_parcel(out, value, home);
  messenger_.send(home, pacing_.delivery(priority), value);
  ++transit_.sent[epoch % 2];
  directory_.note_copy(cell);
  flow_.release(value);
  flow_.release(cell);
}

void Exchange::on_set(Message& message) {
  Cell& cell = directory_.read_subject(message.in);
  const auto epoch = message.in.get<Epoch>();
  const auto priority = message.in.get<std::int64_t>();
  Parcel& value = directory_.read_parcel(message.in);
  cell.link->setter = message.from;
  messenger_.receive_bulk(message, value, priority, [this, &cell, &value, epoch, priority] {
    flow_.set(cell, value, epoch, priority);
    ++transit_.landed[epoch % 2];
    flow_.release(cell);
  });
}

}  // namespace troth::runtime
