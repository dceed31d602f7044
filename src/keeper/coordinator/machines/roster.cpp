#include "keeper/coordinator/machines/roster.hpp"

#include <fmt/format.h>

#include <ranges>

#include "base/seconds.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr Duration rejoin_patience = 10s;
constexpr Duration retirement_lease = 10s;
constexpr Duration cold_start_patience = 5s;
constexpr Timeout examination_timeout = 3s;
constexpr Duration examination_period = 2s;
constexpr Duration turn_period = 1s;
constexpr Duration flapping_window = 20s;
constexpr int max_examinations = 16;
constexpr std::size_t remembered_dropped = 256;
constexpr std::size_t remembered_forgotten = 2048;
// A coordinator that has lost everyone needs its CPU to find out that it is deposed.
constexpr std::size_t max_probes = 256;
constexpr std::size_t handshakes_a_tick = 16;  // on a core that a job is using too
// How long a call may show no life: if the machine's heartbeat has stopped too, and otherwise.
constexpr std::uint64_t silent_call_ticks = 3;
constexpr std::uint64_t other_call_ticks = 7;

Presence presence(const Roster::Entry& entry) {
  return {entry.report.member.address, entry.report.member.boot, entry.state,
          entry.report.member.failure_domain};
}

bool works(const Share& share) { return !share.domains.empty() || !share.group_pids.empty(); }

}  // namespace

Roster::Roster(const Host& machine, TreeRoot& tree, Ledger& ledger, const Json& saved, Action on_change)
    : machine_(machine),
      tree_(tree),
      ledger_(ledger),
      on_change_(std::move(on_change)),
      lifetime_(machine.loop),
      deposed_(tree.last_coordinator()) {
  Json addresses = saved.is_null() ? Json::object() : saved.at("addresses");
  if (const std::string name = saved.is_null() ? "" : saved.value("departing", ""); !name.empty())
    departure_ = {name, now() + retirement_lease, true};
  const Json budgets = saved.contains("budgets") ? saved["budgets"] : Json::object();
  if (saved.contains("dropped")) saved["dropped"].get_to(dropped_);
  if (saved.contains("founders")) saved["founders"].get_to(founders_);
  if (saved.contains("forgotten")) saved["forgotten"].get_to(forgotten_);
  if (saved.contains("forgotten_boots")) saved["forgotten_boots"].get_to(forgotten_boots_);
  const bool is_new_timeline = !saved.contains("timeline") || saved["timeline"] != ledger.moment().timeline;
  if (!is_new_timeline) saved.at("unheard").get_to(unheard_);
  const Timeout allowance = allowance_for(addresses.size());
  for (const auto& [name, address] : addresses.items()) {
    // The old board says who was alive a moment ago, and lacks those who had only just joined. Without one,
    // everybody may be starting.
    const Presence last = tree.presence_of(name);
    const bool starting = last.boot.empty() && (tree.members() == 0 || !last.state.empty());
    Entry& entry = entries_[name];
    if (is_new_timeline) unheard_.insert(name);
    entry.saved = !unheard_.contains(name);
    entry.report.member = {.name = name,
                           .address = last.boot.empty() ? address.get<std::string>() : last.address,
                           .boot = last.boot,
                           .memory_bytes = budgets.value(name, std::uint64_t{0}),
                           .failure_domain = last.failure_domain};
    entry.deadline = now() + (starting ? cold_start_patience : rejoin_patience) + 4 * allowance;
    if (last.state == "down") {
      entry.state = "down";
      entry.down_since = now();
      entry.is_left_out = true;  // if its report says that it is slow
    } else {
      suspects_[name] = now();
    }
    if (starting || last.state == "down") continue;
    entry.heard_at = tree.rooted_at();
    // Most will have reported by then. The last coordinator has been suspected already.
    const bool deposed = name == tree.last_coordinator();
    probe(name, deposed ? 0ms : 300ms + 3 * allowance, deposed ? 200ms + allowance : 1500ms + 3 * allowance);
    entry.call->runs_its_course = true;  // everybody is calling this keeper
  }
}

void Roster::on_report(const Report& report) {
  const std::string& name = report.member.name;
  if (report.keeps_files && !entries_.contains(name)) unheard_.insert(name);
  Entry& entry = entries_[name];
  const Report before = std::exchange(entry.report, report);
  add_last_stakes(entry.report);
  const bool is_new_founder =
      !report.member.founds_at.empty() && founders_.insert(report.member.founds_at).second;
  if (is_new_founder || before.member.address != report.member.address ||
      before.member.memory_bytes != report.member.memory_bytes)
    save();
  if (before.damage != report.damage || before.notice_seconds != report.notice_seconds) ++version_;
  const bool restarted = before.member.boot != report.member.boot;
  if (restarted && entry.state == "up") {
    entry.bench.strike(now(), 0s);
    entry.heard_at = unix_seconds();
  }
  if (restarted && !entry.is_given_up() && !before.member.boot.empty()) entry.give_up();
  if (restarted) record_outcome(name, true);
  if (restarted) entry.takes_no_calls = false;
  if (name == deposed_) {
    // It may have been deposed for that very fault, if it missed this coordinator's first call too.
    entry.takes_no_calls = !restarted && entry.state == "down";
    examine(name);
    deposed_.clear();
  }
  const auto is_sound = [](const auto& each) {
    return each.second.state == "up" && !each.second.report.stalling;
  };
  entry.stalls_alone =
      report.stalling &&
      2 * static_cast<std::size_t>(std::ranges::count_if(entries_, is_sound)) > entries_.size();
  entry.is_left_out = entry.is_left_out && !report.slowness.empty();
  report.slowness.empty() ? (void)slow_.erase(name) : (void)slow_.insert(name);
  // With no other machine, there is nothing to gain by giving this one up.
  if (!entry.fault().empty() && entries_.size() > 1) {
    if (entry.state != "down") {
      entry.heard_at = unix_seconds();
      log_line(fmt::format("{} cannot work: {}", name, entry.fault()));
    }
    if (restarted || entry.state != "down") set_state(name, "down");
  } else if (restarted || entry.state != "up") {
    set_state(name, "up");
  }
  const bool is_working =
      entry.state == "up" && std::ranges::any_of(std::views::values(report.shares), works);
  is_working ? (void)working_.insert(name) : (void)working_.erase(name);
  entry.has_notice() ? (void)noticed_.insert(name) : (void)noticed_.erase(name);
  on_change_();
}

void Roster::on_gone(const std::string& name, Absence absence) {
  if (!is_up(name) && (find(name) == nullptr || !find(name)->written_off)) return;
  const Loss loss = absence.loss;
  entries_[name].heard_at = unix_seconds() - absence.quiet_seconds;
  set_state(name, "suspect");
  // One that keeps joining and leaving may get the probe's small packets, and never the board.
  const auto is_examined = [](const auto& each) { return each.second.examining; };
  if (now() < std::exchange(entries_[name].examine_if_lost_before, now() + flapping_window) &&
      std::ranges::count_if(entries_, is_examined) < max_examinations)
    examine(name);
  entries_[name].deadline = now() + rejoin_patience + 4 * allowance();
  entries_[name].loss = loss;
  if (loss == Loss::silent) entries_[name].silence = to_duration(absence.quiet_seconds);
  // It may have been heard since a call began that is still under way.
  if (const auto call = entries_[name].call;
      call && call->began &&
      (ticks_ - *call->began) * tick_period > std::chrono::duration<double>(absence.quiet_seconds))
    entries_[name].call.reset();
  // Those who have only lost their relay are many, and will be back before long.
  probe(name, loss == Loss::indirect ? spare_ticks(allowance()) * tick_period : 0ms, 2s + 3 * allowance());
  give_up_if_silent(name);
}

void Roster::on_late(const std::string& name) {
  if (is_up(name) && probes_ < max_probes) probe(name, 0ms, 2s + 3 * allowance());
}

void Roster::on_lapse(const std::string& name, Lapse lapse) {
  if (find(name) == nullptr) return;
  Entry& entry = entries_.at(name);
  const Duration length = lapse.glances * silence_rules.glance;
  if (lapse.is_over) {
    if (entry.call) entry.call->found_life = true;
    silences_.note_pause(name, length);  // of an idle machine too: it may be a relay, or work next
  } else if (may_write_off(entry) && !entry.call) {
    probe(name, 0ms, 2s + 3 * allowance());
    await_life(name, entry.call, length);
  }
}

bool Roster::may_write_off(const Entry& entry) const {
  // A false alarm would cost such a job all of its work.
  const auto has_no_checkpoints = [this](const auto& each) {
    const Json* const order = tree_.find(board_key(order_prefix, each.first));
    return order != nullptr && !order->at("submission").value("checkpoints", true);
  };
  return entry.state == "up" && working_.contains(entry.report.member.name) && silences_.limit() &&
         probes_ <= silences_.most_at_once(working_.size()) &&
         std::ranges::none_of(entry.report.shares, has_no_checkpoints);
}

void Roster::await_life(const std::string& name, const std::shared_ptr<Call>& call, Duration length) {
  if (find(name) == nullptr || find(name)->call != call || call->found_life || !silences_.limit()) return;
  if (length < *silences_.limit()) {
    return machine_.loop.after(silence_rules.glance, lifetime_.bind([=, this] {
      await_life(name, call, length + silence_rules.glance);
    }));
  }
  Entry& entry = entries_.at(name);
  if (!may_write_off(entry)) return;
  const std::chrono::duration<double> seconds = length;
  log_line(fmt::format("jobs do without {}, which has been silent for {:.2f} s", name, seconds.count()));
  ++write_offs_;
  entry.written_off = true;
  entry.silence = length;
  entry.heard_at = unix_seconds() - seconds.count();
  entry.deadline = now() + rejoin_patience + 4 * allowance();
  entry.give_up();
  tree_.publish(board_key(written_off_prefix, name), true);
  set_state(name, "suspect");
}

void Roster::record_outcome(const std::string& name, bool is_lost) {
  Entry& entry = entries_.at(name);
  const Duration silence = std::exchange(entry.silence, {});
  if (std::exchange(entry.written_off, false)) {
    tree_.publish(board_key(written_off_prefix, name), nullptr);
    if (!is_lost) ++false_alarms_;
  }
  if (!working_.contains(name)) return;
  if (is_lost) {
    working_.erase(name);
    silences_.note_loss(silence > 0s);
  } else if (silence > 0s) {
    silences_.note_pause(name, silence);
  }
}

bool Roster::is_only_written_off(const std::string& name) const {
  return find(name)->written_off && tree_.reaches(name);
}

Json Roster::describe_silences() const {
  Json summary = silences_.summary();
  summary.update({{"quick_give_ups", write_offs_}, {"false_alarms", false_alarms_}});
  return summary;
}

void Roster::probe(const std::string& name, Duration delay, Timeout timeout) {
  std::shared_ptr<Call>& call = entries_[name].call;
  if (call) return;
  call = std::make_shared<Call>();
  machine_.loop.after(delay, lifetime_.bind([this, name, call, timeout] { dial(name, call, timeout); }));
}

void Roster::dial(const std::string& name, const std::shared_ptr<Call>& call, Timeout timeout) {
  const auto still_matters = [this, name, call] { return find(name) != nullptr && find(name)->call == call; };
  if (!still_matters()) return;
  if (probes_ == max_probes)
    return machine_.loop.after(tick_period, lifetime_.bind([=, this] { dial(name, call, timeout); }));
  ++probes_;
  call->began = ticks_;
  const auto note_life = lifetime_.bind([this, name, call, began = ticks_] {
    call->found_life = true;
    sluggishness_.note(name, began, ticks_);
  });
  const auto conclude = lifetime_.bind([this, name, still_matters](bool answered) {
    --probes_;
    if (!still_matters()) return;
    Entry& entry = entries_[name];
    entry.call.reset();
    if (entry.state != "suspect" || is_only_written_off(name)) return;
    if (!answered) return set_state(name, "down");
    // Its way back may lead past relays that have gone too, and each of those costs it a timeout.
    if (entries_.size() > TreeRoot::fan_out)
      entry.deadline = std::max(entry.deadline, now()) + rejoin_patience + 4 * allowance();
  });
  const Leader self{.term = tree_.version().term, .address = machine_.self.address};
  machine_.probe(find(name)->report.member, {{"leader_hint", self}}, timeout, conclude, note_life);
}

void Roster::give_up_if_silent(const std::string& name) {
  const Entry& entry = entries_.at(name);
  const Call call = entry.call ? *entry.call : Call();
  if (!call.began || call.found_life || call.runs_its_course || is_only_written_off(name)) return;
  const std::uint64_t least =
      entry.loss == Loss::silent ? silent_call_ticks : other_call_ticks + probes_ / handshakes_a_tick;
  if (ticks_ - *call.began >= std::max(least + spare_ticks(allowance()), sluggishness_.patience(ticks_)))
    set_state(name, "down");
}

void Roster::examine(const std::string& name) {
  const auto found = entries_.find(name);
  if (found == entries_.end() || name == machine_.self.name || std::exchange(found->second.examining, true))
    return;
  in_background([&machine = machine_, address = found->second.report.member.address,
                 yardstick = address_besides(name), timeout = examination_timeout + allowance(),
                 scrutiny =
                     found->second.takes_no_calls || name == deposed_ ? Scrutiny::strict : Scrutiny::thorough,
                 then = lifetime_.bind([this, name, boot = found->second.report.member.boot](bool answered) {
                   const Entry* entry = find(name);
                   if (entry != nullptr)
                     conclude_examination(name, answered || entry->report.member.boot != boot);
                 })] {
    bool answered = true;  // if this keeper cannot even try
    const std::shared_ptr<void> ending(nullptr, [&](void*) { then(answered); });
    LinkState state = machine.try_link(address, timeout, scrutiny);
    if (state != LinkState::sound && state != LinkState::thin)
      state = machine.try_link(address, timeout, scrutiny);
    // Where every link is thin, nothing is gained by doing without this one.
    answered =
        state == LinkState::sound ||
        (state == LinkState::thin &&
         (yardstick.empty() || machine.try_link(yardstick, timeout, Scrutiny::strict) != LinkState::sound));
  });
}

// Of each other machine that is up in turn, or "".
std::string Roster::address_besides(const std::string& name) {
  Names others = up(true);
  std::erase_if(others,
                [&](const std::string& other) { return other == name || other == machine_.self.name; });
  return others.empty() ? "" : find(others[yardstick_turn_++ % others.size()])->report.member.address;
}

void Roster::check_in_turn(const Names& names) {
  // In a large cluster a round would take too long to be of use.
  if (allowance() > 0ms || !next_turn_ || now() < *next_turn_) return;
  const std::string& name = names.at(turn_++ % names.size());
  if (name == machine_.self.name || !is_up(name)) return;
  next_turn_.reset();
  in_background([&machine = machine_, address = find(name)->report.member.address,
                 timeout = examination_timeout + allowance(),
                 then = lifetime_.bind([this, name](bool is_poor) {
                   next_turn_ = now() + turn_period;
                   if (is_poor) examine(name);
                 })] {
    bool is_poor = false;
    const std::shared_ptr<void> ending(nullptr, [&](void*) { then(is_poor); });
    const LinkState state = machine.try_link(address, timeout, Scrutiny::routine);
    is_poor = state == LinkState::thin || state == LinkState::broken;
  });
}

void Roster::conclude_examination(const std::string& name, bool answered) {
  Entry& entry = entries_.at(name);
  entry.examining = false;
  // One that does not report either is down for the usual reason, and is up again as soon as it does.
  const bool reports = tree_.reaches(name);
  const bool changed = std::exchange(entry.takes_no_calls, !answered && reports) != (!answered && reports);
  if (changed && reports) on_report(Report(entry.report));
  if (entry.takes_no_calls)
    machine_.loop.after(examination_period, lifetime_.bind([this, name] { examine(name); }));
}

void Roster::set_state(const std::string& name, const std::string& state) {
  Entry& entry = entries_[name];
  if (state == "down" && !entry.report.member.boot.empty() && entry.report.notice_seconds == 0)
    entry.bench.strike(now(), 0s);
  if (state == "down" && !entry.is_given_up()) entry.give_up();
  if (state != "suspect") record_outcome(name, state == "down");
  if (entry.state != state && (entry.has_had_state || state != "up"))
    log_line(fmt::format("{} is {}", name, state));
  entry.down_since = state == "down" ? std::min(entry.down_since, now()) : Instant::max();
  entry.state = state;
  if (state == "up" && entry.report.keeps_files) ++arrivals_;
  if (state == "down") noticed_.erase(name);
  if (state == "suspect") {
    suspects_[name] = now();
  } else {
    suspects_.erase(name);
    entry.call.reset();
  }
  entry.has_had_state = true;
  ++version_;
  tree_.publish(board_key(member_prefix, name), presence(entry));
  on_change_();
}

void Roster::tick() {
  if (now() > departure_.until) {
    departure_ = {};
    save();
  }
  if (std::erase_if(retiring_, [](const auto& each) { return now() > each.second.until; }) > 0) {
    ++version_;
    on_change_();
  }
  ++ticks_;
  silences_.watch(tick_period, working_.size());
  const std::optional<Duration> limit = silences_.limit();
  tree_.publish(silence_limit_key, limit ? Json(*limit / 1ms) : Json());
  for (const auto& [name, since] : std::map(suspects_)) {
    // Among hundreds of suspects, its turn to be called may not have come.
    if (find(name)->call) {
      give_up_if_silent(name);
    } else if (now() > find(name)->deadline) {
      set_state(name, "down");
    }
  }
}

void Roster::sit_out(const std::string& name, Duration least) {
  if (entries_.contains(name)) entries_[name].bench.strike(now(), least);
}

bool Roster::is_slow(const Entry& entry) const {
  return !entry.report.slowness.empty() && entry.report.fault.empty() && !entry.takes_no_calls &&
         !entry.stalls_alone && tree_.reaches(entry.report.member.name);
}

std::set<std::string> Roster::slow() const {
  std::set<std::string> names = slow_;
  std::erase_if(names,
                [this](const std::string& name) { return find(name) == nullptr || !is_slow(*find(name)); });
  return names;
}

void Roster::leave_out(const std::string& name, bool is_left_out) {
  Entry& entry = entries_.at(name);
  if (std::exchange(entry.is_left_out, is_left_out) == is_left_out) return;
  if (!is_left_out) log_line(name + " is needed, although " + entry.report.slowness);
  on_report(Report(entry.report));
}

void Roster::retire(const std::string& name, bool lingers) {
  const auto [entry, is_new] = retiring_.try_emplace(name);
  const Retirement before = std::exchange(entry->second, {now() + retirement_lease, lingers});
  if (!is_new && before.lingers == lingers) return;
  if (is_new) log_line(name + " is retiring");
  ++version_;
  on_change_();
}

bool Roster::let_go(const std::string& name) {
  departure_.until = now() + retirement_lease;
  if (std::exchange(departure_.name, name) != name) save();
  return departure_.saved;
}

bool Roster::is_free(const std::string& name) const {
  return find(name) != nullptr && free_boots_.contains(find(name)->report.member.boot);
}

void Roster::note_closed(const std::string& name, const std::string& boot, const Names& stores) {
  if (find(name) == nullptr) return;
  std::ranges::transform(stores, std::back_inserter(last_stakes_[boot]), job_of);
  add_last_stakes(entries_.at(name).report);
  ++version_;
  on_change_();
}

bool Roster::is_closed(const std::string& name) const {
  return find(name) != nullptr && last_stakes_.contains(find(name)->report.member.boot);
}

// A report may be older than its machine's last word.
void Roster::add_last_stakes(Report& report) const {
  const auto last = last_stakes_.find(report.member.boot);
  if (last == last_stakes_.end()) return;
  std::set stakes(report.stakes.begin(), report.stakes.end());
  stakes.insert(last->second.begin(), last->second.end());
  report.stakes.assign(stakes.begin(), stakes.end());
}

bool Roster::is_retiring(const std::string& name) const {
  const Entry* entry = find(name);
  return retiring_.contains(name) || (entry != nullptr && entry->has_notice());
}

bool Roster::is_leaving(const std::string& name) const {
  if (!is_retiring(name)) return false;
  if (name == departing() || is_free(name)) return true;
  // While its copies have nowhere to go, they count. If one machine stays, it shares them with one that has
  // notice.
  const auto stays = [this](const auto& each) {
    return each.second.state == "up" && !is_retiring(each.first);
  };
  const auto first = std::ranges::find_if(entries_, stays);
  if (first != entries_.end() && std::any_of(std::next(first), entries_.end(), stays)) return true;
  if (retiring_.contains(name)) return count_staying() <= 1 && !retiring_.at(name).lingers;
  const auto could_share = [this](const auto& each) {
    return each.second.state == "up" && each.second.has_notice() && !is_free(each.first);
  };
  return first != entries_.end() && std::any_of(entries_.begin(), entries_.find(name), could_share);
}

std::set<std::string> Roster::leavers_with_stake(const std::string& job) const {
  std::set<std::string> leavers = noticed_;
  for (const auto& [name, retirement] : retiring_) leavers.insert(name);
  std::erase_if(leavers, [&](const std::string& name) {
    return find(name) == nullptr || !std::ranges::binary_search(find(name)->report.stakes, job);
  });
  return leavers;
}

bool Roster::has_lingering() const {
  return std::ranges::any_of(retiring_, [](const auto& each) { return each.second.lingers; });
}

void Roster::note_heard(const std::string& name) {
  if (unheard_.erase(name) == 0) return;
  save();
  on_change_();
}

void Roster::note_unlisted(const std::string& name, const std::string& address, const std::string& boot) {
  // A machine may have come back since it was forgotten.
  const auto last = forgotten_boots_.find(name);
  if (entries_.contains(name) ||
      (has_had(name) && (last == forgotten_boots_.end() || boot.empty() || last->second == boot)))
    return;
  log_line(fmt::format("{} is listed, since it joined in a past that the catalog has lost", name));
  entries_[name].report.member = {.name = name, .address = address};
  unheard_.insert(name);
  set_state(name, "down");
  save();
}

std::string Roster::describe_absentee() const {
  for (const std::string& name : unheard_) {
    if (!is_up(name)) return name + "; start it, or use troth forget --unheard";
  }
  for (const auto& [name, entry] : entries_) {
    if (entry.state != "up") return name + "; start it, or use troth forget";
  }
  return unheard_.empty() ? "" : *unheard_.begin() + ", which is being asked";
}

void Roster::drop(const std::string& name) {
  std::string address = entries_.at(name).report.member.address;
  forget(name);
  if (dropped_.size() == remembered_dropped) dropped_.erase(dropped_.begin());
  dropped_.emplace_back(name, std::move(address));
  save();
}

void Roster::forget(const std::string& name) {
  std::erase_if(dropped_, [&](const auto& each) { return each.first == name; });
  retiring_.erase(name);
  if (departure_.name == name) departure_ = {};
  if (entries_.contains(name)) record_outcome(name, true);
  if (find(name) != nullptr) forgotten_boots_[name] = find(name)->report.member.boot;
  std::erase_if(forgotten_boots_, [](const auto& each) { return each.second.empty(); });
  entries_.erase(name);
  unheard_.erase(name);
  suspects_.erase(name);
  std::erase(forgotten_, name);
  if (forgotten_.size() == remembered_forgotten) {
    forgotten_boots_.erase(forgotten_.front());
    forgotten_.erase(forgotten_.begin());
  }
  forgotten_.push_back(name);
  ++version_;
  tree_.publish(board_key(member_prefix, name), nullptr);
  save();
  on_change_();
}

bool Roster::has_had(const std::string& name) const {
  return entries_.contains(name) || std::ranges::count(forgotten_, name) > 0;
}

// One write at a time, so that a thousand machines that join together cost a few.
void Roster::save() {
  unsaved_ = saving_;
  if (!saving_) save_at_once();
}

void Roster::save_at_once() {
  saving_ = true;
  Json addresses = Json::object();
  Json budgets = Json::object();
  for (const auto& [name, entry] : entries_) {
    addresses[name] = entry.report.member.address;
    budgets[name] = entry.report.member.memory_bytes;
  }
  const Json members{{"format", format_version}, {"addresses", addresses},
                     {"budgets", budgets},       {"founders", founders_},
                     {"forgotten", forgotten_},  {"departing", departure_.name},
                     {"dropped", dropped_},      {"forgotten_boots", forgotten_boots_},
                     {"unheard", unheard_},      {"timeline", ledger_.moment().timeline}};
  for (const std::string& name : unheard_) addresses.erase(name);
  ledger_.write(members_key, to_text(members), [this, addresses, departing = departure_.name] {
    departure_.saved = !departing.empty() && departing == departure_.name;
    for (auto& [name, entry] : entries_) entry.saved = entry.saved || addresses.contains(name);
    saving_ = false;
    if (unsaved_) save();
  });
}

const Roster::Entry* Roster::find(const std::string& name) const {
  const auto entry = entries_.find(name);
  return entry == entries_.end() ? nullptr : &entry->second;
}

Names Roster::addresses_of(const std::vector<Copy>& copies) const {
  Names addresses;
  for (const Copy& copy : copies) {
    if (const Entry* const entry = find(copy.machine); entry != nullptr && entry->state != "down")
      addresses.insert(entry->state == "up" ? addresses.begin() : addresses.end(),
                       entry->report.member.address);
  }
  return addresses;
}

bool Roster::is_up(const std::string& name) const {
  const Entry* entry = find(name);
  return entry != nullptr && entry->state == "up";
}

Names Roster::up(bool including_benched) const {
  Names names;
  const Instant present = now();
  for (const auto& [name, entry] : entries_) {
    if (entry.state == "up" && !is_retiring(name) && (including_benched || !entry.bench.holds(present)))
      names.push_back(name);
  }
  return names;
}

Fleet Roster::fleet() const {
  Fleet fleet;
  const bool is_large = allowance() > 0ms;
  const Instant present = now();
  for (const auto& [name, entry] : entries_)
    fleet.push_back({name, entry.state == "up" && !entry.has_notice(), entry.bench.holds(present),
                     retiring_.contains(name), entry.down_since, entry.report.member.memory_bytes,
                     entry.report.member.failure_domain,
                     is_large && (name == machine_.self.name || entry.report.parent == machine_.self.name),
                     is_slow(entry)});
  return fleet;
}

Locations Roster::locations() const {
  Locations all;
  for (const auto& [name, entry] : entries_) all.push_back({name, entry.report.member.failure_domain});
  return all;
}

const Roster::Census& Roster::census() const {
  if (census_.version == version_) return census_;
  census_ = {version_};
  std::set<std::string_view> labels;
  for (const auto& [name, entry] : entries_) {
    if (entry.state != "up") continue;
    ++census_.up;
    labels.insert(entry.report.member.failure_domain);
  }
  census_.failure_domains = labels.size();
  return census_;
}

std::size_t Roster::count_settled() const {
  return static_cast<std::size_t>(std::ranges::count_if(
      entries_, [](const auto& each) { return each.second.state == "up" && each.second.saved; }));
}

std::string Roster::suspect_among(const Names& names) const {
  const auto found =
      std::ranges::find_if(names, [this](const std::string& name) { return suspects_.contains(name); });
  return found == names.end() ? "" : *found;
}

Json Roster::board() const {
  Json board = Json::object();
  for (const auto& [name, entry] : entries_) board[board_key(member_prefix, name)] = presence(entry);
  return board;
}

}  // namespace troth::keeper
