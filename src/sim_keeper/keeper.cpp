#include "sim_keeper/keeper.hpp"

#include "keeper/membership/job_boards.hpp"
#include "sim_keeper/cluster.hpp"

namespace troth::keeper::simulated {

namespace {

Member member_on(const Machine& machine) {
  const std::string boot = security::random_hex(8);
  return {.name = machine.name,
          .address = machine.name,
          .boot = boot,
          .host = boot,
          .memory_bytes = std::uint64_t{1} << 30,
          .failure_domain = machine.failure_domain};
}

}  // namespace

Keeper::Keeper(Cluster& its_cluster)
    : cluster(its_cluster),
      self(member_on(*process.machine)),
      board(process, loop, cluster.monitor, std::bind_front(&Keeper::on_board, this)),
      files(*process.machine, cluster.network, cluster.monitor),
      parts(*process.machine, cluster.network, cluster.monitor) {
  loop.after(dice().up_to(tick_period), [this] { tick(); });
}

void Keeper::tick() {
  office.tick();
  board.tick();
  groups.tick();
  send_tallies();
  remember_members();
  if (report_.keeps_files == process.machine->disk.kept.empty()) report_soon();
  // Whatever made the coordinator doubt this machine, a fresh report sets it right.
  if (const Json* const seen = board.find(board_key(member_prefix, self.name));
      seen == nullptr || seen->at("state").get_ref<const std::string&>() != "up" ||
      seen->at("boot").get_ref<const std::string&>() != self.boot)
    report_soon();
  loop.after(tick_period, [this] { tick(); });
}

void Keeper::on_board(const Names& keys) {
  std::set<std::string> ids;
  for (const std::string& key : keys) {
    if (std::string id = job_of_key(key); !id.empty()) ids.insert(std::move(id));
  }
  if (!keys.empty() && keys.front().empty()) {
    for (const auto& [id, part] : process.machine->disk.parts) ids.insert(id);
    for (const auto& [id, job] : jobs_) ids.insert(id);
    files.fence.follow(board.find(timeline_key)->at("id"));
    report_soon();
  }
  for (const std::string& id : ids) follow(id);
  groups.follow_board();
  has_new_board_ = true;
  const Json* const leavers = board.find(departures_key);
  const Leaver own = leavers == nullptr ? Leaver() : leavers->value(self.name, Leaver());
  office.leaves = report_.notice_seconds > 0 || own.boot == self.boot;
  if (report_.notice_seconds > 0 && own.boot == self.boot && own.may_stop() && end_ != Leaver::Stage::drained)
    end_ = own.stage;
}

// The modelled board does not say which members have changed.
void Keeper::remember_members() {
  if (!std::exchange(has_new_board_, false)) return;
  Names keys;
  for (const auto& [name, machine] : cluster.machines) keys.push_back(board_key(member_prefix, name));
  acquaintances_.follow(std::bind_front(&Board::find, &board), keys);
  if (auto text = acquaintances_.take_change()) process.machine->disk.acquaintances = std::move(*text);
}

void Keeper::follow(const std::string& id) {
  const Json* const order = board.find(board_key(order_prefix, id));
  if (order == nullptr) {
    stop_attempt(id, true);
    stop_lingerer(jobs_[id]);
    jobs_.erase(id);
    process.machine->disk.parts.erase(id);
    return;
  }
  Job& job = jobs_[id];
  if (job.is_stopping) return;
  if (order->at("token") != job.token) stop_attempt(id, !dice().one_in(3));
  if (job.is_stopping) return;
  if (job.lingerer != 0 && !may_linger(*order, job.last_work, self.boot)) stop_lingerer(job);
  if (order->at("token") != job.token) {
    job.token = order->at("token");
    const Json& boots = order->at("boots");
    if (const auto slot = std::find(boots.begin(), boots.end(), Json(self.boot)); slot != boots.end()) {
      job.attempt = std::make_shared<Attempt>(*this, *order, static_cast<std::size_t>(slot - boots.begin()));
      if (const Order& own = job.attempt->order(); slot - boots.begin() < own.working)
        job.last_work = {own.life_in_timeline(), own.attempt};
      job.attempt->prepare();
    }
  }
  if (const Json* const layout = board.find(board_key(layout_prefix, id)); layout != nullptr && job.attempt)
    job.attempt->follow_layout(*layout);
  if (const Json* const entry = board.find(board_key(signal_prefix, id))) {
    const Signal signal = *entry;
    if (job.attempt) job.attempt->follow(signal);
    parts.collect(id, signal);
  }
}

// Nodes that salvage their work take a while, and the next attempt here waits for them.
void Keeper::stop_attempt(const std::string& id, bool at_once) {
  Job& job = jobs_[id];
  if (!job.attempt) return;
  report_soon();
  job.attempt->abandon();
  job.is_stopping = !at_once && !job.attempt->share().pids.empty();
  if (!job.is_stopping) linger(id, *job.attempt);
  if (!job.is_stopping) return std::exchange(job.attempt, nullptr)->end_nodes();
  loop.after(dice().up_to(3s), [this, id, attempt = job.attempt] {
    if (!jobs_.contains(id) || jobs_[id].attempt != attempt) return;
    stop_attempt(id, true);
    follow(id);
  });
}

void Keeper::linger(const std::string& id, const Attempt& attempt) {
  Job& job = jobs_[id];
  if (job.lingerer != 0 || attempt.share().pids.empty() || !dice().one_in(2)) return;
  job.lingerer = cluster.monitor.on_linger(process, attempt.order(), attempt.began());
  cluster.monitor.count("lingering tasks");
  loop.after(dice().up_to(60s), [this, id, name = job.lingerer] {
    if (jobs_.contains(id) && jobs_[id].lingerer == name) stop_lingerer(jobs_[id]);
  });
}

void Keeper::stop_lingerer(Job& job) {
  if (job.lingerer != 0) report_soon();
  cluster.monitor.on_lingerers_end(std::exchange(job.lingerer, 0));
}

std::vector<launch::Lingerer> Keeper::lingerers_of(const std::string& job) const {
  const std::uint64_t name = jobs_.contains(job) ? jobs_.at(job).lingerer : 0;
  return std::vector(name != 0 ? 1 : 0, launch::Lingerer{name});
}

Attempt* Keeper::attempt_of(const std::string& job) const {
  const auto found = jobs_.find(job);
  return found == jobs_.end() || found->second.is_stopping ? nullptr : found->second.attempt.get();
}

void Keeper::give_notice(Duration grace) {
  report_.notice_seconds = std::chrono::duration<double>(grace).count();
  office.leaves = true;
  report_soon();
}

void Keeper::require_undrained() const {
  if (end_ == Leaver::Stage::drained)
    violation("G7: " + self.name + " has taken a copy after it was drained");
}

void Keeper::note_damage() {
  ++report_.damage;
  report_soon();
}

void Keeper::send_report() {
  ++report_.serial;
  report_.keeps_files = !process.machine->disk.kept.empty();
  report_.shares.clear();
  report_.stakes.clear();
  for (const auto& [id, job] : jobs_) {
    if (job.attempt || process.machine->disk.parts.contains(id)) report_.stakes.push_back(id);
    if (job.attempt)
      report_.shares[id] = job.is_stopping ? Share{.pids = job.attempt->share().pids} : job.attempt->share();
    if (job.lingerer != 0) report_.shares[id].pids.push_back(2);
  }
  groups.add_to(report_);
  board.send_up(report_, tallies());
}

Tallies Keeper::tallies() const {
  Tallies all;
  for (const auto& [id, job] : jobs_) {
    if (job.attempt && !job.is_stopping) groups.add_to(id, all[job.token] = job.attempt->tally());
  }
  return all;
}

Json Keeper::serve(const Json& request) {
  using Answer = Json (*)(Keeper&, const Json&);
  static const std::map<std::string, Answer> answers{
      {"ping",
       [](Keeper& own, const Json&) -> Json {
         return {{"name", own.self.name}, {"boot", own.self.boot}};
       }},
      {"attach", [](Keeper& own, const Json&) { return own.office.describe(); }},
      {"put",
       [](Keeper& own, const Json& asked) {
         own.files.cache(make_file(asked.at("bytes"), asked.at("header")));
         return Json::object();
       }},
      {"fetch",
       [](Keeper& own, const Json& asked) {
         const FilePointer file = own.files.find(asked.at("hash"));
         return file ? Json{{"bytes", file->bytes}, {"header", file->header}} : Json::object();
       }},
      {"keep",
       [](Keeper& own, const Json& asked) {
         const auto arrival = own.files.intake.admit();
         Json answer = own.files.keep(asked);
         own.require_undrained();
         return answer;
       }},
      {"release",
       [](Keeper& own, const Json& asked) {
         Json answer = own.files.release(asked, own.self.boot);
         own.remember_members();
         own.acquaintances_.answer(asked, answer);
         return answer;
       }},
      {"note_accepted",
       [](Keeper& own, const Json& asked) {
         own.files.note_accepted(asked.at("life"));
         return Json::object();
       }},
      {"note_done",
       [](Keeper& own, const Json& asked) {
         own.files.note_done(asked.at("job"), asked.at("blobs"));
         return Json::object();
       }},
      {"copy",
       [](Keeper& own, const Json& asked) {
         const auto arrival = own.files.intake.admit();
         own.parts.add(asked.at("job"), asked.at("attempt"), asked.at("part"));
         own.require_undrained();
         return Json::object();
       }},
      {"give_part",
       [](Keeper& own, const Json& asked) {
         own.parts.give_part(asked);
         return Json::object();
       }},
      {"reread_parts", [](Keeper& own, const Json& asked) { return own.parts.reread_parts(asked); }},
      {"try_start",
       [](Keeper&, const Json&) -> Json { return Share{.started = true, .identity = Attempt::identity}; }},
  };
  if (std::optional<Json> answer = groups.serve(request)) return std::move(*answer);
  const auto answer = answers.find(request.at("type"));
  return answer == answers.end() ? office.coordinate(request) : answer->second(*this, request);
}

}  // namespace troth::keeper::simulated
