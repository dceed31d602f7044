#include "cli/launch/remote_cluster.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <boost/asio/ip/host_name.hpp>
#include <sstream>

#include "cli/launch/host.hpp"
#include "cli/launch/lease.hpp"
#include "cli/launch/lost_machines.hpp"

namespace troth::cli {

using namespace std::chrono_literals;

namespace {

constexpr const char* hosts_file = "hosts.json";

struct Plan {
  int format = keeper::format_version;
  std::vector<HostEntry> hosts;
  SshOptions ssh;
  std::string disk;
  Json settings = Json::object();
  bool refuses_sharing = false;  // hosts that an earlier version let share the folder must be able to heal
  bool refuses_shared_disk = false;  // the same for `disk`
};
TROTH_JSON(Plan, format, hosts, ssh, disk, settings, refuses_sharing, refuses_shared_disk)

Plan make_plan(const fs::path& dir, const ClusterOptions& options) {
  if (options.machines > 0 || !keeper_folders(dir).empty()) {
    throw std::runtime_error("a cluster has either hosts or stand-in machines; use another folder");
  }
  const std::optional<Json> saved = keeper::load_versioned(dir / hosts_file);
  Plan plan = saved.value_or(Plan{});
  if (plan.hosts.size() < 2) plan.refuses_sharing = plan.refuses_shared_disk = true;
  if (!options.hosts.empty()) plan.hosts = read_host_file(options.hosts);
  if (!options.ssh.config.empty()) plan.ssh.config = fs::absolute(options.ssh.config);
  if (!options.ssh.program.empty()) plan.ssh.program = options.ssh.program;
  const auto is_dir = [&](const std::string& disk) {
    std::error_code absent;
    return !disk.empty() &&
           (fs::equivalent(disk, dir, absent) || (fs::absolute(disk) / "").lexically_normal() == dir / "");
  };
  const bool relies_on_sharing = is_dir(options.disk);
  if (relies_on_sharing || is_dir(plan.disk)) plan.refuses_sharing = false;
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

// Shows a host whether another has the same folder. Each leaves a file there before any is told to look.
class SharingProbe {
 public:
  SharingProbe(fs::path dir, const std::string& token)
      : dir_(std::move(dir)), prefix_(".host-" + token + "-") {
    // Two names for one host stand in for machines, as `--machines` does.
    keeper::Checksum host;
    host.add(boost::asio::ip::host_name() +
             keeper::read_text("/proc/sys/kernel/random/boot_id").value_or(""));
    own_ = prefix_ + host.blob().hash;
    file_ = dir_ / (own_ + security::random_hex(4));
    keeper::make_private_folder(dir_);
    keeper::Descriptor(file_, O_WRONLY | O_CREAT);
  }
  ~SharingProbe() { ::unlink(file_.c_str()); }
  SharingProbe(const SharingProbe&) = delete;
  SharingProbe& operator=(const SharingProbe&) = delete;

  void refuse_if_shared() const {
    for (const fs::path& file : keeper::read_folder(dir_)) {
      const std::string name = file.filename();
      if (!name.starts_with(prefix_) || name.starts_with(own_)) continue;
      throw std::runtime_error(fmt::format(
          "it shares {} with another host, so both copies of a result would be on one file system. Give a "
          "new cluster --disk with a folder on each host's own disk. To rely on a shared one, give --disk "
          "the same folder as --dir",
          dir_.string()));
    }
  }

 private:
  fs::path dir_;
  std::string prefix_;
  std::string own_;
  fs::path file_;
};

struct Arrival {
  SshSession* session;
  std::string address;  // "" unless its keeper runs
  bool has_disk;
};

// One `up`, from the hosts' first answers until their keepers listen.
class Launch {
 public:
  Launch(const Plan& plan, const security::Credentials& credentials, bool founded, bool needs_all)
      : plan_(plan), order_{.credentials = credentials.pack()}, founded_(founded), needs_all_(needs_all) {}

  [[nodiscard]] const Names& retired() const { return retired_; }
  [[nodiscard]] bool has_failures() const { return !failures_.empty(); }

  void meet(SshSession& session, bool revives_retired) {
    tolerate([&] {
      const Json answer = session.receive();
      if (answer.value("retired", false) && !revives_retired) return retired_.push_back(session.host().name);
      order_.hints.push_back(answer.at("hint"));
      arrivals_.push_back({&session, answer.at("address"), answer.at("has_disk")});
    });
  }

  // Returns the addresses of all that run.
  Names start(bool for_good) {
    founded_ = founded_ || std::ranges::any_of(arrivals_, &Arrival::has_disk);
    for_good_ = for_good;
    // One that remembers the cluster goes first, so that those with empty disks join it.
    std::ranges::stable_partition(arrivals_, &Arrival::has_disk);
    for (const Arrival& arrival : arrivals_) {
      if (!arrival.address.empty()) addresses_.push_back(arrival.address);
    }
    std::vector<SshSession*> starting;
    for (const Arrival& arrival : arrivals_) {
      if (!arrival.address.empty()) continue;
      command(*arrival.session);
      if (addresses_.empty()) {
        await(*arrival.session);
      } else {
        starting.push_back(arrival.session);
      }
    }
    for (SshSession* session : starting) await(*session);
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

void drop_host(const fs::path& dir, const std::string& name) {
  const std::optional<Json> saved = keeper::load_versioned(dir / hosts_file);
  if (!saved) return;
  Plan plan = *saved;
  std::erase_if(plan.hosts, [&](const HostEntry& host) { return host.name == name; });
  replace_whole_file(dir / hosts_file, Json(plan).dump(2) + "\n");
}

RemoteCluster::RemoteCluster(const ClusterOptions& options, Life life)
    : dir_(fs::absolute(options.dir).lexically_normal()) {
  const fs::path& dir = dir_;
  Plan plan = make_plan(dir, options);
  keeper::make_private_folder(dir);
  const keeper::Descriptor lock = keeper::lock_folder(dir);
  const security::Credentials credentials = credentials_in(dir);
  const fs::path disk = plan.disk.empty() ? dir : fs::path(plan.disk) / ("troth-" + credentials.cluster_id());

  const bool probes =
      plan.refuses_sharing && (plan.disk.empty() || plan.refuses_shared_disk) && life != Life::temporary;
  const std::string probe = probes ? security::random_hex(8) : "";

  sessions_.emplace(plan.hosts, plan.ssh);
  for (SshSession& session : *sessions_) {
    session.send({{"task", "launch"},
                  {"life", life},
                  {"probe", probe},
                  {"folder", life == Life::temporary ? fs::path(plan.disk)
                                                     : disk / hosts_folder / session.host().name}});
  }
  const bool founded = fs::exists(dir / hosts_file);
  Launch launch(plan, credentials, founded, life != Life::lasting);
  // A host that was retired through another folder is still listed here. Only --hosts brings one back.
  for (SshSession& session : *sessions_) launch.meet(session, !options.hosts.empty());
  std::erase_if(plan.hosts,
                [&](const HostEntry& host) { return std::ranges::count(launch.retired(), host.name) > 0; });
  const auto save_plan = [&] { replace_whole_file(dir / hosts_file, Json(plan).dump(2) + "\n"); };
  // A cluster that has run before stays up whatever follows, since it may be waiting for `troth forget`.
  if (founded) save_plan();
  const Names addresses = launch.start(founded);
  if (founded) {
    // A host that ssh did not reach may be running all the same.
    Names peers = addresses;
    if (launch.has_failures()) {
      std::ranges::copy_if(keeper::read_addresses(dir / keeper::peers_file), std::back_inserter(peers),
                           [&](const std::string& peer) { return std::ranges::count(addresses, peer) == 0; });
    }
    write_peers(dir, peers);
  }
  launch.report_failures();
  Client client(dir, addresses);
  await_machines(client, static_cast<std::uint32_t>(addresses.size()), 60s);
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
  return address.find(':') == std::string::npos ? address : "";
}

void serve_launch(const Json& greeting) {
  using Life = RemoteCluster::Life;
  const Life life = greeting.at("life");
  fs::path folder = greeting.at("folder").get<std::string>();
  std::optional<Lease> lease;
  if (life == Life::leased) lease.emplace(folder);
  if (life == Life::temporary) folder = lease.emplace("", folder).dir() / "machines" / "this";
  const bool has_disk = fs::exists(folder / keeper::config_file);
  const Names running =
      keeper::running_keeper(folder) ? keeper::read_addresses(folder / keeper::address_file) : Names{};
  std::optional<SharingProbe> probe;
  if (const std::string token = greeting.value("probe", ""); !token.empty())
    probe.emplace(folder.parent_path().parent_path(), token);
  tell_launcher({{"hint", ssh_hint()},
                 {"has_disk", has_disk},
                 {"retired", fs::exists(folder / keeper::retired_file)},
                 {"address", running.empty() ? "" : running.front()}});

  const std::optional<Json> order = hear_launcher();
  if (!order || !order->contains("name")) return;
  if (probe && !has_disk) probe->refuse_if_shared();
  const auto undo = [&, was_there = fs::exists(folder)] {
    stop_keepers({folder});
    if (!was_there && keeper::read_folder(folder / keeper::kept_folder).empty()) keeper::discard(folder);
  };
  try {
    // Whoever owns the folders above could put another in this one's place.
    if (life != Life::temporary) keeper::make_private_folder(folder.parent_path().parent_path());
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
