#include "keeper/requests/requests.hpp"

#include "control/acceptor.hpp"

namespace troth::keeper {

void Requests::accept_from(const Descriptor& listener) {
  constexpr unsigned max_connections = 2048;
  accept_connections(listener, max_connections, [this](Descriptor socket) { serve(std::move(socket)); });
}

void Requests::serve(Descriptor socket) {
  try {
    if (machine_.join_probe.answer(socket, std::bind_front(&MembershipRequests::guide_for, &membership_)))
      return;
    const auto connection =
        std::make_shared<Connection>(machine_.tls, std::move(socket), Connection::Admit::scraper_too);
    connection->set_timeout(bulk_timeout);
    connection->set_stuck_predicate([this] { return !machine_.disk.obstacle().empty(); });
    if (connection->is_http()) return clients_.serve_dashboard(*connection);
    if (!connection->is_from_member())
      return connection->send({{"refused", "the scraper's certificate only lets it look"}});
    try {
      while (answer(connection, connection->receive())) {
      }
    } catch (const NetworkError&) {
      throw;
    } catch (const std::exception& error) {
      // No thread can be made during exec. A caller that is hung up on asks again.
      if (!machine_.restarts) connection->send({{"refused", error.what()}});
    }
  } catch (const NetworkError& error) {
    if (error.cause() == NetworkError::Cause::stranger)
      log_line("turned away a caller without this cluster's credentials");
  }
}

bool Requests::answer(const std::shared_ptr<Connection>& connection, const Json& request) {
  if (request.value("format", 0) != launch::protocol)
    throw Refusal(std::string(other_version_refusal) + other_version_advice);
  const Json last = membership_.screen(request);
  if (last.is_null()) return table_.serve(connection, request);
  connection->send(last);
  return false;
}

}  // namespace troth::keeper
