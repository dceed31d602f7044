#include <fmt/ranges.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <atomic>
#include <boost/asio/ip/host_name.hpp>

#include "cli/commands/rekey.hpp"
#include "cli/commands/rekey_recipients.hpp"
#include "cli/launch/local_cluster.hpp"
#include "cli/options.hpp"

namespace troth::cli {

using namespace std::chrono_literals;
using security::Credentials;

namespace {

struct RekeyOptions {
  ClusterAddress where;
  Names to;
  bool force = false;
};

using Failures = std::map<std::string, std::string>;  // by machine

std::string listed(const Failures& failures) {
  Names lines;
  for (const auto& [machine, failure] : failures) lines.push_back(fmt::format("{} ({})", machine, failure));
  return fmt::format("{}", fmt::join(lines, ", "));
}

fs::path state_in(const fs::path& dir) { return dir / "rekey"; }
bool is_unfinished(const fs::path& dir) { return fs::exists(state_in(dir) / "machines"); }

void discard_state(const fs::path& dir) {
  for (const char* name : {"machines", "old", "new"}) keeper::discard(state_in(dir) / name);
  std::error_code in_use;
  fs::remove(state_in(dir), in_use);
}

struct Rival : std::runtime_error {
  explicit Rival(const std::string& claimant)
      : std::runtime_error(fmt::format("another troth rekey is changing the credentials, from {}",
                                       claimant.substr(claimant.find('@') + 1))) {}
};

// The one command that may change the credentials from a folder. See keeper/machine/rekeying.hpp.
class Claimant {
 public:
  explicit Claimant(const fs::path& dir) : lock_(dir / "rekey.lock", O_RDWR | O_CREAT) {
    if (::flock(lock_.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) throw Rival("this folder");
    // A command that is repeated has the same name, and one from a copy of the folder has another.
    struct stat state {};
    ::fstat(lock_.get(), &state);
    name_ = fmt::format("{}.{}.{}@{}:{}", state.st_ino, state.st_ctim.tv_sec, state.st_ctim.tv_nsec,
                        boost::asio::ip::host_name(), fs::canonical(dir).string());
  }

  [[nodiscard]] const std::string& name() const { return name_; }

  // Returns the machines that fail, and throws if any has a rival.
  Failures ask_each(const keeper::Tls& tls, const Json& machines, const std::string& type, Json request) {
    request["claimant"] = name_;
    std::mutex mutex;
    std::string rival;
    reached_ = 0;
    Failures failures = for_each_machine(tls, machines, [&](const std::string&, keeper::Connection& keeper) {
      Json answer;
      try {
        answer = keeper.call(type, request);
      } catch (const keeper::Refusal&) {
        ++reached_;
        throw;
      }
      ++reached_;
      const std::lock_guard lock(mutex);
      rival = answer.value("rival", rival);
      generation_ = std::max(generation_, answer.value("generation", generation_));
    });
    if (!rival.empty()) throw Rival(rival);
    return failures;
  }

  // How many machines the last ask_each() reached, though they may have refused.
  [[nodiscard]] std::size_t reached() const { return reached_; }
  // The latest that any keeper has said it holds or has reserved.
  [[nodiscard]] std::uint64_t generation() const { return generation_; }

 private:
  keeper::Descriptor lock_;
  std::string name_;
  std::uint64_t generation_ = 0;
  std::atomic<std::size_t> reached_ = 0;
};

// Discards the state of a change once the folder has been given the set of a later one.
bool is_still_unfinished(const fs::path& dir) {
  if (!is_unfinished(dir)) return false;
  if (!Credentials::exist_in(dir / keeper::credentials_folder)) return true;
  const Credentials own = Credentials::load(state_in(dir) / "new");
  const Credentials present = Credentials::load(dir / keeper::credentials_folder);
  if (present.generation() < own.generation() || present.pack() == own.pack()) return true;
  discard_state(dir);
  return false;
}

// A suspect may only be starting, as all are just after another change, so it is not yet locked out.
Json settled_machines(Client& client) {
  const auto is_suspect = [](const Json& machine) { return machine.at("state") == "suspect"; };
  for (const Instant deadline = keeper::now() + 30s;; std::this_thread::sleep_for(100ms)) {
    Json machines = client.call("status", {{"jobs", false}, {"current", true}}).at("machines");
    if (std::ranges::none_of(machines, is_suspect) || keeper::now() > deadline) return machines;
  }
}

// Once one machine has the new set, the change can only go on. Returns the generation that it has reserved.
std::uint64_t claim_all(Claimant& claimant, const keeper::Tls& tls, const Json& machines, std::uint64_t after,
                        bool force) {
  const auto claim = [&](const Json& some, const Json& request) {
    return claimant.ask_each(tls, some, "has_room_for_credentials", request);
  };
  const auto require_enough = [&](const Failures& unable) {
    if (unable.empty()) return;
    const bool can_force = unable.size() < machines.size() && 2 * claimant.reached() > machines.size();
    if (force && can_force) return;
    const char* const remedy =
        can_force ? "mend that, or give --force" : "mend that, since too few are left to go on";
    throw std::runtime_error(
        fmt::format("{} cannot take new credentials, so nothing was changed; {}", listed(unable), remedy));
  };
  // Rivals meet at the first, so that one wins.
  if (!machines.empty()) claim(Json::array({machines.front()}), Json::object());
  require_enough(claim(machines, Json::object()));
  // The clock puts it after a change of which no keeper that answers has heard.
  const auto by_clock = static_cast<std::uint64_t>(keeper::unix_seconds() * 1000);
  const std::uint64_t generation = std::max({after, claimant.generation(), by_clock}) + 1;
  require_enough(claim(machines, {{"generation", generation}}));
  return generation;
}

// Without --to, those that are up, if they were all started from this folder.
Json usual_recipients(const RekeyOptions& options, Client& client) {
  Json machines = Json::array();
  Failures absent;
  for (const Json& machine : settled_machines(client)) {
    if (machine.at("state") == "up") {
      machines.push_back(machine);
    } else {
      absent[machine.at("name")] = machine.at("state");
    }
  }
  refuse_strangers(not_started_from(options.where.dir, machines), machines);
  if (!absent.empty() && !options.force) {
    throw std::runtime_error(fmt::format(
        "{} would be locked out; start or forget those machines first, or give --force", listed(absent)));
  }
  return machines;
}

Names addresses_of(const Json& machines) {
  Names addresses;
  for (const Json& machine : machines) {
    if (machine.at("state") == "up") addresses.push_back(machine.at("address"));
  }
  return addresses;
}

void begin_change(const RekeyOptions& options, Claimant& claimant) {
  Client client = options.where.connect_directly();
  const Json machines = options.to.empty() ? usual_recipients(options, client)
                                           : stated_recipients(options.where.dir, options.to);
  client.require_original(addresses_of(machines));
  const Credentials old = Credentials::load(options.where.dir / keeper::credentials_folder);
  const std::uint64_t generation =
      claim_all(claimant, client.tls(), machines, old.generation(), options.force);
  if (!options.to.empty()) disown_all_but(options.where.dir, client.tls(), machines);
  const fs::path state = state_in(options.where.dir);
  discard_state(options.where.dir);
  keeper::make_private_folder(state);
  Credentials::unpack(old.pack(), state / "old");
  old.create_successor(state / "new", generation - 1);
  replace_whole_file(state / "machines", machines.dump());
}

// The change that DIR/rekey describes.
class Change {
 public:
  Change(fs::path dir, Claimant& claimant)
      : dir_(std::move(dir)),
        claimant_(claimant),
        successor_(Credentials::load(state_in(dir_) / "new")),
        old_tls_(Credentials::load(state_in(dir_) / "old")),
        new_tls_(successor_),
        machines_(Json::parse(read_whole_file(state_in(dir_) / "machines"))),
        behind_(among(for_each_machine(new_tls_, machines_, ping))) {}

  [[nodiscard]] std::size_t machines() const { return machines_.size(); }

  [[nodiscard]] const Json& recipients() const { return machines_; }

  [[nodiscard]] Client connect() const { return Client(dir_, addresses_of(machines_)); }

  void set_machines(Json machines) {
    replace_whole_file(state_in(dir_) / "machines", machines.dump());
    machines_ = std::move(machines);
    behind_ = among(for_each_machine(new_tls_, machines_, ping));
  }

  // What the cluster now says of its machines, with either set.
  [[nodiscard]] Json current_machines() const {
    std::mutex mutex;
    Json current;
    for (const keeper::Tls& tls : {new_tls_, old_tls_}) {
      (void)for_each_machine(tls, machines_, [&](const std::string&, keeper::Connection& keeper) {
        const Json status = keeper.call("status", {{"jobs", false}, {"current", true}});
        const std::lock_guard lock(mutex);
        if (status.contains("term")) current = status.at("machines");
      });
    }
    try {
      if (current.is_null())
        current = Client(dir_).call("status", {{"jobs", false}, {"current", true}}, 0s).at("machines");
    } catch (const std::runtime_error&) {
      return machines_;  // no keeper knows better than the list
    }
    return current;
  }

  // Since the change began, machines may have joined, moved, or been forgotten. Newcomers that were not
  // started from this folder are refused or left out.
  void update_machines(bool refuses_newcomers) {
    const Json current = current_machines();
    const Json others = not_started_from(dir_, current);
    Json machines = Json::array();
    Json newcomers = Json::array();
    for (const Json& machine : current) {
      const auto listed = std::find_if(machines_.begin(), machines_.end(), [&](const Json& each) {
        return each.at("name") == machine.at("name") || each.at("address") == machine.at("address");
      });
      const bool is_own = std::find(others.begin(), others.end(), machine) == others.end();
      if (listed == machines_.end() && machine.at("state") != "up") continue;
      if (listed == machines_.end() && !is_own) {
        newcomers.push_back(machine);
        continue;
      }
      machines.push_back(is_own ? machine : *listed);
      machines.back()["state"] = "up";  // one with the other credentials seems down
    }
    if (refuses_newcomers) refuse_strangers(newcomers, current);
    for (const Json& machine : newcomers) remark("troth: left out: {}\n", machine.at("name").dump());
    set_machines(std::move(machines));
  }

  // Returns the machines that have not taken the new credentials. Throws Rival if a later change has begun.
  Failures distribute() {
    return claimant_.ask_each(old_tls_, without_vacated(dir_, behind_), "take_credentials",
                              {{"credentials", successor_.pack()}, {"in_use", is_in_use()}});
  }

  // Restarts all but those `left_out`. Returns the machines that do not then answer to the new credentials.
  Failures switch_over(Failures left_out) {
    Credentials::unpack(successor_.pack(), dir_ / keeper::credentials_folder);
    Json restarting = Json::array();
    std::ranges::copy_if(behind_, std::back_inserter(restarting),
                         [&](const Json& machine) { return !left_out.contains(machine.at("name")); });
    (void)for_each_machine(old_tls_, restarting, [&](const std::string&, keeper::Connection& keeper) {
      stop_keeper(keeper, {{"restart", true}, {"claimant", claimant_.name()}, {"in_use", is_in_use()}});
    });
    Failures failures = for_each_machine(new_tls_, restarting, ping);
    for (const Instant deadline = keeper::now() + 30s; !failures.empty() && keeper::now() < deadline;) {
      std::this_thread::sleep_for(100ms);
      failures = for_each_machine(new_tls_, among(failures), ping);
    }
    // One may have been starting again already, at an earlier try's word.
    failures.merge(std::move(left_out));
    const Failures silent = for_each_machine(new_tls_, among(failures), ping);
    std::erase_if(failures, [&](const auto& each) { return !silent.contains(each.first); });
    return failures;
  }

 private:
  static void ping(const std::string&, keeper::Connection& keeper) { keeper.call("ping"); }

  [[nodiscard]] bool is_in_use() const { return behind_.size() < machines_.size(); }

  [[nodiscard]] Json among(const Failures& names) const {
    Json some = Json::array();
    std::ranges::copy_if(machines_, std::back_inserter(some),
                         [&](const Json& machine) { return names.contains(machine.at("name")); });
    return some;
  }

  const fs::path dir_;
  Claimant& claimant_;
  const Credentials successor_;
  const keeper::Tls old_tls_;
  const keeper::Tls new_tls_;
  Json machines_;
  Json behind_;  // those that do not answer to the new credentials
};

void finish(Change& change, const RekeyOptions& options, bool repeated) {
  Failures failures = change.distribute();
  // A keeper that has the new set on its disk cannot start again among the old, so a second try goes on.
  if (failures.empty() || repeated || options.force) failures = change.switch_over(failures);
  if (!failures.empty() && !options.force) {
    throw std::runtime_error(
        fmt::format("the change is unfinished on {}; run troth rekey again once they run, or with --force",
                    listed(failures)));
  }
  Client client = options.to.empty() ? options.where.connect_directly() : change.connect();
  // Without its state, a change that has not reached enough of the catalog's holders could not be finished.
  // Those that are left out may have the catalog even if they are few.
  const Duration patience = 2 * failures.size() >= change.machines() ? 10s : 60s;
  if (!failures.empty() && !has_current_coordinator(client, patience)) {
    throw std::runtime_error(
        fmt::format("the change is unfinished on {}, and too few are left to go on; run troth rekey again "
                    "once they run or "
                    "are forgotten",
                    listed(failures)));
  }
  if (!failures.empty()) remark("troth: left out: {}\n", listed(failures));
  discard_state(options.where.dir);
  // The next change needs no catalog if its machines are stated.
  if (repeated && !options.to.empty()) return;
  if (!options.to.empty()) open_catalog_among(client, change.recipients());
  await_machines(client, static_cast<std::uint32_t>(change.machines() - failures.size()), 120s);
}

void print_members(Client client) {
  const Json status = client.call("status", {{"jobs", false}});
  for (const Json& machine : status.at("machines")) {
    fmt::print("{} {} at {}\n", machine.at("state") == "up" ? "in: " : "out:", machine.at("name").dump(),
               machine.at("address").dump());
  }
}

void rekey(const RekeyOptions& options) {
  const fs::path& dir = options.where.dir;
  (void)options.where.connect_directly();  // which says what is wrong with a folder that is no cluster's
  Claimant claimant(dir);
  // The user may not know that an earlier change was never closed, and its set may have been stolen since.
  if (is_still_unfinished(dir)) {
    Change earlier(dir, claimant);
    if (options.to.empty()) {
      earlier.update_machines(true);
    } else {
      earlier.set_machines(stated_recipients(dir, options.to));
    }
    try {
      finish(earlier, options, true);
    } catch (const Rival&) {
      remark("troth: another troth rekey has begun since the unfinished one, so this starts afresh\n");
    }
  }
  begin_change(options, claimant);
  Change change(dir, claimant);
  finish(change, options, false);
  if (!options.to.empty()) print_members(change.connect());
  fmt::print("the new credentials are in {}\n", (dir / keeper::credentials_folder).string());
}

}  // namespace

void resume_rekey(const fs::path& dir) {
  if (!is_unfinished(dir)) return;
  Claimant claimant(dir);
  if (!is_still_unfinished(dir)) return;
  Change change(dir, claimant);
  change.update_machines(false);
  try {
    if (change.switch_over(change.distribute()).empty()) discard_state(dir);
  } catch (const Rival& rival) {
    remark("troth: {}\n", rival.what());
  }
}

void add_rekey_command(CLI::App& app) {
  const auto options = std::make_shared<RekeyOptions>();
  CLI::App& command = *app.add_subcommand("rekey", "Change the credentials, keeping every job and result");
  add_address_options(command, options->where);
  command.add_option("--to", options->to, "The only machines that get them, as HOST:PORT")->delimiter(',');
  command.add_flag("--force", options->force, "Go on without machines that do not answer");
  command.callback([options] { rekey(*options); });
}

}  // namespace troth::cli
