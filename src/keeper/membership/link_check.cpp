#include "keeper/membership/link_check.hpp"

namespace troth::keeper {

namespace {

constexpr std::size_t padding_bytes = 4000;  // more than fits in two packets of an ordinary network

constexpr int rounds = 3;
// Congestion loses a packet in hundreds. This many, of about fifteen, is a broken card or cable.
constexpr std::uint32_t max_resent_packets = 3;

// Echoes a few times and then asks. Returns whether the link lost little, and the answer has no fault to
// tell.
bool is_sound(const Machine& machine, const std::string& address, Timeout timeout,
              const std::string& type = "echo", Json request = Json::object()) {
  request.update({{"padding", std::string(padding_bytes, ' ')}, {"timeout_ms", timeout.count()}});
  Connection other(machine.tls, address, timeout);
  for (int round = 1; round <= rounds; ++round) {
    const Json answer = other.call(round < rounds ? "echo" : type, request);
    if (other.resent_packets() > max_resent_packets || !answer.value("sound", true)) return false;
  }
  return true;
}

}  // namespace

bool can_reach(const Machine& machine, const std::string& address, Timeout timeout) {
  try {
    return is_sound(machine, address, timeout);
  } catch (const NetworkError&) {
    return false;
  }
}

LinkState check_link(const Machine& machine, const std::string& address, Timeout timeout) {
  try {
    return is_sound(machine, address, timeout, "call_back", {{"address", machine.self.address}})
               ? LinkState::sound
               : LinkState::broken;
  } catch (const NetworkError& error) {
    return error.cause() == NetworkError::Cause::silent ? LinkState::broken : LinkState::absent;
  } catch (const Refusal&) {
    return LinkState::broken;
  }
}

bool confirms_break(const Machine& machine, const std::string& witness, const std::string& accused,
                    Timeout timeout) {
  try {
    return check_link(machine, witness, timeout) == LinkState::sound &&
           !Connection(machine.tls, witness, timeout)
                .call("check_link", {{"address", accused}, {"timeout_ms", timeout.count()}})
                .at("sound");
  } catch (const std::runtime_error&) {
    return false;
  }
}

bool is_cut_off(const Machine& machine, const Names& addresses, Timeout timeout) {
  struct Poll {
    std::mutex mutex;
    std::condition_variable changed;
    std::multiset<LinkState> states;
  };
  const auto poll = std::make_shared<Poll>();
  for (const std::string& address : addresses) {
    in_background([&machine, address, timeout, poll] {
      LinkState state = LinkState::broken;
      const std::shared_ptr<void> ending(nullptr, [&](void*) {
        const std::lock_guard lock(poll->mutex);
        poll->states.insert(state);
        poll->changed.notify_one();
      });
      state = check_link(machine, address, timeout);
    });
  }
  std::unique_lock lock(poll->mutex);
  poll->changed.wait(lock, [&] {
    return poll->states.contains(LinkState::sound) || poll->states.size() == addresses.size();
  });
  return !poll->states.contains(LinkState::sound) && poll->states.contains(LinkState::broken);
}

bool is_link_check(const std::string& type) {
  return type == "echo" || type == "call_back" || type == "check_link";
}

Json answer_link_check(const Machine& machine, const Json& request) {
  const Timeout timeout(request.at("timeout_ms").get<Timeout::rep>());
  Json answer{{"padding", request.value("padding", "")}};
  if (request.at("type") == "call_back") answer["sound"] = can_reach(machine, request.at("address"), timeout);
  if (request.at("type") == "check_link")
    answer["sound"] = check_link(machine, request.at("address"), timeout) == LinkState::sound;
  return answer;
}

}  // namespace troth::keeper
