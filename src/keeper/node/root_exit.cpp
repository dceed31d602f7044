#include "keeper/node/root_exit.hpp"

#include <fmt/format.h>
#include <sys/wait.h>

#include <csignal>

#include "control/policy.hpp"
#include "control/process.hpp"

namespace troth::keeper {

RootExit::RootExit(Loop& loop, const ProcessGroups& groups, std::unique_ptr<DomainProcess> process,
                   std::vector<int> pids, Events events)
    : groups_(groups),
      process_(std::move(process)),
      pids_(std::move(pids)),
      events_(std::move(events)),
      lifetime_(loop),
      sampler_(std::in_place, lifetime_.bind([this](const Verdict& verdict) { end(verdict); })) {
  sampler_->add_domain(pids_, 0);
  process_->send({{"type", "return"}});
}

// Until it has returned, it tells only of the job, whose other domains have just been killed.
void RootExit::on_message(const Json& message) {
  const std::string type = message.at("type");
  if (type == "returned") {
    has_returned_ = true;
    sampler_->add_domain({pids_.front()}, 0);
  } else if (type == "started") {
    end({Trouble::failed, launch::second_run_error});  // by a script, in a new process
  } else if (type == "failed" && has_returned_) {
    end({Trouble::failed, message.at("error")});
  }
}

void RootExit::on_exit(int status) {
  if (has_returned_ && status == 0) return end({});
  const std::string output = events_.last_output();
  const std::string text =
      fmt::format("the program {} {} troth::run had returned{}", describe_exit(status),
                  has_returned_ ? "after" : "before", output.empty() ? "" : "; its last output: " + output);
  // A shell adds 128 to the signal that ended its command.
  const int signal = WIFSIGNALED(status) ? WTERMSIG(status) : WEXITSTATUS(status) - 128;
  const bool was_killed = signal == SIGKILL || signal == SIGTERM;
  if (groups_.has_notice() || (was_killed && WIFSIGNALED(status)))
    return end({Trouble::exited, text, signalled});
  if (!has_returned_ || was_killed) return end({Trouble::exited, text});
  end({WIFSIGNALED(status) ? Trouble::crashed : Trouble::failed, text, "main"});
}

void RootExit::end(const Verdict& verdict) {
  if (!process_) return;
  process_.reset();
  sampler_.reset();
  events_.on_end(verdict);
}

}  // namespace troth::keeper
