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

#include "catalog/child_process.hpp"
#include "control/process.hpp"

namespace troth::cli {

using namespace std::chrono_literals;
using keeper::now;

namespace {

constexpr Duration answer_limit = 90s;
constexpr Duration tidying_limit = 35s;
constexpr Duration silence_limit = 30s;
constexpr int shell_found_nothing = 127;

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

SshSession::SshSession(HostEntry host, const SshOptions& options)
    : host_(std::move(host)), complaints_(::memfd_create("ssh", MFD_CLOEXEC)), asked_(now()), heard_(now()) {
  const std::optional<fs::path> ssh = catalog::find_program("ssh");
  if (!ssh) throw std::runtime_error("--hosts needs ssh, which is not on PATH");
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0)
    keeper::throw_errno("cannot start ssh");
  channel_ = keeper::Descriptor(ends[0]);
  const keeper::Descriptor far_end(ends[1]);

  // A host stops for good when its session ends, so that must outlast any partition which the host outlasts.
  // Its own end of the connection gives up after about 15 minutes.
  Names arguments{"ssh",
                  "-T",
                  "-oBatchMode=yes",
                  "-oConnectTimeout=20",
                  "-oServerAliveInterval=20",
                  "-oServerAliveCountMax=50"};
  if (!options.config.empty()) arguments.insert(arguments.end(), {"-F", fs::absolute(options.config)});
  if (!host_.user.empty()) arguments.insert(arguments.end(), {"-l", host_.user});
  const std::string program =
      options.program.empty() ? fs::read_symlink("/proc/self/exe").string() : options.program;
  arguments.insert(arguments.end(), {"--", host_.name, fmt::format("exec {} host", shell_quoted(program))});
  pid_ = keeper::spawn({.program = *ssh,
                        .arguments = arguments,
                        .directory = "/",
                        .descriptors = {far_end.get(), far_end.get(), complaints_.get()}});
}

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
  message["format"] = keeper::format_version;
  const std::string line = line_of(message);
  asked_ = now();
  TEMP_FAILURE_RETRY(::send(channel_.get(), line.data(), line.size(), MSG_NOSIGNAL));
}

void SshSession::fail(const std::string& why) const { throw std::runtime_error(host_.name + ": " + why); }

std::string SshSession::explain_end() {
  int status = 0;
  const int pid = std::exchange(pid_, -1);
  TEMP_FAILURE_RETRY(::waitpid(pid, &status, 0));
  const std::string words =
      boost::trim_copy(keeper::last_line(fmt::format("/proc/self/fd/{}", complaints_.get())));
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
    pollfd wanted{channel_.get(), POLLIN, 0};
    if (::poll(&wanted, 1, 50) <= 0) {
      if (now() > asked_ + answer_limit) fail("it does not answer");
      continue;
    }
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

bool SshSession::falls_silent() { return now() > heard_ + silence_limit && !std::exchange(is_silent_, true); }

SshSessions::SshSessions(const std::vector<HostEntry>& hosts, const SshOptions& options) {
  if (rlimit files{}; ::getrlimit(RLIMIT_NOFILE, &files) == 0) {
    files.rlim_cur = std::min<rlim_t>(files.rlim_max, files.rlim_cur + 2 * hosts.size());
    ::setrlimit(RLIMIT_NOFILE, &files);
  }
  for (const HostEntry& host : hosts) sessions_.emplace_back(host, options);
}

SshSessions::~SshSessions() {
  for (SshSession& session : sessions_) session.hang_up();
}

std::optional<Json> hear_launcher(const std::function<bool()>& goes_on) {
  const std::optional<std::string> line = read_line(goes_on);
  if (!line) return std::nullopt;
  Json message = Json::parse(*line, nullptr, false);
  if (!message.is_object() || message["format"] != keeper::format_version) {
    throw std::runtime_error("its troth is of another version");
  }
  return message;
}

void tell_launcher(const Json& message) { std::cout << host_line_mark << line_of(message) << std::flush; }

}  // namespace troth::cli
