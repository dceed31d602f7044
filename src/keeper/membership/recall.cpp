#include "keeper/membership/recall.hpp"

#include <algorithm>
#include <thread>

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr Duration absent_pause = 500ms;
constexpr Duration straying_patience = 5s;

Json ask_about(Connection& keeper) { return keeper.call("ping", {{"wants_catalog", true}}); }

// The holders that a keeper knows of, from its answer to ask_about(). Not for a site's etcd.
Names holders_in(const Json& answer) {
  const std::string layout = answer.value("catalog", "");
  Names names;
  if (layout.empty()) return names;
  const Json holders = Json::parse(layout).at("holders");
  for (const Json& holder : holders) names.push_back(holder.at("machine"));
  return names;
}

}  // namespace

void Recall::tick(const std::set<std::string>& founders) {
  for (const std::string& founder : founders) call_if_due(founder, true);
  if (!machine_.config.join.empty()) call_if_due(machine_.config.join.front(), false);
  if (!machine_.uses_site_etcd()) call_next_absent();
}

void Recall::say_hello(Connection& keeper, bool forgotten) const {
  const Member& self = machine_.self;
  keeper.call("hello", {{"name", self.name},
                        {"boot", self.boot},
                        {"contact", catalog_.contact()},
                        {"forgotten", forgotten},
                        {"protocol", keeper_protocol}});
}

bool Recall::has_any_of(const Names& machines) const {
  const auto is_here = [&](const std::string& machine) {
    const std::string state = tree_.presence_of(machine).state;
    return !state.empty() && state != "down";
  };
  return machine_.loop.ask([&] { return std::ranges::any_of(machines, is_here); });
}

// If this cluster is a copy, the original's machine waits for holders whose namesakes are up here.
bool Recall::is_astray(const std::string& name, const std::string& address) const {
  if (machine_.original.may_be_at(address)) return false;
  Connection keeper(machine_.tls, address, 1s);
  const Json answer = ask_about(keeper);
  if (answer.at("name") != name || answer.at("cluster") != machine_.identity.id() ||
      answer.at("hears_coordinator"))
    return false;
  const Names holders = holders_in(answer);
  return !holders.empty() && !has_any_of(holders);
}

// One with an old disk may coordinate alone, so it does not matter whether it hears a coordinator.
bool Recall::may_be_of_original(const std::string& founder, Connection& keeper) const {
  const Json answer = ask_about(keeper);
  if (has_any_of({answer.at("name").get<std::string>()})) return true;
  const bool is_joined = std::ranges::count(machine_.config.join, founder) > 0;
  return !is_joined && !machine_.uses_site_etcd() && has_any_of(holders_in(answer));
}

void Recall::call_next_absent() {
  if (now() < next_absent_.load()) return;
  next_absent_ = now() + absent_pause;
  const auto& board = tree_.board().get_ref<const Json::object_t&>();
  const auto entry = std::find_if(board.upper_bound(last_absent_), board.end(), [](const auto& each) {
    return each.first.starts_with(member_prefix) && each.second.at("state") == "down";
  });
  last_absent_ = entry == board.end() ? "" : entry->first;
  if (entry == board.end()) return;
  next_absent_ = Instant::max();
  in_background([this, name = last_absent_.substr(last_absent_.find('/') + 1),
                 address = entry->second.at("address").get<std::string>()] {
    Duration pause = absent_pause;
    const std::shared_ptr<void> ending(nullptr, [&](void*) { next_absent_ = now() + pause; });
    try {
      if (!is_astray(name, address)) return;
      // It may yet find a coordinator by itself.
      std::this_thread::sleep_for(straying_patience);
      if (!is_astray(name, address)) return;
      Connection keeper(machine_.tls, address, 1s);
      say_hello(keeper, false);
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
      if (machine_.original.may_be_at(address)) {
        if (machine_.original.is_certain())
          machine_.loop.post([this, founder] { originals_.push_back(founder); });
        return;
      }
      const std::set<std::string> states = machine_.loop.ask([&] { return tree_.states_at(address); });
      forgotten = states.empty();
      if (forgotten ? !even_if_forgotten : !states.contains("down")) return;
      Connection keeper(machine_.tls, address, 1s);
      if (!may_be_of_original(founder, keeper)) say_hello(keeper, forgotten);
    } catch (const NetworkError& error) {
      // Another cluster has the address now, and logs each call.
      if (forgotten && error.cause() == NetworkError::Cause::stranger) pause = 1min;
    } catch (const std::runtime_error&) {
      return;  // it is still away
    }
  });
}

}  // namespace troth::keeper
