#include "sim_keeper/hand.hpp"

#include "control/restorable.hpp"
#include "sim_keeper/cluster.hpp"
#include "sim_keeper/keeper.hpp"

namespace troth::keeper::simulated {

std::string group_result(const Bundle& bundle, const std::string& message) {
  return fmt::format("<{} read {}>", bundle.key(), message);
}

Hand::Hand(Keeper& keeper, Order job)
    : keeper_(keeper), job_(std::move(job)), root_(job_.working > 0 ? job_.machines.front() : "") {
  for (const auto& [name, store] : keeper.groups.stores) {
    if (store.life == job_.life && name == store_of(store.note)) orders_[store.note.id] = store.note;
  }
}

HandReport Hand::answer(const Json& call) {
  const decltype(turn_) turn = call.at("turn");
  if (turn < turn_) throw Refusal("a later call has come");
  turn_ = turn;
  if (call.contains("orders")) follow(call["orders"]);
  HandReport report{.failure_domain = keeper_.self.failure_domain, .share = share_, .tally = tally_};
  if (call.at("is_first")) std::ranges::copy(std::views::values(orders_), std::back_inserter(report.orders));
  return report;
}

void Hand::follow_root(const std::string& machine) {
  if (const std::string before = std::exchange(root_, machine); before.empty() || before == machine) return;
  for (auto& [id, order] : orders_) order.is_fetched = order.is_given;
  keeper_.report_soon();
}

void Hand::add_to(Share& share) const {
  share.group_pids = share_.pids;
  share.has_group = !running_.empty() || std::ranges::any_of(orders_, [](const auto& each) {
    return each.second.is_finished && !each.second.is_fetched;
  });
}

void Hand::end_attempt() {
  for (const Order& run : std::exchange(runs_, {})) keeper_.cluster.monitor.on_stop(keeper_.process, run);
  running_.clear();
  share_ = {};
  tally_ = {};
  keeper_.report_soon();
}

void Hand::follow(const std::vector<GroupOrder>& orders) {
  const auto own = std::ranges::find_if(orders, [this](const GroupOrder& order) {
    return !order.is_finished && order.machines == Names{keeper_.self.name};
  });
  if (own == orders.end() || own->token != share_.token) end_attempt();
  std::map<std::string, GroupOrder> before = std::exchange(orders_, {});
  for (const GroupOrder& order : orders) {
    orders_[order.id] = order;
    if (order.is_finished) continue;
    hold(order);
    before.erase(order.id);
  }
  for (const auto& [id, order] : before) keeper_.groups.stores.erase(store_of(order));
  if (own == orders.end() || !running_.empty()) return;
  running_ = own->id;
  share_ = {.token = own->token};
  tally_ = {.attempt = own->signal.attempt};
  if (!own->layout.is_null()) {
    share_.verdict = {Trouble::exited, "the group's nodes here have ended"};
    return;
  }
  start_thread(keeper_.process, dice().up_to(200ms),
               [self = shared_from_this(), token = own->token] { self->run(token); });
}

void Hand::hold(const GroupOrder& order) {
  GroupStore& store = keeper_.groups.stores[store_of(order)];
  store.life = job_.life;
  const bool is_new = std::exchange(store.token, order.token) != order.token;
  std::erase_if(store.parts, [&](const auto& part) {
    const Checkpoint& cut = part.first;
    return is_new ? cut != order.signal.committed : !may_be_restored(cut.attempt, cut.epoch, order.signal);
  });
  if (order.signal.committed.attempt != 0) store.take_note(order);
}

void Hand::fetch_part(GroupOrder order) {
  const Checkpoint& wanted = order.signal.committed;
  std::vector<GroupCopy> sources{{order, keeper_.self.address, store_of(order)}};
  for (const std::string& holder : order.holders) sources.push_back({order, holder, store_of(order)});
  std::optional<GroupWork> work = keeper_.groups.fetch_part(sources);
  if (!work) work = keeper_.groups.fetch_part(keeper_.groups.locate(job_, wanted));
  if (!work || share_.token != order.token) return;
  keeper_.groups.stores[store_of(order)].parts[wanted] = *work;
  share_.committed = {.parts = {{0, "manifest"}}, .bytes = {1}};
}

void Hand::start(const GroupOrder& order, GroupWork& work) {
  Monitor& monitor = keeper_.cluster.monitor;
  for (const Bundle& bundle : order.bundles) {
    runs_.push_back({.submission = {.id = store_of(order)},
                     .life = job_.life_in_timeline() + bundle.key(),
                     .attempt = order.signal.attempt,
                     .token = order.token});
  }
  const bool restores = !order.layout.at("loaders").empty();
  if (restores) work = keeper_.groups.stores.at(store_of(order)).parts.at(order.signal.committed);
  monitor.count(restores ? "groups restored" : "groups begun");
  if (work.moment.timeline != job_.moment.timeline) work.moment = job_.moment;
  share_.started = true;
  share_.identity = Attempt::identity;
  share_.pids = {3};
  share_.restored_tasks = work.steps;
  keeper_.report_soon();
}

void Hand::read_message(const std::string& name, GroupWork& work) const {
  const Json answer = ask_about_mail(keeper_, job_, "letters", {{"emitted", false}, {"name", name}});
  for (const Letter& letter : answer.value("letters", std::vector<Letter>())) {
    work.message = letter.blob.hash;
    work.moment.writes = std::max(work.moment.writes, answer.at("moment").get<Moment>().writes);
  }
}

void Hand::cut(GroupOrder order, std::int64_t epoch, const GroupWork& work) {
  const Checkpoint checkpoint{order.signal.attempt, epoch, 1, order.token};
  keeper_.groups.stores[store_of(order)].parts[checkpoint] = work;
  bool is_copied = true;
  try {
    for (const std::string& partner : order.partners) {
      keeper_.cluster.network.call(partner, "copy_group",
                                   {{"store", store_of(order)}, {"checkpoint", checkpoint}, {"work", work}});
    }
  } catch (const std::runtime_error&) {
    is_copied = false;
  }
  if (share_.token != order.token) return;
  if (is_copied) return mark_safe(tally_, epoch, 0);
  tally_.failed_epoch = tally_.uncopied_epoch = epoch;
}

void Hand::run(const std::string& token) {
  const auto goes_on = [&] { return share_.token == token; };
  const auto order = [this]() -> const GroupOrder& { return orders_.at(running_); };
  const Instant began = now();
  if (goes_on() && order().signal.committed.attempt != 0) fetch_part(order());
  if (!goes_on()) return;
  share_.domains = {{keeper_.self.address, keeper_.self.name}};
  share_.domain_memory_bytes = keeper_.self.memory_bytes;
  share_.prepared = true;
  while (goes_on() && order().layout.is_null()) sleep_for(tick_period);
  if (!goes_on()) return;
  GroupWork work;
  start(order(), work);
  for (const Order& each : runs_) keeper_.cluster.monitor.on_start(keeper_.process, each, began);
  const Bundle first = order().bundles.front();
  std::int64_t epoch = 0;
  for (Instant next_cut = now() + dice().up_to(2s); goes_on(); sleep_for(tick_period)) {
    const Signal signal = order().signal;
    share_.audited = signal.failing;
    const std::int64_t settled =
        std::max({signal.committed.token == token ? signal.committed.epoch : 0, signal.abandoned_epoch});
    if (signal.paused && tally_.final_epoch <= settled) tally_.final_epoch = epoch + 1;
    if (settled >= epoch && (signal.paused || now() >= next_cut)) {
      next_cut = now() + dice().up_to(3s);
      cut(order(), ++epoch, work);
    } else if (signal.paused) {
      continue;
    } else if (!first.values.hash.empty() && work.message.empty()) {
      read_message(first.values.hash, work);
    } else if (work.steps < first.tasks.bytes) {
      ++work.steps;
      ++tally_.tasks;
    } else {
      for (const Bundle& bundle : order().bundles) share_.result.hash += group_result(bundle, work.message);
      share_.figures = {{"tasks", work.steps}};
      share_.measured = true;
      return;
    }
  }
}

}  // namespace troth::keeper::simulated
