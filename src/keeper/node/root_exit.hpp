// The root's process once the job's result is made. It returns from troth::run, main() goes on, and the
// result counts only if the process then exits with 0. See journal/interfaces/code-after-run.md. For the
// loop's thread only.
#pragma once

#include "keeper/machine/domain_process.hpp"
#include "keeper/node/sampler.hpp"

namespace troth::keeper {

class RootExit {
 public:
  struct Events {
    std::function<std::string()> last_output;
    std::function<void(const Verdict&)> on_end;  // once, and with Trouble::none if the result may count
  };

  // `pids` are those of the process's nodes. Destroying this kills them.
  RootExit(Loop& loop, const ProcessGroups& groups, std::unique_ptr<DomainProcess> process,
           std::vector<int> pids, Events events);

  // The process's events.
  void on_message(const Json& message);
  void on_exit(int status);
  // Kills the process, unless it has ended.
  void end(const Verdict& verdict);

 private:
  const ProcessGroups& groups_;
  std::unique_ptr<DomainProcess> process_;
  const std::vector<int> pids_;
  const Events events_;
  Lifetime lifetime_;
  std::optional<Sampler> sampler_;  // for a process that is stopped
  bool has_returned_ = false;
};

}  // namespace troth::keeper
