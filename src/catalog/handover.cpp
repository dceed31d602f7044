#include "catalog/handover.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <future>

#include "catalog/checked_value.hpp"
#include "catalog/etcd_history.hpp"
#include "catalog/fork.hpp"
#include "catalog/protobuf.hpp"
#include "catalog/record_sum.hpp"
#include "catalog/replica.hpp"

namespace troth::catalog {
namespace {

constexpr Duration step_limit = 10s;
constexpr Duration fetch_limit = 30s;
constexpr std::uint64_t most_entries_behind = 256;  // for a copy to be compared with the newest
constexpr std::uint64_t entry_term = 2;             // a field of an entry of etcd's log

// On top of those, since a limit that a large catalog cannot meet would fail in the same way for ever.
Duration time_to_send(std::uintmax_t bytes) {
  constexpr std::uintmax_t least_bytes_a_second = 100'000;
  return std::chrono::seconds(bytes / least_bytes_a_second);
}

json demand(Answer answer, const Holder& holder) {
  if (!answer.value) {
    throw std::runtime_error(fmt::format("cannot move the catalog: {}: {}", holder.machine, answer.error));
  }
  return std::move(*answer.value);
}

std::vector<json> demand_of_all(Peers& peers, const std::vector<Holder>& holders, const std::string& verb,
                                const json& question, Duration limit = step_limit) {
  std::vector<json> values;
  for (Answer& answer : peers.ask(holders, verb, question, now() + limit)) {
    values.push_back(demand(std::move(answer), holders[values.size()]));
  }
  return values;
}

std::vector<Holder> offers_in(const std::vector<Inventory>& inventories) {
  std::vector<Holder> offers;
  std::ranges::transform(inventories, std::back_inserter(offers), &Inventory::offer);
  return offers;
}

// Logs that are damaged in different entries would each count as lost, though together they have everything.
void mend_logs(std::vector<Inventory>& sealed, Peers& peers) {
  for (Inventory& each : sealed) {
    if (each.damaged_entries.empty()) continue;
    const Duration limit = step_limit + time_to_send(each.bytes);
    LogEntries entries;
    for (const Answer& answer :
         peers.ask(offers_in(sealed), "entries_at", each.damaged_entries, now() + limit)) {
      if (answer.value) entries.merge(answer.value->get<LogEntries>());
    }
    if (entries.empty()) continue;
    const json question{{"offer", each.offer.seat}, {"entries", entries}};
    each = demand(peers.ask(each.offer, "mend_log", question, now() + limit), each.offer).get<Inventory>();
  }
}

struct Fetched {
  Copy copy;
  Inventory source;
  std::vector<std::string> other_losses;  // as for Handover::approve
  std::optional<Lapse> lapse;
};

// Takes from `other` the very writes that are damaged in `copy`, whether in their keys or in their values.
void fill_in(Copy& copy, const Copy& other) {
  if (other.layout.token != copy.layout.token) return;
  std::erase_if(copy.damaged, [&](const Record& stored) {
    return std::ranges::any_of(other.table.records, [&](const auto& entry) {
      const Record& sound = entry.second;
      if (sound.version != stored.version) return false;
      const std::string key = copy.layout.token + "/" + records_folder + sound.key;
      if (key != stored.key && add_checksum(key, sound.value) != stored.value) return false;
      copy.table.records[sound.key] = sound;
      return true;
    });
  });
}

// Damage to the structure of etcd's database can hide a write or a deletion, and no checksum shows that. But
// `copies` are all as of one log, so each key is given the state that most have; among equals, the latest.
void settle_differences(Copy& copy, const std::vector<Copy>& copies) {
  std::map<std::string, std::map<Version, std::size_t>> votes;
  for (const Copy& each : copies) {
    if (each.layout.newer_than(copy.layout)) copy.layout = each.layout;
    for (const auto& [key, record] : each.table.records) ++votes[key][record.version];
  }
  copy.table.records.clear();
  for (const auto& [key, counts] : votes) {
    std::size_t lacking = copies.size();
    std::pair<std::size_t, Version> best;
    for (const auto& [version, count] : counts) {
      lacking -= count;
      best = std::max(best, {count, version});
    }
    if (lacking > best.first) continue;
    for (const Copy& each : copies) {
      const auto found = each.table.records.find(key);
      if (found != each.table.records.end() && found->second.version == best.second)
        copy.table.records[key] = found->second;
    }
  }
}

// Only the tally shows an old page that no other copy outvotes. Returns false if none of `copies` adds up.
bool settle_by_tally(Copy& copy, const std::vector<Copy>& copies) {
  if (adds_up(copy.table)) return true;
  const auto sound = std::ranges::find_if(
      copies, [](const Copy& each) { return each.table.records.contains(tally_key) && adds_up(each.table); });
  if (sound != copies.end()) copy.table.records = sound->table.records;
  return sound != copies.end();
}

// Whether the log of `other` may be the start of that of `chosen`, or all of it, and neither database is
// further.
bool can_vote(const Inventory& other, const Inventory& chosen) {
  return other.era == chosen.era && other.position.first <= chosen.position.first &&
         std::max({other.position.second, other.applied, chosen.applied}) <= chosen.position.second &&
         chosen.position.second - other.position.second <= (chosen.layout.etcd ? most_entries_behind : 0) &&
         !chosen.cut_short && !other.cut_short;
}

// Gives `lagging` the state that `newest` has of each key that the entries which it lacks name. Returns false
// if the newest log lacks those, or if its own, which has its `end` there, is not the start of that.
bool catch_up(Table& lagging, LogPosition end, const Copy& newest, const Inventory& source, Peers& peers) {
  if (end == source.position) return true;
  // After an election, the logs agree only if its last entry has the same term in both.
  std::set<std::uint64_t> lacking;
  if (end.first != source.position.first) lacking.insert(end.second);
  for (std::uint64_t index = end.second; index < source.position.second;) lacking.insert(++index);
  const Instant deadline = now() + step_limit + time_to_send(source.bytes);
  const auto entries =
      demand(peers.ask(source.offer, "entries_at", lacking, deadline), source.offer).get<LogEntries>();
  std::set<std::string> keys;
  for (const auto& [index, entry] : entries) {
    lacking.erase(index);
    if (index > end.second) {
      keys.merge(keys_in(entry));
    } else if (Fields(entry).number(entry_term) != end.first) {
      return false;
    }
  }
  const std::string prefix = newest.layout.token + "/" + records_folder;
  for (const std::string& whole : keys) {
    if (!whole.starts_with(prefix)) continue;
    const std::string key = whole.substr(prefix.size());
    lagging.records.erase(key);
    if (const auto found = newest.table.records.find(key); found != newest.table.records.end())
      lagging.records.insert(*found);
  }
  return lacking.empty();
}

// Goes on to an older copy only when every newer one was doubted and has failed again.
Fetched fetch_newest(std::vector<Inventory> sealed, Peers& peers, bool overridden) {
  std::erase_if(sealed, [](const Inventory& each) { return each.era == 0; });
  std::ranges::stable_sort(sealed, std::greater(),
                           [](const Inventory& each) { return std::pair(each.progress(), !each.doubted); });
  std::map<std::string, std::shared_future<Answer>> answers;  // by machine
  const auto begin_fetch = [&](const Inventory& each) -> const std::shared_future<Answer>& {
    const auto [entry, is_new] = answers.try_emplace(each.offer.machine);
    if (is_new) {
      entry->second = std::async(
          std::launch::async,
          [&peers, offer = each.offer, limit = fetch_limit + time_to_send(each.bytes * sealed.size())] {
            return peers.ask(offer, "fetch", {{"offer", offer.seat}}, now() + limit);
          });
    }
    return entry->second;
  };
  const auto fetch = [&](const Inventory& each) -> const Answer& { return begin_fetch(each).get(); };
  const auto whole_copies_like = [&](const Inventory& chosen, const Copy& copy) {
    std::vector<Copy> copies{copy};
    for (const Inventory& other : sealed) {
      if (&other == &chosen || !can_vote(other, chosen) || !fetch(other).value) continue;
      auto theirs = fetch(other).value->get<Copy>();
      // One that stopped before the era opened gives the records that it was to load, or none.
      const bool is_of_its_log = other.position == chosen.position || theirs.layout.revision > 0;
      if (theirs.damaged.empty() && theirs.layout.token == copy.layout.token && is_of_its_log &&
          catch_up(theirs.table, other.position, copy, chosen, peers))
        copies.push_back(std::move(theirs));
    }
    // The others may only have been slow, so one copy is not believed alone until they have failed again.
    for (const Inventory& other : sealed) {
      if (copies.size() == 1 && chosen.layout.etcd && can_vote(other, chosen) && other.has_etcd &&
          !other.doubted)
        demand(fetch(other), other.offer);
    }
    return copies;
  };
  // Logs that lost their ends, or were backed up before their databases, lack writes that those have applied.
  const auto take_any_later_database = [&](const Inventory& chosen, Copy& copy) {
    const Version own = copy.last_write;
    for (const Inventory& other : sealed) {
      if (other.era != chosen.era || other.applied <= chosen.position.second) continue;
      if (!fetch(other).value && other.doubted) continue;
      auto theirs = demand(fetch(other), other.offer).get<Copy>();
      if (theirs.damaged.empty() && theirs.layout.token == copy.layout.token &&
          theirs.last_write > copy.last_write)
        copy = std::move(theirs);
    }
    return copy.last_write != own;
  };
  for (const Inventory& each : sealed) {
    if (each.progress() == sealed.front().progress() || can_vote(each, sealed.front())) begin_fetch(each);
  }
  std::optional<std::pair<Inventory, Answer>> awaited;
  std::optional<Fetched> incomplete;
  for (const Inventory& each : sealed) {
    if (awaited && each.progress() < awaited->first.progress()) break;
    Answer answer = fetch(each);
    if (answer.value) {
      auto copy = answer.value->get<Copy>();
      for (const Inventory& other : sealed) {
        if (copy.damaged.empty()) break;
        if (const std::optional<json>& theirs = fetch(other).value) fill_in(copy, theirs->get<Copy>());
      }
      if (copy.damaged.empty()) {
        std::vector<Copy> copies = whole_copies_like(each, copy);
        settle_differences(copy, copies);
        if (take_any_later_database(each, copy)) copies.clear();
        if (settle_by_tally(copy, copies)) return {std::move(copy), each};
        copy.damaged.emplace_back();  // a record of which nothing is known
        incomplete = {std::move(copy), each};
        break;
      }
      if (!incomplete) incomplete = {std::move(copy), each};
      answer = {.error = "a record in etcd's database is damaged"};
    }
    if (!each.doubted) awaited.emplace(each, std::move(answer));
  }
  if (awaited) demand(std::move(awaited->second), awaited->first.offer);
  if (incomplete && overridden) return std::move(*incomplete);
  if (incomplete) {
    throw std::runtime_error(
        fmt::format("a record is damaged in every copy of the catalog; `troth forget {}` goes on without it",
                    incomplete->source.offer.machine));
  }
  throw std::runtime_error("every copy of the catalog is lost or damaged, or is of a newer etcd");
}

// The operator who names a machine that is gone has not been told of the state of the others' disks.
std::vector<std::string> other_losses(const Handover& plan, const Copy& copy,
                                      std::vector<std::string> empty_handed) {
  const auto is_named = [&](const std::string& machine) { return plan.lost.contains(machine); };
  std::vector<std::string> losses;
  if (!copy.damaged.empty() && std::ranges::none_of(plan.staying, is_named, &Holder::machine))
    losses.emplace_back("a record is damaged in every other copy of the catalog; --force goes on without it");
  std::erase_if(empty_handed, is_named);
  if (empty_handed.size() >= plan.old.quorum()) {
    losses.push_back(
        fmt::format("the catalog on {} came back old, empty or damaged; --force goes on without its writes",
                    fmt::join(empty_handed, ", ")));
  }
  return losses;
}

std::string describe_lost_writes(const std::string& source, const std::vector<std::string>& empty_handed,
                                 std::size_t quorum) {
  std::string text = fmt::format(
      "too many of the catalog's disks came back old or empty, so writes may be lost; restore them, or go "
      "on from the copy on {} with `troth forget {}`",
      source, fmt::join(empty_handed.empty() ? std::vector{source} : empty_handed, " "));
  // A keeper does not forget itself, and to stop most holders first would split the cluster.
  if (empty_handed.size() >= std::max<std::size_t>(quorum, 2)) {
    text += fmt::format("; while their keepers run, stop only that of {0} and run `troth forget --force {0}`",
                        empty_handed[empty_handed.front() == source ? 1 : 0]);
  }
  return text;
}

// Whether every quorum of `old` had a member that is among `sealed`, and has kept its copy ever since.
bool have_every_write(const Layout& old, const std::vector<Inventory>& sealed) {
  const auto vouches = [&](const Inventory& each) {
    return each.is_own && each.era != 0 && !each.cut_short && each.layout.token == old.token;
  };
  return std::ranges::count_if(sealed, vouches) + old.quorum() > old.voters().size();
}

Fetched newest_copy(const Handover& plan, std::vector<Inventory> sealed, Peers& peers) {
  mend_logs(sealed, peers);
  // The copy of a fork says nothing of what has happened on this side since they parted.
  for (Inventory& each : sealed) {
    const Origin* const origin = parting_of(each.layout, plan.old);
    if (origin == nullptr || each.era == 0) continue;
    each.era = origin->era;
    each.position = {};
    each.applied = 0;
  }
  Fetched fetched = fetch_newest(sealed, peers, plan.overridden);
  const Copy& copy = fetched.copy;
  const Inventory& newest = fetched.source;
  std::vector<std::string> empty_handed;
  for (const Inventory& each : sealed) {
    const bool may_be_newer = each.cut_short && (each.reached.first == UINT64_MAX ||
                                                 std::pair(each.era, each.reached) > newest.progress());
    const Holder* const seated = plan.old.find(each.offer.machine);
    // One that a handover never reached has synced no write, and so has lost none.
    if (seated != nullptr && each.unused_seats.contains(seated->seat)) continue;
    const bool lost_its_log =
        copy.layout.revision > 0 && each.progress() == std::pair(copy.layout.era, LogPosition());
    if (each.era == 0 || may_be_newer || lost_its_log || each.progress() > newest.progress())
      empty_handed.push_back(each.offer.machine);
  }
  if (std::pair(copy.layout.era, copy.layout.revision) > std::pair(plan.old.era, plan.old.revision)) {
    peers.adopt(copy.layout);
    throw std::runtime_error("the catalog's newest copy names other holders, which must be heard first");
  }
  // An era whose layout was never seen to change may not have opened, and then the one before has everything.
  const bool stale = plan.old.revision > 0 && std::pair(copy.layout.era, copy.layout.revision) <
                                                  std::pair(plan.old.era, plan.old.revision);
  const bool has_lost_writes = stale || empty_handed.size() + plan.excused >= plan.old.quorum();
  if (has_lost_writes && !plan.overridden) {
    throw std::runtime_error(describe_lost_writes(newest.offer.machine, empty_handed, plan.old.quorum()));
  }
  if (!have_every_write(plan.old, sealed)) fetched.lapse = Lapse::possible;
  if (has_lost_writes || !copy.damaged.empty()) fetched.lapse = Lapse::certain;
  fetched.other_losses = other_losses(plan, copy, std::move(empty_handed));
  return fetched;
}

// Whether the first two are to keep the records, since too few can run etcd. Unless they are most of the
// voters, each must have the records already, from an era that could not open.
bool goes_back_to_files(const std::vector<Inventory>& sealed, const Copy& newest) {
  if (sealed.size() < min_etcd_members ||
      2 * std::ranges::count(sealed, true, &Inventory::has_etcd) > std::ssize(sealed))
    return false;
  return sealed.size() == min_etcd_members ||
         (newest.layout.revision == 0 &&
          std::all_of(sealed.begin(), sealed.begin() + 2, [&](const Inventory& each) {
            return each.era != 0 && each.layout.token == newest.layout.token;
          }));
}

}  // namespace

std::vector<Holder> choose_newcomers(const std::vector<View>& staying, const std::vector<View>& candidates) {
  std::vector<View> able;
  std::ranges::copy_if(candidates, std::back_inserter(able),
                       [](const View& view) { return view.has_etcd && !view.leaving; });
  const std::size_t possible = staying.size() + able.size();
  const bool etcd = possible >= min_etcd_members && std::ranges::all_of(staying, &View::has_etcd);
  std::size_t wanted = 2;
  if (etcd) wanted = possible >= max_etcd_members ? max_etcd_members : min_etcd_members;
  std::vector<Holder> chosen;
  for (const View& view : etcd ? able : candidates) {
    if (!view.full && !view.leaving && staying.size() + chosen.size() < wanted) chosen.push_back(view.offer);
  }
  return chosen;
}

Layout hand_over(const Handover& plan, Peers& peers) {
  const std::uint64_t last_era = std::max(plan.old.era, plan.rival_era);
  const json seal{{"era", last_era}};
  std::vector<Inventory> joining;
  std::size_t index = 0;
  for (Answer& answer : peers.ask(plan.newcomers, "volunteer", seal, now() + step_limit)) {
    if (answer.value || plan.optional) joining.push_back(demand(std::move(answer), plan.newcomers[index]));
    ++index;
  }
  const auto sealed = json(demand_of_all(peers, plan.staying, "seal", seal)).get<std::vector<Inventory>>();
  auto [newest, source, losses, lapse] = plan.old.era == 0 ? Fetched{} : newest_copy(plan, sealed, peers);
  Table& table = newest.table;
  table.records.erase(tally_key);
  if (plan.approve) plan.approve(table, losses);

  std::vector<Holder> staying = offers_in(sealed);
  std::erase_if(staying, [&](const Holder& holder) { return holder.machine == plan.leaving; });
  std::vector<Holder> left_out;
  if (joining.empty() && goes_back_to_files(sealed, newest)) {
    left_out.assign(staying.begin() + 2, staying.end());
    staying.resize(2);
  }
  Layout next{.era = last_era + 1,
              .token = security::random_hex(8),
              .holders = staying,
              .last_alone = plan.old.last_alone,
              .last_override = plan.old.last_override,
              .origins = plan.old.origins,
              .splits = plan.old.splits};
  if (plan.old.era != 0) {
    const bool is_of_old = newest.layout.token == plan.old.token;
    add_origin(next, {plan.old.token, plan.old.era, plan.old.revision,
                      is_of_old ? source.position : LogPosition(), plan.digest(table.select("", true))});
  }
  add_forgotten(next, plan.old.forgotten);
  for (const std::string& machine : plan.lost) add_forgotten(next, {{machine, next.era}});
  for (const Holder& returned : plan.staying) next.forgotten.erase(returned.machine);
  std::ranges::copy(offers_in(joining), std::back_inserter(next.holders));
  if (!plan.splits_from.empty()) {
    // A copy keeps its name, with which its id begins.
    Split split{plan.splits_from.substr(0, plan.splits_from.find('.') + 1) + next.token,
                plan.splits_from,
                {},
                plan.old.era,
                plan.old.revision};
    std::ranges::copy_if(plan.lost, std::back_inserter(split.left),
                         [&](const std::string& machine) { return next.find(machine) == nullptr; });
    next.splits.push_back(std::move(split));
  }
  next.etcd = next.holders.size() >= min_etcd_members;
  if (plan.old.holders.size() == 1) next.last_alone = plan.old.holders.front();
  if (const Holder* const present = next.find(next.last_alone.machine)) next.last_alone = *present;
  if (const std::vector<Holder> voters = plan.old.voters(); plan.staying.size() < voters.size()) {
    next.last_override = {next.token, plan.old.era, plan.old.revision};
    std::ranges::transform(voters, std::back_inserter(next.last_override.voters), &Holder::machine);
  }
  if (plan.rival_era >= plan.old.era && plan.rival_era != 0) next.last_override = {next.token, last_era};
  table.amend(plan.tidy(table.select("", true), plan.old.era));
  table.version = next.version_base();  // or a write that was lost may have had the next
  if (lapse) table.amend(plan.note_lapse(table.select("", true), *lapse));
  const json found{{"layout", next}, {"table", table}};
  const Duration limit = step_limit + time_to_send(encode(found).size() * next.holders.size());
  if (left_out.size() > 1) {
    // Or they could forget the two, and go on beside them as the same cluster.
    demand_of_all(peers, {staying.back()}, "found", found, limit);
    staying.pop_back();
    demand_of_all(peers, left_out, "update_notebook", nullptr);
  }
  demand_of_all(peers, staying, "found", found, limit);
  demand_of_all(peers, offers_in(joining), "found", found, limit);
  for (const Holder& holder : offers_in(sealed)) {
    if (holder.machine == plan.leaving)
      (void)peers.ask(holder, "dismiss", {{"offer", holder.seat}}, now() + step_limit);
  }
  return next;
}

}  // namespace troth::catalog
