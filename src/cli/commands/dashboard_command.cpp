// dashboard: a door on loopback for browsers and scrapers, which cannot use the cluster's certificate.
//
// Other users of the host can reach loopback too, so the door has a token, which lets its holder look and
// nothing more. It is never in a command line, a request's path or a cookie: a browser would send a cookie
// to every port of localhost.
//
// While this command is stopped, anybody may take its port and be sent a token that lasts. So such a token
// serves only the accounts that could have read it from its file. An open page never sends it, and checks
// who answers.
#include <fmt/format.h>
#include <sys/socket.h>

#include <boost/asio/ip/host_name.hpp>

#include "cli/options.hpp"
#include "control/acceptor.hpp"
#include "dashboard/site.hpp"
#include "keeper/monitor/metrics_collector.hpp"
#include "security/accounts.hpp"

namespace troth::cli {

using namespace std::chrono_literals;

namespace {

constexpr const char* loopback = "127.0.0.1";
constexpr unsigned max_connections = 256;
constexpr std::chrono::seconds request_patience{10};
constexpr std::size_t token_bytes = 16;
constexpr std::size_t shortest_token = 16;

struct DashboardOptions {
  ClusterAddress where;
  std::uint16_t port = 0;
  fs::path token_file;
};

std::string token_in(const fs::path& file) {
  if (!fs::exists(file)) replace_whole_file(file, security::random_hex(token_bytes) + "\n");
  const auto unusable = [&](const char* why) {
    return std::runtime_error(fmt::format("cannot use the token in {}: {}", file.string(), why));
  };
  if ((fs::status(file).permissions() & fs::perms::others_all) != fs::perms::none)
    throw unusable("every user can open the file; run chmod 600 on it, or 640 to let in its group");
  std::string token = CLI::detail::trim_copy(read_whole_file(file));
  if (token.size() < shortest_token ||
      !std::ranges::all_of(token, [](char each) { return each > ' ' && each <= '~'; }))
    throw unusable("it must be one word of at least 16 ASCII characters; a missing file is made anew");
  return token;
}

struct CallerLeft {};

std::string objection_to(const keeper::Descriptor& socket, const fs::path& token_file) {
  const uid_t caller = security::account_of_peer(socket.get());
  if (caller == ::geteuid() || security::may_read(caller, token_file)) return "";
  return fmt::format("the token serves only accounts that can read its file, and user {} cannot", caller);
}

void serve(dashboard::Site site, const keeper::Descriptor& socket, const fs::path& token_file) {
  if (!token_file.empty()) site.objection = [&] { return objection_to(socket, token_file); };
  const timeval patience{request_patience.count(), 0};
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO})
    ::setsockopt(socket.get(), SOL_SOCKET, option, &patience, sizeof patience);
  const auto receive = [&, deadline = keeper::now() + request_patience] {
    std::array<char, 4096> bytes{};
    const ssize_t count = TEMP_FAILURE_RETRY(::recv(socket.get(), bytes.data(), bytes.size(), 0));
    if (count <= 0 || keeper::now() > deadline) throw CallerLeft();
    return std::string(bytes.data(), count);
  };
  try {
    const std::string response = dashboard::answer_request(site, receive);
    ::send(socket.get(), response.data(), response.size(), 0);  // it blocks until all has gone, or fails
  } catch (const CallerLeft&) {
    return;  // browsers open connections that they never use
  }
}

void run(const DashboardOptions& options) {
  Client client = options.where.connect();
  std::timed_mutex asking;
  Json latest;
  Instant latest_at;
  const auto overview = [&] {
    // Requests must not pile up behind one that is waiting for a silent machine, so they share its answer.
    const Instant arrived = keeper::now();
    const std::unique_lock turn(asking, 8s);
    if (!turn) throw std::runtime_error("the cluster is slow to answer");
    try {
      if (latest_at < arrived) {
        latest = client.try_call("overview", Json::object(), 1s);
        latest_at = keeper::now();
      }
      return keeper::overview_text(latest);
    } catch (const keeper::Refusal& refusal) {
      throw std::runtime_error(
          fmt::format("the keepers may be older than this troth, and need a restart: {}", refusal.what()));
    }
  };
  const bool has_file = !options.token_file.empty();
  // The secret outlasts this process, so that an open page goes on after a restart.
  const dashboard::Site site{overview,
                             has_file ? token_in(options.token_file) : security::random_hex(token_bytes),
                             security::Credentials::load(client.dir() / keeper::credentials_folder).pack()};
  // A service may start before its cluster, but a person should hear of a wrong folder at once.
  if (!has_file) overview();

  const keeper::Listener listener = keeper::listen_on(loopback, {options.port, options.port});
  // A service's output ends up in logs, so a token that outlives this process is not printed.
  fmt::print("http://{}:{}/{}\n", loopback, listener.port, has_file ? "" : "#" + *site.token);
  (void)std::fflush(stdout);
  fmt::print(stderr,
             "Open that link in a browser{0}. Ctrl-C closes the dashboard.\nFrom another computer, first "
             "run: ssh -N -L {1}:{2}:{1} {3}\n",
             has_file ? ", and give it the token in " + options.token_file.string() : "", listener.port,
             loopback, boost::asio::ip::host_name());
  keeper::accept_connections(listener.socket, max_connections, [&](const keeper::Descriptor& socket) {
    serve(site, socket, options.token_file);
  });
}

}  // namespace

void add_dashboard_command(CLI::App& app) {
  const auto options = std::make_shared<DashboardOptions>();
  CLI::App& command =
      *app.add_subcommand("dashboard", "Open the cluster's dashboard and /metrics on this host");
  add_address_options(command, options->where);
  command.add_option("--port", options->port, "The port on loopback; the default is any");
  command.add_option("--token-file", options->token_file,
                     "Keep the token in this file, as Prometheus needs; it is made if missing");
  command.callback([options] { run(*options); });
}

}  // namespace troth::cli
