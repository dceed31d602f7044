#include "control/carry.hpp"

#include <cstring>

#include "base/socket_transfer.hpp"

namespace troth::keeper {

namespace {

using PieceBytes = std::uint32_t;  // which goes before each
constexpr std::size_t longest_piece = 256 << 10;
constexpr int socket_bytes = 1 << 20;

void send_pieces(Connection& connection, const Descriptor& socket) {
  std::string room(longest_piece, '\0');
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
  std::string room(longest_piece, '\0');
  PieceBytes count = 0;
  do {
    connection.receive_into({reinterpret_cast<char*>(&count), sizeof count});
    if (count > room.size()) return;
    connection.receive_into({room.data(), count});
  } while (transfer(::send, socket.get(), room.data(), count));
}

}  // namespace

void carry(Way way, Connection& connection, const Descriptor& socket) noexcept {
  // Either end may be stopped for any time, but its kernel must answer.
  connection.set_timeout(std::chrono::years(100));
  connection.watch_path();
  ::setsockopt(socket.get(), SOL_SOCKET, SO_SNDBUF, &socket_bytes, sizeof socket_bytes);
  try {
    way == Way::to_connection ? send_pieces(connection, socket) : receive_pieces(connection, socket);
  } catch (const std::exception&) {  // NOLINT(*-empty-catch): both ends see the line close
  }
  connection.interrupt();
  ::shutdown(socket.get(), SHUT_RDWR);
}

}  // namespace troth::keeper
