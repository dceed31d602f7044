#include "cli/launch/lost_machines.hpp"

#include <fmt/ranges.h>
#include <sys/wait.h>

#include <set>

#include "cli/launch/remote_cluster.hpp"
#include "control/process.hpp"

namespace troth::cli {

using namespace std::chrono_literals;

namespace {

constexpr unsigned most_revivals = 10;
constexpr Duration watch_interval = 2s;
constexpr Duration stuck_limit = 30s;  // far longer than an election

}  // namespace

KeeperReviver::KeeperReviver(const fs::path& folder, std::string name, int leash, int pid)
    : folder_(fs::absolute(folder)),
      name_(std::move(name)),
      leash_(leash),
      pid_(keeper::running_keeper(folder_).value_or(pid)) {}

bool KeeperReviver::keep_alive() {
  if (pid_ == 0) return false;
  int status = 0;
  if (::waitpid(pid_, &status, WNOHANG) != pid_) return true;
  pid_ = 0;
  if (!WIFSIGNALED(status) || ++revivals_ > most_revivals) return false;
  remark("troth: the keeper of {} {}, and starts again\n", name_, keeper::describe_exit(status));
  try {
    pid_ = start_keeper(folder_, leash_);
  } catch (const std::runtime_error& error) {
    remark("troth: {}\n", error.what());
  }
  return pid_ != 0;
}

Names forget_lost(const fs::path& dir, const Names& machines, bool may_leave_one,
                  const std::function<bool(std::uint32_t)>& is_lost) {
  try {
    Client client(dir);
    const Json status = client.try_call("status", {{"jobs", false}}, 0s);
    const bool stalled = !status.value("problem", "").empty();
    // One request may free the catalog and go no further, and the job would then wait for a second machine.
    Names down;
    for (const Json& machine : status.value("machines", Json::array())) {
      if (machine.at("state") == "down") down.push_back(machine.at("name"));
    }
    Names lost;
    for (std::uint32_t index = 0; index < machines.size(); ++index) {
      if ((stalled || std::ranges::count(down, machines[index]) > 0) && is_lost(index))
        lost.push_back(machines[index]);
    }
    if (lost.empty()) return {};
    std::size_t remaining = 0;
    for (std::uint32_t index = 0; index < machines.size() && remaining < 2; ++index)
      remaining += is_lost(index) ? 0 : 1;
    if (remaining < 2 && !may_leave_one) return lost;
    (void)client.try_call("forget", {{"machines", lost}, {"force", true}}, 0s);
  } catch (const std::runtime_error&) {
    return {};  // the next call tries again
  }
  return {};
}

std::string describe_last_machine(const Names& spared) {
  return fmt::format("the job cannot end without {}, since its result needs two machines",
                     fmt::join(spared, ", "));
}

LossWatch::LossWatch(const fs::path& dir, bool is_temporary, std::string job, std::function<void()> recall)
    : dir_(fs::absolute(dir)),
      is_temporary_(is_temporary),
      job_(std::move(job)),
      recall_(std::move(recall)) {}

void LossWatch::look(const Names& lost) {
  if (lost.empty()) return stuck_since_.reset();
  if (keeper::now() < next_look_) return;
  next_look_ = keeper::now() + watch_interval;
  const Names hosts = recall_ ? hosts_of(dir_) : lost;
  const auto is_lost = [&](std::uint32_t index) { return std::ranges::count(lost, hosts[index]) > 0; };
  const Names spared = is_temporary_ ? forget_lost(dir_, hosts, !recall_, is_lost) : Names();
  if (is_temporary_ ? spared.empty() : !is_stuck()) return stuck_since_.reset();
  stuck_since_ = stuck_since_.value_or(keeper::now());
  if (keeper::now() < *stuck_since_ + stuck_limit) return is_temporary_ ? recall_() : void();
  if (is_temporary_) throw std::runtime_error(describe_last_machine(spared));
  throw std::runtime_error(
      fmt::format("the cluster cannot go on without {}; 'troth up --dir {}' resumes the job",
                  fmt::join(lost, ", "), dir_.string()));
}

// A job is done only with a catalog, with two machines for its result, and with a copy of its inputs.
bool LossWatch::is_stuck() const {
  try {
    Client client(dir_);
    const Json status = client.try_call("status", {{"jobs", false}}, 0s);
    if (!status.value("problem", "").empty()) return true;
    std::set<std::string> up;
    for (const Json& machine : status.at("machines")) {
      if (machine.at("state") == "up") up.insert(machine.at("name").get<std::string>());
    }
    if (up.size() < 2 && status["machines"].size() > 1) return true;
    if (job_.empty()) return false;
    const Json job = client.try_call("wait", {{"job", job_}, {"at_once", true}}, 0s);
    const bool has_attempt = job.contains("tasks_waiting");
    return !has_attempt && job.contains("input_copies") &&
           std::ranges::none_of(job["input_copies"],
                                [&](const Json& copy) { return up.contains(copy.at("machine")); });
  } catch (const Interrupted&) {
    throw;
  } catch (const std::runtime_error&) {
    return true;
  }
}

}  // namespace troth::cli
