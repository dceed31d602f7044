#include "keeper/node/desk_door.hpp"

#include <fcntl.h>

#include "base/socket_transfer.hpp"
#include "control/carry.hpp"
#include "launch/driver.hpp"

namespace troth::keeper {

DeskDoor::DeskDoor(Machine& machine, std::string token, std::string key)
    : machine_(machine), token_(std::move(token)), key_(std::move(key)) {
  machine.desks[token_] = this;
}

DeskDoor::~DeskDoor() {
  std::erase_if(machine_.desks, [this](const auto& each) { return each.second == this; });
  shut();
}

void DeskDoor::shut() {
  if (socket_) ::shutdown(socket_->get(), SHUT_RDWR);
}

void DeskDoor::open(const std::string& line) {
  shut();
  line_.clear();
  socket_ = std::make_shared<Descriptor>(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  const sockaddr_un address = launch::desk_address(key_);
  if (::connect(socket_->get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      !is_own_user(socket_->get()) || ::fcntl(socket_->get(), F_SETFL, 0) != 0)
    throw Refusal("the attempt's desk does not answer");
  line_ = line;
}

void DeskDoor::serve(Machine& machine, const std::shared_ptr<Connection>& caller, const Json& request) {
  const bool opens = request.at("opens");
  const std::shared_ptr<Descriptor> socket = machine.loop.ask([&] {
    const auto door = machine.desks.find(request.at("token"));
    if (door == machine.desks.end()) throw Refusal("that attempt has no desk here");
    if (opens) door->second->open(request.at("line"));
    if (door->second->line_ != request.at("line").get<std::string>()) throw Refusal("that line is closed");
    return door->second->socket_;
  });
  caller->send(Json::object());
  carry(opens ? Way::to_connection : Way::to_socket, *caller, *socket);
}

}  // namespace troth::keeper
