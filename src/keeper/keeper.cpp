#include "keeper/keeper.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <malloc.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <boost/asio/ip/host_name.hpp>
#include <csignal>

#include "base/c_strings.hpp"
#include "base/limits.hpp"
#include "base/linux.hpp"
#include "folder/checkpoint_folder.hpp"
#include "folder/own_folder.hpp"
#include "folder/succession.hpp"
#include "keeper/membership/election.hpp"
#include "keeper/membership/lineage.hpp"
#include "keeper/membership/link_check.hpp"
#include "keeper/membership/probe.hpp"
#include "keeper/membership/recall.hpp"
#include "keeper/membership/stored_timeline.hpp"
#include "keeper/requests/requests.hpp"
#include "keeper/supervisor/notice.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr std::size_t remembered_peers = 8;
constexpr int undrained_status = 3;
constexpr const char* undrained_advice = "this machine has not been drained, so keep its disk";

std::atomic<bool> has_late_notice = false;  // SIGTERM has come after the loop had stopped

// `--machines` may be given to every machine, and to one that returns with an empty disk. Only the first of
// the --join addresses founds the cluster, and only if none of the others is in one already.
bool should_found(const Machine& machine) {
  const Config& config = machine.config;
  if (config.founding_machines == 0) return false;
  if (config.join.empty()) return true;
  if (machine.first_join != FirstJoin::itself) return false;
  return std::none_of(config.join.begin() + 1, config.join.end(), [&](const std::string& address) {
    try {
      return Connection(machine.tls, address, 1s).call("ping").at("term") > 0;
    } catch (const NetworkError&) {
      return false;
    }
  });
}

Host host_of(Machine& machine) {
  return {.self = machine.self,
          .config = machine.config,
          .caller = machine.caller,
          .loop = machine.loop,
          .leaves = machine.leaves,
          .abstaining = machine.abstaining,
          .cluster = [&machine] { return machine.identity.id(); },
          .probe = std::bind_front(probe, machine.tls),
          .try_link = std::bind_front(try_link, std::cref(machine)),
          .download =
              [&machine](const std::string& address, const Blob& blob, const Sink& sink) {
                return download(*machine.caller.connect(address, usual_timeout), blob, sink);
              }};
}

catalog::Options catalog_options(Machine& machine, bool founder) {
  const Config& config = machine.config;
  const catalog::Start otherwise = machine.joins_others() ? catalog::Start::join : catalog::Start::resume;
  return {
      .dir = machine.dir() / catalog_folder,
      .machine = machine.self.name,
      .address = machine.advertised_host,
      .translated_to = is_own_address(machine.advertised_host) ? "" : machine.listen_host,
      .failure_domain = config.failure_domain,
      .ports = {config.ports.first, config.ports.last},
      .start = founder ? catalog::Start::create : otherwise,
      .expected_machines = std::max(config.founding_machines, 1U),
      .may_create = [&machine] { return machine.identity.is_founding(); },
      .etcd_program = config.etcd_program,
      .site_etcd = {config.etcd_endpoints,
                    config.etcd_authority,
                    {config.etcd_certificate, config.etcd_key},
                    config.etcd_user,
                    config.etcd_password_file},
      .cluster = [&machine] { return machine.identity.id(); },
      .follow_splits = [&machine](const auto& all) { follow_splits(machine.dir(), machine.identity, all); },
      .log = [](const std::string& line) { log_line("catalog: " + line); },
      .objection =
          [&machine](const std::vector<catalog::Record>& records, const Names& lost) {
            return Coordinator::objection_to_forgetting(Coordinator::parse(records), lost, host_of(machine),
                                                        *machine.receipts.load());
          },
      .digest = [](const auto& records) { return Coordinator::digest_of(Coordinator::parse(records)); },
      .erasable = std::string(job_prefix),
      .tidy = forget_ended_jobs_values,
      .note_lapse = begin_timeline};
}

// A keeper that starts as a joiner drops --machines from its settings.
void restore_founding(const Machine& machine) {
  auto saved = load_config(machine.dir()).value().get<Config>();
  saved.founding_machines = machine.config.founding_machines;
  save_config(machine.dir(), saved);
}

// In the same process, so that a service manager or a lease notices nothing. Returns only if that fails.
void restart(const fs::path& dir, bool leased) {
  log_line("starting again");
  flush_log();
  // The program's file may have been replaced by a newer version, which is then the one to run.
  std::string program = fs::read_symlink("/proc/self/exe");
  if (const std::string_view mark = " (deleted)"; program.ends_with(mark))
    program.resize(program.size() - mark.size());
  Names arguments{program, "keeper", "--dir", dir, "--rekeyed"};
  if (leased) arguments.emplace_back("--until-stdin-closes");
  close_from(STDERR_FILENO + 1, Close::on_exec);
  ::execv(program.c_str(), pointers_to(arguments).data());
  log_line("cannot run " + program);
}

class Keeper {
 public:
  Keeper(Machine& machine, const security::Credentials& credentials, bool founder)
      : machine_(machine),
        catalog_(credentials, catalog_options(machine, founder)),
        tree_(machine, [this](const Names& keys) { on_board(keys); }),
        supervisor_(machine, tree_),
        metrics_(machine.loop, tree_, supervisor_),
        why_query_(machine, tree_, supervisor_),
        requests_(machine, tree_, supervisor_, why_query_, metrics_, catalog_, coordinator_),
        election_(machine, tree_, catalog_,
                  [this](const auto& leadership, const auto& records) { reign(leadership, records); }) {
    machine.etcd_ports = catalog_.etcd_ports();
    for (const std::string& address : read_addresses(machine.dir() / peers_file)) own_peers_.insert(address);
  }

  [[noreturn]] void run(const Descriptor& listener, bool leased) {
    in_background([&] { requests_.accept_from(listener); });
    in_background([&] {
      try {
        election_.greet_first();
        publish_address();
        election_.run();
      } catch (const std::exception& refusal) {
        stop_because(refusal.what());
      }
    });
    log_line(fmt::format("{} listens on {}", machine_.self.name, machine_.self.address));
    if (machine_.first_join == FirstJoin::unresolved) in_background([this] { await_first_name(); });
    machine_.stalls.start();
    machine_.disk.start({machine_.work_dir(), machine_.checkpoints.root()});
    tick();
    machine_.loop.run([this] { notice_.give(); });
    (void)std::signal(SIGTERM, [](int) { has_late_notice = true; });
    const auto is_disk_needed = [this] { return notice_.is_disk_needed() || has_late_notice; };
    flush_log();
    machine_.groups.end_all();
    catalog_.stop();
    std::promise<void> swept;
    machine_.janitor.post([&] { swept.set_value(); });
    swept.get_future().wait();
    discard(machine_.work_dir());
    run_logged([this] { machine_.spent_inputs.drop(machine_.dir(), machine_.blobs); });
    if (founds_after_all_ && machine_.identity.id().empty()) restore_founding(machine_);
    // A new process would not know of the notice.
    if (machine_.restarts && !notice_.is_given() && !has_late_notice) restart(machine_.dir(), leased);
    // Nobody will come back for what a leased cluster left outside its folder.
    const bool abandoned = leased && !machine_.config.outlives_lease && !machine_.config.leaves_checkpoints;
    if (!machine_.config.checkpoint_dir.empty()) {
      std::error_code not_empty;
      abandoned ? discard(machine_.checkpoints.root())
                : (void)fs::remove(machine_.checkpoints.root(), not_empty);
    }
    if (is_disk_needed()) log_line(undrained_advice);
    log_line("stopped");
    flush_log();
    if (!refusal_.empty()) fmt::print(stderr, "troth: {}\n", refusal_);
    ::_exit(!refusal_.empty() ? 1 : is_disk_needed() ? undrained_status : 0);
  }

 private:
  void tick() {
    machine_.disk.tick();
    supervisor_.tick();
    if (coordinator_) coordinator_->tick();
    if (coordinator_) recall_.tick(coordinator_->founders(), coordinator_->dropped());
    if (!coordinator_ && !tree_.hears_coordinator()) recall_.tick_without_coordinator();
    if (coordinator_ && tree_.ailing()) look_for_lockout();
    tree_.tick();
    metrics_.tick();
    notice_.tick();
    machine_.caller.prune();
    if (std::exchange(members_changed_, false)) remember_peers();
    look_for_stop_file();
    machine_.loop.after(tick_period, [this] { tick(); });
  }

  // Launchers and clients wait for it, so it is tried until the disk has room.
  void publish_address() {
    machine_.janitor.post([this] {
      try {
        replace_file(machine_.dir() / address_file, machine_.self.address + "\n");
        reserve_for_deletions(machine_.dir());
      } catch (const std::runtime_error&) {
        machine_.loop.post([this] { machine_.loop.after(tick_period, [this] { publish_address(); }); });
      }
    });
  }

  // Until its name exists, the machine that is to found the cluster cannot know that it is the one.
  void await_first_name() {
    log_line(fmt::format("the host of --join {} is not found", machine_.config.join.front()));
    while (machine_.identity.id().empty()) {
      std::this_thread::sleep_for(1s);
      const FirstJoin first = find_first_join(machine_.config, machine_.self.address);
      if (first == FirstJoin::another) return;
      if (first == FirstJoin::itself) {
        machine_.restarts = founds_after_all_ = true;
        return machine_.loop.stop();
      }
    }
  }

  // For any thread.
  void stop_because(const std::string& why) {
    machine_.loop.post([this, why] {
      refusal_ = why;
      machine_.loop.stop();
    });
  }

  // Other keepers learn of it from their greeting or from a site's etcd, but a coordinator greets nobody.
  void look_for_lockout() {
    if (machine_.uses_site_etcd() || now() < next_lockout_look_.load()) return;
    next_lockout_look_ = Instant::max();
    // The holders took its credentials when it was elected, so it is not merely ahead of the others.
    Names holders;
    for (const std::string& name : catalog_.health().holders) {
      if (const Presence holder = tree_.presence_of(name); !holder.address.empty())
        holders.push_back(holder.address);
    }
    in_background([this, holders] {
      const std::shared_ptr<void> ending(nullptr, [this](void*) { next_lockout_look_ = now() + 5s; });
      if (has_missed_rekey(machine_, holders))
        stop_because("the cluster's credentials have been changed; give this keeper the new ones");
    });
  }

  // For a user on another host that shares the folder, who cannot call a keeper on loopback.
  void look_for_stop_file() {
    if (!is_loopback(machine_.advertised_host) || now() < next_look_) return;
    next_look_ = now() + 1s;
    machine_.janitor.post([&machine = machine_] {
      if (std::error_code ignored; fs::exists(machine.dir() / stop_file, ignored)) machine.loop.stop();
    });
  }

  void on_board(const Names& keys) {
    supervisor_.on_board(keys);
    metrics_.on_board(keys);
    if (std::ranges::count(keys, departures_key) > 0) notice_.follow_board();
    for (const std::string& key : keys) members_changed_ = members_changed_ || key.starts_with(member_prefix);
    // The file also tells `up` that the cluster has run, even if it stops before the next tick.
    if (members_changed_ && !std::exchange(has_remembered_peers_, true)) remember_peers();
    if (std::ranges::count(keys, tainted_era_key) > 0) {
      if (const Json* const era = tree_.find(tainted_era_key)) catalog_.end_era(*era);
    }
    if (std::ranges::count(keys, catalog_move_key) == 0) return;
    const Json* const move = tree_.find(catalog_move_key);
    catalog_.suggest(move == nullptr ? catalog::Move() : catalog::Move{move->at(0), move->at(1)});
  }

  // The next few machines by name, live ones first, so that no one machine is everybody's witness.
  void remember_peers() {
    Names addresses;
    Names absent;
    const auto& board = tree_.board().get_ref<const Json::object_t&>();
    auto entry = board.upper_bound(board_key(member_prefix, machine_.self.name));
    for (std::size_t left = board.size(); left > 0 && addresses.size() < remembered_peers; --left, ++entry) {
      if (entry == board.end()) entry = board.begin();
      if (!entry->first.starts_with(member_prefix) || entry->second.at("address") == machine_.self.address)
        continue;
      // A copy's records begin with its original's addresses, and a keeper that knows only strangers stops.
      if (entry->second.at("state") == "up")
        own_peers_.insert(entry->second.at("address").get<std::string>());
      if (!machine_.config.copy.empty() &&
          !own_peers_.contains(entry->second.at("address").get<std::string>()))
        continue;
      (entry->second.at("state") == "down" ? absent : addresses).push_back(entry->second.at("address"));
    }
    addresses.insert(addresses.end(), absent.begin(), absent.end());
    addresses.resize(std::min(addresses.size(), remembered_peers));
    machine_.janitor.post(
        [file = machine_.dir() / peers_file, text = fmt::format("{}\n", fmt::join(addresses, "\n"))] {
          if (read_text(file) != text) replace_whole_file(file, text);
        });
  }

  void reign(const catalog::Record& leadership, const std::vector<catalog::Record>& records) {
    Coordinator::Stored stored = Coordinator::parse(records);
    std::promise<void> deposed;
    std::once_flag once;
    machine_.loop.ask([&] {
      coordinator_ =
          std::make_unique<Coordinator>(host_, tree_, catalog_, leadership, std::move(stored),
                                        [&] { std::call_once(once, [&] { deposed.set_value(); }); });
    });
    deposed.get_future().wait();
    machine_.loop.ask([&] { coordinator_.reset(); });
  }

  Machine& machine_;
  const Host host_ = host_of(machine_);
  catalog::Service catalog_;
  Tree tree_;
  Supervisor supervisor_;
  MetricsCollector metrics_;
  WhyQuery why_query_;
  std::unique_ptr<Coordinator> coordinator_;
  Requests requests_;
  Election election_;
  Recall recall_{machine_, tree_, catalog_};
  Notice notice_{machine_, tree_, supervisor_, catalog_};
  std::set<std::string> own_peers_;  // addresses at which this cluster has been seen
  bool members_changed_ = false;
  bool has_remembered_peers_ = false;
  std::atomic<bool> founds_after_all_ = false;
  Instant next_look_;
  std::atomic<Instant> next_lockout_look_{};
  std::string refusal_;  // why the cluster would not have this keeper
};

void set_up_process() {
  for (const int number : {SIGPIPE, SIGHUP, SIGXFSZ}) (void)std::signal(number, SIG_IGN);
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  if (rlimit limit{}; ::getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = std::min<rlim_t>(limit.rlim_max, 65536);
    ::setrlimit(RLIMIT_NOFILE, &limit);
  }
}

}  // namespace

void run_keeper(const fs::path& dir, Config config, RunOptions options) {
  // Short-lived threads copy the whole catalog. With an arena each, and a threshold that follows the largest
  // copy, the keeper would keep every one of their peaks.
  mallopt(M_ARENA_MAX, 1);              // NOLINT(concurrency-mt-unsafe): no other thread runs yet
  mallopt(M_MMAP_THRESHOLD, 32 << 10);  // NOLINT(concurrency-mt-unsafe)
  set_up_process();
  if (is_copied(dir, config)) refuse_copied(dir);
  config.home = home_of(dir);
  const Descriptor lock = lock_folder(dir);
  discard(dir / stop_file);
  const auto credentials = security::Credentials::load(dir / credentials_folder);
  if (config.machines_on_host == 1) credentials.provide_for_scraper();  // stand-ins use the cluster's folder
  const Station station = open_station(config);
  // A new folder is marked as a keeper's before anything is made in it that a keeper would delete.
  if (!fs::exists(dir / config_file)) save_config(dir, config);
  if (config.cluster.empty())
    config.cluster = config.last_port != 0 ? inherited_id(credentials, dir / catalog_folder) : not_yet_joined;
  config.last_port = station.listener.port;
  if (config.name.empty())
    config.name = config.advertise.empty() ? boost::asio::ip::host_name() : config.advertise;
  const Shape shape = shape_of(config, usable_cores(), usable_memory_bytes());
  const Tls tls(credentials);
  const std::uint64_t generation = credentials.generation();
  // Keepers that were started one by one on a host may each have other cores.
  const std::string boot = security::random_hex(8);
  const std::string kernel = read_text("/proc/sys/kernel/random/boot_id").value_or(boot);
  const std::string host = config.machines_on_host > 1 ? kernel : boot;
  const CheckpointFolder checkpoints(dir, config, credentials);
  Config saved = config;
  saved.last_address = station.address();
  saved.last_dir = fs::canonical(dir);
  if (!config.leaves_checkpoints) saved.last_checkpoint_dir = config.checkpoint_dir;
  Machine machine{.self = {plain_name(config.name), saved.last_address, boot, dir, ::getpid(), shape.nodes,
                           shape.workers, shape.cores, host, shape.domain_memory_bytes * shape.domains},
                  .config = config,
                  .shape = shape,
                  .listen_host = station.listen_host,
                  .advertised_host = station.advertised_host,
                  .first_join = find_first_join(config, station.address()),
                  .tls = tls,
                  .identity = ClusterIdentity(dir, saved, tls),
                  .join_probe = JoinProbe(credentials),
                  .checkpoints = CheckpointStore(checkpoints.path())};
  machine.self.founds_at = founds_at(machine);
  machine.self.kernel = kernel;
  if (config.launched) machine.self.launched_on = boost::asio::ip::host_name();
  machine.self.one_disk = config.one_disk;
  machine.self.failure_domain = config.failure_domain;
  machine.rekeyed = options.rekeyed;
  machine.generation = generation;
  if (config.last_address != machine.self.address) refuse_clone(tls, dir, config);
  sign_lock(lock, dir);
  checkpoints.bring_along();
  discard(machine.work_dir());
  forget_unkept_owners(dir);
  for (const fs::path& folder : {machine.work_dir(), dir / "logs", dir / catalog_folder})
    make_private_folder(folder);
  const bool founder = should_found(machine);
  machine.identity.note_started(founder && !machine.uses_site_etcd());
  if (config.founding_machines == 1) machine.identity.draw();
  Keeper keeper(machine, credentials, founder);
  if (options.until_stdin_closes) {
    in_background([&] {
      for (char ignored = 0; TEMP_FAILURE_RETRY(::read(STDIN_FILENO, &ignored, 1)) > 0;) {
      }
      machine.loop.stop();
    });
  }
  keeper.run(station.listener.socket, options.until_stdin_closes);
}

}  // namespace troth::keeper
