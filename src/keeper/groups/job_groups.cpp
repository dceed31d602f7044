#include "keeper/groups/job_groups.hpp"

#include "keeper/machine/ask_coordinator.hpp"
#include "keeper/rules/silence_record.hpp"

namespace troth::keeper {

Order JobGroups::order() const {
  const Json* const entry = tree_.find(board_key(order_prefix, job_));
  return entry != nullptr ? entry->get<Order>() : Order();
}

Signal JobGroups::signal() const {
  const Json* const entry = tree_.find(board_key(signal_prefix, job_));
  return entry != nullptr ? entry->get<Signal>() : Signal();
}

std::optional<Crew> JobGroups::crew(const Order& order) const {
  if (const Json* const named = tree_.find(board_key(crew_prefix, job_))) return named->get<Crew>();
  if (order.working == 0) return std::nullopt;
  Crew own;
  const Signal latest = signal();
  for (std::size_t position = 0; position < order.working; ++position) {
    own.boots[order.machines[position]] = order.boots[position];
    if (latest.paused && latest.attempt == order.attempt) own.leaving[order.machines[position]] = Leave::hold;
  }
  return own;
}

// A call to a machine that has been given up would only time out.
Attempt::Addresses JobGroups::addresses() const {
  return [&tree = tree_](const std::string& name) {
    const Presence presence = tree.presence_of(name);
    const bool is_written_off = tree.find(board_key(written_off_prefix, name)) != nullptr;
    return presence.state == "down" || is_written_off ? "" : presence.address;
  };
}

void JobGroups::follow_board() {
  if (!hand_ && !dispatcher_) return;
  Order now = order();
  const std::optional<Crew> machines = crew(now);
  const bool has_groups = now.is_trunk && now.life_in_timeline() == life_;
  if (hand_ && (!has_groups || (machines && !machines->boots.contains(machine_.self.name)))) {
    hand_.reset();
    on_share_();
  }
  if (hand_ && now.working > 0) hand_->follow_root(now.machines.front());
  if (!has_groups || (now.working > 0 && now.machines.front() != machine_.self.name)) dispatcher_.reset();
  if (!dispatcher_) return;
  // An order that only moves a checkpoint has the next attempt's number. That one's root may be elsewhere,
  // and the crew must rank its dispatcher above this one.
  if (now.working > 0) led_attempt_ = now.attempt;
  now.attempt = led_attempt_;
  dispatcher_->follow(now, signal());
  if (machines) dispatcher_->follow(*machines);
}

void JobGroups::tick() {
  if (hand_) hand_->tick();
  if (!dispatcher_) return;
  for (const Dismissal& each : dispatcher_->tick()) tree_.tell(each.machine, {{"dismissal", each}});
}

void JobGroups::hear_dismissal(const Machine& machine, const Tree& tree, JobGroups* groups,
                               Dismissal dismissal) {
  if (dismissal.is_obeyed) {
    if (groups != nullptr && groups->dispatcher_) groups->dispatcher_->note_obeyed(dismissal);
    return;
  }
  const bool has_hand = groups != nullptr && groups->hand_ && groups->life_ == dismissal.life;
  if (dismissal.seat.boot != machine.self.boot || (has_hand && !groups->hand_->dismiss(dismissal))) return;
  dismissal.is_obeyed = true;
  tree.tell(dismissal.dispatcher, {{"dismissal", dismissal}});
}

void JobGroups::on_requests(const Json& message, const fs::path& folder) {
  const std::string& identity = trunk_()->share().identity;
  if (!dispatcher_ || dispatcher_->identity() != identity) {
    const Order now = order();
    life_ = now.life_in_timeline();
    led_attempt_ = now.attempt;
    dispatcher_.reset();
    dispatcher_ = std::make_unique<Dispatcher>(machine_, now, identity, addresses(), trunk_);
    follow_board();
    held_requests_.reset();
    if (now.attempt > 1) inherit_groups();
  }
  const Action take = [this, message, folder, token = trunk_()->share().token] {
    if (dispatcher_ && trunk_() != nullptr && trunk_()->share().token == token)
      dispatcher_->take_requests(message, folder);
  };
  held_requests_ ? held_requests_->push_back(take) : take();
}

void JobGroups::inherit_groups() {
  held_requests_ = std::make_shared<std::vector<Action>>();
  const auto then = lifetime_.bind([this, held = held_requests_](const std::vector<GroupCopy>& copies) {
    if (held != held_requests_ || !dispatcher_) return;
    for (const GroupCopy& copy : copies) dispatcher_->inherit(copy.order);
    held_requests_.reset();
    for (const Action& take : *held) take();
  });
  in_background([&machine = machine_,
                 request = Json{{"job", job_}, {"life", order().life}, {"checkpoint", Checkpoint()}}, then] {
    std::vector<GroupCopy> copies;
    run_logged([&] {
      if (const Json answer = ask_coordinator(machine, "locate", request); !answer.is_null())
        copies = answer.at("copies");
    });
    then(copies);
  });
}

bool JobGroups::admit(const std::shared_ptr<Connection>& dispatcher, const Json& request) {
  const Order now = order();
  const std::optional<Crew> machines = crew(now);
  if (request.at("life") != now.life_in_timeline() || request.at("seat").at("boot") != machine_.self.boot ||
      !now.is_trunk || now.is_abridged() || !machines || !machines->boots.contains(machine_.self.name))
    return false;
  life_ = now.life_in_timeline();
  if (!hand_) {
    const auto trunk_bytes = [this] { return trunk_() != nullptr ? trunk_()->tally().memory_bytes : 0; };
    const auto holders = [this] {
      Order latest = order();
      if (!latest.machines.empty()) latest.holders.push_back(latest.machines.front());
      return latest;
    };
    const auto crew_size = [this] { return crew(order()).value_or(Crew()).boots.size(); };
    hand_ = std::make_unique<Hand>(
        machine_, now, Hand::Surroundings{addresses(), trunk_bytes, holders, crew_size, on_share_});
  }
  return hand_->admit(dispatcher, request);
}

void JobGroups::hear(const std::shared_ptr<Connection>& dispatcher, const Json& message) {
  if (hand_) hand_->hear(dispatcher, message);
}

void JobGroups::add_to(Tally& tally) {
  if (dispatcher_) dispatcher_->add_to(tally);
}

// A share with no token is no attempt's, and shows only that the job has nodes here.
void JobGroups::add_to(Report& report) const {
  if (dispatcher_ && report.shares.contains(job_)) dispatcher_->add_to(report.shares[job_]);
  if (attempt() != nullptr) report.shares[job_].group_pids = attempt()->share().pids;
  if (hand_ && hand_->has_group()) report.shares[job_].has_group = true;
}

}  // namespace troth::keeper
