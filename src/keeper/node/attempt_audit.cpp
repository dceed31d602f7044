#include "keeper/node/attempt_audit.hpp"

namespace troth::keeper {

namespace {

constexpr std::size_t audit_fan_out = 8;
constexpr std::chrono::milliseconds pause_between_audits{200};

}  // namespace

AttemptAudit::AttemptAudit(Machine& machine, const Order& order, std::size_t position,
                           const std::function<std::string(const std::string&)>& address_of, Check check_here)
    : machine_(machine),
      order_(order),
      position_(position),
      address_of_(address_of),
      check_here_(std::move(check_here)),
      lifetime_(machine.loop) {
  machine.audits[order.token] = this;
}

AttemptAudit::~AttemptAudit() {
  std::erase_if(machine_.audits, [this](const auto& each) { return each.second == this; });
}

void AttemptAudit::Rounds::join(Then then) {
  waiting.push_back(std::move(then));
  begin();
}

void AttemptAudit::Rounds::begin() {
  if (waiting.empty() || std::exchange(is_busy, true)) return;
  check([this, served = std::exchange(waiting, {})](const Outcome& outcome) {
    for (const Then& then : served) then(outcome);
    is_busy = false;
    begin();
  });
}

void AttemptAudit::await_all(std::function<void(const launch::LibraryCopies&)> then) {
  all_.join([this, then = std::move(then)](const Outcome& outcome) {
    launch::LibraryCopies all = outcome.value();
    launch::add_libraries(all, order_.trunk_libraries);
    then(all);
  });
}

void AttemptAudit::check_until_all_pass(const Then& then) {
  ask(0, [this, then](const Outcome& outcome) {
    if (outcome) return then(outcome);
    machine_.loop.after(pause_between_audits, lifetime_.bind([this, then] { check_until_all_pass(then); }));
  });
}

void AttemptAudit::check_subtree(const Then& then) {
  const std::size_t first = std::min<std::size_t>(position_ * audit_fan_out + 1, order_.working);
  const std::size_t end = std::min<std::size_t>(first + audit_fan_out, order_.working);
  const Then gather = [then, left = std::make_shared<std::size_t>(1 + end - first),
                       all = std::make_shared<Outcome>(std::in_place)](const Outcome& part) {
    if (!part) all->reset();
    if (part && *all) launch::add_libraries(**all, *part);
    if (--*left == 0) then(*all);
  };
  for (std::size_t child = first; child < end; ++child) ask(child, gather);
  check_here_(gather);
}

void AttemptAudit::ask(std::size_t position, const Then& then) {
  if (position == position_) return subtree_.join(then);
  lifetime_.offload(
      [caller = machine_.caller, address = address_of_(order_.machines[position]), token = order_.token] {
        const Json answer = caller.call(address, "audit", {{"token", token}});
        return answer.contains("libraries") ? Outcome(answer["libraries"].get<launch::LibraryCopies>())
                                            : std::nullopt;
      },
      then, [then](const std::string&) { then(std::nullopt); });
}

Json AttemptAudit::serve(Machine& machine, const Json& request) {
  auto promise = std::make_shared<std::promise<Outcome>>();
  std::future<Outcome> future = promise->get_future();
  machine.loop.ask([&] {
    const auto audit = machine.audits.find(request.at("token"));
    if (audit == machine.audits.end()) throw Refusal("that attempt does not run here");
    audit->second->subtree_.join(
        [promise = std::move(promise)](const Outcome& outcome) { promise->set_value(outcome); });
  });
  const Outcome outcome = future.get();  // which throws if the attempt ends first
  return outcome ? Json{{"libraries", *outcome}} : Json::object();
}

}  // namespace troth::keeper
