#include "keeper/membership/tree.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "control/records/sparse.hpp"
#include "keeper/rules/silence_record.hpp"

namespace troth::keeper {

namespace {

// A relay that has lost the coordinator keeps its children this long, so that they move with it.
constexpr unsigned cut_off_patience_ticks = 10;
constexpr unsigned fresh_ticks = 3;
constexpr std::chrono::milliseconds relay_batch_time{10};
constexpr std::chrono::milliseconds waiting_room_period{50};
constexpr std::size_t jobs_for_each_further_tick = 200;
constexpr unsigned notable_gap_ticks = 4;
constexpr unsigned pause_glances = silence_rules.least_pause / silence_rules.glance;

void stream_to(Loop& loop, Connection& connection, const std::function<void(const Json&)>& hear) {
  try {
    connection.stream([&](Json message) {
      loop.post([&connection, hear, message = std::move(message)] {
        try {
          hear(message);
        } catch (const Json::exception& error) {
          log_line(std::string("malformed message from a keeper: ") + error.what());
          connection.interrupt();
        }
      });
    });
  } catch (const std::exception& error) {
    log_line(error.what());
  }
}

}  // namespace

Tree::Tree(Machine& machine, std::function<void(const Names&)> on_board)
    : machine_(machine),
      on_board_(std::move(on_board)),
      upward_(machine.loop, [this] { send_up(); }),
      downward_(machine.loop, [this] { send_down(); }),
      newscaster_(machine.loop, [this] { send_news(false); }),
      glancer_(machine.loop, [this] { glance(); }) {}

void Tree::serve_child(const std::shared_ptr<Connection>& connection, const Json& request) {
  const auto child =
      std::make_shared<Link>(Link{connection, request.at("address"), request.at("boot"), request.at("name")});
  const Instant limit = now() + (request.value("waits", false) ? usual_timeout / 2 : Timeout());
  while (now() < limit &&
         machine_.loop.ask([&] { return !hears_coordinator() || keeps_place_from(request); }))
    std::this_thread::sleep_for(waiting_room_period);
  const Json answer = machine_.loop.ask([&] { return admit(child, request); });
  if (!answer.contains("attached")) return connection->send(answer);
  stream_to(machine_.loop, *connection, [this, child](const Json& message) { hear_child(child, message); });
  machine_.loop.post([this, child] { drop_child(child); });
}

// A guide may become the coordinator. If those who wait for it took its links, the other guides would have to
// go under them, and the tree would be a level deeper.
bool Tree::keeps_place_from(const Json& request) const {
  return root_ && children_.size() < fan_out && request.value("yields", false);
}

Json Tree::admit(const LinkPointer& child, const Json& request) {
  Json answer{{"boot", machine_.self.boot}};
  if (!root_ && (machine_.abstaining || !machine_.disk.obstacle().empty() || machine_.stalls.is_stalling()))
    answer["abstains"] = true;
  if (keeps_place_from(request)) {
    answer["reserved"] = true;
    return answer;
  }
  const bool behind =
      version_.term < request.at("term") || (!root_ && version_ < request.at("version").get<Stamp>());
  if (!hears_coordinator() || behind ||
      std::ranges::count(pulse_.path, request.at("name").get<std::string>()) > 0) {
    return answer;
  }
  if (children_.size() >= (request.value("insists", false) ? 2 * fan_out : fan_out)) {
    // The caller may be here because one of these has just fallen silent.
    const auto next = [&] { return children_[next_relay_++ % children_.size()]; };
    LinkPointer relay = next();
    const auto is_quiet = [&] {
      return relay->silence.quiet_ticks() >= fresh_ticks || relay->quiet_glances >= pause_glances;
    };
    for (std::size_t left = children_.size(); left > 0 && is_quiet(); --left) relay = next();
    answer["relay"] = relay->address;
    return answer;
  }
  answer["attached"] = true;
  children_.push_back(child);
  child->connection->post(encode_frame(answer));
  child->connection->post(encode_frame({{"whole", board_}, {"version", version_}, {"pulse", pulse_}}));
  return answer;
}

void Tree::hear_child(const LinkPointer& child, const Json& message) {
  if (std::ranges::count(children_, child) == 0) return;
  if (const unsigned gap = child->silence.quiet_ticks(); gap >= notable_gap_ticks)
    log_line(
        fmt::format("the keeper at {} was quiet for {} ms", child->address, (gap * tick_period).count()));
  child->silence.heard();
  child->heard_at = now();
  if (const unsigned glances = std::exchange(child->quiet_glances, 0); glances >= pause_glances)
    note_lapse(child->name, {glances, true});
  if (message.contains("aside")) return hear_aside(message, child->name);
  child->loss = message.contains("leaving") ? Loss::indirect : Loss::closed;
  if (message.contains("leaving")) return drop_child(child);
  for (const auto& [token, tally] : message.at("tallies").items()) {
    if (tally.is_null()) {
      child->tallies.erase(token);
    } else {
      child->tallies[token] = tally;
    }
  }
  for (const Json& report : message.at("reports")) note_report(report, child.get());
  for (const auto& [machine, absence] : message.at("gone").items()) note_gone(machine, child.get(), absence);
  for (const Json& machine : message.value("arrived", Json::array())) note_arrival(machine);
  for (const Json& machine : message.value("late", Json::array())) {
    unsent_late_.push_back(machine);
    upward_.request();
  }
  if (const auto lapses = message.find("lapses"); lapses != message.end()) {
    for (const auto& [machine, lapse] : lapses->items()) note_lapse(machine, lapse);
  }
  if (message.at("urgent")) set_tallies(own_tallies_, true);
}

// Heartbeats are no quicker for this. It only times them more finely than the tick can.
void Tree::glance() {
  if (pulse_.attempts == 0 || children_.empty()) return;
  for (const LinkPointer& child : children_) {
    if (++child->quiet_glances == pause_glances) note_lapse(child->name, {pause_glances, false});
  }
  glancer_.request(silence_rules.glance);
}

void Tree::note_lapse(const std::string& machine, Lapse lapse) {
  unsent_lapses_[machine] = lapse;
  request_up();
}

// A job that does without a relay must not wait for those below it, and to move costs them only a handshake.
// The coordinator's children never hurry, since their search may end in an election.
bool Tree::has_overdue_relay() const {
  const Json* const limit = find(silence_limit_key);
  return limit != nullptr && is_remote() && pulse_.attempts > 0 &&
         parent_->silence.quiet_ticks() * tick_period > std::chrono::milliseconds(limit->get<int>());
}

void Tree::drop_child(const LinkPointer& child) {
  if (std::erase(children_, child) == 0) return;
  child->connection->interrupt();
  std::map<std::string, Loss> lost;
  for (const auto& [machine, entry] : entries_) {
    if (entry.via == child.get())
      lost[machine] = entry.report.member.boot == child->boot ? child->loss : Loss::indirect;
  }
  const std::chrono::duration<double> quiet = now() - child->heard_at;
  for (const auto& [machine, loss] : lost) note_gone(machine, child.get(), {loss, quiet.count()});
}

void Tree::note_report(Report report, const Link* via) {
  const std::string name = report.member.name;
  if (via != nullptr && name == machine_.self.name) return;
  if (via != nullptr && via->boot == report.member.boot) report.parent = machine_.self.name;
  Entry& entry = entries_[name];
  if (entry.report.member.boot == report.member.boot && entry.report.serial > report.serial) return;
  if (entry.via != via || entry.report.member.boot != report.member.boot) note_arrival(name);
  entry = {std::move(report), via};
  unsent_reports_.insert(name);
  unsent_losses_.erase(name);
  request_up();
}

void Tree::note_arrival(const std::string& machine) {
  unsent_arrivals_.push_back(machine);
  request_up();
}

void Tree::note_gone(const std::string& machine, const Link* via, Absence absence) {
  const auto entry = entries_.find(machine);
  if (entry == entries_.end() || entry->second.via != via) return;
  entries_.erase(entry);
  unsent_reports_.erase(machine);
  unsent_losses_[machine] = absence;
  upward_.request();
}

void Tree::set_report(const Report& report) { note_report(report, nullptr); }

void Tree::set_tallies(Tallies tallies, bool urgent) {
  own_tallies_ = std::move(tallies);
  urgent_ = urgent_ || urgent;
  if (urgent) request_up();
}

Tallies Tree::tallies() const {
  Tallies total = own_tallies_;
  for (const LinkPointer& child : children_) {
    for (const auto& [job, tally] : child->tallies) merge(total[job], tally);
  }
  return total;
}

// A relay waits a moment for its other children, so that the coordinator gets few messages.
void Tree::request_up() { upward_.request(root_ || children_.empty() ? Duration() : relay_batch_time); }

void Tree::send_up() {
  const std::set<std::string> reported = std::exchange(unsent_reports_, {});
  const std::map<std::string, Absence> gone = std::exchange(unsent_losses_, {});
  const Names late = std::exchange(unsent_late_, {});
  const std::map<std::string, Lapse> lapses = std::exchange(unsent_lapses_, {});
  const Names arrived = std::exchange(unsent_arrivals_, {});
  const bool urgent = std::exchange(urgent_, false);
  if (root_) {
    for (const auto& [machine, lapse] : lapses) root_->on_lapse(machine, lapse);
    for (const std::string& machine : reported) {
      const Report& report = entries_.at(machine).report;
      for (const std::string& job : report.stakes) {
        if (find(board_key(order_prefix, job)) != nullptr && audiences_.add(job, machine))
          newscaster_.request();
      }
      root_->on_report(report);
    }
    for (const std::string& machine : arrived) audiences_.note_arrival(machine, job_boards_);
    if (!arrived.empty()) newscaster_.request();
    for (const auto& [machine, absence] : gone) root_->on_gone(machine, absence);
    for (const std::string& machine : late) root_->on_late(machine);
    root_->on_tallies();
  } else if (parent_) {
    Json reports = Json::array();
    for (const std::string& machine : reported) {
      const Report& report = entries_.at(machine).report;
      reports.push_back(sparse(report));
      for (const auto& [job, share] : report.shares) reports.back()["shares"][job] = sparse(share);
    }
    Json message{{"reports", reports}, {"gone", gone}, {"tallies", changed_tallies()}, {"urgent", urgent}};
    if (!arrived.empty()) message["arrived"] = arrived;
    if (!late.empty()) message["late"] = late;
    if (!lapses.empty()) message["lapses"] = lapses;
    parent_->connection->post(encode_frame(message));
  }
}

Json Tree::changed_tallies() {
  Json changes = Json::object();
  Tallies before = std::exchange(sent_tallies_, tallies());
  for (const auto& [token, tally] : sent_tallies_) {
    if (const auto old = before.extract(token); !old || old.mapped() != tally) changes[token] = sparse(tally);
  }
  for (const auto& [token, tally] : before) changes[token] = nullptr;
  return changes;
}

Loss Tree::follow_parent(const std::shared_ptr<Connection>& connection) {
  const auto parent = std::make_shared<Link>(Link{connection});
  machine_.loop.post([this, parent] {
    parent_ = parent;
    cut_off_ticks_ = 0;
    for (const auto& [machine, entry] : entries_) unsent_reports_.insert(machine);
    unsent_losses_.clear();
    sent_tallies_.clear();
    upward_.request();
  });
  stream_to(machine_.loop, *connection, [this, parent](const Json& message) {
    if (parent_ == parent) hear_parent(message);
  });
  return machine_.loop.ask([&] {
    parent_.reset();
    pulse_ = {};
    send_pulse();
    return parent->loss;
  });
}

void Tree::hear_parent(const Json& message) {
  parent_->silence.heard();
  if (message.contains("aside")) return hear_aside(message, "");
  if (message.contains("parcels")) return hear_parcels(message["parcels"], message.at("version"));
  if (message.contains("version")) {
    version_ = message["version"];
    if (message.contains("whole")) replace_board(message["whole"]);
    for (const auto& [key, value] :
         message.value("changes", Json::object()).get<std::map<std::string, Json>>())
      set_common(key, value);
    send_down();
  }
  if (!message.contains("pulse")) return;
  const bool was_rooted = rooted();
  pulse_ = message["pulse"];
  if (std::ranges::count(pulse_.path, machine_.self.name) > 0) {
    pulse_ = {};
    leave_parent();  // two keepers chose each other at the same moment
  }
  if (rooted()) {
    last_rooted_pulse_ = pulse_;
    rooted_at_ = unix_seconds() - std::chrono::duration<double>(pulse_.age * tick_period).count();
    pulse_.path.push_back(machine_.self.name);
  }
  if (rooted() != was_rooted) send_pulse();
}

void Tree::leave_parent() {
  if (!parent_) return;
  // The word saves the parent from taking this for a death, if it gets there before the link closes.
  parent_->connection->post(encode_frame({{"leaving", true}}));
  machine_.loop.after(std::chrono::milliseconds(10),
                      [connection = parent_->connection] { connection->interrupt(); });
  parent_.reset();
}

void Tree::lead(std::uint64_t term, const Json& board, Root root) {
  root_ = std::move(root);
  version_ = {term, 0};
  last_rooted_pulse_ = {};
  pulse_ = {.path = {machine_.self.name}};
  totals_.clear();
  audiences_ = {};
  Json common = Json::object();
  for (const auto& [key, value] : board.items()) {
    if (const std::string job = job_of_key(key); job.empty()) {
      common[key] = value;
    } else {
      common[board_key(listing_prefix, job)] = value.at("life");
      job_boards_.apply({job, value["life"], {{key, value}}, true}, version_, unfollowed_keys_);
    }
  }
  replace_board(common);
  send_down();
  send_pulse();
  for (const auto& [machine, entry] : entries_) unsent_reports_.insert(machine);
  upward_.request();
}

void Tree::resign() {
  root_.reset();
  pulse_ = {};
  send_pulse();
  if (!machine_.leaves) return;
  // They would wait for this keeper to find a coordinator, which must be one of them.
  machine_.loop.after(5 * relay_batch_time, [this, children = children_] {
    for (const LinkPointer& child : children) drop_child(child);
  });
}

void Tree::replace_board(const Json& board) {
  Names stale;
  for (const auto& [key, value] : board_.items()) {
    if (!board.contains(key)) stale.push_back(key);
  }
  for (const std::string& key : stale) set_common(key, nullptr);
  for (const auto& [key, value] : board.items()) set_common(key, value);
}

void Tree::publish(const std::string& key, Json value) {
  const std::string job = job_of_key(key);
  if (job.empty()) return set_common(key, std::move(value));
  const std::string listing = board_key(listing_prefix, job);
  if (key.starts_with(order_prefix)) {
    // A keeper that starts deletes the checkpoints of jobs that are not listed.
    if (!board_.contains(listing) && !value.is_null() && value.at("restore").at("attempt") > 0)
      downward_.request();
    set_common(listing, value.is_null() ? Json() : value.at("life"));
  }
  if (value.contains("machines")) {
    for (const Json& machine : value["machines"]) audiences_.add(job, machine);
  }
  ++version_.serial;
  JobNews news{job, board_.value(listing, "")};
  news.entries[key] = std::move(value);
  job_boards_.apply(std::move(news), version_, unfollowed_keys_);
  audiences_.note_change(job, key);
  newscaster_.request();
}

void Tree::set_deputies(const Names& machines) {
  audiences_.set_deputies(machines, job_boards_);
  newscaster_.request();
}

void Tree::set_common(const std::string& key, Json value) {
  const Json* old = find(key);
  if (old != nullptr ? *old == value : value.is_null()) return;
  if (key == timeline_key && !root_) job_boards_.forget_versions();
  if (key.starts_with(member_prefix)) {
    members_ = members_ + (old == nullptr ? 1 : 0) - (value.is_null() ? 1 : 0);
    if (old != nullptr && old->at("state") != "down" &&
        (value.is_null() || value.at("state") == "down" || value.at("boot") != old->at("boot")))
      last_loss_ = now();
  }
  if (value.is_null()) {
    board_.erase(key);
  } else {
    board_[key] = value;
  }
  unsent_board_[key] = std::move(value);
  if (!root_) return;
  ++version_.serial;
  // Lists can wait for the tick, which turns a thousand joins or jobs into a few messages.
  if (!key.starts_with(member_prefix) && !key.starts_with(listing_prefix)) downward_.request();
}

void Tree::send_down() {
  const Json changes = std::exchange(unsent_board_, Json::object());
  broadcast({{"changes", changes}, {"version", version_}});
  sent_version_ = version_;
  Names keys;
  for (const auto& [key, value] : changes.items()) keys.push_back(key);
  std::ranges::move(std::exchange(unfollowed_keys_, {}), std::back_inserter(keys));
  job_boards_.drop_unlisted(board_, version_, keys);
  on_board_(keys);
}

void Tree::send_news(bool briefing) {
  if (!root_) return;
  // An order is of no use without the addresses of its machines.
  if (const auto& unsent = unsent_board_.get_ref<const Json::object_t&>(); !unfollowed_keys_.empty()) {
    const auto first = unsent.lower_bound(std::string(member_prefix));
    if (first != unsent.end() && first->first.starts_with(member_prefix)) send_down();
  }
  Json parcels = Json::array();
  for (const Dispatch& dispatch : audiences_.take_due(job_boards_, briefing)) {
    parcels.push_back({{"text", to_text(dispatch.news)}});
    if (2 * dispatch.to.size() <= members_) parcels.back()["to"] = dispatch.to;
  }
  if (briefing) {
    Totals totals;
    for (const auto& [token, tally] : tallies())
      totals[token] = {tally.attempt, tally.tasks, tally.cpu_seconds, tally.network_bytes};
    if (!totals.empty()) parcels.push_back({{"totals", to_text(totals)}, {"to", audiences_.deputies()}});
  }
  pass_on(parcels, version_);
  if (!unfollowed_keys_.empty()) on_board_(std::exchange(unfollowed_keys_, {}));
}

void Tree::pass_on(const Json& parcels, Stamp version) {
  constexpr std::size_t full_bundle_bytes = 1 << 20;
  std::map<const Link*, Json> bundles;
  std::size_t bytes = 0;
  const auto flush = [&] {
    bytes = 0;
    for (auto& [link, bundle] : std::exchange(bundles, {}))
      link->connection->post(encode_frame({{"parcels", std::move(bundle)}, {"version", version}}));
  };
  for (const Json& parcel : parcels) {
    if (!parcel.contains("to")) {
      flush();
      broadcast({{"parcels", Json::array({parcel})}, {"version", version}});
      continue;
    }
    std::map<const Link*, Json> hearers;
    for (const Json& machine : parcel["to"]) {
      const auto entry = entries_.find(machine.get_ref<const std::string&>());
      if (entry != entries_.end() && entry->second.via != nullptr)
        hearers[entry->second.via].push_back(machine);
    }
    const char* const content = parcel.contains("text") ? "text" : "totals";
    for (auto& [link, names] : hearers)
      bundles[link].push_back({{"to", std::move(names)}, {content, parcel.at(content)}});
    bytes += parcel.at(content).get_ref<const std::string&>().size();
    if (bytes > full_bundle_bytes) flush();
  }
  flush();
}

void Tree::hear_parcels(const Json& parcels, Stamp version) {
  pass_on(parcels, version);
  Names keys;
  for (const Json self = machine_.self.name; const Json& parcel : parcels) {
    if (parcel.contains("to") && std::count(parcel["to"].begin(), parcel["to"].end(), self) == 0) continue;
    if (parcel.contains("totals")) {
      Json::parse(parcel["totals"].get_ref<const std::string&>()).get_to(totals_);
      continue;
    }
    JobNews news = Json::parse(parcel.at("text").get_ref<const std::string&>());
    if (version_ < version || board_.value(board_key(listing_prefix, news.job), "") == news.life)
      job_boards_.apply(std::move(news), version, keys);
  }
  if (!keys.empty()) on_board_(keys);
}

void Tree::send_pulse() {
  if (root_) {
    pulse_ = {.path = pulse_.path, .ailing = pulse_.ailing};
    for (const auto& [job, tally] : tallies()) {
      ++pulse_.attempts;
      pulse_.task_rate += tally.task_rate;
      pulse_.memory_bytes += tally.memory_bytes;
    }
  }
  Pulse pulse = pulse_;
  // One quiet tick is the usual gap between two pulses.
  if (parent_) pulse.age += std::max(parent_->silence.quiet_ticks(), 1U) - 1;
  broadcast({{"pulse", pulse}});
}

void Tree::broadcast(const Json& message) {
  if (children_.empty()) return;
  const auto frame = encode_frame(message);
  for (const LinkPointer& child : children_) child->connection->post(frame);
}

void Tree::hear_aside(const Json& message, const std::string& child) const {
  const std::string machine = message.value("for", machine_.self.name);
  if (machine == machine_.self.name) {
    for (const Hearer& hear : hearers_) hear(message["aside"], child);
  } else if (const auto entry = entries_.find(machine); entry != entries_.end()) {
    entry->second.via->connection->post(encode_frame(message));
  } else if (parent_ && !child.empty()) {  // what has begun to go down never goes up again
    parent_->connection->post(encode_frame(message));
  }
}

void Tree::tell(const std::string& machine, const Json& aside) const {
  hear_aside({{"aside", aside}, {"for", machine}}, machine_.self.name);
}

std::set<std::string> Tree::tell_children(const Json& aside) {
  broadcast({{"aside", aside}});
  std::set<std::string> names;
  for (const LinkPointer& child : children_) names.insert(child->name);
  return names;
}

Names Tree::machines_through(const std::string& child) const {
  Names names;
  for (const auto& [machine, entry] : entries_) {
    if (entry.via != nullptr && entry.via->name == child) names.push_back(machine);
  }
  return names;
}

void Tree::tell_parent(const Json& aside) {
  if (parent_) parent_->connection->post(encode_frame({{"aside", aside}}));
}

std::size_t Tree::routine_ticks() const { return 1 + pulse_.attempts / jobs_for_each_further_tick; }

void Tree::tick() {
  for (const LinkPointer& child : std::vector(children_)) {
    const bool is_silent = child->silence.tick(spare_ticks(allowance()));
    if (child->silence.has_become_late()) unsent_late_.push_back(child->name);
    if (!is_silent) continue;
    log_line("no word from the keeper at " + child->address);
    child->loss = Loss::silent;
    drop_child(child);
  }
  cut_off_ticks_ = rooted() ? 0 : cut_off_ticks_ + 1;
  if (parent_ && (parent_->silence.tick(spare_ticks(allowance())) || has_overdue_relay()))
    parent_->loss = Loss::silent;
  const bool cut_off = cut_off_ticks_ > cut_off_patience_ticks + 6 * allowance() / tick_period;
  if (parent_ && (parent_->loss == Loss::silent || cut_off)) leave_parent();
  send_news(++ticks_ % routine_ticks() == 0);
  if (root_ && sent_version_ != version_) send_down();
  send_up();
  send_pulse();
  glancer_.request(silence_rules.glance);
}

Tally Tree::last_total(const std::string& token) const {
  Tally tally;
  if (const auto total = totals_.find(token); total != totals_.end()) {
    std::tie(tally.attempt, tally.tasks, tally.cpu_seconds, tally.network_bytes) = total->second;
  }
  return tally;
}

bool Tree::hears_coordinator() const {
  return root_ || (rooted() && parent_ && parent_->silence.quiet_ticks() + pulse_.age <= fresh_ticks);
}

const Json* Tree::find(const std::string& key) const {
  if (const std::string job = job_of_key(key); !job.empty()) return job_boards_.find(job, key);
  const auto entry = board_.find(key);
  return entry == board_.end() ? nullptr : &*entry;
}

bool Tree::is_down(const std::string& address) const { return states_at(address).contains("down"); }

std::set<std::string> Tree::states_at(const std::string& address) const {
  std::set<std::string> states;
  for (const auto& [key, entry] : board_.get_ref<const Json::object_t&>()) {
    if (key.starts_with(member_prefix) && entry.at("address") == address)
      states.insert(entry.at("state").get<std::string>());
  }
  return states;
}

Presence Tree::presence_of(const std::string& machine) const {
  const Json* entry = find(board_key(member_prefix, machine));
  return entry != nullptr ? entry->get<Presence>() : Presence{};
}

}  // namespace troth::keeper
