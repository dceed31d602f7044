// A TCP connection without TLS.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "base/clock.hpp"
#include "control/addresses.hpp"

namespace troth::keeper {

struct PlainDial {
  // `to` has a numeric host.
  PlainDial(const Endpoint& to, Duration patience) {
    socket.async_connect({boost::asio::ip::make_address(to.host), to.port},
                         [this](auto outcome) { error = outcome; });
    io.run_for(patience);
  }

  [[nodiscard]] bool is_refused() const { return error == boost::asio::error::connection_refused; }

  boost::asio::io_context io;
  boost::asio::ip::tcp::socket socket{io};
  boost::system::error_code error = boost::asio::error::timed_out;
};

}  // namespace troth::keeper
