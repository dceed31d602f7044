#include "cli/launch/ssh.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <boost/algorithm/string.hpp>
#include <csignal>
#include <iostream>

#include "base/whole_file.hpp"
#include "catalog/child_process.hpp"
#include "control/job_environment.hpp"
#include "control/process.hpp"

namespace troth::cli {

using namespace std::chrono_literals;
using keeper::now;

namespace {

constexpr Duration answer_limit = 90s;
constexpr Duration tidying_limit = 35s;
constexpr Duration silence_limit = 30s;
constexpr int shell_found_nothing = 127;
constexpr unsigned most_calls = 6;
constexpr unsigned most_reopenings = 15;
constexpr std::ptrdiff_t most_repeated_at_once = 8;  // sshd's MaxStartups is 10 by default
constexpr Duration first_pause = 200ms;

// ssh gives one status for every failure. A refused key must not be offered again, or the account may be
// locked.
bool tells_of_a_refusal(const std::string& complaints) {
  return std::ranges::any_of(
      std::array{"Permission denied", "verification failed", "authentication failures"},
      [&](const char* words) { return complaints.find(words) != std::string::npos; });
}

bool tells_of_a_drop(const std::string& complaints) {
  const auto has = [&](const char* words) { return complaints.find(words) != std::string::npos; };
  return (has("Connection closed by") || has("Connection reset by") || has("_exchange_identification")) &&
         !tells_of_a_refusal(complaints) && !has("open failed") && !has("ssh: ");
}

std::string shell_quoted(const std::string& word) {
  return fmt::format("'{}'", boost::replace_all_copy(word, "'", R"('\'')"));
}

std::string line_of(const Json& message) {
  return message.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

// sshd learns that the launcher's end has gone only when it has something to send, so an idle host sends
// empty lines. A launcher that is merely suspended need not answer them.
std::optional<std::string> read_line(const std::function<bool()>& goes_on) {
  constexpr int idle_milliseconds = 1000;
  static std::string unread;
  while (unread.find('\n') == std::string::npos) {
    pollfd wanted{STDIN_FILENO, POLLIN, 0};
    if (::poll(&wanted, 1, idle_milliseconds) <= 0) {
      if (goes_on && !goes_on()) return std::nullopt;
      std::cout << '\n' << std::flush;
      continue;
    }
    std::array<char, 4096> chunk{};
    const ssize_t count = TEMP_FAILURE_RETRY(::read(STDIN_FILENO, chunk.data(), chunk.size()));
    if (count <= 0) return std::nullopt;
    unread.append(chunk.data(), static_cast<std::size_t>(count));
  }
  std::string line = unread.substr(0, unread.find('\n'));
  unread.erase(0, line.size() + 1);
  return line;
}

}  // namespace

SshSession::SshSession(HostEntry host, const SshOptions& options, SshSessions& group)
    : host_(std::move(host)), group_(group) {
  // A host stops for good when its session ends, so that must outlast any partition which the host outlasts.
  // Its own end of the connection gives up after about 15 minutes.
  Names arguments{"ssh",
                  "-T",
                  "-oBatchMode=yes",
                  "-oControlMaster=no",  // or others' sessions could come to depend on this process
                  "-oConnectTimeout=20",
                  "-oServerAliveInterval=20",
                  "-oServerAliveCountMax=50"};
  if (!options.config.empty()) arguments.insert(arguments.end(), {"-F", fs::absolute(options.config)});
  if (!host_.user.empty()) arguments.insert(arguments.end(), {"-l", host_.user});
  const std::string program =
      options.program.empty() ? fs::read_symlink("/proc/self/exe").string() : options.program;
  arguments.insert(arguments.end(), {"--", host_.name, fmt::format("exec {} host", shell_quoted(program))});
  arguments_ = std::move(arguments);
  call();
}

void SshSession::call() {
  const std::optional<fs::path> ssh = catalog::find_program("ssh");
  if (!ssh) throw std::runtime_error("--hosts needs ssh, which is not on PATH");
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0)
    keeper::throw_errno("cannot start ssh");
  channel_ = keeper::Descriptor(ends[0]);
  const keeper::Descriptor far_end(ends[1]);
  complaints_ = keeper::Descriptor(::memfd_create("ssh", MFD_CLOEXEC));
  pid_ = keeper::spawn({.program = *ssh,
                        .arguments = arguments_,
                        .environment = keeper::own_environment(),
                        .directory = "/",
                        .descriptors = {far_end.get(), far_end.get(), complaints_.get()}});
  stage_ = Stage::calling;
  ++calls_;
  asked_ = heard_ = now();
  TEMP_FAILURE_RETRY(::send(channel_.get(), unanswered_.data(), unanswered_.size(), MSG_NOSIGNAL));
}

void SshSession::check_call() {
  if (stage_ != Stage::calling) return;
  char first = 0;
  const ssize_t count = TEMP_FAILURE_RETRY(::recv(channel_.get(), &first, 1, MSG_DONTWAIT | MSG_PEEK));
  if (count < 0 && errno == EAGAIN) return;
  if (count > 0 || calls_ == most_calls || !tells_of_a_drop(read_whole_file(complaints_file()))) {
    stage_ = Stage::settled;
    unanswered_.clear();
    return;
  }
  const int pid = std::exchange(pid_, -1);
  TEMP_FAILURE_RETRY(::waitpid(pid, nullptr, 0));
  stage_ = Stage::dropped;
  next_call_ = now() + first_pause * (1U << (calls_ - 1));
}

std::string SshSession::complaints_file() const { return fmt::format("/proc/self/fd/{}", complaints_.get()); }

SshSession::~SshSession() {
  hang_up();
  for (; pid_ > 0 && ::waitpid(pid_, nullptr, WNOHANG) == 0; std::this_thread::sleep_for(2ms)) {
    (void)has_ended();  // ssh stays until what it has printed is read
    if (now() > *hung_up_ + (is_silent_ ? 1s : tidying_limit)) ::kill(pid_, SIGKILL);
  }
}

void SshSession::hang_up() {
  ::shutdown(channel_.get(), SHUT_WR);
  hung_up_ = hung_up_.value_or(now());
}

void SshSession::send(Json message) {
  message["format"] = launch::protocol;
  const std::string line = line_of(message);
  asked_ = now();
  if (stage_ != Stage::settled) unanswered_ += line;
  TEMP_FAILURE_RETRY(::send(channel_.get(), line.data(), line.size(), MSG_NOSIGNAL));
}

void SshSession::fail(const std::string& why) const { throw std::runtime_error(host_.name + ": " + why); }

std::string SshSession::explain_end() {
  int status = 0;
  const int pid = std::exchange(pid_, -1);
  TEMP_FAILURE_RETRY(::waitpid(pid, &status, 0));
  const std::string words = boost::trim_copy(keeper::last_line(complaints_file()));
  if (WIFEXITED(status) && WEXITSTATUS(status) == shell_found_nothing) {
    return words + "; install troth there, or say where it is with --remote-troth";
  }
  return words.empty() ? "ssh " + keeper::describe_exit(status) : words;
}

Json SshSession::receive() {
  for (;;) {
    for (std::size_t end = 0; (end = unread_.find('\n')) != std::string::npos;) {
      const std::string line = unread_.substr(0, end);
      unread_.erase(0, end + 1);
      const std::size_t mark = line.find(host_line_mark);
      if (mark == std::string::npos) continue;
      Json message = Json::parse(line.substr(mark + host_line_mark.size()));
      if (message.contains("error")) fail(message["error"]);
      return message;
    }
    check_interrupt();
    pollfd wanted{stage_ != Stage::dropped ? channel_.get() : -1, POLLIN, 0};
    if (::poll(&wanted, 1, 50) <= 0) {
      if (stage_ != Stage::dropped && now() > asked_ + answer_limit) fail("it does not answer");
      group_.repeat_dropped_calls();
      continue;
    }
    check_call();
    if (stage_ != Stage::settled) continue;
    std::array<char, 4096> chunk{};
    const ssize_t count = TEMP_FAILURE_RETRY(::read(channel_.get(), chunk.data(), chunk.size()));
    if (count <= 0) fail(pid_ > 0 ? explain_end() : "it is gone");
    unread_.append(chunk.data(), static_cast<std::size_t>(count));
    heard_ = now();
  }
}

bool SshSession::has_ended() {
  std::array<char, 4096> chunk{};
  for (;;) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(::recv(channel_.get(), chunk.data(), chunk.size(), MSG_DONTWAIT));
    if (count <= 0) return count == 0 || errno != EAGAIN;
    heard_ = now();
    is_silent_ = false;
  }
}

bool SshSession::reopen() {
  int status = 1;
  if (const int pid = std::exchange(pid_, -1); pid > 0) TEMP_FAILURE_RETRY(::waitpid(pid, &status, 0));
  if (status == 0 || tells_of_a_refusal(read_whole_file(complaints_file()))) reopenings_ = most_reopenings;
  if (reopenings_ == most_reopenings) return false;
  ++reopenings_;
  calls_ = 0;
  unread_.clear();
  hung_up_.reset();
  is_silent_ = false;
  call();
  return true;
}

bool SshSession::falls_silent() { return now() > heard_ + silence_limit && !std::exchange(is_silent_, true); }

SshSessions::SshSessions(const std::vector<HostEntry>& hosts, const SshOptions& options) {
  if (rlimit files{}; ::getrlimit(RLIMIT_NOFILE, &files) == 0) {
    files.rlim_cur = std::min<rlim_t>(files.rlim_max, files.rlim_cur + 2 * hosts.size());
    ::setrlimit(RLIMIT_NOFILE, &files);
  }
  for (const HostEntry& host : hosts) sessions_.emplace_back(host, options, *this);
}

void SshSessions::repeat_dropped_calls() {
  for (SshSession& session : sessions_) session.check_call();
  std::ptrdiff_t repeated = std::ranges::count_if(sessions_, [](const SshSession& session) {
    return session.stage_ == SshSession::Stage::calling && session.calls_ > 1 &&
           now() < session.heard_ + answer_limit;
  });
  for (SshSession& session : sessions_) {
    if (repeated >= most_repeated_at_once) return;
    if (session.stage_ != SshSession::Stage::dropped || now() < session.next_call_) continue;
    session.call();
    ++repeated;
  }
}

SshSessions::~SshSessions() {
  for (SshSession& session : sessions_) session.hang_up();
}

std::optional<Json> hear_launcher(const std::function<bool()>& goes_on) {
  const std::optional<std::string> line = read_line(goes_on);
  if (!line) return std::nullopt;
  Json message = Json::parse(*line, nullptr, false);
  if (!message.is_object() || message["format"] != launch::protocol) {
    throw std::runtime_error("its troth is of another version");
  }
  return message;
}

void tell_launcher(const Json& message) { std::cout << host_line_mark << line_of(message) << std::flush; }

}  // namespace troth::cli
