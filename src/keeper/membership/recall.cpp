#include "keeper/membership/recall.hpp"

#include <algorithm>
#include <thread>

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr Duration calling_pause = 500ms;
constexpr Duration straying_patience = 5s;
constexpr const char* absent_calls = "";  // their key, which is no founder's

std::string first_command(const Member& member) {
  return member.address + "/" + member.name + "/" + member.dir;
}

}  // namespace

std::string founds_at(const Machine& machine) {
  const Config& config = machine.config;
  if (machine.joins_others()) return "";
  if (!config.join.empty()) return config.join.front();
  // A launcher tells an emptied machine of the others, and a port that the kernel chose does not come again.
  const bool has_fixed_port = config.ports.first != 0 || parse_endpoint(config.listen).port != 0;
  const bool needs_calling = has_fixed_port && !config.launched && config.machines_on_host == 1;
  return needs_calling ? first_command(machine.self) : "";
}

void Recall::tick(const std::set<std::string>& founders, const NamedAddresses& dropped) {
  for (const std::string& founder : founders)
    call_if_due(founder, [this, founder] { return call_founder(founder, true); });
  if (const Names& join = machine_.config.join; !join.empty() && !founders.contains(join.front()))
    call_if_due(join.front(), [this, first = join.front()] { return call_founder(first, false); });
  if (!machine_.uses_site_etcd()) call_next_absent(dropped);
}

void Recall::tick_without_coordinator() {
  const Names& join = machine_.config.join;
  if (!machine_.joins_others() || join.empty()) return;
  if (std::ranges::count(catalog_.health().holders, machine_.self.name) > 0)
    call_if_due(join.front(), [this, first = join.front()] { return call_emptied(first); });
}

void Recall::call_if_due(const std::string& key, std::function<Duration()> call) {
  std::atomic<Instant>& next_call = next_calls_[key];
  if (now() < next_call.load()) return;
  next_call = Instant::max();
  in_background([call = std::move(call), &next_call] {
    try {
      const Duration pause = call();
      next_call = now() + pause;
    } catch (const std::exception&) {
      next_call = now() + calling_pause;  // it is still away
    }
  });
}

void Recall::say_hello(Connection& keeper, bool forgotten, bool missed) const {
  const Member& self = machine_.self;
  keeper.call("hello", {{"name", self.name},
                        {"boot", self.boot},
                        {"contact", catalog_.contact()},
                        {"forgotten", forgotten},
                        {"missed", missed}});
}

bool Recall::is_listed(const std::string& name, const std::string& address) const {
  return machine_.loop.ask([&] { return tree_.presence_of(name).address == address; });
}

bool Recall::is_astray(const std::string& name, const std::string& address) const {
  const Json answer = Connection(machine_.tls, address, 1s).call("ping");
  return answer.at("name") == name && answer.at("cluster") == machine_.identity.id() &&
         !answer.at("hears_coordinator");
}

// Each round of the machines that are down ends with one that has left the list.
void Recall::call_next_absent(const NamedAddresses& dropped) {
  std::atomic<Instant>& next_call = next_calls_[absent_calls];
  if (now() < next_call.load()) return;
  const auto& board = tree_.board().get_ref<const Json::object_t&>();
  const auto entry = std::find_if(board.upper_bound(last_absent_), board.end(), [](const auto& each) {
    return each.first.starts_with(member_prefix) && each.second.at("state") == "down";
  });
  last_absent_ = entry == board.end() ? "" : entry->first;
  if (entry == board.end() && dropped.empty()) {
    next_call = now() + calling_pause;
    return;
  }
  const auto absent = entry == board.end() ? dropped[dropped_turn_++ % dropped.size()]
                                           : std::pair(last_absent_.substr(last_absent_.find('/') + 1),
                                                       entry->second.at("address").get<std::string>());
  call_if_due(absent_calls, [this, absent] { return call_absent(absent.first, absent.second); });
}

Duration Recall::call_absent(const std::string& name, const std::string& address) const try {
  if (!is_astray(name, address)) return calling_pause;
  // It may yet find a coordinator by itself.
  std::this_thread::sleep_for(straying_patience);
  if (!is_astray(name, address)) return calling_pause;
  Connection keeper(machine_.tls, address, 1s);
  say_hello(keeper, false, true);
  return calling_pause;
} catch (const NetworkError& error) {
  return error.cause() == NetworkError::Cause::stranger ? 10s : calling_pause;  // which logs each call
}

Duration Recall::call_founder(const std::string& founder, bool even_if_forgotten) const {
  const std::size_t slash = founder.find('/');
  const std::string address = resolve(founder.substr(0, slash)).text();
  const std::set<std::string> states = machine_.loop.ask([&] { return tree_.states_at(address); });
  const bool forgotten = states.empty();
  if (forgotten ? !even_if_forgotten : !states.contains("down")) return calling_pause;
  try {
    Connection keeper(machine_.tls, address, 1s);
    const std::string name = keeper.call("ping").at("name");
    if (slash == std::string::npos) {
      say_hello(keeper, forgotten, is_listed(name, address));
    } else if (founder == first_command(keeper.call("member"))) {
      say_hello(keeper, false, true);
    }
  } catch (const NetworkError& error) {
    // Another cluster has the address now, and logs each call.
    if (forgotten && error.cause() == NetworkError::Cause::stranger) return 1min;
  }
  return calling_pause;
}

// Only a coordinator can call a machine down, so the others go by its having no cluster.
Duration Recall::call_emptied(const std::string& founder) const {
  const std::string address = resolve(founder).text();
  if (machine_.loop.ask([&] { return tree_.states_at(address).empty(); })) return calling_pause;
  Connection keeper(machine_.tls, address, 1s);
  const Json answer = keeper.call("ping");
  if (answer.at("cluster").get<std::string>().empty())
    say_hello(keeper, false, is_listed(answer.at("name"), address));
  return calling_pause;
}

}  // namespace troth::keeper
