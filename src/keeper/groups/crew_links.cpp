#include "keeper/groups/crew_links.hpp"

namespace troth::keeper {

namespace {

constexpr unsigned redial_ticks = 3;

}  // namespace

CrewLinks::CrewLinks(Machine& machine, Attempt::Addresses address_of, std::function<void(Json&)> on_report)
    : machine_(machine),
      address_of_(std::move(address_of)),
      on_report_(std::move(on_report)),
      lifetime_(machine.loop) {}

CrewLinks::~CrewLinks() {
  *over_ = true;
  for (const auto& [name, link] : links_) {
    if (link.connection) link.connection->interrupt();
  }
}

void CrewLinks::follow(const Seats& seats, Json call) {
  call_ = std::move(call);
  std::erase_if(links_, [&](const auto& entry) {
    const auto& [name, link] = entry;
    if (const auto seat = seats.find(name); seat != seats.end() && seat->second == link.seat) return false;
    if (link.connection) link.connection->interrupt();
    return true;
  });
  for (const auto& [name, seat] : seats) {
    if (const auto [link, is_new] = links_.try_emplace(name, Link{seat}); is_new) dial(name, link->second);
  }
}

CrewLinks::Link* CrewLinks::find(const std::string& name, const Seat& seat) {
  const auto found = links_.find(name);
  return found != links_.end() && found->second.seat == seat ? &found->second : nullptr;
}

void CrewLinks::dial(const std::string& name, Link& link) {
  link.is_dialling = true;
  Json request = call_;
  request.update({{"seat", link.seat}, {"caller", machine_.self.address}});
  const auto heard =
      lifetime_.bind([this, name, seat = link.seat](const std::shared_ptr<Connection>& connection,
                                                    const std::shared_ptr<Json>& message) {
        Link* const found = find(name, seat);
        if (found == nullptr) return connection->interrupt();
        found->connection = connection;
        for (Json& report : message->at("reports")) on_report_(report);
      });
  const auto ended = lifetime_.bind([this, name, seat = link.seat] {
    if (Link* const found = find(name, seat)) {
      found->is_dialling = false;
      found->dial_in_ticks = std::exchange(found->connection, nullptr) ? 0 : redial_ticks;
    }
  });
  in_background([tls = machine_.tls, address = address_of_(name), request, heard, ended, over = over_] {
    try {
      const auto connection = std::make_shared<Connection>(tls, address);
      connection->call("crew", request);
      connection->stream([&](Json message) {
        *over ? connection->interrupt() : heard(connection, std::make_shared<Json>(std::move(message)));
      });
    } catch (const std::exception&) {
      // It is dialled again for as long as it has that seat.
      return ended();
    }
    ended();
  });
}

void CrewLinks::post(const std::string& machine, const Json& message) const {
  if (const auto link = links_.find(machine); link != links_.end() && link->second.connection)
    link->second.connection->post(encode_frame(message));
}

void CrewLinks::tick() {
  for (auto& [name, link] : links_) {
    if (!link.is_dialling && link.dial_in_ticks-- == 0) dial(name, link);
  }
}

}  // namespace troth::keeper
