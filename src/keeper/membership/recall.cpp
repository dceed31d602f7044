#include "keeper/membership/recall.hpp"

#include <algorithm>
#include <thread>

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr Duration absent_pause = 500ms;
constexpr Duration straying_patience = 5s;

}  // namespace

void Recall::tick(const std::set<std::string>& founders, const NamedAddresses& dropped) {
  for (const std::string& founder : founders) call_if_due(founder, true);
  if (!machine_.config.join.empty()) call_if_due(machine_.config.join.front(), false);
  if (!machine_.uses_site_etcd()) call_next_absent(dropped);
}

void Recall::tick_without_coordinator() {
  if (!machine_.joins_others() || machine_.config.join.empty()) return;
  const Names holders = catalog_.health().holders;
  if (std::ranges::count(holders, machine_.self.name) > 0) call_if_due(machine_.config.join.front(), false);
}

void Recall::say_hello(Connection& keeper, bool forgotten, bool missed) const {
  const Member& self = machine_.self;
  keeper.call("hello", {{"name", self.name},
                        {"boot", self.boot},
                        {"contact", catalog_.contact()},
                        {"forgotten", forgotten},
                        {"missed", missed},
                        {"protocol", keeper_protocol}});
}

bool Recall::is_astray(const std::string& name, const std::string& address) const {
  const Json answer = Connection(machine_.tls, address, 1s).call("ping");
  return answer.at("name") == name && answer.at("cluster") == machine_.identity.id() &&
         !answer.at("hears_coordinator");
}

// Each round of the machines that are down ends with one that has left the list.
void Recall::call_next_absent(const NamedAddresses& dropped) {
  if (now() < next_absent_.load()) return;
  next_absent_ = now() + absent_pause;
  const auto& board = tree_.board().get_ref<const Json::object_t&>();
  const auto entry = std::find_if(board.upper_bound(last_absent_), board.end(), [](const auto& each) {
    return each.first.starts_with(member_prefix) && each.second.at("state") == "down";
  });
  last_absent_ = entry == board.end() ? "" : entry->first;
  if (entry == board.end() && dropped.empty()) return;
  const auto absent = entry == board.end() ? dropped[dropped_turn_++ % dropped.size()]
                                           : std::pair(last_absent_.substr(last_absent_.find('/') + 1),
                                                       entry->second.at("address").get<std::string>());
  next_absent_ = Instant::max();
  in_background([this, name = absent.first, address = absent.second] {
    Duration pause = absent_pause;
    const std::shared_ptr<void> ending(nullptr, [&](void*) { next_absent_ = now() + pause; });
    try {
      if (!is_astray(name, address)) return;
      // It may yet find a coordinator by itself.
      std::this_thread::sleep_for(straying_patience);
      if (!is_astray(name, address)) return;
      Connection keeper(machine_.tls, address, 1s);
      say_hello(keeper, false, true);
    } catch (const NetworkError& error) {
      if (error.cause() == NetworkError::Cause::stranger) pause = 10s;  // it logs each call
    }
  });
}

void Recall::call_if_due(const std::string& founder, bool even_if_forgotten) {
  std::atomic<Instant>& next_call = next_calls_[founder];
  if (now() < next_call.load()) return;
  next_call = Instant::max();
  in_background([this, founder, even_if_forgotten, &next_call] {
    Duration pause = 500ms;
    const std::shared_ptr<void> ending(nullptr, [&](void*) { next_call = now() + pause; });
    bool forgotten = false;
    try {
      const std::string address = resolve(founder).text();
      const std::set<std::string> states = machine_.loop.ask([&] { return tree_.states_at(address); });
      forgotten = states.empty();
      // Only a coordinator can call a machine down.
      const bool is_led = machine_.loop.ask([&] { return tree_.hears_coordinator(); });
      if (forgotten ? !even_if_forgotten : is_led && !states.contains("down")) return;
      Connection keeper(machine_.tls, address, 1s);
      const Json answer = keeper.call("ping");
      if (!is_led && !answer.at("cluster").get<std::string>().empty()) return;
      const std::string name = answer.at("name");
      const bool is_missed = machine_.loop.ask([&] { return tree_.presence_of(name).address == address; });
      say_hello(keeper, forgotten, is_missed);
    } catch (const NetworkError& error) {
      // Another cluster has the address now, and logs each call.
      if (forgotten && error.cause() == NetworkError::Cause::stranger) pause = 1min;
    } catch (const std::runtime_error&) {
      return;  // it is still away
    }
  });
}

}  // namespace troth::keeper
