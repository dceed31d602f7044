#include "sim_keeper/dispatcher.hpp"

#include "sim_keeper/cluster.hpp"
#include "sim_keeper/keeper.hpp"

namespace troth::keeper::simulated {

Dispatcher::Dispatcher(Keeper& keeper, const Order& order)
    : plan(
          Attempt::identity, [] { return security::random_hex(8); }, order.attempt > 1, now()),
      keeper_(keeper),
      order_(order) {}

void Dispatcher::follow(const Order& order, const Signal& signal) {
  if (order.token != order_.token) {
    plan.end_trunk_attempt();
    // One that only moves a checkpoint has the number of the next attempt, whose root may be elsewhere.
    const std::uint32_t led = order.working > 0 ? order.attempt : order_.attempt;
    order_ = order;
    order_.attempt = led;
  }
  if (signal.committed != std::exchange(committed_, signal.committed)) plan.note_trunk_commit();
  trunk_is_paused_ = signal.attempt == order_.attempt && signal.paused;
}

void Dispatcher::follow(const Crew& crew) {
  const Crew before = std::exchange(crew_, crew);
  plan.set_crew(crew);
  std::erase_if(seats_, [&](const auto& seat) {
    return !crew.boots.contains(seat.first) || crew.boots.at(seat.first) != before.boots.at(seat.first);
  });
  for (const auto& member : crew.boots) {
    if (!seats_.try_emplace(member.first, ++last_number_).second) continue;
    start_thread(keeper_.process, {}, [self = shared_from_this(), member, seat = last_number_] {
      self->converse(member.first, member.second, seat);
    });
  }
}

void Dispatcher::converse(const std::string& machine, const std::string& boot, std::uint64_t seat) {
  const auto is_seated = [&] { return !is_over_ && seats_.contains(machine) && seats_.at(machine) == seat; };
  for (bool is_first = true; is_seated(); sleep_for(dice().up_to(2 * tick_period))) {
    Json call{{"job", order_.submission.id},
              {"life", order_.life_in_timeline()},
              {"boot", boot},
              {"turn", {order_.attempt, ++last_number_}},
              {"is_first", is_first}};
    if (const auto orders = unsent_.extract(machine); orders && !is_first) call["orders"] = orders.mapped();
    try {
      const HandReport report = keeper_.cluster.network.call(machine, "hand", call, 2s);
      if (!is_seated()) return;
      plan.hear(machine, report, now());
      if (std::exchange(is_first, false)) plan.repeat_orders(machine);
    } catch (const std::runtime_error&) {
      is_first = true;
    }
  }
}

void Dispatcher::advance() {
  plan.advance(now());
  Attempt* const trunk = keeper_.attempt_of(order_.submission.id);
  if (!plan.failure().empty()) {
    if (trunk != nullptr) trunk->complain(Trouble::ungrouped, plan.failure());
    return;
  }
  if (trunk != nullptr && !trunk_is_paused_) {
    for (const GroupPlan::Answer& answer : plan.take_answers()) {
      for (const std::uint64_t serial : answer.serials) trunk->take_group_result(serial, answer.result.hash);
    }
    for (const auto& [serial, why] : plan.take_handed_back()) trunk->take_group_result(serial, "");
  }
  for (auto& [machine, orders] : plan.take_orders()) unsent_[machine] = std::move(orders);
  for (const GroupPlan::Finished& finished : plan.take_finished()) {
    start_thread(keeper_.process, {}, [self = shared_from_this(), finished] {
      bool is_fetched = true;
      try {
        self->keeper_.cluster.network.call(finished.machine, "ping", Json::object());
      } catch (const NetworkError&) {
        is_fetched = false;
      }
      self->plan.note_fetched(finished.id, is_fetched, now());
    });
  }
}

}  // namespace troth::keeper::simulated
