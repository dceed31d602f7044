#include "keeper/requests/request_table.hpp"

#include <fmt/format.h>

namespace troth::keeper {

void RequestTable::add(const std::string& type, std::function<Json(const Json&)> answer) {
  add_exchange(type, [answer = std::move(answer)](Connection& caller, const Json& request) {
    caller.send(caller.keep_alive([&] { return answer(request); }));
  });
}

void RequestTable::add_exchange(const std::string& type,
                                std::function<void(Connection&, const Json&)> exchange) {
  handlers_[type] = {[exchange = std::move(exchange)](const std::shared_ptr<Connection>& caller,
                                                      const Json& request) { exchange(*caller, request); }};
}

void RequestTable::add_last(const std::string& type,
                            std::function<void(const std::shared_ptr<Connection>&, const Json&)> take) {
  handlers_[type] = {std::move(take), true};
}

bool RequestTable::serve(const std::shared_ptr<Connection>& connection, const Json& request) const {
  const std::string type = request.at("type");
  const auto handler = handlers_.find(type);
  if (handler == handlers_.end()) throw Refusal(fmt::format("'{}' is not a request", type));
  handler->second.serve(connection, request);
  return !handler->second.is_last;
}

}  // namespace troth::keeper
