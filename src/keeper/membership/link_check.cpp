#include "keeper/membership/link_check.hpp"

#include <sstream>

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr std::size_t padding_bytes = 4000;  // more than fits in two packets of an ordinary network

constexpr int rounds = 3;
// Congestion loses a packet in hundreds. This many, of about fifteen, is a broken card or cable.
constexpr std::uint32_t max_resent_packets = 3;
// A timeout longer than this allows for stalls, in which TCP sends again what was never lost.
constexpr Timeout short_timeout = 3s;
constexpr Timeout resend_period = 200ms;

constexpr Duration prompt_echo = 30ms;  // one that is slower may have stood in a queue
constexpr std::size_t bulk_bytes = 128 << 10;
constexpr int bulk_rounds = 8;
constexpr int loss_rounds = 64;
constexpr double busy_bytes_a_second = 1e6;

// All that this machine has received and sent, on any interface.
std::uint64_t traffic_bytes() {
  constexpr int fields_between = 7;
  std::istringstream table(read_text("/proc/self/net/dev").value_or(""));
  std::uint64_t total = 0;
  for (std::string line; std::getline(table, line);) {
    std::istringstream fields(line.substr(line.find(':') + 1));
    std::uint64_t count = 0;
    for (int field = 0; fields >> count; ++field)
      total += field == 0 || field == fields_between + 1 ? count : 0;
  }
  return total;
}

// Echoes `count` times, and returns true as soon as `is_poor` does. A full link is as poor as a thin one, but
// carries much else, which excuses it. `theirs` is the other machine's traffic so far, and is kept so.
bool proves_poor(Connection& other, std::uint64_t& theirs, const Json& request, int count, Scrutiny scrutiny,
                 const std::function<bool(Duration taken)>& is_poor) {
  const std::uint64_t own_before = traffic_bytes();
  const std::uint64_t theirs_before = theirs;
  const Instant began = now();
  for (int round = 0; round < count; ++round) {
    theirs = other.call("echo", request).at("traffic");
    if (!is_poor(now() - began)) continue;
    const std::chrono::duration<double> taken = now() - began;
    const auto busiest = static_cast<double>(std::max(theirs - theirs_before, traffic_bytes() - own_before));
    return scrutiny == Scrutiny::strict || busiest < busy_bytes_a_second * taken.count();
  }
  return false;
}

// Whether a megabyte takes too long to echo. Over a short distance it may be in time although many packets
// are lost, so if any was, small echoes follow, which overflow no queue.
bool is_thin(Connection& other, std::uint64_t theirs, Timeout timeout, Scrutiny scrutiny) {
  const auto echo_of = [&](std::size_t bytes) {
    return Json{{"padding", std::string(bytes, ' ')}, {"timeout_ms", timeout.count()}};
  };
  other.set_timeout(3 * timeout);
  const Instant began = now();
  if (proves_poor(other, theirs, echo_of(bulk_bytes), bulk_rounds, scrutiny,
                  [&](Duration taken) { return taken >= timeout; }))
    return true;
  std::uint32_t resent = other.resent_packets();
  if (resent <= max_resent_packets || timeout > short_timeout || now() - began >= timeout) return false;
  int lossy_rounds = 0;
  return proves_poor(other, theirs, echo_of(padding_bytes), loss_rounds, scrutiny, [&](Duration) {
    const std::uint32_t before = std::exchange(resent, other.resent_packets());
    return resent > before && ++lossy_rounds == loss_rounds / 8;
  });
}

// Echoes a few times and then asks, which must find no fault either.
LinkState test(const Machine& machine, const std::string& address, Timeout timeout, Scrutiny scrutiny,
               const std::string& type, Json request) try {
  request.update({{"padding", std::string(padding_bytes, ' ')}, {"timeout_ms", timeout.count()}});
  const auto most_resent = max_resent_packets + std::max(timeout - short_timeout, 0ms) / resend_period;
  Connection other(machine.tls, address, timeout);
  Duration quickest = Duration::max();
  Duration slowest{};
  Json answer;
  for (int round = 1; round <= rounds; ++round) {
    const Instant began = now();
    answer = other.call(round < rounds ? "echo" : type, request);
    quickest = std::min(quickest, now() - began);
    slowest = std::max(slowest, now() - began);
    if (other.resent_packets() > most_resent || !answer.value("sound", true)) return LinkState::broken;
  }
  // A packet that the other side had to send again shows only as a delay.
  const bool limps = quickest > prompt_echo || slowest > resend_period || other.resent_packets() > 0;
  const bool in_doubt = scrutiny > Scrutiny::routine || (scrutiny == Scrutiny::routine && limps);
  return in_doubt && is_thin(other, answer.at("traffic"), timeout, scrutiny) ? LinkState::thin
                                                                             : LinkState::sound;
} catch (const NetworkError& error) {
  return error.cause() == NetworkError::Cause::silent ? LinkState::broken : LinkState::absent;
} catch (const Refusal&) {
  return LinkState::broken;
}

}  // namespace

LinkState try_link(const Machine& machine, const std::string& address, Timeout timeout, Scrutiny scrutiny) {
  return test(machine, address, timeout, scrutiny, "echo", Json::object());
}

LinkState check_link(const Machine& machine, const std::string& address, Timeout timeout, Scrutiny scrutiny) {
  return test(machine, address, timeout, scrutiny, "call_back", {{"address", machine.self.address}});
}

bool confirms_break(const Machine& machine, const std::string& witness, const std::string& accused,
                    Timeout timeout) {
  try {
    return check_link(machine, witness, timeout, Scrutiny::thorough) == LinkState::sound &&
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
      state = check_link(machine, address, timeout, Scrutiny::brief);
    });
  }
  std::unique_lock lock(poll->mutex);
  poll->changed.wait(lock, [&] {
    return poll->states.contains(LinkState::sound) || poll->states.size() == addresses.size();
  });
  return !poll->states.contains(LinkState::sound) && poll->states.contains(LinkState::broken);
}

Json answer_link_check(const Machine& machine, const Json& request) {
  const Timeout timeout(request.at("timeout_ms").get<Timeout::rep>());
  Json answer{{"padding", request.value("padding", "")}};
  if (request.at("type") == "call_back")
    answer["sound"] = try_link(machine, request.at("address"), timeout, Scrutiny::brief) == LinkState::sound;
  if (request.at("type") == "check_link")
    answer["sound"] =
        check_link(machine, request.at("address"), timeout, Scrutiny::thorough) == LinkState::sound;
  answer["traffic"] = traffic_bytes();
  return answer;
}

}  // namespace troth::keeper
