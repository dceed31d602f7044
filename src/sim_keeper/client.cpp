#include "sim_keeper/client.hpp"

namespace troth::keeper::simulated {

Json Client::try_once(const std::string& type, Json request) {
  constexpr int most_hops = 4;
  if (address_.empty()) address_ = cluster_.any_machine().name;
  request["permit"] = Stamp();
  try {
    for (int hop = 0; hop < most_hops; ++hop) {
      Json answer = cluster_.network.call(address_, type, request, 2s);
      if (answer.contains("again") || answer.contains("try_others")) break;
      if (answer.contains("redirect")) {
        address_ = answer["redirect"];
      } else if (answer.contains("permit")) {
        request["permit"] = answer["permit"];
      } else {
        return answer;
      }
    }
  } catch (const Refusal& refusal) {
    return {{"refused", refusal.what()}};
  } catch (const NetworkError&) {
    try_another();
  }
  try_another();
  sleep_for(dice().up_to(400ms));
  return {{"again", true}};
}

Json Client::ask(const std::string& type, const Json& request) {
  for (;;) {
    if (Json answer = try_once(type, request); !answer.contains("again")) return answer;
  }
}

bool Client::put(const std::string& machine, const File& file) try {
  cluster_.network.call(machine, "put", {{"bytes", file.bytes}, {"header", file.header}}, 2s);
  return true;
} catch (const NetworkError&) {
  return false;
}

}  // namespace troth::keeper::simulated
