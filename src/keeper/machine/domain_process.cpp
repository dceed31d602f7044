#include "keeper/machine/domain_process.hpp"

#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>

#include "control/connection.hpp"

namespace troth::keeper {

void ProcessGroups::add(int leader) {
  try {
    const std::lock_guard lock(mutex_);
    Tether& tether = leaders_[leader];
    tether = tether_group(leader);
  } catch (const std::system_error&) {
    reap(leader);
    throw;
  }
}

void ProcessGroups::kill(int leader) {
  const std::lock_guard lock(mutex_);
  if (leaders_.contains(leader)) ::kill(-leader, SIGKILL);
}

int ProcessGroups::reap(int leader) {
  kill(leader);
  int status = 0;
  ::waitpid(leader, &status, 0);
  // The keeper is a subreaper, so the leader's children are now its own.
  reaper_.post([this, leader] {
    end_family(leader);
    const std::lock_guard lock(mutex_);
    leaders_.erase(leader);
  });
  return status;
}

std::vector<int> ProcessGroups::leaders() {
  const std::lock_guard lock(mutex_);
  std::vector<int> pids;
  for (const auto& [leader, tether] : leaders_) pids.push_back(leader);
  return pids;
}

void ProcessGroups::give_notice() {
  has_notice_ = true;
  for (const DomainProcess* const domain : domains_) domain->send({{"type", "notice"}});
}

void ProcessGroups::end_all() {
  const std::lock_guard lock(mutex_);
  for (const auto& [leader, tether] : leaders_) ::kill(-leader, SIGKILL);
  for (const auto& [leader, tether] : std::exchange(leaders_, {})) end_family(leader);
}

struct DomainProcess::State : std::enable_shared_from_this<State> {
  State(Loop& own_loop, Events own_events, int socket)
      : loop(own_loop), events(std::move(own_events)), control(socket) {}

  Loop& loop;
  Events events;
  int control = -1;  // while the loop has it open
  std::string unread;
  bool dismissed = false;
  std::string unsent;
  bool is_parsing = false;  // what follows that line waits, the exit included
  std::optional<int> exit_status;
  Lifetime lifetime{loop};

  // What the socket does not take now is tried again shortly, since the loop must not wait for a node.
  static void flush(const std::shared_ptr<State>& state) {
    std::string& rest = state->unsent;
    if (state->control < 0 || state->dismissed) return;
    const ssize_t count = ::send(state->control, rest.data(), rest.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (count > 0) rest.erase(0, static_cast<std::size_t>(count));
    if (!rest.empty()) state->loop.after(std::chrono::milliseconds(2), [state] { flush(state); });
  }

  // Returns false at the end of the stream.
  bool drain() {
    std::array<char, 16384> chunk{};
    while (control >= 0 && !dismissed) {
      const ssize_t count = ::recv(control, chunk.data(), chunk.size(), MSG_DONTWAIT);
      if (count < 0 && (errno == EAGAIN || errno == EINTR)) return true;
      if (count <= 0) break;
      if (unread.size() > max_message_bytes) {
        events.on_message(
            {{"type", "failed"},
             {"error", "the list of the result's files is over the limit of 1 GiB; return fewer"}});
        break;
      }
      unread.append(chunk.data(), static_cast<std::size_t>(count));
      pass_on(unread.size() - static_cast<std::size_t>(count));
    }
    return false;
  }

  // No line ends before `searched`. One that lists a result's files may take seconds to parse.
  void pass_on(std::size_t searched) {
    constexpr std::size_t long_line_bytes = 1 << 20;
    for (std::size_t end = 0;
         !dismissed && !is_parsing && (end = unread.find('\n', searched)) != std::string::npos;
         searched = 0) {
      auto parse = [line = unread.substr(0, end)] {
        return std::make_shared<const Json>(Json::parse(line, nullptr, false));
      };
      unread.erase(0, end + 1);
      is_parsing = end > long_line_bytes;
      if (!is_parsing) {
        events.on_message(*parse());
        continue;
      }
      const auto go_on = [weak = weak_from_this()](const std::shared_ptr<const Json>& message) {
        const std::shared_ptr<State> state = weak.lock();
        state->is_parsing = false;
        if (!state->dismissed) state->events.on_message(*message);
        state->pass_on(0);
      };
      lifetime.offload(std::move(parse), go_on,
                       [go_on](const std::string&) { go_on(std::make_shared<const Json>()); });
    }
    if (exit_status && !dismissed && !is_parsing) events.on_exit(*exit_status);
  }
};

DomainProcess::DomainProcess(Loop& loop, ProcessGroups& groups, Started started, Events events)
    : groups_(groups),
      pid_(started.pid),
      state_(std::make_shared<State>(loop, std::move(events), started.control.get())) {
  groups.domains_.insert(this);
  loop.watch(std::move(started.control), [state = state_](int) {
    if (state->drain()) return true;
    state->control = -1;
    return false;
  });
  loop.watch(std::move(started.exit), [state = state_, &groups, pid = pid_](int) {
    const int status = groups.reap(pid);
    state->drain();
    state->exit_status = status;
    state->pass_on(0);
    return false;
  });
}

DomainProcess::~DomainProcess() {
  groups_.domains_.erase(this);
  state_->dismissed = true;
  groups_.kill(pid_);
}

void DomainProcess::redirect(Events events) const { state_->events = std::move(events); }

void DomainProcess::send(const Json& message) const {
  const bool is_flushing = !state_->unsent.empty();
  state_->unsent += to_text(message) + "\n";
  if (!is_flushing) State::flush(state_);
}

}  // namespace troth::keeper
