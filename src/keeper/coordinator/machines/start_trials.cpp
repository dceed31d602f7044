#include "keeper/coordinator/machines/start_trials.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr unsigned most_trials = 4;
constexpr Duration longest_rest_between_trials = 1min;

// `wanted` is a JobRecord's.
bool suits(const std::string& identity, const std::string& wanted) {
  return wanted.empty() || identity == wanted;
}

}  // namespace

void StartTrials::note_attempt(const Job& job, Findings& findings) const {
  const Run run(leadership_.roster, *job.attempt());
  for (std::size_t position = 0; position < run.order().working; ++position) {
    const Share* const share = run.share_of(position);
    if (share != nullptr && share->started && suits(share->identity, job.record().identity))
      findings.able.insert(run.order().machines[position]);
  }
}

void StartTrials::list_need(const Job& job, Account& account) {
  // Its first checkpoint rules out the machines of another kind.
  Findings& findings = findings_[job.record().life + job.record().identity];
  if (job.attempt() != nullptr) note_attempt(job, findings);
  Need need{.kind = Need::Kind::start,
            .owner = job.record().submission.id,
            .detail = findings.problem,
            .is_settled = true};
  std::ranges::copy_if(findings.able, std::back_inserter(need.checked),
                       std::bind_front(&Roster::stays, &leadership_.roster));
  std::ranges::copy_if(account.machines(), std::back_inserter(need.holders), [&](const std::string& name) {
    return findings.able.contains(name) || !findings.unable.contains(name);
  });
  account.enter(need);
  if (!need.checked.empty() || need.holders.empty() || job.attempt() != nullptr || findings.is_trying ||
      trials_ == most_trials)
    return;
  if (const std::string machine = choose_machine(account, findings); !machine.empty())
    try_on(machine, job, findings);
}

// Those that retire come second, since a program that starts nowhere would otherwise be tried everywhere.
std::string StartTrials::choose_machine(const Account& account, Findings& findings) const {
  Names machines = leadership_.roster.up(true);
  if (machines.empty() || now() < findings.next_round) return "";
  std::ranges::stable_partition(machines, [this](const std::string& name) {
    return leadership_.roster.find(name)->report.shares.empty();
  });
  machines.insert(std::next(machines.begin()), account.machines().begin(), account.machines().end());
  for (const std::string& name : machines) {
    if (!findings.able.contains(name) && findings.tried.insert(name).second) return name;
  }
  findings.tried.clear();
  findings.next_round = now() + findings.rest;
  findings.rest = std::min(2 * findings.rest, longest_rest_between_trials);
  return "";
}

void StartTrials::try_on(const std::string& machine, const Job& job, Findings& findings) {
  const Roster& roster = leadership_.roster;
  Order order = job.whole_order();
  std::ranges::copy_if(machines_of(job.record().copies), std::back_inserter(order.holders),
                       std::bind_front(&Roster::is_up, &roster));
  ++trials_;
  findings.is_trying = true;
  const auto conclude = lifetime_.bind([this, &findings, machine, identity = job.record().identity,
                                        has_run = job.record().start_seconds >= 0](const Share& share) {
    --trials_;
    findings.is_trying = false;
    const Trouble trouble = share.verdict.trouble;
    if (share.started && suits(share.identity, identity)) return (void)findings.able.insert(machine);
    // One that has run may have run there, and its licence server be away for a moment.
    if (share.started || (!has_run && (trouble == Trouble::no_start || trouble == Trouble::failed)))
      findings.unable.insert(machine);
    if (!share.started && trouble == Trouble::none) findings.patience *= 2;
    findings.problem = fmt::format("on {}, {}", machine,
                                   share.started              ? "its nodes differ in build or arithmetic"
                                   : trouble == Trouble::none ? "it has not yet called troth::run"
                                                              : share.verdict.text);
  });
  in_background([caller = leadership_.machine.caller, address = roster.find(machine)->report.member.address,
                 request = Json{{"order", order}, {"seconds", findings.patience / 1s}}, conclude] {
    Share share;
    try {
      share = caller.call(address, "try_start", request);
    } catch (const std::exception& error) {
      share.verdict = {Trouble::unfit, error.what()};
    }
    conclude(share);
  });
}

}  // namespace troth::keeper
