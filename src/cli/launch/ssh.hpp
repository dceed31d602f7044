// Conversations with `troth host` on other hosts, one JSON object a line.
//
// The only text that a remote shell sees is the quoted path of the troth program. Everything else, the
// credentials included, goes through ssh's standard input, and so never shows in a list of processes.
#pragma once

#include <list>

#include "cli/launch/host_file.hpp"
#include "cli/launch/local_cluster.hpp"

namespace troth::cli {

// Marks the lines of `troth host`, since login scripts print things too.
inline constexpr std::string_view host_line_mark = "troth-host ";

class SshSessions;

class SshSession {
 public:
  SshSession(HostEntry host, const SshOptions& options, SshSessions& group);
  // Ends the conversation, and waits a while for the host to tidy up.
  ~SshSession();
  SshSession(const SshSession&) = delete;
  SshSession& operator=(const SshSession&) = delete;

  [[nodiscard]] const HostEntry& host() const { return host_; }

  // A failure shows at the next receive().
  void send(Json message);
  // Throws std::runtime_error, which begins with the host's name, if it reports an error or is gone.
  [[nodiscard]] Json receive();
  // Drops what the host has said, so no answer may be wanted any more.
  [[nodiscard]] bool has_ended();
  // For an idle host, after has_ended(). True once each time that it has been silent for long. Until it is
  // heard again it is not waited for to tidy up.
  [[nodiscard]] bool falls_silent();
  [[nodiscard]] bool is_silent() const { return is_silent_; }
  // For one that has_ended(). Unless the host ended it by itself, or it has been opened many times, this
  // opens it afresh. Returns whether it did.
  [[nodiscard]] bool reopen();
  // Lets the host begin to tidy up.
  void hang_up();

 private:
  friend class SshSessions;

  // sshd drops callers while ten others have yet to log in, as all hosts' do at a jump host.
  enum class Stage : std::uint8_t { calling, dropped, settled };

  void call();
  // Moves on from `calling` if the host has spoken or ssh has ended.
  void check_call();
  [[nodiscard]] std::string complaints_file() const;
  [[noreturn]] void fail(const std::string& why) const;
  [[nodiscard]] std::string explain_end();

  HostEntry host_;
  SshSessions& group_;
  Names arguments_;
  Stage stage_ = Stage::calling;
  unsigned calls_ = 0;
  unsigned reopenings_ = 0;
  Instant next_call_;
  std::string unanswered_;  // what was sent before the session settled
  keeper::Descriptor channel_;
  keeper::Descriptor complaints_;
  int pid_ = -1;
  std::string unread_;
  Instant asked_;
  Instant heard_;
  bool is_silent_ = false;
  std::optional<Instant> hung_up_;
};

// Sessions with every host, all opened and all closed at once.
class SshSessions {
 public:
  SshSessions(const std::vector<HostEntry>& hosts, const SshOptions& options);
  ~SshSessions();
  SshSessions(const SshSessions&) = delete;
  SshSessions& operator=(const SshSessions&) = delete;

  [[nodiscard]] auto begin() { return sessions_.begin(); }
  [[nodiscard]] auto end() { return sessions_.end(); }

  // Calls again, a few at a time, the hosts whose calls were dropped. A session does so while it waits.
  void repeat_dropped_calls();

 private:
  std::list<SshSession> sessions_;
};

// The other end. None at the end of input, or once `goes_on`, which is asked every second, says no.
[[nodiscard]] std::optional<Json> hear_launcher(const std::function<bool()>& goes_on = {});
void tell_launcher(const Json& message);

}  // namespace troth::cli
