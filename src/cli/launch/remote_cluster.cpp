#include "cli/launch/remote_cluster.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <boost/asio/ip/host_name.hpp>
#include <sstream>

#include "cli/launch/host.hpp"
#include "cli/launch/lease.hpp"
#include "cli/launch/lost_machines.hpp"
#include "cli/paths.hpp"
#include "cli/sides.hpp"
#include "folder/own_folder.hpp"
#include "folder/shared_disk.hpp"

namespace troth::cli {

using namespace std::chrono_literals;

namespace {

constexpr const char* hosts_file = "hosts.json";

struct Plan {
  int format = keeper::format_version;
  std::vector<HostEntry> hosts;
  SshOptions ssh;
  std::string disk;
  std::string inner_disk;  // the way to it from the launcher's folder, if it is that one or inside it
  Json settings = Json::object();
  keeper::Home home;  // of the launcher's folder; earlier releases noted none
};
TROTH_JSON(Plan, format, hosts, ssh, disk, inner_disk, settings, home)

fs::path disk_of(const fs::path& disk, const security::Credentials& credentials) {
  return disk / ("troth-" + credentials.cluster_id());
}

// Keepers' folders that are inside the launcher's go with it, when it is renamed or copied.
void follow_inner_disk(Plan& plan, const fs::path& dir, const security::Credentials& credentials) {
  if (plan.disk.empty()) return;
  const bool is_shared = plan.settings.value("one_disk", false);
  // Earlier releases noted none.
  if (plan.home.inode == 0 && is_shared && fs::exists(dir / hosts_file)) plan.inner_disk = ".";
  const fs::path disk = plan.inner_disk == "." ? dir : dir / plan.inner_disk;
  const auto found = std::ranges::count_if(plan.hosts, [&](const HostEntry& host) {
    return fs::exists(disk_of(disk, credentials) / hosts_folder / host.name);
  });
  // Otherwise each host has that path on a disk of its own.
  if (std::error_code absent; !plan.inner_disk.empty() && found >= (is_shared ? 1 : std::ssize(plan.hosts)) &&
                              !fs::equivalent(plan.disk, disk, absent))
    plan.disk = disk;
  std::error_code unreachable;
  const fs::path way = fs::relative(plan.disk, dir, unreachable);
  plan.inner_disk = way.empty() || *way.begin() == ".." ? fs::path() : way;
}

Plan make_plan(const fs::path& dir, const ClusterOptions& options) {
  if (options.machines > 0 || !keeper_folders(dir).empty()) {
    throw std::runtime_error("a cluster has either hosts or stand-in machines; use another folder");
  }
  const std::optional<Json> saved = keeper::load_versioned(dir / hosts_file);
  Plan plan = saved.value_or(Plan{});
  if (!options.hosts.empty()) plan.hosts = read_host_file(options.hosts);
  if (!options.ssh.config.empty()) plan.ssh.config = fs::absolute(options.ssh.config);
  if (!options.ssh.program.empty()) plan.ssh.program = options.ssh.program;
  const auto is_dir = [&](const std::string& disk) {
    std::error_code absent;
    return !disk.empty() && (fs::equivalent(disk, dir, absent) || full_path(disk) / "" == dir / "");
  };
  const bool relies_on_sharing = is_dir(options.disk);
  if (relies_on_sharing || is_dir(plan.disk)) plan.settings["one_disk"] = true;
  // Folders that are there already stay where they are.
  if (!options.disk.empty() && !(saved && relies_on_sharing)) {
    if (saved && plan.disk != options.disk)
      throw std::runtime_error("the hosts' disks cannot be moved with --disk");
    plan.disk = options.disk;
  }
  plan.settings.update(options.settings);
  require_settings_for_many(plan.settings);
  return plan;
}

// What the keeper of a host that has yet to start one would say of itself. None if it would not share the
// disk of `first`.
std::optional<keeper::Member> sharer_on(SshSession& host, const keeper::Caller& caller,
                                        const keeper::Member& first) {
  const auto held = caller.connect(first.address, 3s);
  const Json proof = held->call("prove_folder");
  host.send({{"seek", fs::path(proof.value("dir", first.dir)) / proof.at("file").get<std::string>()}});
  const Json answer = host.receive();
  if (!answer.at("found")) return std::nullopt;
  keeper::Member member = answer;
  member.name = host.host().name;
  return member;
}

// The coordinator makes this test for each job. Here it tells the user sooner, and before `newcomers` can
// spoil a cluster that works.
void require_two_disks(const keeper::Tls& tls, const Names& addresses,
                       const std::vector<SshSession*>& newcomers = {}) {
  const keeper::Caller caller(tls);
  keeper::DiskPairs disks;
  keeper::HostCensus census;
  std::vector<keeper::Member> members;
  try {
    for (const std::string& address : addresses) {
      const keeper::Member& member = members.emplace_back(caller.call(address, "member"));
      census.add(member);
      if (member.one_disk || (members.size() > 1 && !disks.share(caller, members.front(), member))) return;
    }
    for (SshSession* const host : newcomers) {
      const std::optional<keeper::Member> member = sharer_on(*host, caller, members.front());
      if (!member) return;
      census.add(members.emplace_back(*member));
    }
  } catch (const std::runtime_error&) {
    return;
  }
  if (!census.is_one_machine())
    throw std::runtime_error(keeper::describe_sharing(members.front(), members.back()));
}

struct Arrival {
  SshSession* session;
  std::string address;  // "" unless its keeper runs
  bool has_disk;
  Allegiance allegiance;
  FolderFacts facts;
  keeper::Home launcher;
};

// One `up`, from the hosts' first answers until their keepers listen.
class Launch {
 public:
  Launch(const Plan& plan, Origin origin, bool founded, bool needs_all)
      : plan_(plan), order_{.origin = origin}, founded_(founded), needs_all_(needs_all) {}

  [[nodiscard]] const Names& retired() const { return retired_; }
  [[nodiscard]] std::vector<FolderFacts> folders() const {
    std::vector<FolderFacts> all;
    std::ranges::transform(arrivals_, std::back_inserter(all), &Arrival::facts);
    return all;
  }
  [[nodiscard]] bool has_failures() const { return !failures_.empty(); }

  void meet(SshSession& session, bool revives_retired) {
    tolerate([&] {
      const Json answer = session.receive();
      if (answer.value("retired", false) && !revives_retired) return retired_.push_back(session.host().name);
      order_.hints.push_back(answer.at("hint"));
      arrivals_.push_back({&session, answer.at("address"), answer.at("has_disk"),
                           answer.value("allegiance", Allegiance()), answer.value("facts", FolderFacts()),
                           answer.value("launcher", keeper::Home())});
    });
  }

  // Hosts that a split has left behind are another cluster, so they are passed over like retired ones.
  void leave_other_side() {
    std::vector<Allegiance> all;
    std::ranges::transform(arrivals_, std::back_inserter(all), &Arrival::allegiance);
    const keeper::Succession latest = latest_split(all);
    std::erase_if(arrivals_, [&](const Arrival& arrival) {
      if (!arrival.allegiance.is_left_by(latest)) return false;
      remark("troth: `troth forget --force` left {} in a cluster apart; move {} away there to use it again\n",
             retired_.emplace_back(arrival.session->host().name), arrival.facts.path);
      return true;
    });
  }

  // Clusters that share credentials and a --disk have the same paths on their hosts.
  void refuse_others_folders(const fs::path& dir) const {
    const bool is_new_here = !founded_ || keeper::is_older_than_its_folder(dir / hosts_file);
    for (const Arrival& arrival : arrivals_) {
      const bool is_anothers = arrival.launcher.inode != 0 ? keeper::is_another_than(dir, arrival.launcher)
                                                           : is_new_here && !plan_.disk.empty();
      if (arrival.has_disk && is_anothers)
        keeper::refuse_borrowed(fmt::format("{} on {}", arrival.facts.path, arrival.session->host().name),
                                dir);
    }
  }

  // Those that are not among the `known` hosts, and have no keeper's folder. None if all are so.
  [[nodiscard]] std::vector<SshSession*> newcomers(const Names& known) const {
    std::vector<SshSession*> found;
    for (const Arrival& arrival : arrivals_) {
      if (!arrival.has_disk && std::ranges::count(known, arrival.session->host().name) == 0)
        found.push_back(arrival.session);
    }
    return found.size() < arrivals_.size() ? found : std::vector<SshSession*>();
  }

  // The cluster runs on those `machines` of a `status` that are not `lost`.
  void join(const Json& machines, const Names& lost) {
    for (const Json& machine : machines) {
      if (std::ranges::count(lost, machine.at("name").get<std::string>()) > 0) continue;
      const std::string& address = addresses_.emplace_back(machine.at("address"));
      order_.hints.push_back(address.substr(0, address.rfind(':')));
    }
  }

  // Starts all but those that are for `later`, and returns the addresses of all that run.
  Names start(const security::Credentials& credentials, bool for_good,
              const std::vector<SshSession*>& later = {}) {
    order_.credentials = credentials.pack();
    founded_ = founded_ || std::ranges::any_of(arrivals_, &Arrival::has_disk);
    for_good_ = for_good;
    // One that remembers the cluster goes first, so that those with empty disks join it.
    std::ranges::stable_partition(arrivals_, &Arrival::has_disk);
    for (const Arrival& arrival : arrivals_) {
      if (!arrival.address.empty()) addresses_.push_back(arrival.address);
    }
    std::vector<SshSession*> starting;
    for (const Arrival& arrival : arrivals_) {
      if (!arrival.address.empty() || std::ranges::count(later, arrival.session) > 0) continue;
      command(*arrival.session);
      if (addresses_.empty()) {
        await(*arrival.session);
      } else {
        starting.push_back(arrival.session);
      }
    }
    for (SshSession* session : starting) await(*session);
    std::erase_if(arrivals_,
                  [&](const Arrival& arrival) { return std::ranges::count(later, arrival.session) == 0; });
    if (addresses_.empty()) report_failures();
    return addresses_;
  }

  void report_failures() const {
    if (!failures_.empty()) throw std::runtime_error(fmt::format("{}", fmt::join(failures_, "\ntroth: ")));
  }

 private:
  void command(SshSession& session) {
    order_.name = session.host().name;
    order_.settings = settings_for(session.host(), plan_.settings);
    order_.join.assign(addresses_.begin(),
                       addresses_.begin() + std::min(std::ssize(addresses_), max_join_addresses));
    order_.founding_machines = !founded_ && addresses_.empty() ? plan_.hosts.size() : 0;
    Json message = order_;
    message["keep"] = for_good_;
    session.send(message);
  }

  void await(SshSession& session) {
    tolerate([&] { addresses_.push_back(session.receive().at("address")); });
  }

  void tolerate(const std::function<void()>& action) {
    try {
      action();
    } catch (const Interrupted&) {
      throw;
    } catch (const std::runtime_error& error) {
      if (!founded_ || needs_all_) throw;
      failures_.emplace_back(error.what());
    }
  }

  static constexpr std::ptrdiff_t max_join_addresses = 4;

  const Plan& plan_;
  HostOrder order_;
  bool founded_;
  bool needs_all_;
  bool for_good_ = false;
  std::vector<Arrival> arrivals_;
  Names addresses_;
  Names retired_;
  Names failures_;
};

}  // namespace

bool is_remote(const ClusterOptions& options) {
  return !options.hosts.empty() || (!options.dir.empty() && fs::exists(options.dir / hosts_file));
}

Names hosts_of(const fs::path& dir) {
  const Plan plan = keeper::load_versioned(dir / hosts_file).value_or(Plan{});
  Names names;
  std::ranges::transform(plan.hosts, std::back_inserter(names), &HostEntry::name);
  return names;
}

bool is_copied_launcher(const fs::path& dir, const keeper::Tls& tls, const std::string& keeper_address) {
  const std::optional<Json> saved = keeper::load_versioned(dir / hosts_file);
  if (!saved) return false;
  if (const Plan plan = *saved; plan.home.inode != 0) return keeper::is_another_than(dir, plan.home);
  return keeper::is_older_than_its_folder(dir / hosts_file) ||
         keeper::is_another_than(dir, keeper::launcher_at(tls, keeper_address));
}

void drop_host(const fs::path& dir, const std::string& name) {
  const std::optional<Json> saved = keeper::load_versioned(dir / hosts_file);
  if (!saved) return;
  Plan plan = *saved;
  std::erase_if(plan.hosts, [&](const HostEntry& host) { return host.name == name; });
  replace_whole_file(dir / hosts_file, Json(plan).dump(2) + "\n");
}

void drop_other_side(Client& client, const Names& forgotten) {
  const fs::path& dir = client.dir();
  if (!fs::exists(dir / hosts_file)) return;
  const Json status = client.call("status", {{"most_jobs", 0}});
  const Names left = status.value("split_from", Names());
  if (std::ranges::find_first_of(forgotten, left) == forgotten.end()) return;
  // None is added, since `rekey` trusts them.
  Names addresses = keeper::read_addresses(dir / keeper::peers_file);
  std::erase_if(addresses, [&](const std::string& address) {
    return std::ranges::none_of(status.at("machines"),
                                [&](const Json& machine) { return machine.at("address") == address; });
  });
  write_peers(dir, addresses);
  for (const std::string& name : forgotten) drop_host(dir, name);
}

RemoteCluster::RemoteCluster(const ClusterOptions& options, Life life) : dir_(full_path(options.dir)) {
  const fs::path& dir = dir_;
  Plan plan = make_plan(dir, options);
  keeper::make_private_folder(dir);
  const keeper::Descriptor lock = keeper::lock_folder(dir);
  // A copy must not finish a change of credentials that its original began.
  const security::Credentials credentials =
      options.origin == Origin::copy ? security::Credentials::load(dir / keeper::credentials_folder)
                                     : credentials_in(dir);
  follow_inner_disk(plan, dir, credentials);
  const fs::path disk = plan.disk.empty() ? dir : disk_of(plan.disk, credentials);

  sessions_.emplace(plan.hosts, plan.ssh);
  greeting_ = {{"task", "launch"},
               {"life", life},
               {"launcher", keeper::home_of(dir)},
               {"takes_over", options.origin == Origin::restored},
               {"one_disk", plan.settings.value("one_disk", false)}};
  for (SshSession& session : *sessions_) {
    greeting_["folder"] =
        life == Life::temporary ? fs::path(plan.disk) : disk / hosts_folder / session.host().name;
    session.send(greeting_);
  }
  const bool founded = fs::exists(dir / hosts_file);
  Launch launch(plan, options.origin, founded, life != Life::lasting);
  // A host that was retired through another folder is still listed here. Only --hosts brings one back.
  for (SshSession& session : *sessions_) launch.meet(session, !options.hosts.empty());
  launch.leave_other_side();
  settle_cluster_origin(dir, options.origin, launch.folders());
  if (options.origin == Origin::untold) launch.refuse_others_folders(dir);
  std::erase_if(plan.hosts,
                [&](const HostEntry& host) { return std::ranges::count(launch.retired(), host.name) > 0; });
  if (plan.home.inode == 0 || options.origin != Origin::untold) plan.home = keeper::home_of(dir);
  const auto save_plan = [&](const std::vector<SshSession*>& without = {}) {
    Plan saved = plan;
    for (const SshSession* const each : without)
      std::erase_if(saved.hosts, [&](const HostEntry& host) { return host.name == each->host().name; });
    replace_whole_file(dir / hosts_file, Json(saved).dump(2) + "\n");
  };
  const auto start = [&](const std::vector<SshSession*>& later) {
    // A cluster that has run before stays up whatever follows, since it may be waiting for `troth forget`.
    if (founded) save_plan(later);
    Names addresses = launch.start(credentials, founded, later);
    // A host that ssh did not reach may be running all the same.
    Names peers = addresses;
    if (launch.has_failures()) {
      std::ranges::copy_if(keeper::read_addresses(dir / keeper::peers_file), std::back_inserter(peers),
                           [&](const std::string& peer) { return std::ranges::count(addresses, peer) == 0; });
    }
    if (founded) write_peers(dir, peers);
    return addresses;
  };
  if (const auto newcomers = launch.newcomers(hosts_of(dir));
      founded && !newcomers.empty() && !plan.settings.value("one_disk", false)) {
    const Names earlier = start(newcomers);
    if (!launch.has_failures()) require_two_disks(Client(dir, earlier).tls(), earlier, newcomers);
  }
  const Names addresses = start({});
  launch.report_failures();
  Client client(dir, addresses);
  await_machines(client, static_cast<std::uint32_t>(addresses.size()), 60s);
  require_two_disks(client.tls(), addresses);
  if (founded) return;
  save_plan();
  for (SshSession& session : *sessions_) session.send({{"keep", true}});
  write_peers(dir, addresses);  // only now can a job come
}

void RemoteCluster::note_delivered() {
  for (SshSession& session : *sessions_) session.send({{"delivered", true}});
}

const Names& RemoteCluster::lost_hosts() {
  for (SshSession& session : *sessions_) {
    const std::string& name = session.host().name;
    if (std::ranges::count(lost_, name) > 0) continue;
    if (session.has_ended()) {
      remark("troth: the ssh session with {} has ended\n", name);
      lost_.push_back(name);
    } else if (session.falls_silent()) {
      remark(
          "troth: {0} is silent, and is given up in about 15 minutes. If it is off and the job waits for it, "
          "run: troth forget --dir {1} --force {0}\n",
          name, dir_.string());
    }
  }
  return lost_;
}

void RemoteCluster::recall_lost_host() {
  if (lost_.size() == hosts_of(dir_).size()) return;
  std::ranges::rotate(lost_, std::prev(lost_.end()));
  SshSession& session =
      *std::ranges::find(*sessions_, lost_.front(), [](const SshSession& each) { return each.host().name; });
  if (!session.reopen()) return;
  try {
    const Plan plan = keeper::load_versioned(dir_ / hosts_file).value();
    Client client(dir_);
    Launch launch(plan, Origin::untold, true, true);
    session.send(greeting_);
    launch.meet(session, false);
    launch.join(client.try_call("status", {{"jobs", false}}, 0s).at("machines"), lost_);
    write_peers(dir_, launch.start(credentials_in(dir_), true));
    remark("troth: {} has joined again\n", lost_.front());
    lost_.erase(lost_.begin());
  } catch (const Interrupted&) {
    throw;
  } catch (const std::exception& error) {
    session.hang_up();
    remark("troth: {}\n", error.what());
  }
}

bool RemoteCluster::awaits_silent_host() {
  return std::ranges::any_of(*sessions_,
                             [](SshSession& session) { return !session.has_ended() && session.is_silent(); });
}

void RemoteCluster::spare_only(const Names& files) {
  for (SshSession& session : *sessions_) session.send({{"spare", files}});
}

std::string ssh_hint() {
  const char* const connection = ::secure_getenv("SSH_CONNECTION");
  std::istringstream words(connection != nullptr ? connection : "");
  std::string address;
  words >> address >> address >> address;  // after the client's address and port
  if (address == "::1") return "127.0.0.1";
  // A host that has both kinds is known by its IPv4 address, however ssh came to it.
  return !is_ipv6(address) || std::ranges::count(keeper::outer_addresses(), address) > 0 ? address : "";
}

void serve_launch(const Json& greeting) {
  using Life = RemoteCluster::Life;
  const Life life = greeting.at("life");
  fs::path folder = greeting.at("folder").get<std::string>();
  std::optional<Lease> lease;
  if (life == Life::leased) lease.emplace(folder);
  if (life == Life::temporary) folder = lease.emplace("", folder).dir() / "machines" / "this";
  const bool has_disk = fs::exists(folder / keeper::config_file);
  const keeper::Home launcher = greeting.value("launcher", keeper::Home());
  if (has_disk && greeting.value("takes_over", false)) keeper::note_launcher(folder, launcher);
  // A keeper takes that only as it starts, and its jobs may be waiting for it.
  if (greeting.value("one_disk", false) && !keeper::differ(keeper::launcher_of(folder), launcher) &&
      keeper::running_keeper(folder) &&
      !keeper::load_config(folder).value_or(Json::object()).value("one_disk", false))
    stop_keepers({folder});
  const Names running =
      keeper::running_keeper(folder) ? keeper::read_addresses(folder / keeper::address_file) : Names{};
  tell_launcher({{"hint", ssh_hint()},
                 {"has_disk", has_disk},
                 {"facts", facts_of(folder)},
                 {"launcher", keeper::launcher_of(folder)},
                 {"allegiance", allegiance_of(folder)},
                 {"retired", fs::exists(folder / keeper::retired_file)},
                 {"address", running.empty() ? "" : running.front()}});

  std::optional<Json> order = hear_launcher();
  if (order && order->contains("seek")) {
    fs::path existing = folder;
    while (!fs::exists(existing) && existing.has_relative_path()) existing = existing.parent_path();
    tell_launcher(
        {{"found", keeper::is_on_disk_of(fs::absolute(existing / "."), order->at("seek").get<std::string>())},
         {"launched_on", boost::asio::ip::host_name()}});
    order = hear_launcher();
  }
  if (!order || !order->contains("name")) return;
  const auto undo = [&, was_there = fs::exists(folder)] {
    stop_keepers({folder});
    if (!was_there && keeper::read_folder(folder / keeper::kept_folder).empty()) keeper::discard(folder);
  };
  try {
    // Whoever owns the folders above could put another in this one's place.
    if (life != Life::temporary) keeper::make_private_folder(folder.parent_path().parent_path());
    keeper::make_private_folder(folder);
    keeper::note_launcher(folder, launcher);
    tell_launcher({{"address", start_host(folder, *order, ssh_hint(), lease ? lease->leash() : -1)}});
    if (!order->value("keep", false) && !hear_launcher()) return undo();
  } catch (const std::exception&) {
    undo();
    throw;
  }
  KeeperReviver keeper(folder, order->at("name"), lease ? lease->leash() : -1);
  while (const std::optional<Json> message = hear_launcher([&] { return !lease || keeper.keep_alive(); })) {
    if (lease && message->contains("spare")) lease->spare_only(message->at("spare"));
    if (lease && message->contains("delivered")) lease->note_delivered();
  }
}

}  // namespace troth::cli
