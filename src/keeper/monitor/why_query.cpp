#include "keeper/monitor/why_query.hpp"

#include <fmt/format.h>

namespace troth::keeper {

namespace {

Timeout patience_of(const Json& request) { return Timeout(request.at("patience_ms")); }

}  // namespace

WhyQuery::WhyQuery(Machine& machine, Tree& tree, Supervisor& supervisor)
    : name_(machine.self.name),
      tree_(tree),
      supervisor_(supervisor),
      query_(machine.loop, tree, "why",
             {.answer = std::bind_front(&WhyQuery::ask_domains, this),
              .close = std::bind_front(&WhyQuery::note_late, this),
              .is_settled = [](const Json& request, const Findings& findings) {
                return request.at("what").contains("follow") && findings.has_every_setter();
              }}) {}

void WhyQuery::ask_here(const Json& request, const std::function<void(Json)>& reply) {
  ask_domains(request, patience_of(request), reply);
}

void WhyQuery::ask_all(const Json& request, const std::function<void(Json)>& reply) {
  const std::string job = request.at("job");
  const std::string group = request.value("group", "");
  const Json question{{"job", job},
                      {"group", group},
                      {"what", request.at("what")},
                      {"silent", request.at("silent").get<Names>()}};
  const auto conclude = [this, job, group, token = token_of(job), reply](Findings findings) {
    // A silent machine may have ended the attempt meanwhile, and is then no longer in the order.
    if (group.empty() && !token.empty() && token == token_of(job)) check_against_order(findings, job);
    Json answer = findings;
    answer["tokens"] = Names{token, token_of(job)};
    reply(answer);
  };
  query_.ask(question, patience_of(request), request.at("late"), conclude);
}

std::string WhyQuery::token_of(const std::string& job) const {
  const Json* const order = tree_.find(board_key(order_prefix, job));
  return order != nullptr ? order->value("token", "") : "";
}

void WhyQuery::ask_domains(const Json& request, Timeout patience, const TreeQuery<Findings>::Then& then) {
  const std::string job = request.at("job");
  const std::string group = request.value("group", "");
  const JobGroups* const groups = supervisor_.groups_of(job, token_of(job));
  Attempt* const attempt = group.empty()       ? supervisor_.attempt_of(job)
                           : groups != nullptr ? groups->attempt()
                                               : nullptr;
  if (attempt == nullptr || std::ranges::count(request.at("silent").get<Names>(), name_) != 0)
    return then({});
  if (!group.empty() && group != every_group && group != attempt->share().token) return then({});
  attempt->ask(request.at("what"), patience, [this, attempt, group, then](const Json& answers) {
    Findings findings;
    try {
      findings = Findings::of_machine(name_, answers);
      add_homes(findings, *attempt);
      if (group == every_group && findings.load.workers != 0)
        findings.groups.emplace_back(attempt->share().token, findings.load).second.machine = name_;
    } catch (const std::exception& error) {
      findings = {.silent = {{name_, fmt::format("its nodes' answer is malformed: {}", error.what())}}};
    }
    then(std::move(findings));
  });
}

void WhyQuery::add_homes(Findings& findings, const Attempt& attempt) const {
  for (Json& promise : findings.promises) {
    if (!promise.contains("/trail/next/home"_json_pointer)) continue;
    Json& next = promise["trail"]["next"];
    const std::string& machine = attempt.machine_of(next["home"]);
    next["keeper"] = {{"machine", machine}, {"address", tree_.presence_of(machine).address}};
  }
}

void WhyQuery::note_late(Findings& findings, const std::set<std::string>& children) const {
  for (const std::string& child : children) {
    findings.late.insert(child);
    for (const std::string& machine : tree_.machines_through(child))
      findings.silent[machine] = "it is reached through " + child;
    findings.silent[child] = "its keeper is silent";
  }
  findings.trim();
}

// The tree has machines that are not the job's, and may lack some that are.
void WhyQuery::check_against_order(Findings& findings, const std::string& job) const {
  const Json& order = *tree_.find(board_key(order_prefix, job));
  const std::size_t working = order.at("working");
  if (findings.machines == working && findings.silent.empty()) return;
  std::map<std::string, std::string> silent;
  for (std::size_t position = 0; position < working; ++position) {
    const std::string machine = order.at("machines").at(position);
    if (auto entry = findings.silent.extract(machine)) {
      silent.insert(std::move(entry));
    } else if (!tree_.reaches(machine)) {
      silent[machine] = "it is cut off from the coordinator";
    }
  }
  findings.silent = std::move(silent);
}

}  // namespace troth::keeper
