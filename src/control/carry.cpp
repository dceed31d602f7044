#include "control/carry.hpp"

#include <cstring>

#include "base/socket_transfer.hpp"

namespace troth::keeper {

namespace {

using PieceBytes = std::uint32_t;  // which goes before each

void send_pieces(Connection& connection, const Descriptor& socket) {
  std::string room(std::size_t{256} << 10, '\0');
  for (;;) {
    const ssize_t came = TEMP_FAILURE_RETRY(
        ::recv(socket.get(), room.data() + sizeof(PieceBytes), room.size() - sizeof(PieceBytes), 0));
    if (came <= 0) return;
    const auto count = static_cast<PieceBytes>(came);
    std::memcpy(room.data(), &count, sizeof count);
    connection.send_bytes({room.data(), sizeof count + count});
  }
}

void receive_pieces(Connection& connection, const Descriptor& socket) {
  for (bool is_open = true; is_open;) {
    PieceBytes count = 0;
    connection.receive_bytes(
        sizeof count, [&](std::string_view bytes) { std::memcpy(&count, bytes.data(), sizeof count); });
    connection.receive_bytes(count, [&](std::string_view bytes) {
      is_open = is_open && transfer(::send, socket.get(), bytes.data(), bytes.size());
    });
  }
}

}  // namespace

void carry(Way way, Connection& connection, const Descriptor& socket) noexcept {
  // Either end may be stopped for any time, but its kernel must answer.
  connection.set_timeout(std::chrono::years(100));
  connection.watch_path();
  try {
    way == Way::to_connection ? send_pieces(connection, socket) : receive_pieces(connection, socket);
  } catch (const std::exception&) {  // NOLINT(*-empty-catch): both ends see the line close
  }
  connection.interrupt();
  ::shutdown(socket.get(), SHUT_RDWR);
}

}  // namespace troth::keeper
