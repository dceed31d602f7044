#include "sim_keeper/network.hpp"

#include "sim_keeper/keeper.hpp"

namespace troth::keeper::simulated {

Duration Network::delay_between(const Machine* one, const Machine* other) {
  if (one == other) return dice().up_to(100us);
  const Duration lag = (one == nullptr ? 0ms : one->lag) + (other == nullptr ? 0ms : other->lag);
  return 100us + dice().up_to(dice().one_in(20) ? 30ms : 1ms) + dice().up_to(lag);
}

Json Network::call(const std::string& address, const std::string& type, Json request, Timeout timeout) const {
  using enum NetworkError::Cause;
  static constexpr Duration look_period = 200ms;
  const Machine* const from = current_process().machine;
  const Machine& to = machines_.at(address);
  Duration silence{};
  const auto bear_silence = [&] {
    silence += look_period;
    if (silence > timeout) throw NetworkError(silent, address + " is silent");
  };
  sleep_for(delay_between(from, &to));
  for (; !joins(from, &to) || to.is_dark; sleep_for(look_period)) bear_silence();
  Keeper* const keeper = to.keeper;
  if (keeper == nullptr) throw NetworkError(closed, address + " refuses connections", true);

  request["type"] = type;
  const auto answer = std::make_shared<std::optional<Json>>();
  const bool is_reset = from != &to && dice().one_in(resets_one_in_);
  start_thread(keeper->process, is_reset ? dice().up_to(10s) : 0s,
               [keeper, answer, request = std::move(request)] {
                 try {
                   *answer = keeper->serve(request);
                 } catch (const std::runtime_error& error) {
                   *answer = Json{{"refused", error.what()}};
                 }
                 wake(answer.get());
               });
  if (is_reset) throw NetworkError(closed, address + " has reset the connection");
  while (!*answer || !joins(from, &to)) {
    park(answer.get(), now() + look_period);
    if (!joins(from, &to) || (!*answer && (to.is_dark || keeper->process.paused_until > now()))) {
      bear_silence();
    } else if (!*answer && keeper->process.is_dead) {
      throw NetworkError(closed, address + " has closed the connection");
    }
  }
  sleep_for(delay_between(from, &to));
  if ((*answer)->contains("refused")) throw Refusal((**answer)["refused"].get<std::string>());
  return std::move(**answer);
}

}  // namespace troth::keeper::simulated
