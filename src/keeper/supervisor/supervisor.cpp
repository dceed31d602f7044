#include "keeper/supervisor/supervisor.hpp"

#include <algorithm>
#include <ranges>

#include "folder/log_folder.hpp"

namespace troth::keeper {

namespace {

constexpr unsigned scrub_ticks = 4;

}  // namespace

Supervisor::Supervisor(Machine& machine, Tree& tree)
    : machine_(machine),
      tree_(tree),
      report_{.member = machine.self},
      reporter_(machine.loop, [this] { send_report(); }) {
  for (const std::string& id : machine.checkpoints.jobs()) stakes_.insert(job_of(id));
  tree.hear_asides([this](const Json& aside, const std::string& /*child*/) {
    if (!aside.contains("dismissal")) return;
    const Dismissal dismissal = aside["dismissal"];
    JobGroups::hear_dismissal(machine_, tree_, find_groups(dismissal.job), dismissal);
  });
  send_report();
}

void Supervisor::on_board(const Names& changed_keys) {
  if (std::ranges::count(changed_keys, timeline_key) > 0) {
    machine_.checkpoints.note_timeline(*tree_.find(timeline_key));
    machine_.fence.follow(tree_.find(timeline_key)->at("id"));
  }
  machine_.acquaintances.follow(std::bind_front(&Tree::find, &tree_), changed_keys);
  if (tree_.allowance() == Duration()) store_acquaintances();  // a long list waits for the tick
  machine_.disk.note_left_out(tree_.presence_of(machine_.self.name).state == "down");
  machine_.blobs.note_term(machine_.fence.rank(tree_.version().term));
  std::set<std::string> ids = std::exchange(has_board_, true) ? std::set<std::string>() : stakes_;
  std::set<std::string> ended;
  for (const std::string& key : changed_keys) {
    const std::string id = key.substr(key.find('/') + 1);
    const bool is_unlisted = key.starts_with(listing_prefix) && tree_.find(key) == nullptr;
    if (!job_of_key(key).empty() || (is_unlisted && stakes_.contains(id))) ids.insert(id);
    if (is_unlisted && tree_.find(board_key(order_prefix, id)) == nullptr) ended.insert(id);
  }
  // A job that resumes may have brought a checkpoint to a machine that it then never used.
  if (!ended.empty() && !machine_.config.leaves_checkpoints) {
    machine_.janitor.post([&store = machine_.checkpoints, ended] {
      for (const std::string& id : store.jobs()) {
        if (ended.contains(id)) store.remove(id);
      }
    });
  }
  for (const std::string& id : ids) follow(id);
}

void Supervisor::follow(const std::string& id) {
  const Json* order = tree_.find(board_key(order_prefix, id));
  if (order == nullptr) {
    const bool is_awaited = jobs_.erase(id) == 0 && tree_.find(board_key(listing_prefix, id)) != nullptr;
    if (is_awaited || stakes_.erase(id) == 0) return;
    reporter_.request();
    machine_.janitor.post([&machine = machine_, id] {
      if (!machine.config.leaves_checkpoints) machine.checkpoints.remove(id);
      Hand::remove_checkpoints(machine, id);
      drop_empty_logs(machine.logs_of(id));
    });
    return;
  }
  Job& job = jobs_[id];
  if (!job.groups) {
    job.groups = std::make_unique<JobGroups>(
        machine_, tree_, id, [&job] { return job.share.get(); }, [this] { reporter_.request(); });
    const auto on_news = [this, &job] {
      if (job.share) job.share->tell_of_lingerers();
      reporter_.request();
    };
    job.lingerers = std::make_unique<Lingerers>(machine_, on_news, [this, id] { follow(id); });
  }
  job.groups->follow_board();
  if (job.share && job.share->share().started) job.identity = job.share->share().identity;
  if (order->at("token") != job.token) {
    note_committed(id, order->at("restore"));
    if (job.share) retire(id, order->get<Order>().newest_cut());
    if (job.salvaging) return;
    job.lingerers->follow(*order);
    if (job.lingerers->is_asking()) return;
    begin(job, *order);
  } else if (const Json& boots = order->at("boots");
             !boots.empty() && boots.back() != job.last_boot && !job.salvaging) {
    follow_spare(job, *order);
  } else if (!job.share) {
    job.lingerers->follow(*order);
  }
  if (job.share && stakes_.insert(id).second) reporter_.request();
  if (!stakes_.contains(id)) return;

  const Json* layout = tree_.find(board_key(layout_prefix, id));
  if (job.share && layout != nullptr) job.share->follow_layout(*layout);
  if (const Json* entry = tree_.find(board_key(signal_prefix, id))) {
    const Signal signal = *entry;
    if (job.share) job.share->follow(signal);
    note_committed(id, signal.committed);
    job.lingerers->note_cut(signal.newest_cut());
    machine_.janitor.post([&machine = machine_, id, signal] { machine.checkpoints.collect(id, signal); });
  }
}

// An attempt may stop just as it commits, and then only the next order says so. That one's start deletes the
// older checkpoint, which a later cluster would otherwise look for.
void Supervisor::note_committed(const std::string& id, const Checkpoint& checkpoint) {
  const Job& job = jobs_.at(id);
  if (!machine_.config.leaves_checkpoints || job.identity.empty() || checkpoint.token.empty() ||
      checkpoint.token != job.token)
    return;
  machine_.janitor.post([&store = machine_.checkpoints, id, noted = Resumption{checkpoint, job.identity}] {
    store.note_committed(id, noted);
  });
}

void Supervisor::retire(const std::string& id, const Checkpoint& restore) {
  Job& job = jobs_.at(id);
  job.salvaging = std::move(job.share);
  reporter_.request();
  const auto linger = [&job] { job.lingerers->take(std::exchange(job.salvaging, nullptr)->take_remains()); };
  const auto go_on = [this, id, linger] {
    linger();
    reporter_.request();
    follow(id);
  };
  if (!job.salvaging->salvage(restore, go_on)) linger();
}

void Supervisor::begin(Job& job, Order order) {
  job.token = order.token;
  job.last_boot = order.boots.empty() ? "" : order.boots.back();
  if (!order.is_abridged()) job.blobs = {order.submission.program.hash};
  for (const auto& [name, blob] : order.submission.inputs) job.blobs.insert(blob.hash);
  const auto slot = std::ranges::find(order.boots, machine_.self.boot);
  if (slot == order.boots.end()) return;
  const auto position = static_cast<std::size_t>(slot - order.boots.begin());
  job.is_working = position < order.working;
  if (job.is_working) job.lingerers->note_attempt(order);
  const auto address_of = [this](const std::string& name) { return tree_.presence_of(name).address; };
  job.share = std::make_unique<Attempt>(
      machine_, std::move(order), position, address_of,
      Attempt::Events{.on_share = [this] { reporter_.request(); },
                      .on_checkpoint = [this] { send_tallies(true); },
                      .on_groups = std::bind_front(&JobGroups::on_requests, job.groups.get()),
                      .lingerers = job.lingerers.get()});
  stop_displaced_lingerers();
}

// A job that is between attempts may lose this machine.
void Supervisor::stop_displaced_lingerers() {
  const auto works = [](const Job& job) {
    return (job.share && job.is_working) || job.groups->attempt() != nullptr;
  };
  const Json* const leavers = tree_.find(departures_key);
  if (std::ranges::none_of(std::views::values(jobs_), works) &&
      (leavers == nullptr || !leavers->contains(machine_.self.name)))
    return;
  for (auto& [id, job] : jobs_) {
    if (!works(job)) job.lingerers->stop();
  }
}

// Within an attempt, only the spare of a lone machine changes.
void Supervisor::follow_spare(Job& job, Order order) {
  if (order.boots.front() != machine_.self.boot) {
    if (std::exchange(job.share, nullptr)) reporter_.request();
    return begin(job, std::move(order));
  }
  job.last_boot = order.boots.back();
  job.share->use_partners({tree_.presence_of(order.machines.back()).address});
}

void Supervisor::report_notice(Duration grace) {
  machine_.groups.give_notice();
  report_.notice_seconds = std::chrono::duration<double>(grace).count();
  reporter_.request();
}

void Supervisor::send_report() {
  stop_displaced_lingerers();  // a group may have begun
  ++report_.serial;
  report_.damage = machine_.blobs.damage();
  report_.keeps_files = machine_.blobs.keeps_files();
  report_.fault = machine_.disk.fault();
  report_.slowness = machine_.disk.slowness();
  report_.stalling = machine_.stalls.is_stalling();
  report_.stakes.assign(stakes_.begin(), stakes_.end());
  report_.shares.clear();
  for (const auto& [id, job] : jobs_) {
    if (job.salvaging) report_.shares[id] = {.pids = job.salvaging->share().pids};
    if (job.share) report_.shares[id] = job.share->share();
    for (const int pid : job.lingerers->pids()) report_.shares[id].pids.push_back(pid);
    job.groups->add_to(report_);
  }
  send_tallies(false);
  tree_.set_report(report_);
}

void Supervisor::send_tallies(bool urgent) {
  Tallies tallies;
  for (const auto& [id, job] : jobs_) {
    if (job.share) job.groups->add_to(tallies[job.token] = job.share->tally());
  }
  tree_.set_tallies(std::move(tallies), urgent);
}

void Supervisor::tick() {
  stop_displaced_lingerers();
  for (auto& [id, job] : jobs_) {
    job.lingerers->tick();
    if (job.share) job.share->tick();
    job.groups->tick();
  }
  if (ticks_ % tree_.routine_ticks() == 0) send_tallies(false);
  // Whatever made the coordinator doubt this machine, a fresh report sets it right.
  const Presence seen = tree_.presence_of(machine_.self.name);
  const bool doubted = tree_.rooted() && (seen.boot != machine_.self.boot || seen.state != "up");
  const bool outdated =
      report_.damage != machine_.blobs.damage() || report_.keeps_files != machine_.blobs.keeps_files() ||
      report_.fault != machine_.disk.fault() || report_.slowness != machine_.disk.slowness() ||
      report_.stalling != machine_.stalls.is_stalling();
  if (doubted || outdated) reporter_.request();
  if (++ticks_ % scrub_ticks == 0 && !scrubbing_) scrub();
  store_acquaintances();
}

// It is tried until the disk has room.
void Supervisor::store_acquaintances() {
  const auto text = is_storing_acquaintances_ ? std::nullopt : machine_.acquaintances.take_change();
  if (!text) return;
  is_storing_acquaintances_ = true;
  machine_.janitor.post([this, text] {
    bool is_stored = true;
    try {
      replace_whole_file(machine_.dir() / acquaintances_file, *text);
    } catch (const std::runtime_error&) {
      is_stored = false;
    }
    machine_.loop.post([this, is_stored] {
      is_storing_acquaintances_ = false;
      is_stored ? store_acquaintances() : machine_.acquaintances.note_unstored();
    });
  });
}

void Supervisor::scrub() {
  std::set<std::string> in_use;
  for (const auto& [id, job] : jobs_) in_use.insert(job.blobs.begin(), job.blobs.end());
  scrubbing_ = true;
  scrubber_.post([this, in_use] {
    try {
      machine_.blobs.scrub(in_use);
    } catch (const std::exception& error) {
      log_line(error.what());
    }
    machine_.loop.post([this] { scrubbing_ = false; });
  });
}

Activity Supervisor::activity() const {
  Activity activity;
  for (const auto& [id, job] : jobs_) {
    if (job.share) job.share->add_to(activity);
    if (const Attempt* const group = job.groups->attempt()) group->add_to(activity);
  }
  return activity;
}

JobGroups* Supervisor::find_groups(const std::string& id) const {
  const auto job = jobs_.find(id);
  return job != jobs_.end() ? job->second.groups.get() : nullptr;
}

void Supervisor::serve_dispatcher(const std::shared_ptr<Connection>& connection, const Json& request) {
  const auto groups = [this, id = request.at("job").get<std::string>()] { return find_groups(id); };
  const auto admit = [&] {
    if (groups() == nullptr || !groups()->admit(connection, request)) return false;
    if (stakes_.insert(request.at("job").get<std::string>()).second) reporter_.request();
    return true;
  };
  if (!machine_.loop.ask(admit)) throw Refusal("this machine is not in that crew");
  connection->send(Json::object());
  connection->stream([&](const Json& message) {
    machine_.loop.post([=] {
      if (groups() != nullptr) groups()->hear(connection, message);
    });
  });
}

Attempt* Supervisor::attempt_of(const std::string& job) {
  const auto found = jobs_.find(job);
  return found == jobs_.end() ? nullptr : found->second.share.get();
}

}  // namespace troth::keeper
