#include "keeper/coordinator/machines/stalled_account.hpp"

#include <algorithm>

#include "keeper/coordinator/files/part_mover.hpp"
#include "keeper/rules/group_records.hpp"

namespace troth::keeper {

namespace {

// Finds keepers by name. After a move, the catalog has only their old addresses.
class Directory {
 public:
  Directory(const Json& members, const Host& asker) : caller_(asker.caller), greeted_(asker.config.join) {
    if (members.contains("addresses")) note(members["addresses"]);
    found_[asker.self.name] = greeted_.emplace_back(asker.self.address);
  }

  // Throws if it does not answer.
  [[nodiscard]] const std::string& address_of(const std::string& machine) {
    std::string& found = found_[machine];
    do {
      for (const std::string& address : std::exchange(candidates_[machine], {})) {
        run_logged([&] {
          if (found.empty() && caller_.call(address, "ping").at("name") == machine) found = address;
        });
      }
    } while (found.empty() && ask_who_has_greeted());
    if (found.empty()) throw std::runtime_error("cannot ask " + machine + " what it keeps");
    return found;
  }

 private:
  void note(const Json& addresses) {
    for (const auto& [name, address] : addresses.items())
      candidates_[name].insert(address.get<std::string>());
  }

  // Returns false if there was nobody left to ask.
  bool ask_who_has_greeted() {
    if (greeted_.empty()) return false;
    run_logged([&] {
      const Json answer = caller_.call(greeted_.back(), "ping", {{"wants_greeters", true}});
      note(Json::object({{answer.at("name"), greeted_.back()}}));
      note(answer.at("greeters"));
    });
    greeted_.pop_back();
    return true;
  }

  Caller caller_;
  Names greeted_;
  std::map<std::string, std::set<std::string>> candidates_;
  std::map<std::string, std::string> found_;
};

// A row whose holders must show all of `names`.
struct Claim {
  Need need;
  std::set<std::string> names;
};

// `show` returns those of the names that a machine has sound, and may throw.
void enter_claims(
    std::vector<Claim> claims, Account& account,
    const std::function<std::set<std::string>(const std::string&, const std::set<std::string>&)>& show) {
  std::erase_if(claims, [&](const Claim& claim) { return !account.concerns(claim.need.holders); });
  std::map<std::string, std::set<std::string>> shown;
  for (const auto& [need, names] : claims) {
    for (const std::string& holder : need.holders) {
      if (!account.machines().contains(holder)) shown[holder].insert(names.begin(), names.end());
    }
  }
  for (auto& each : shown)
    run_logged([&] { each.second = show(each.first, std::exchange(each.second, {})); });
  for (Claim& claim : claims) {
    std::ranges::copy_if(
        claim.need.holders, std::back_inserter(claim.need.checked), [&](const std::string& holder) {
          return std::ranges::all_of(claim.names,
                                     [&](const std::string& name) { return shown[holder].contains(name); });
        });
    account.enter(claim.need);
  }
}

// `retired` has had its look for the files that it lacks. Another's disk may only have been unmounted.
std::vector<Claim> claim_files(const StoredJobs& stored, const InventoryPages& inventory,
                               const std::string& retired) {
  std::vector<Claim> claims;
  for (const JobRecord& job : stored.jobs) {
    const std::string& id = job.submission.id;
    for (const KeptFile& file : stored.files_of(job)) {
      Claim claim{
          {has_ended(job.state) ? Need::Kind::result : Need::Kind::inputs, id, machines_of(file.copies)}};
      if (std::ranges::count(file.lacking, retired) > 0) claim.need.lacking = {retired};
      for (const Blob& blob : file.blobs) claim.names.insert(kept_name(id, blob));
      claims.push_back(std::move(claim));
    }
  }
  for (const auto& [key, page] : inventory) {
    for (const auto& [hash, holders] : page.holdings) {
      if (!page.lot.is_of_groups)
        claims.push_back({page.lot.need_of(holders), {kept_name(page.lot.job, {hash})}});
    }
  }
  return claims;
}

void list_group_parts(const InventoryPage& page, const Caller& caller, Directory& directory,
                      Account& account) {
  std::vector<Claim> claims;
  for (const auto& [part, holders] : page.holdings) claims.push_back({page.lot.need_of(holders), {part}});
  enter_claims(std::move(claims), account, [&](const std::string& machine, const std::set<std::string>&) {
    const Json answer = caller.call(directory.address_of(machine), "group_copies",
                                    {{"job", page.lot.job}, {"life", page.lot.life}, {"reread", true}});
    std::set<std::string> parts;
    for (const GroupCopy& copy : answer.at("copies").get<std::vector<GroupCopy>>()) {
      for (const std::uint32_t part : copy.parts) parts.insert(name_of_part(copy.checkpoint(), part));
    }
    return parts;
  });
}

void list_stored_parts(const JobRecord& job, const Caller& caller, Directory& directory, Account& account) {
  const std::string& id = job.submission.id;
  std::vector<Need> parts(job.checkpoint.parts, {Need::Kind::checkpoint, id, job.checkpointed_on});
  for (const std::string& name : job.checkpointed_on) {
    if (account.machines().contains(name)) continue;
    run_logged([&] {
      for (const std::uint32_t part : reread_parts(caller, directory.address_of(name), id, job.checkpoint))
        parts.at(part).checked.push_back(name);
    });
  }
  for (const Need& part : parts) account.enter(part);
}

}  // namespace

Account stalled_account(const StoredJobs& stored, InventoryPages inventory, const Json& members,
                        const Names& machines, const Host& asker) {
  Account account(Parting::forget, machines, {.is_up = [](const std::string&) { return true; }});
  Directory directory(members, asker);
  // A coordinator has let it go, by a later count than the inventory's.
  const std::string retired = members.is_null() ? "" : members.value("departing", "");
  for (auto& [key, page] : inventory) {
    for (auto& [item, holders] : page.holdings) holders.erase(retired);
    if (page.lot.is_of_groups) list_group_parts(page, asker.caller, directory, account);
  }
  enter_claims(claim_files(stored, inventory, retired), account,
               [&](const std::string& machine, const std::set<std::string>& names) {
                 return asker.caller.call(directory.address_of(machine), "sound_among", {{"names", names}})
                     .at("names")
                     .get<std::set<std::string>>();
               });
  for (const JobRecord& job : stored.jobs) {
    if (job.held && account.concerns(job.checkpointed_on))
      list_stored_parts(job, asker.caller, directory, account);
  }
  return account;
}

}  // namespace troth::keeper
