#include "keeper/machine/passage.hpp"

#include <boost/asio/write.hpp>
#include <thread>

#include "control/plain_dial.hpp"

namespace troth::keeper {

namespace {

using TcpSocket = boost::asio::ip::tcp::socket;

void copy_until_closed(TcpSocket& from, TcpSocket& to) {
  std::string chunk(std::size_t{256} << 10, '\0');
  boost::system::error_code error;
  while (!error) {
    const std::size_t count = from.read_some(boost::asio::buffer(chunk), error);
    if (!error) boost::asio::write(to, boost::asio::buffer(chunk, count), error);
  }
  ::shutdown(to.native_handle(), SHUT_RDWR);
}

}  // namespace

void pass_to(Connection& client, const std::string& address) {
  PlainDial dial(resolve(address), usual_timeout);
  if (dial.error) return client.send({{"unreached", dial.error.message()}, {"refuses", dial.is_refused()}});
  TcpSocket& member = dial.socket;
  client.send(Json::object());
  TcpSocket caller(dial.io, boost::asio::ip::tcp::v4(), client.leave_tls().release());
  for (TcpSocket* each : {&caller, &member}) {
    each->set_option(boost::asio::ip::tcp::no_delay(true));
    each->set_option(TcpSocket::keep_alive(true));
  }
  const std::jthread back([&] { copy_until_closed(member, caller); });
  copy_until_closed(caller, member);
}

}  // namespace troth::keeper
