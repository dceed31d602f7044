#include "cli/trace/inquiry.hpp"

#include <algorithm>

#include "control/diagnosis.hpp"

namespace troth::cli {
namespace {

using namespace std::chrono_literals;
using keeper::Findings;

constexpr std::size_t most_steps = 6;
constexpr std::size_t most_connections = 64;
// Among many busy machines, a different one may be late each time. So the questions share their patience.
constexpr keeper::Timeout longest_wait = 3s;
constexpr keeper::Timeout shortest_wait = 1s;

Json about_setters(const Names& promises) { return {{"promises", promises}, {"follow", true}}; }

Json promise_in(const Findings& findings, std::size_t index = 0) {
  return index < findings.promises.size() ? findings.promises[index] : Json();
}

}  // namespace

Inquiry::Inquiry(Client& client, std::string job, std::string group, Duration patience)
    : client_(client), job_(std::move(job)), group_(std::move(group)), deadline_(keeper::now() + patience) {}

keeper::Timeout Inquiry::patience() const {
  const auto left = std::chrono::duration_cast<keeper::Timeout>(deadline_ - keeper::now());
  return std::clamp(left, shortest_wait, longest_wait);
}

Json Inquiry::request_for(const Json& question) const {
  Names silent;
  for (const auto& [machine, failure] : silent_) silent.push_back(machine);
  return {{"job", job_},      {"group", group_}, {"what", question}, {"patience_ms", patience().count()},
          {"silent", silent}, {"late", late_}};
}

// A reply that says "again" makes empty findings.
Findings Inquiry::note(const Json& reply) {
  if (reply.contains("again")) {
    silent_.emplace("the coordinator", reply["again"]);
    return {};
  }
  Findings findings = reply;
  silent_.insert(findings.silent.begin(), findings.silent.end());
  for (const std::string& token : reply.value("tokens", Names())) tokens_.insert(token);
  late_.insert(findings.late.begin(), findings.late.end());
  return findings;
}

Findings Inquiry::ask_all(const Json& question) {
  try {
    return note(client_.try_call("inquire", request_for(question), patience()));
  } catch (const NoAnswer& error) {
    return note({{"again", error.what()}});
  }
}

// Returns what the promise's home knows of it, or null.
Json Inquiry::ask_home(const Json& promise) {
  if (!promise.contains("keeper")) return nullptr;
  const std::string machine = promise["keeper"]["machine"];
  if (silent_.contains(machine)) return nullptr;
  Json question = about_setters({promise["id"]});
  question["domain"] = promise["home"];
  if (connections_.size() == most_connections) connections_.erase(connections_.begin());
  std::unique_ptr<keeper::Connection>& connection = connections_[machine];
  try {
    if (!connection) {
      connection = std::make_unique<keeper::Connection>(
          client_.tls(), promise["keeper"]["address"].get<std::string>(), patience());
    }
    const Json reply = connection->call("inquire_here", request_for(question));
    return reply.contains("again") ? Json() : promise_in(note(reply));
  } catch (const keeper::NetworkError& error) {
    silent_[machine] = error.what();
    late_.insert(machine);
    return nullptr;
  }
}

void Inquiry::look_up(const Names& promises) {
  const Findings findings = ask_all(about_setters(promises));
  for (std::size_t i = 0; i < promises.size(); ++i) looked_up_[promises[i]] = promise_in(findings, i);
}

// Returns the trail from the domain that has the setter, or null. `promise` gains what is learned of it.
Json Inquiry::find_setter(Json& promise) {
  const auto learn = [&](const Json& known) {
    if (!known.is_object()) return Json();
    const bool set = promise.value("set", false) || known["set"];
    if (!promise.contains("own") && !known["maker"].get<std::string>().empty()) promise.update(known);
    promise["set"] = set;
    return known.value("trail", Json());
  };
  const std::string id = promise["id"];
  if (!looked_up_.contains(id)) {
    Json trail = learn(ask_home(promise));
    if (!trail.is_null() || promise.value("set", false)) return trail;
    // A task may have been stolen, and the right to set a promise goes wherever it is passed.
    look_up({id});
  }
  const Json known = std::move(looked_up_.extract(id).mapped());
  if (known.is_null() && silent_.empty()) promise["set"] = true;  // and since freed
  return learn(known);
}

Trail Inquiry::follow(const std::string& promise, Instant deadline) {
  Trail trail{.start = promise, .next = {{"id", promise}, {"label", ""}, {"maker", ""}}};
  std::vector<Json> legs;
  std::map<std::string, std::size_t> leg_from;
  do {
    const auto [earlier, fresh] = leg_from.emplace(trail.next["id"], legs.size());
    if (!fresh) {
      trail.end = Trail::End::cycle;
      for (const Json& leg : std::span(legs).subspan(earlier->second))
        trail.cycle.insert(trail.cycle.end(), leg["own"].begin(), leg["own"].end());
      if (trail.cycle.empty()) trail.cycle.push_back(trail.last);
      // Every trail that meets this cycle then gives the same steps.
      const auto id = [](const Json& step) { return step["promise"]["id"].get<std::string>(); };
      std::ranges::rotate(trail.cycle, std::ranges::min_element(trail.cycle, {}, id));
      trail.cycle.resize(std::min(trail.cycle.size(), most_steps));
      break;
    }
    const Json& leg = legs.emplace_back(find_setter(trail.next));
    if (leg.is_null()) {
      trail.end = trail.next.value("set", false) ? Trail::End::set : Trail::End::lost;
      break;
    }
    trail.tasks += leg["tasks"].get<std::size_t>();
    trail.last = leg["last"];
    trail.own.insert(trail.own.end(), leg["own"].begin(), leg["own"].end());
    trail.next = leg.value("next", Json());
    if (trail.next.is_null()) trail.end = Trail::End::task;
  } while (trail.end != Trail::End::task && keeper::now() < deadline);
  if (trail.own.size() > most_steps) trail.own.erase(trail.own.begin(), trail.own.end() - most_steps);
  return trail;
}

Names diagnose_running(Client& client, const Json& job) {
  if (job.at("state") != "running" || !job.value("groups", Json()).is_null()) return {};
  return keeper::describe_diagnosis(Inquiry(client, job.at("id"), "", {}).ask_all({{"spending", true}}));
}

}  // namespace troth::cli
