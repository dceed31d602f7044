#include "cli/lost_machines.hpp"

#include <sys/wait.h>

#include "cli/local_cluster.hpp"
#include "control/process.hpp"

namespace troth::cli {

using namespace std::chrono_literals;

namespace {

constexpr unsigned most_revivals = 10;

}  // namespace

KeeperReviver::KeeperReviver(const fs::path& folder, std::string name, int leash)
    : folder_(fs::absolute(folder)),
      name_(std::move(name)),
      leash_(leash),
      pid_(keeper::running_keeper(folder_).value_or(0)) {}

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

void forget_lost(const fs::path& dir, const Names& machines,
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
    if (!lost.empty()) (void)client.try_call("forget", {{"machines", lost}, {"force", true}}, 0s);
  } catch (const std::runtime_error&) {
    return;  // the next call tries again
  }
}

}  // namespace troth::cli
