#include "keeper/requests/membership_requests.hpp"

#include <fmt/format.h>

#include "folder/farewells.hpp"
#include "folder/own_folder.hpp"
#include "folder/shared_disk.hpp"
#include "folder/succession.hpp"
#include "keeper/machine/passage.hpp"
#include "keeper/membership/election.hpp"
#include "keeper/membership/lineage.hpp"
#include "keeper/membership/link_check.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

MembershipRequests::MembershipRequests(RequestTable& table, Machine& machine, Tree& tree,
                                       catalog::Service& catalog)
    : machine_(machine), tree_(tree), catalog_(catalog) {
  table.add("ping", std::bind_front(&MembershipRequests::ping, this));
  table.add("hello", std::bind_front(&MembershipRequests::hello, this));
  table.add_last("attach", std::bind_front(&Tree::serve_child, &tree));
  table.add("member", [this](const Json&) -> Json { return machine_.self; });
  table.add("farewell", [this](const Json& request) {
    note_farewell(machine_.dir(), request.at("stop"));
    return Json::object();
  });
  for (const char* const type : link_checks)
    table.add(type, std::bind_front(answer_link_check, std::cref(machine)));
  table.add_last("pass", [this](const std::shared_ptr<Connection>& caller, const Json& request) {
    const std::string to = request.at("to");
    if (machine_.loop.ask([&] { return tree_.states_at(to).empty(); }))
      throw Refusal("no member is at " + to);
    pass_to(*caller, to);
  });
  table.add_last("prove_folder", [this](const std::shared_ptr<Connection>& caller, const Json&) {
    prove_folder(*caller, machine_.dir());
  });
  table.add("seek_proof", [this](const Json& request) -> Json {
    return {{"found", is_on_disk_of(machine_.dir(), request.at("file"))}};
  });
}

Json MembershipRequests::screen(const Json& request) {
  const std::string type = request.at("type");
  const std::string cluster = request.value("cluster", "");
  if (type == "hello" || type == "attach") {
    if (const std::string clash = loopback_clash(machine_.self.address, request.value("address", ""));
        !clash.empty())
      return {{"expelled", clash}};
  }
  // With nobody to ask, a keeper whose disk is new can only wait for its cluster to call.
  // One with no --join at all means to found a new cluster where a forgotten machine was, or alone in
  // another's place.
  const bool founds_anew = machine_.config.join.empty() &&
                           (request.value("forgotten", false) ||
                            (machine_.config.founding_machines == 1 && !request.value("missed", false)));
  if (type == "hello" && !machine_.joins_others() && !machine_.uses_site_etcd() && !founds_anew)
    machine_.identity.adopt(cluster);
  if (type == "hello" && cluster.empty() && request.at("boot") != machine_.self.boot)
    machine_.identity.draw();
  if (type == "rejoin") {
    const std::string own = machine_.identity.id();
    return recognizes(request, own, catalog_) ? Json{{"cluster", own}} : Json{{"foreign", true}};
  }
  if (const std::string own = machine_.identity.id(); !cluster.empty() && cluster != own &&
                                                      (!own.empty() || type == "release") &&
                                                      !repeats_split(machine_.dir(), request))
    return {{"foreign", true}};
  if (const std::string clash = type == "attach" || type == "hello" ? name_clash(request) : "";
      !clash.empty())
    return {{"expelled", clash}};
  return nullptr;
}

// A keeper may call itself by another name.
std::string MembershipRequests::guide_for(const std::string& address) {
  return address == machine_.self.address ? "" : join_redirect_.guide_for(address, now());
}

std::string MembershipRequests::name_clash(const Json& request) {
  const std::string name = request.at("name");
  const std::string boot = request.at("boot");
  const Presence namesake = name == machine_.self.name
                                ? Presence{machine_.self.address, machine_.self.boot}
                                : machine_.loop.ask([&] { return tree_.presence_of(name); });
  if (namesake.address.empty() || namesake.state == "down" || namesake.boot == boot ||
      namesake.address == request.value("address", "") ||
      !has_namesake_at(machine_.tls, namesake.address, name, boot))
    return "";
  return fmt::format(
      "the cluster already has a machine named {}, at {}; give this one another with --name, and an empty "
      "folder",
      name, namesake.address);
}

Json MembershipRequests::ping(const Json& request) {
  if (request.contains("leader_hint")) machine_.leader_hint.deliver(request["leader_hint"]);
  Json answer{{"name", machine_.self.name},
              {"boot", machine_.self.boot},
              {"cluster", machine_.identity.id()},
              {"peers", request.contains("wants_peers") ? known_peers(machine_) : Names()},
              {"catalog", request.contains("wants_catalog") ? catalog_.news() : ""},
              {"retired", request.contains("wants_retired") && fs::exists(machine_.dir() / retired_file)}};
  if (request.contains("wants_farewells")) answer["farewells"] = read_farewells(machine_.dir());
  if (request.contains("wants_volume")) answer["volume"] = volume_of(machine_.self);
  machine_.loop.ask([&] {
    answer.update({{"term", tree_.version().term}, {"hears_coordinator", tree_.hears_coordinator()}});
    if (request.contains("wants_greeters")) answer["greeters"] = greeters_;
  });
  return answer;
}

Json MembershipRequests::hello(const Json& request) {
  // A guide is new itself, and is about to learn the id.
  const std::string cluster = machine_.identity.await(request.value("referred", false) ? 2s : 0s);
  if (cluster.empty()) return {{"boot", machine_.self.boot}};
  const bool hears_coordinator = machine_.loop.ask([&] { return tree_.hears_coordinator(); });
  const std::string guide =
      request.value("referred", false) ? machine_.self.address : guide_for(request.value("address", ""));
  machine_.loop.ask([&] { greeters_[request.at("name")] = request.value("address", ""); });
  if (guide.empty()) catalog_.introduce(request.at("contact"));
  return {{"boot", machine_.self.boot}, {"cluster", cluster}, {"contact", catalog_.contact()},
          {"catalog", catalog_.news()}, {"guide", guide},     {"hears_coordinator", hears_coordinator}};
}

}  // namespace troth::keeper
