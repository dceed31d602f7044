// rekey: gives a running cluster new credentials.
//
// First every keeper writes them to its disk, and then all start again. Until that is done, DIR/rekey holds
// both sets and the list of machines, so that the command can be repeated after any failure.
#include <fmt/ranges.h>

#include "cli/options.hpp"

namespace troth::cli {

using namespace std::chrono_literals;
using security::Credentials;

namespace {

struct Options {
  ClusterAddress where;
  bool force = false;
};

std::string listed(const std::map<std::string, std::string>& failures) {
  Names lines;
  for (const auto& [machine, failure] : failures) lines.push_back(fmt::format("{} ({})", machine, failure));
  return fmt::format("{}", fmt::join(lines, ", "));
}

// Returns the machines that are to get the new credentials.
Json prepare(const Options& options, const fs::path& state) {
  if (const std::optional<std::string> saved = keeper::read_text(state / "machines"))
    return Json::parse(*saved);
  Client client = options.where.connect();
  Json machines = Json::array();
  std::map<std::string, std::string> absent;
  const Json status = client.call("status", {{"jobs", false}, {"current", true}});
  for (const Json& machine : status.at("machines")) {
    if (machine.at("state") == "up") {
      machines.push_back(machine);
    } else {
      absent[machine.at("name")] = machine.at("state");
    }
  }
  if (!absent.empty() && !options.force) {
    throw std::runtime_error(fmt::format(
        "{} would be locked out; start or forget those machines first, or give --force", listed(absent)));
  }
  keeper::discard(state);
  keeper::make_private_folder(state);
  const Credentials old = Credentials::load(options.where.dir / keeper::credentials_folder);
  Credentials::unpack(old.pack(), state / "old");
  old.create_successor(state / "new");
  replace_whole_file(state / "machines", machines.dump());
  return machines;
}

void rekey(const Options& options) {
  const fs::path state = options.where.dir / "rekey";
  const Json machines = prepare(options, state);
  const Credentials successor = Credentials::load(state / "new");
  const keeper::Tls old_tls(Credentials::load(state / "old"));
  const keeper::Tls new_tls(successor);
  const auto ping = [](const std::string&, keeper::Connection& keeper) { keeper.call("ping"); };
  const auto among = [&](const std::map<std::string, std::string>& names) {
    Json some = Json::array();
    std::ranges::copy_if(machines, std::back_inserter(some),
                         [&](const Json& machine) { return names.contains(machine.at("name")); });
    return some;
  };
  const auto require_none = [&](const std::map<std::string, std::string>& failures) {
    if (failures.empty()) return;
    if (options.force) return remark("troth: left out: {}\n", listed(failures));
    throw std::runtime_error(
        fmt::format("the change is unfinished on {}; run troth rekey again once they run, or with --force",
                    listed(failures)));
  };

  const Json behind = among(for_each_machine(new_tls, machines, ping));
  require_none(for_each_machine(old_tls, behind, [&](const std::string&, keeper::Connection& keeper) {
    keeper.call("take_credentials", {{"credentials", successor.pack()}});
  }));
  Credentials::unpack(successor.pack(), options.where.dir / keeper::credentials_folder);
  (void)for_each_machine(old_tls, behind, [](const std::string&, keeper::Connection& keeper) {
    stop_keeper(keeper, {{"restart", true}});
  });
  auto failures = for_each_machine(new_tls, behind, ping);
  for (const Instant deadline = keeper::now() + 30s; !failures.empty() && keeper::now() < deadline;) {
    std::this_thread::sleep_for(100ms);
    failures = for_each_machine(new_tls, among(failures), ping);
  }
  require_none(failures);
  keeper::discard(state);

  Client client = options.where.connect();
  await_machines(client, static_cast<std::uint32_t>(machines.size() - failures.size()), 120s);
  fmt::print("the new credentials are in {}\n", (options.where.dir / keeper::credentials_folder).string());
}

}  // namespace

void add_rekey_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("rekey", "Change the credentials, keeping every job and result");
  add_address_options(command, options->where);
  command.add_flag("--force", options->force, "Go on without machines that do not answer");
  command.callback([options] { rekey(*options); });
}

}  // namespace troth::cli
