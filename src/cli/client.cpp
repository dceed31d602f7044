#include "cli/client.hpp"

#include <fmt/format.h>
#include <poll.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <csignal>
#include <set>

#include "cli/launch/remote_cluster.hpp"
#include "cli/sides.hpp"
#include "folder/own_folder.hpp"

namespace troth::cli {

using namespace std::chrono_literals;
using keeper::Connection;
using keeper::NetworkError;
using keeper::now;

namespace {

constexpr std::size_t max_threads = 64;
constexpr std::size_t keepers_in_a_round = 12;
constexpr const char* coordinator_file = "receipts/coordinator";
constexpr std::size_t hasty_dials = 4;
constexpr keeper::Timeout hasty_dial_timeout = 300ms;

constexpr int stall_milliseconds = 5000;

std::atomic<bool> interrupted = false;
std::atomic<bool> drops_remarks = false;

security::Credentials credentials_of(const fs::path& dir) {
  if (!security::Credentials::exist_in(dir / keeper::credentials_folder)) {
    throw std::runtime_error(
        fmt::format("{} has no cluster's credentials; 'troth up --dir {}' starts a cluster there",
                    dir.string(), dir.string()));
  }
  return security::Credentials::load(dir / keeper::credentials_folder);
}

// From the weakest evidence to the strongest.
enum class Verdict { none, may_be_copy, seems_own, copy, own };

struct Finding {
  Verdict verdict = Verdict::none;
  std::string what;
};

// `machine` is what the cluster says of the folder's keeper, which is nothing if it has been forgotten.
Finding examine(const keeper::Tls& tls, const fs::path& folder, const Json& machine) {
  // The cluster may not know where a keeper that it has not heard from was.
  const std::string reported = machine.value("dir", "");
  const fs::path original = reported.empty() ? setting_of(folder, "last_dir") : reported;
  std::error_code absent;
  if (original.empty() && !fs::exists(folder / keeper::kept_folder, absent)) return {};  // none has run there
  const bool is_up = !reported.empty() && machine.at("state") != "down";
  if (!original.empty() && !fs::equivalent(folder, original, absent)) {
    // The folder of a keeper that is down may have been moved here.
    if (is_up || fs::exists(original / keeper::config_file, absent))
      return {Verdict::copy, fmt::format("{} is a copy of {}", folder.string(), original.string())};
  } else if (is_up) {
    const std::string at = machine.at("address");
    if (const std::optional<bool> is_own = keeper::runs_in(tls, at, folder))
      return {*is_own ? Verdict::own : Verdict::copy,
              fmt::format("{} is a copy of the folder at {}", folder.string(), at)};
  }
  const std::string address = machine.value("address", setting_of(folder, "last_address"));
  if (keeper::seems_own_folder(folder, address, original)) return {Verdict::seems_own};
  return {Verdict::may_be_copy,
          fmt::format("{} may be a copy, and its keeper cannot be asked", folder.string())};
}

// A retired keeper's folder knows the cluster only as it was, which in a copy means the original.
std::vector<fs::path> folders_in_service(const fs::path& dir) {
  std::vector<fs::path> folders = keeper_folders(dir);
  const auto is_retired = [](const fs::path& folder) { return fs::exists(folder / keeper::retired_file); };
  if (!std::ranges::all_of(folders, is_retired)) std::erase_if(folders, is_retired);
  return folders;
}

// The cluster that most of the first few keepers in `dir` belong to, or "", which any will answer.
std::string cluster_of(const fs::path& dir) {
  if (Sides sides = sides_in(dir); !sides.cluster.empty()) return std::move(sides.cluster);
  std::vector<fs::path> folders = folders_in_service(dir);
  folders.resize(std::min<std::size_t>(folders.size(), 5));
  std::multiset<std::string> ids;
  for (const fs::path& folder : folders) {
    if (const std::string id = setting_of(folder, "cluster"); !id.empty()) ids.insert(id);
  }
  ids.erase(keeper::not_yet_joined);
  // Keepers that inherited an older id will take the newest.
  if (!ids.empty() && ids.rbegin()->starts_with(keeper::inherited_prefix)) return *ids.rbegin();
  return ids.empty() ? "" : std::ranges::max(ids, {}, [&](const std::string& id) { return ids.count(id); });
}

// See keeper/coordinator/permits.hpp.
Json call_with_permit(Connection& coordinator, const std::string& type, Json request) {
  Json answer{{"permit", keeper::Stamp()}};
  while (answer.contains("permit")) {
    request["permit"] = answer["permit"];
    answer = coordinator.call(type, request);
  }
  return answer;
}

}  // namespace

void write_remark(std::string_view text) {
  static std::mutex mutex;
  static bool stalled = false;
  const std::lock_guard lock(mutex);
  while (!text.empty()) {
    pollfd room{STDERR_FILENO, POLLOUT, 0};
    const int patience_ms = stalled ? 0 : drops_remarks ? stall_milliseconds : -1;
    stalled = TEMP_FAILURE_RETRY(::poll(&room, 1, patience_ms)) == 0;
    if (stalled) return;
    // A pipe with any room takes this much without blocking.
    const std::size_t most = drops_remarks ? PIPE_BUF : text.size();
    const ssize_t count =
        TEMP_FAILURE_RETRY(::write(STDERR_FILENO, text.data(), std::min(text.size(), most)));
    if (count <= 0) return;
    text.remove_prefix(static_cast<std::size_t>(count));
  }
}

void drop_stalled_remarks() { drops_remarks = true; }

void link_or_copy(const fs::path& file, const fs::path& target) {
  if (::link(file.c_str(), target.c_str()) != 0) fs::copy_file(file, target);
}

void catch_interrupts() {
  for (const int number : {SIGINT, SIGTERM}) (void)std::signal(number, [](int) { interrupted = true; });
}

void forget_interrupt() { interrupted = false; }

void check_interrupt() {
  if (interrupted) throw Interrupted();
}

std::vector<fs::path> keeper_folders(const fs::path& dir) {
  std::vector<fs::path> folders = keeper::list_folder(dir / "machines");
  std::ranges::sort(folders);
  if (fs::exists(dir / keeper::config_file)) folders.push_back(dir);
  return folders;
}

std::string setting_of(const fs::path& folder, const char* name) {
  const Json config =
      Json::parse(keeper::read_text(folder / keeper::config_file).value_or(""), nullptr, false);
  return config.is_object() ? config.value(name, "") : "";
}

void refuse_if_elsewhere(const fs::path& dir) {
  for (const fs::path& folder : keeper_folders(dir)) {
    if (!keeper::is_locked_elsewhere(folder)) continue;
    throw NoAnswer(fmt::format(
        "the cluster of {} runs on another host; use it there, or stop it with troth down", dir.string()));
  }
}

Client::Client(const fs::path& dir, Names addresses)
    : Client(credentials_of(dir), dir, std::move(addresses)) {}

Client::Client(const security::Credentials& credentials, fs::path dir, Names addresses)
    : dir_(std::move(dir)),
      credentials_(credentials.pack()),
      tls_(credentials),
      addresses_(std::move(addresses)),
      may_be_copy_(addresses_.empty()) {
  tls_.set_cluster(cluster_of(dir_));
}

bool Client::take_new_credentials() {
  const security::Credentials present = credentials_of(dir_);
  if (present.pack() == credentials_) return false;
  credentials_ = present.pack();
  const std::string cluster = tls_.cluster();
  const Names doors = tls_.doors();
  connection_.reset();
  tls_ = keeper::Tls(present);
  tls_.set_doors(doors);
  tls_.set_cluster(cluster);
  may_lag_until_ = now() + 30s;
  return true;
}

bool Client::follow_split() {
  const Sides sides = sides_in(dir_);
  if (sides.cluster == tls_.cluster() || std::ranges::count(sides.former, tls_.cluster()) == 0) return false;
  tls_.set_cluster(sides.cluster);
  return true;
}

void Client::refresh_addresses() {
  std::vector<fs::path> folders = folders_in_service(dir_);
  folders.push_back(dir_);
  const Names noted = addresses_.empty() ? keeper::read_addresses(dir_ / coordinator_file) : Names();
  std::set<std::string> known(addresses_.begin(), addresses_.end());
  for (const char* file : {keeper::address_file, keeper::peers_file}) {
    for (const fs::path& folder : folders) {
      for (const std::string& address : keeper::read_addresses(folder / file)) {
        if (known.insert(address).second) addresses_.push_back(address);
      }
    }
  }
  // A note that is old or damaged must lead nowhere else.
  if (const auto first = std::ranges::find_first_of(addresses_, noted); first != addresses_.end())
    std::ranges::rotate(addresses_, first);
}

// That saves the next command a handshake.
void Client::note_coordinator() {
  try {
    if (fs::exists(dir_ / receipts_folder)) keeper::replace_file(dir_ / coordinator_file, dialled_ + "\n");
  } catch (const std::system_error&) {
    return;  // the folder may be full, or read-only
  }
}

// Any keeper will do, so the first few get little time. Neighbours tend to be silent together.
void Client::pass_over_silent_keepers(keeper::Timeout timeout) {
  for (std::size_t tried = 1; tried <= hasty_dials && tried < addresses_.size(); ++tried) {
    try {
      dialled_ = addresses_.front();
      connection_ = std::make_unique<Connection>(tls_, dialled_, hasty_dial_timeout);
      return connection_->set_timeout(timeout);
    } catch (const NetworkError& error) {
      if (error.cause() != NetworkError::Cause::silent) return;
    }
    std::ranges::rotate(addresses_, addresses_.begin() + std::ssize(addresses_) * 3 / 8 + 1);
  }
}

// It is a copy if the cluster has one of its keepers in another folder, and none in this one.
std::optional<Json> Client::refuse_if_copy() {
  std::vector<fs::path> folders = keeper_folders(dir_);
  std::ranges::copy(keeper::list_folder(dir_ / hosts_folder), std::back_inserter(folders));
  const auto is_borrowed = [&](const fs::path& folder) { return keeper::is_borrowed(folder, dir_); };
  if (folders.empty() ? is_copied_launcher(dir_, tls_, dialled_)
                      : std::ranges::any_of(folders, is_borrowed)) {
    throw MayBeCopy(fmt::format(
        "{0} is a copy of the folder of a cluster that is running. To reach that cluster, give its own "
        "folder, or add --connect {1}. To have the copy take its place, run troth up --dir {0} --restored",
        dir_.string(), dialled_));
  }
  if (const std::optional<Json> plan =
          folders.empty() ? keeper::load_versioned(dir_ / "hosts.json") : std::nullopt)
    is_unproven_ =
        plan->value("home", keeper::Home()).inode == 0 && keeper::launcher_at(tls_, dialled_).inode == 0;
  const auto is_linked = [&](const fs::path& folder) { return keeper::is_linked(folder, dir_); };
  if (!std::ranges::all_of(folders, is_linked)) std::erase_if(folders, is_linked);
  const auto is_in_use = [](const fs::path& folder) {
    return keeper::running_keeper(folder) || keeper::is_locked_elsewhere(folder);
  };
  may_be_copy_ = !folders.empty() && std::ranges::none_of(folders, is_in_use);
  if (!may_be_copy_) return std::nullopt;
  const Json status = connection_->call("status", {{"jobs", false}});
  if (!status.contains("machines")) return status;
  std::map<std::string, Json> machines;
  for (const Json& machine : status["machines"]) machines[machine.at("name")] = machine;
  Finding best;
  for (const fs::path& folder : folders) {
    const Json& machine = machines.try_emplace(setting_of(folder, "name"), Json::object()).first->second;
    best = std::ranges::max(best, examine(tls_, folder, machine), {}, &Finding::verdict);
    if (best.verdict == Verdict::own) break;
  }
  may_be_copy_ = best.verdict == Verdict::copy || best.verdict == Verdict::may_be_copy;
  if (!may_be_copy_) return std::nullopt;
  has_answered_ = false;
  if (best.verdict == Verdict::may_be_copy) {
    throw MayBeCopy(fmt::format(
        "{}. To reach the cluster that runs, give the folder of a running keeper, or add --connect {}",
        best.what, dialled_));
  }
  throw NotRunning(
      fmt::format("the cluster of {} is not running: {}. To reach the one that runs, give its own folder, or "
                  "add --connect {}",
                  dir_.string(), best.what, dialled_));
}

void Client::require_original(const Names& keepers) {
  insist_on_original();
  if (!may_be_copy_ && !is_unproven_) return;
  addresses_.insert(addresses_.begin(), keepers.begin(), keepers.end());
  try {
    (void)call("ping", Json::object());
  } catch (const keeper::Refusal&) {
    // Only the checks before the request matter. The caller's own request will say why a keeper refuses.
    if (may_be_copy_) throw;
  }
}

Connection& Client::connection() {
  if (!connection_) throw NetworkError(NetworkError::Cause::closed, "no coordinator answers");
  return *connection_;
}

void Client::try_another() {
  connection_.reset();
  if (!addresses_.empty()) std::ranges::rotate(addresses_, addresses_.begin() + 1);
}

std::optional<Json> Client::ask(std::string address, const std::string& type, const Json& request,
                                keeper::Timeout timeout, Round& round) {
  try {
    for (int hop = 0; hop < 3; ++hop) {
      if (!connection_) {
        dialled_ = address;
        connection_ = std::make_unique<Connection>(tls_, address, timeout);
      }
      const std::optional<Json> put_off = may_be_copy_ ? refuse_if_copy() : std::nullopt;
      if (is_unproven_ &&
          (insists_ || std::set<std::string>{"cancel", "delete", "forget", "retire"}.contains(type))) {
        throw MayBeCopy(
            fmt::format("{0} may be a copy, since an earlier release started its cluster. If it is the "
                        "original, add --connect {1}",
                        dir_.string(), dialled_));
      }
      ++doubts_;
      Json answer = put_off ? *put_off : call_with_permit(*connection_, type, request);
      round.any_listening = has_answered_ = true;
      if (answer.contains("again")) {
        round.again = std::move(answer);
        // With nobody else to try, spare a keeper that is starting another handshake.
        if (addresses_ == Names{dialled_}) return std::nullopt;
        break;
      }
      if (answer.contains("try_others")) {
        round.doubtful = std::move(answer);
        break;
      }
      --doubts_;
      if (!answer.contains("redirect")) {
        if (hop > 0) note_coordinator();
        return answer;
      }
      address = answer["redirect"];
      connection_.reset();
    }
  } catch (const keeper::Refusal&) {
    has_answered_ = true;
    throw;
  } catch (const NetworkError& error) {
    round.any_listening = round.any_listening || error.cause() == NetworkError::Cause::silent;
    if (!round.any_stranger) round.failure = error.what();
    round.any_stranger = round.any_stranger || error.cause() == NetworkError::Cause::stranger ||
                         error.cause() == NetworkError::Cause::foreign ||
                         error.cause() == NetworkError::Cause::other_version;
  }
  try_another();
  return std::nullopt;
}

Json Client::try_call(const std::string& type, const Json& request, Duration patience) {
  const Instant deadline = now() + patience;
  Duration pause = 2ms;
  for (keeper::Timeout timeout = 1500ms;; timeout = std::min(timeout + 1000ms, keeper::usual_timeout)) {
    if (!connection_) refresh_addresses();
    if (!connection_ && dialled_.empty()) pass_over_silent_keepers(timeout);
    Round round;
    for (std::size_t tried = 0; tried < addresses_.size(); ++tried) {
      check_interrupt();
      if (auto answer = ask(addresses_.front(), type, request, timeout, round)) return std::move(*answer);
      const bool has_fallback = !round.again.is_null() || !round.doubtful.is_null();
      if (has_fallback && (tried >= keepers_in_a_round || now() > deadline + 2s)) break;
    }
    if (!round.doubtful.is_null()) return round.doubtful;
    if (round.any_stranger && (take_new_credentials() || follow_split())) continue;
    if (round.any_stranger && now() < may_lag_until_) round.any_listening = true;
    if (!round.any_listening && round.any_stranger) throw std::runtime_error(round.failure);
    const bool may_be_starting = !has_answered_ && now() < may_start_until_;
    if (!round.any_listening && !may_be_starting && (!has_answered_ || now() > deadline)) {
      refuse_if_elsewhere(dir_);
      throw NotRunning(fmt::format("the cluster of {} is not running", dir_.string()));
    }
    if (now() > deadline && !round.again.is_null()) return round.again;
    if (now() > deadline && timeout > 1500ms && !may_be_starting)
      throw NoCoordinator("no coordinator answers: " + round.failure);
    std::this_thread::sleep_for(pause);
    pause = std::min<Duration>(pause * 3 / 2, 200ms);
  }
}

Json Client::call(const std::string& type, const Json& request, Duration patience) {
  Json answer = try_call(type, request, patience);
  if (answer.contains("again")) throw std::runtime_error(answer["again"].get<std::string>());
  return answer;
}

Json Client::poll(const std::string& type, const Json& request) {
  try {
    return try_call(type, request, 2s);
  } catch (const NoAnswer& error) {
    if (!has_answered() && dynamic_cast<const NoCoordinator*>(&error) == nullptr) throw;
    return {{"again", error.what()}, {"unheard", true}};
  }
}

std::string stop_keeper(Connection& keeper, const Json& manner) {
  try {
    keeper.set_timeout(keeper::bulk_timeout);
    if (const Json answer = keeper.call("stop", manner); answer.contains("waiting")) return answer["waiting"];
    (void)keeper.receive();
  } catch (const NetworkError& error) {
    if (error.cause() != NetworkError::Cause::closed) throw;
  }
  return "";
}

std::map<std::string, std::string> for_each_machine(const keeper::Tls& tls, const Json& machines,
                                                    const Visit& visit) {
  std::map<std::string, std::string> failures;
  std::mutex mutex;
  std::atomic<std::size_t> next = 0;
  const auto work = [&] {
    for (std::size_t index = 0; (index = next++) < machines.size();) {
      const Json& machine = machines[index];
      try {
        if (machine.at("state") == "down") throw std::runtime_error("it is down");
        Connection connection(tls, machine.at("address").get<std::string>());
        visit(machine.at("name"), connection);
      } catch (const std::exception& error) {
        const std::lock_guard lock(mutex);
        failures[machine.at("name")] = error.what();
      }
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() < std::min(machines.size(), max_threads)) threads.emplace_back(work);
  threads.clear();
  return failures;
}

}  // namespace troth::cli
