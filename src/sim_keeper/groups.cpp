#include "sim_keeper/groups.hpp"

#include "sim_keeper/cluster.hpp"
#include "sim_keeper/keeper.hpp"

namespace troth::keeper::simulated {

Groups::Groups(Keeper& keeper) : stores(keeper.cluster.group_stores[keeper.self.name]), keeper_(keeper) {
  for (auto& [name, store] : stores) store.token.clear();
}

template <class Entry>
Entry Groups::entry_of(std::string_view prefix, const std::string& job) const {
  const Json* const entry = keeper_.board.find(board_key(prefix, job));
  return entry == nullptr ? Entry() : entry->get<Entry>();
}

std::optional<Crew> Groups::crew_of(const Order& order) const {
  const std::string& id = order.submission.id;
  if (keeper_.board.find(board_key(crew_prefix, id)) != nullptr) return entry_of<Crew>(crew_prefix, id);
  if (order.working == 0) return std::nullopt;
  const auto signal = entry_of<Signal>(signal_prefix, id);
  Crew trunks;
  for (std::size_t index = 0; index < order.working; ++index) {
    const std::string& name = order.machines[index];
    trunks.boots[name] = order.boots[index];
    if (signal.attempt == order.attempt && signal.paused) trunks.leaving[name] = Leave::hold;
  }
  return trunks;
}

void Groups::follow(const std::string& id, Job& job) {
  const auto order = entry_of<Order>(order_prefix, id);
  const std::optional<Crew> crew = crew_of(order);
  const std::string& own = keeper_.self.name;
  const bool has_groups = order.is_trunk && order.life_in_timeline() == job.life;
  if (job.hand && (!has_groups || (crew && !crew->boots.contains(own))))
    std::exchange(job.hand, nullptr)->end_attempt();
  if (job.hand && order.working > 0) job.hand->follow_root(order.machines.front());
  if (job.dispatcher && (!has_groups || (order.working > 0 && order.machines.front() != own)))
    std::exchange(job.dispatcher, nullptr)->end();
  if (!job.dispatcher) return;
  job.dispatcher->follow(order, entry_of<Signal>(signal_prefix, id));
  if (crew) job.dispatcher->follow(*crew);
}

void Groups::follow_board() {
  for (auto& [id, job] : jobs_) follow(id, job);
  std::erase_if(jobs_, [](const auto& each) { return !each.second.hand && !each.second.dispatcher; });
  std::erase_if(stores, [this](const auto& each) {
    return keeper_.board.find(board_key(order_prefix, job_of(each.first))) == nullptr;
  });
}

void Groups::tick() {
  for (const auto& [id, job] : jobs_) {
    if (job.dispatcher) job.dispatcher->advance();
  }
}

void Groups::want(const Order& order, const std::vector<GroupPlan::Request>& requests) {
  const std::string& id = order.submission.id;
  if (entry_of<Order>(order_prefix, id).token != order.token) return;
  Job& job = jobs_[id];
  const bool is_new = !job.dispatcher;
  if (is_new) job.dispatcher = std::make_shared<Dispatcher>(keeper_, order);
  const std::shared_ptr<Dispatcher> dispatcher = job.dispatcher;
  job.life = order.life_in_timeline();
  follow(id, job);
  for (const GroupCopy& copy : is_new&& order.attempt > 1 ? locate(order, {}) : std::vector<GroupCopy>())
    dispatcher->plan.inherit(copy.order, now());
  if (entry_of<Order>(order_prefix, id).token == order.token) dispatcher->plan.want(requests);
}

void Groups::add_to(Report& report) const {
  std::set<std::string> stakes(report.stakes.begin(), report.stakes.end());
  for (const auto& [name, store] : stores) stakes.insert(job_of(name));
  for (const auto& [id, job] : jobs_) {
    stakes.insert(id);
    if (job.hand) job.hand->add_to(report.shares[id]);
    if (job.dispatcher && report.shares.contains(id) && !report.shares[id].result.hash.empty())
      report.shares[id].figures["groups"] = job.dispatcher->plan.tally().groups;
  }
  report.stakes.assign(stakes.begin(), stakes.end());
}

void Groups::add_to(const std::string& job, Tally& tally) const {
  if (!jobs_.contains(job) || !jobs_.at(job).dispatcher) return;
  Tally more = jobs_.at(job).dispatcher->plan.tally();
  more.attempt = tally.attempt;
  merge(tally, more);
}

const GroupWork* Groups::find_part(const std::string& store, const Checkpoint& checkpoint) const {
  if (!stores.contains(store) || !stores.at(store).parts.contains(checkpoint)) return nullptr;
  const GroupWork& work = stores.at(store).parts.at(checkpoint);
  const Json* const timeline = keeper_.board.find(timeline_key);
  return timeline != nullptr && timeline->get<Timeline>().has(work.moment) ? &work : nullptr;
}

std::optional<GroupWork> Groups::fetch_part(const std::vector<GroupCopy>& sources) const {
  for (const GroupCopy& source : sources) {
    try {
      return keeper_.cluster.network.call(source.address, "give_group",
                                          {{"store", source.store}, {"checkpoint", source.checkpoint()}});
    } catch (const std::runtime_error&) {
      continue;
    }
  }
  return std::nullopt;
}

std::vector<GroupCopy> Groups::locate(const Order& job, const Checkpoint& checkpoint) const {
  for (int tries = 0; tries < 20; ++tries, sleep_for(tick_period)) {
    const Json answer = ask_about_mail(keeper_, job, "locate", {{"checkpoint", checkpoint}});
    if (answer.contains("copies")) return answer["copies"];
  }
  return {};
}

Json Groups::answer_dispatcher(const Json& call) {
  const auto order = entry_of<Order>(order_prefix, call.at("job"));
  const std::optional<Crew> crew = crew_of(order);
  if (call.at("life") != Json(order.life_in_timeline()) || call.at("boot") != Json(keeper_.self.boot) ||
      !order.is_trunk || order.is_abridged() || !crew || !crew->boots.contains(keeper_.self.name))
    throw Refusal("this machine is not of that crew");
  Job& job = jobs_[order.submission.id];
  job.life = order.life_in_timeline();
  if (!job.hand && !call.at("is_first")) throw Refusal("the link has closed");
  if (!job.hand) job.hand = std::make_shared<Hand>(keeper_, order);
  return job.hand->answer(call);
}

Json Groups::list_copies(const Json& request) const {
  std::vector<GroupCopy> copies;
  for (const auto& [name, store] : stores) {
    if (request.at("life") == Json(store.life) && find_part(name, store.note.signal.committed) != nullptr)
      copies.push_back({store.note, keeper_.self.address, name, {0}});
  }
  return {{"copies", copies}};
}

Json Groups::shelter_part(const Json& request) {
  const auto arrival = keeper_.files.intake.admit();
  const std::vector<GroupCopy> sources = request.at("sources");
  const std::optional<GroupWork> work = fetch_part(sources);
  if (!work) throw Refusal("no machine has it");
  const Checkpoint& checkpoint = sources.front().checkpoint();
  const std::string name = shelter_store(request.at("job"), checkpoint);
  GroupStore& store = stores[name] = {.life = request.at("life"), .parts = {{checkpoint, *work}}};
  store.take_note(sources.front().order);
  keeper_.cluster.monitor.count("groups sheltered");
  keeper_.report_soon();
  return GroupCopy{store.note, keeper_.self.address, name, {0}};
}

Json Groups::list_in_use(const Json& request) const {
  const auto job = jobs_.find(request.at("job"));
  const Attempt* const trunk = keeper_.attempt_of(request.at("job"));
  const bool leads = job != jobs_.end() && job->second.dispatcher && trunk != nullptr &&
                     request.at("attempt") == Json(trunk->order().token);
  const auto in_use = leads ? job->second.dispatcher->plan.checkpoints_in_use() : std::nullopt;
  return {{"checkpoints", in_use ? Json(*in_use) : Json()}};
}

std::optional<Json> Groups::serve(const Json& request) {
  const std::string type = request.at("type");
  if (type == "hand") return answer_dispatcher(request);
  if (type == "group_copies") return list_copies(request);
  if (type == "shelter_part") return shelter_part(request);
  if (type == "groups_in_use") return list_in_use(request);
  if (type == "give_group") {
    if (const GroupWork* const work = find_part(request.at("store"), request.at("checkpoint"))) return *work;
    throw Refusal("it has no such part");
  }
  if (type == "copy_group") {
    const auto arrival = keeper_.files.intake.admit();
    const Checkpoint checkpoint = request.at("checkpoint");
    const auto store = stores.find(request.at("store"));
    if (store == stores.end() || store->second.token != checkpoint.token)
      throw Refusal("the attempt is over");
    store->second.parts[checkpoint] = request.at("work");
    return Json::object();
  }
  if (type != "drop_shelter") return std::nullopt;
  stores.erase(shelter_store(request.at("job"), request.at("checkpoint")));
  return Json::object();
}

}  // namespace troth::keeper::simulated
