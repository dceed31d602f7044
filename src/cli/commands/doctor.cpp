// doctor, and the hidden command that ssh runs on other hosts.
#include <fmt/format.h>

#include "cli/commands/checkup.hpp"
#include "cli/commands/unlisted.hpp"
#include "cli/launch/host.hpp"
#include "cli/launch/remote_cluster.hpp"
#include "cli/launch/slurm.hpp"
#include "cli/launch/slurm_allocation.hpp"
#include "cli/launch/slurm_memory.hpp"
#include "cli/options.hpp"
#include "control/plain_dial.hpp"

namespace troth::cli {

using namespace std::chrono_literals;

namespace {

// Each host dials this many others, so that a large cluster is checked in seconds.
constexpr std::size_t neighbours_dialled = 4;

Finding dial(const std::string& name, const std::string& address) {
  const auto outcome = keeper::PlainDial(keeper::parse_endpoint(address), 3s).error;
  if (!outcome) return {Grade::ok, "network", fmt::format("reaches {} at {}", name, address)};
  return {Grade::problem, "network",
          fmt::format("cannot reach {} at {}: {}", name, address, outcome.message()),
          "choose the network with --subnet, and ports that the firewall allows with --ports"};
}

// Three rounds: its findings; where it listens; and which of the others it reaches.
void serve_doctor(const Json& greeting) {
  const Json& settings = greeting.at("settings");
  const std::size_t hosts = greeting.at("machines");
  tell_launcher({{"hint", ssh_hint()},
                 {"findings", check_host(greeting.at("disk").get<std::string>(), settings, hosts, hosts)}});
  const std::optional<Json> hints = hear_launcher();
  if (!hints) return;
  const std::string host = choose_address(settings, ssh_hint(), hints->at("hints"));
  const keeper::Listener listener = keeper::listen_on(host, settings.get<keeper::Config>().ports);
  tell_launcher({{"address", keeper::Endpoint{host, listener.port}.text()}});
  while (const std::optional<Json> targets = hear_launcher()) {
    std::vector<Finding> findings;
    for (const auto& [name, address] : targets->at("targets").items())
      findings.push_back(dial(name, address));
    tell_launcher({{"findings", findings}});
  }
}

// Findings by host; "" is this one.
using Report = std::map<std::string, std::vector<Finding>>;

void check_hosts(const ClusterOptions& options, const fs::path& disk, Report& report) {
  const std::vector<HostEntry> hosts = read_host_file(options.hosts);
  SshSessions sessions(hosts, options.ssh);
  std::vector<SshSession*> live;
  for (SshSession& session : sessions) live.push_back(&session);
  // Returns the answers of those that are still live, in their order.
  const auto round = [&](const std::function<Json(std::size_t)>& question) {
    for (std::size_t index = 0; index < live.size(); ++index) live[index]->send(question(index));
    std::vector<Json> answers;
    for (SshSession* session : std::exchange(live, {})) {
      std::vector<Finding>& findings = report[session->host().name];
      try {
        answers.push_back(session->receive());
        std::ranges::copy(answers.back().value("findings", std::vector<Finding>{}),
                          std::back_inserter(findings));
        live.push_back(session);
      } catch (const std::runtime_error& error) {
        findings.push_back(
            {Grade::problem, "ssh", error.what(), "ssh must reach it, and run troth, without a question"});
      }
    }
    return answers;
  };

  Names hints;
  for (const Json& answer : round([&](std::size_t index) {
         return Json{{"task", "doctor"},
                     {"disk", disk},
                     {"machines", hosts.size()},
                     {"settings", settings_for(hosts[index], options.settings)}};
       })) {
    hints.push_back(answer.at("hint"));
  }
  const std::vector<Json> listeners = round([&](std::size_t) { return Json{{"hints", hints}}; });
  round([&](std::size_t index) {
    Json targets = Json::object();
    for (std::size_t step = 1; step < live.size() && step <= neighbours_dialled; ++step) {
      const std::size_t other = (index + step) % live.size();
      targets[live[other]->host().name] = listeners[other].at("address");
    }
    return Json{{"targets", targets}};
  });
  for (std::size_t index = 0; index < std::min(listeners.size(), neighbours_dialled); ++index) {
    report[""].push_back(dial("a host", listeners[index].at("address")));
  }
}

void check_cluster(const fs::path& dir, std::vector<Finding>& findings) {
  try {
    Client client(dir);
    const Json status = client.try_call("status", {{"jobs", false}}, 3s);
    const Json machines = every_machine(client, status);
    const auto failures = client.for_each_machine(
        machines, [](const std::string&, keeper::Connection& keeper) { keeper.call("ping"); });
    findings.push_back(
        {Grade::ok, "cluster",
         fmt::format("{} of {} machines answer", machines.size() - failures.size(), machines.size())});
    for (const auto& [machine, failure] : failures) {
      findings.push_back({Grade::problem, "cluster", fmt::format("{}: {}", machine, failure),
                          "restart it with troth up, or give up on it with troth forget"});
    }
    for (const std::string& problem :
         {status.value("problem", ""), status.value("/catalog/problem"_json_pointer, "")}) {
      if (!problem.empty()) findings.push_back({Grade::problem, "cluster", problem, "see troth status"});
    }
  } catch (const NotRunning& error) {
    findings.push_back({Grade::warning, "cluster", error.what(), "start it with troth up"});
  } catch (const NoAnswer& error) {
    findings.push_back(
        {Grade::problem, "cluster", error.what(), "see troth status, on a machine of the cluster"});
  } catch (const std::runtime_error& error) {
    findings.push_back({Grade::problem, "cluster", error.what(), "check the folder that --dir names"});
  }
}

int run_doctor(const ClusterOptions& options) {
  const fs::path dir = fs::absolute(options.dir.empty() ? fs::temp_directory_path() : options.dir);
  const fs::path disk = options.disk.empty() ? dir : fs::path(options.disk);
  if (in_slurm_job()) export_memory_limit(ask_memory_limits());
  Report report;
  if (options.hosts.empty()) {
    Json settings = options.settings;
    settings["machines_on_host"] = std::max(options.machines, 1U);
    report[""] = check_host(disk, settings, settings["machines_on_host"],
                            std::stoul(slurm_variable("SLURM_JOB_NUM_NODES", "1")));
  } else {
    check_hosts(options, disk, report);
  }
  if (fs::exists(dir / keeper::credentials_folder)) check_cluster(dir, report[""]);

  constexpr std::array grade_names{"ok", "warning", "PROBLEM"};
  bool sound = true;
  for (const auto& [host, findings] : report) {
    fmt::print("{}\n", host.empty() ? "This host" : host);
    for (const Finding& finding : findings) {
      fmt::print("  {:8} {:14} {}\n", grade_names.at(static_cast<std::size_t>(finding.grade)),
                 finding.subject, as_text(finding.fact));
      if (!finding.remedy.empty()) fmt::print("{:26}{}\n", "", as_text(finding.remedy));
      sound = sound && finding.grade != Grade::problem;
    }
  }
  return sound ? 0 : 1;
}

void serve_host() {
  try {
    const std::optional<Json> greeting = hear_launcher();
    if (greeting) (greeting->at("task") == "doctor" ? serve_doctor : serve_launch)(*greeting);
  } catch (const std::exception& error) {
    tell_launcher({{"error", error.what()}});
    throw Exit{1};
  }
}

}  // namespace

void add_host_commands(CLI::App& app) {
  const auto options = std::make_shared<ClusterOptions>();
  CLI::App& doctor = *app.add_subcommand(
      "doctor", "Check limits, memory, disk, etcd and the network, and say what to change");
  doctor.add_option("--dir", options->dir, "The cluster's folder; a running cluster is checked too");
  add_cluster_options(doctor, *options);
  doctor.callback([options] { throw Exit{run_doctor(*options)}; });
  app.add_subcommand("host", "What ssh runs on each host")->group("")->callback(serve_host);
}

}  // namespace troth::cli
