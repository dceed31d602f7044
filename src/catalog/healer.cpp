#include "catalog/healer.hpp"

#include <fmt/format.h>

#include "catalog/handover.hpp"

namespace troth::catalog {
namespace {

constexpr Timeout probe_limit = 1s;
constexpr Timeout change_limit = 2s;
constexpr Duration suspicion_limit = 1s;
constexpr Duration reprieve = 2s;  // besides that, to work under a new leader and say so
// Less than Peers::holder_silence, since TCP keeps a link silent for a while after it has mended.
constexpr Duration doubtful_silence = 1s;
constexpr Duration recruiting_pause = 2s;  // for one machine, in case its etcd cannot run
constexpr Duration preference_pause = 30s;
constexpr std::size_t batch_bytes = std::size_t{128} << 10;  // heartbeats wait behind each
constexpr std::string_view url_scheme = "https://";

}  // namespace

Healer::Healer(const Layout& layout, Holder own, const Options& options, Network& network, Peers& peers,
               Replica& replica)
    : own_(std::move(own)),
      options_(options),
      network_(network),
      peers_(peers),
      replica_(replica),
      store_(network, whole_era(layout, "healer/" + own_.machine, [this](bool) {
               // The next seat's etcd will have the same port, and must not be sent this era's records.
               return seated() ? std::vector{own_.client} : std::vector<std::string>{};
             })) {}

bool Healer::seated() const { return replica_.view().seat == own_.seat; }

bool Healer::step() {
  const Lookup stored = store_.get(layout_key, probe_limit + std::chrono::ceil<Timeout>(peers_.allowance()));
  if (stored.status != Status::ok) {
    replica_.note_faltering();
    suspected_.clear();  // the others cannot be expected to work either
    return false;
  }
  if (stored.record.version == absent) return load_records();
  Layout layout = layout_in(stored.record);
  peers_.adopt(layout);
  replica_.note_working();
  if (!in_charge(layout)) return false;

  // Read after the layout, and from the same member, so it is no older.
  const std::optional<Members> members = list_members();
  if (members && make_room(layout, *members)) return true;
  return members &&
         (reconcile(layout, *members) || remove_lost(layout, *members) || promote(layout, *members) ||
          (std::ranges::none_of(*members, [](const auto& each) { return each.second.learner; }) &&
           (remove_leaving(layout, *members) || recruit(layout))));
}

// Founders may do this at once. They write the same things, and none can after the layout is there. A large
// catalog is left to the first of them for as long as that one gets on.
bool Healer::load_records() {
  const std::optional<Copy> copy = replica_.load();
  if (!seated()) return true;
  if (!copy || copy->seat != own_.seat || copy->table.version == 0) {
    throw std::runtime_error(replica_.path().string() + " is missing or damaged");
  }
  const auto& records = copy->table.records;
  std::size_t bytes = 0;
  for (const auto& [key, record] : records) bytes += record.value.size();
  const auto goes_first = [&](const Holder& other) {
    const std::optional<View> view = peers_.view_of(other.machine, Peers::other_silence);
    return other.machine < own_.machine && view && view->seat == other.seat && view->starting;
  };
  if (bytes > batch_bytes && std::ranges::any_of(copy->layout.holders, goes_first)) return false;

  Transaction batch{.conditions = {{layout_key, absent}}};
  const auto flush = [&] {
    const bool written = store_.write(batch, now() + 5 * change_limit).status == Status::ok;
    if (written) replica_.note_loading();
    batch.writes.clear();
    bytes = 0;
    return written;
  };
  bytes = 0;
  for (auto next = records.lower_bound(first_unloaded_); next != records.end(); ++next) {
    Write write{records_folder + next->first, next->second.value};
    if (bytes > batch_bytes || !has_room_for(batch, {&write, 1})) {
      if (!flush()) return true;
      first_unloaded_ = next->first;
    }
    bytes += next->second.value.size();
    batch.writes.push_back(std::move(write));
  }
  batch.writes.push_back({layout_key, encode(copy->layout)});
  flush();
  return true;
}

bool Healer::all_well(const Layout& layout) const {
  return std::ranges::all_of(layout.holders,
                             [&](const Holder& each) { return each.promoted && peers_.is_working(each); });
}

bool Healer::in_charge(const Layout& layout) const {
  return std::ranges::none_of(layout.holders, [&](const Holder& other) {
    return std::pair(is_leaving(other), other.machine) < std::pair(is_leaving(own_), own_.machine) &&
           peers_.is_working(other);
  });
}

bool Healer::is_leaving(const Holder& holder) const {
  return peers_.view_of(holder.machine, Peers::other_silence).value_or(View()).leaving;
}

std::vector<Holder> Healer::newcomers_among(const std::vector<View>& candidates, const Layout& layout) const {
  std::vector<View> staying;
  for (const Holder& holder : layout.holders) {
    if (!is_leaving(holder)) staying.push_back({.offer = holder, .has_etcd = true});
  }
  return choose_newcomers(staying, candidates);
}

bool may_remove_a_holder(const std::string& machine, const Peers& peers) {
  const Layout layout = peers.layout();
  if (!layout.etcd || layout.find(machine) == nullptr) return false;
  const auto is_doubtful = [&](const Holder& holder) {
    const std::optional<View> view = peers.view_of(holder.machine, doubtful_silence);
    return !view || (view->seat == holder.seat && (!view->working || view->falters) && !view->starting);
  };
  // The first is in charge, and tells of its doubts while it can be heard.
  const Holder& first = *std::ranges::min_element(layout.holders, {}, &Holder::machine);
  return first.machine == machine ? std::ranges::any_of(layout.holders, is_doubtful) : is_doubtful(first);
}

bool Healer::lost(const Holder& holder) {
  if (peers_.refuses_connections(holder.machine)) return true;
  std::optional<View> view = peers_.view_of(holder.machine, Peers::holder_silence);
  const auto gone = [&] { return view && view->seat != holder.seat && view->offer.seat != holder.seat; };
  if (gone() && peers_.ask(holder, "greet", nullptr, now() + probe_limit).value) {
    view = peers_.view_of(holder.machine, Peers::holder_silence);  // the last may be from before the offer
    if (gone()) return true;
  }
  if (view && view->seat == holder.seat && (view->working || view->starting)) {
    suspected_.erase(holder.seat);
    reprieved_.erase(holder.seat);
    return false;
  }
  return now() - suspected_.try_emplace(holder.seat, now()).first->second >
         suspicion_limit + peers_.allowance();
}

std::optional<Healer::Members> Healer::list_members() {
  const auto answer =
      call_etcd(network_, own_.client, "/v3/cluster/member/list", json::object(), now() + probe_limit);
  if (!answer) return std::nullopt;
  Members members;
  for (const json& member : answer->at("members")) {
    const auto url = member.at("peerURLs").at(0).get<std::string>();
    members[url.substr(url_scheme.size())] = {member.at("ID"), member.value("isLearner", false)};
  }
  return members;
}

bool Healer::reconcile(Layout& layout, const Members& members) {
  for (const auto& [peer, member] : members) {
    if (member.learner && std::ranges::count(layout.holders, peer, &Holder::peer) == 0) {
      return change("remove", {{"ID", member.id}});
    }
  }
  return std::erase_if(layout.holders, [&](const Holder& holder) { return !members.contains(holder.peer); }) >
             0 &&
         publish(layout);
}

bool Healer::remove_lost(const Layout& layout, const Members& members) {
  std::size_t voters = 0;
  std::size_t sound = 0;
  for (const Holder& holder : layout.holders) {
    if (!members.contains(holder.peer) || members.at(holder.peer).learner) continue;
    ++voters;
    if (peers_.is_working(holder)) ++sound;
  }
  // The rest must have a quorum, and must still sync each write on two machines.
  const bool can_spare_a_voter = voters >= min_etcd_members && sound > (voters - 1) / 2;
  for (const Holder& holder : layout.holders) {
    if (!members.contains(holder.peer) || !lost(holder)) continue;
    const Member& member = members.at(holder.peer);
    if (!member.learner && !can_spare_a_voter) continue;
    if (!member.learner && change_leader_for(holder, layout, members)) return true;
    // The holder may be heard again before the layout shows the change.
    if (!member.learner) replica_.note_doubt(change_limit + probe_limit);
    if (change("remove", {{"ID", member.id}})) {
      options_.log(fmt::format("removed the catalog's member on {}", holder.machine));
      return true;
    }
  }
  return false;
}

// A member whose messages do not reach etcd's leader cannot work, though the fault may be the leader's. Were
// it removed, every quorum might need that leader. So one whose keeper is heard first gets another.
bool Healer::change_leader_for(const Holder& holder, const Layout& layout, const Members& members) {
  const std::optional<View> view = peers_.view_of(holder.machine, Peers::holder_silence);
  if (!view || view->seat != holder.seat || reprieved_.contains(holder.seat)) return false;
  const std::string leader =
      call_etcd(network_, own_.client, "/v3/maintenance/status", json::object(), now() + probe_limit)
          .value_or(json::object())
          .value("leader", "");
  const Holder* from = nullptr;
  const Member* to = nullptr;
  for (const Holder& each : layout.holders) {
    const auto member = members.find(each.peer);
    if (member == members.end() || member->second.learner) continue;
    if (member->second.id == leader) {
      from = &each;
    } else if (peers_.is_working(each)) {
      to = &member->second;
    }
  }
  if (from != nullptr && to != nullptr) pass_lead(*from, *to);
  // The change serves every suspect, and another might undo it.
  for (auto& [seat, since] : suspected_) {
    if (reprieved_.insert(seat).second) since = now() + reprieve;
  }
  return true;
}

bool Healer::promote(Layout& layout, const Members& members) {
  for (Holder& holder : layout.holders) {
    if (!members.contains(holder.peer) || holder.promoted) continue;
    if (!members.at(holder.peer).learner) {
      holder.promoted = true;
      options_.log(fmt::format("{} now holds the catalog", holder.machine));
      return publish(layout);
    }
    // A learner serves clients only once it has joined and caught up.
    if (!call_etcd(network_, holder.client, "/v3/maintenance/status", json::object(), now() + probe_limit)) {
      return false;
    }
    if (!std::exchange(holder.voter, true)) return publish(layout);
    return change("promote", {{"ID", members.at(holder.peer).id}});
  }
  return false;
}

// Requires: every member votes.
bool Healer::remove_leaving(const Layout& layout, const Members& members) {
  const auto leaver =
      std::ranges::find_if(layout.holders, [this](const Holder& each) { return is_leaving(each); });
  // One that has just been promoted has yet to say that it works.
  const auto serves = [this](const Holder& each) {
    const std::optional<View> view = peers_.view_of(each.machine, Peers::holder_silence);
    return view && view->seat == each.seat && (view->working || view->starting);
  };
  if (leaver == layout.holders.end() || is_leaving(own_) || members.size() < min_etcd_members ||
      !std::ranges::all_of(layout.holders, serves))
    return false;
  std::vector<View> able = peers_.outsiders(layout);
  std::erase_if(able, [](const View& view) { return !view.has_etcd; });
  if (members.size() <= max_etcd_members && !newcomers_among(able, layout).empty()) return false;
  pass_lead(*leaver, members.at(own_.peer));
  if (!change("remove", {{"ID", members.at(leaver->peer).id}})) return false;
  options_.log(fmt::format("{} is leaving, and no longer holds the catalog", leaver->machine));
  return true;
}

void Healer::prefer_other_domains(std::vector<View>& candidates, const Layout& layout) const {
  std::multiset<std::string> held;
  for (const Holder& holder : layout.holders) {
    const std::optional<View> view = peers_.view_of(holder.machine, Peers::other_silence);
    if (view && !view->leaving && !view->failure_domain.empty()) held.insert(view->failure_domain);
  }
  std::ranges::stable_sort(candidates, {}, [&, suggested = peers_.suggested().joins](const View& view) {
    // One that was recruited a moment ago has failed, and must not keep the others from their turns.
    if (now() - recruited_.at(view.offer.machine) < preference_pause) return held.size();
    return view.offer.machine == suggested ? 0 : held.count(view.failure_domain);
  });
}

bool Healer::recruit(Layout& layout) {
  std::vector<View> candidates = peers_.outsiders(layout);
  std::erase_if(candidates, [&](const View& view) {
    return !view.has_etcd || now() - recruited_[view.offer.machine] < recruiting_pause;
  });
  std::ranges::stable_sort(candidates, {}, [&](const View& view) { return recruited_[view.offer.machine]; });
  prefer_other_domains(candidates, layout);
  const std::vector<Holder> chosen = newcomers_among(candidates, layout);
  if (chosen.empty()) return false;

  const std::string& machine = chosen.front().machine;
  recruited_[machine] = now();
  if (peers_.ask(chosen.front(), "examine", nullptr, now() + change_limit).value != json(true)) return false;
  const std::optional<View> fresh = peers_.view_of(machine, Peers::other_silence);
  if (!fresh) return false;
  Holder recruit = fresh->offer;
  recruit.voter = recruit.promoted = false;
  layout.holders.push_back(recruit);
  const json learner{{"peerURLs", {fmt::format("{}{}", url_scheme, recruit.peer)}}, {"isLearner", true}};
  // If a step fails, later calls undo the ones before it.
  return publish(layout) && change("add", learner) &&
         peers_.ask(recruit, "enlist", layout, now() + change_limit).value;
}

bool Healer::publish(Layout& layout) {
  const Outcome outcome = store_.put(layout_key, encode(layout), layout.revision, change_limit);
  if (outcome.status != Status::ok) return false;
  layout.revision = outcome.version;
  peers_.adopt(layout);
  return true;
}

// The place is then filled like that of a lost holder, so a move that is dropped halfway leaves no trace.
bool Healer::make_room(const Layout& layout, const Members& members) {
  const Move move = peers_.suggested();
  const Holder* const leaver = layout.find(move.leaves);
  const std::optional<View> newcomer = peers_.view_of(move.joins, Peers::other_silence);
  if (leaver == nullptr || leaver->machine == own_.machine || !members.contains(leaver->peer) || !newcomer ||
      layout.find(move.joins) != nullptr || members.size() != layout.holders.size() ||
      members.size() % 2 == 0 || !all_well(layout) ||
      peers_.ask(newcomer->offer, "examine", nullptr, now() + change_limit).value != json(true))
    return false;
  pass_lead(*leaver, members.at(own_.peer));
  // One that has only just failed still counts as well.
  for (const Answer& answer : peers_.ask(layout.holders, "greet", nullptr, now() + probe_limit)) {
    if (!answer.value) return false;
  }
  if (!change("remove", {{"ID", members.at(leaver->peer).id}})) return false;
  recruited_.erase(move.joins);
  options_.log(
      fmt::format("{} gives its place to {}, which is further from the others", move.leaves, move.joins));
  return true;
}

void Healer::pass_lead(const Holder& from, const Member& to) {
  // Only etcd's leader obeys this. If it were removed as the leader, the others would wait for an election.
  (void)call_etcd(network_, from.client, "/v3/maintenance/transfer-leadership", {{"targetID", to.id}},
                  now() + change_limit);
}

bool Healer::change(const std::string& action, const json& request) {
  return call_etcd(network_, own_.client, "/v3/cluster/member/" + action, request, now() + change_limit)
      .has_value();
}

}  // namespace troth::catalog
