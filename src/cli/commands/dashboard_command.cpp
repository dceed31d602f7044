// dashboard: a door on loopback for browsers and scrapers, which cannot use the cluster's certificate.
//
// Other users of the host can reach loopback too, so the door has a token, which lets its holder look and
// nothing more. It is never in a command line, a request's path or a cookie: a browser would send a cookie
// to every port of localhost.
//
// While this command is stopped, anybody may take its port. So it serves only TLS, under a certificate that
// lasts: a caller that knows it sends nothing to another server, and takes nothing from one.
#include <fmt/format.h>

#include <boost/asio/ip/host_name.hpp>

#include "cli/options.hpp"
#include "cli/trace/inquiry.hpp"
#include "control/acceptor.hpp"
#include "control/checks.hpp"
#include "dashboard/door.hpp"
#include "dashboard/secrets.hpp"

namespace troth::cli {

using namespace std::chrono_literals;

namespace {

constexpr const char* loopback = "127.0.0.1";
constexpr unsigned max_connections = 256;

struct DashboardOptions {
  ClusterAddress where;
  std::uint16_t port = 0;
  fs::path keep;
  fs::path token_file;
};

// One certificate for all of a user's clusters, so that a browser has to learn only one.
fs::path users_dashboard_folder() {
  if (const char* state = ::secure_getenv("XDG_STATE_HOME"); state != nullptr && *state != '\0')
    return fs::path(state) / "troth/dashboard";
  if (const char* home = ::secure_getenv("HOME"); home != nullptr && *home != '\0')
    return fs::path(home) / ".local/state/troth/dashboard";
  throw std::runtime_error("HOME is not set, so name a folder for the dashboard's certificate with --keep");
}

// Of the first job on the page, if that is running. Every machine is asked, so an answer is kept for a while.
class LiveDiagnosis {
 public:
  void add_to(Json& overview, Client& client) {
    const Json job = overview.value("/page/jobs/0"_json_pointer, Json::object());
    if (job.value("state", "") != "running") return;
    if (job["id"] != id_ || keeper::now() > asked_at_ + (lines_.empty() ? 2s : 5s)) {
      id_ = job["id"];
      try {
        lines_ = diagnose_running(client, job);
      } catch (const keeper::Refusal&) {
        lines_.clear();  // the job has been deleted
      }
      asked_at_ = keeper::now();
    }
    overview["diagnosis"] = lines_;
  }

 private:
  std::string id_;
  Names lines_;
  Instant asked_at_;
};

void run(const DashboardOptions& options) {
  // A scraper that is still set up for that file sends its token to whoever has the port.
  if (!options.token_file.empty()) {
    throw std::runtime_error(
        "--token-file is gone, since its token was sent in the clear. Give --keep FOLDER, and have the "
        "scraper "
        "use https, with FOLDER/certificate.pem as ca_file and the new FOLDER/token; see "
        "docs/cluster/monitoring.md");
  }
  Client client = options.where.connect();
  std::timed_mutex asking;
  Json latest;
  Json latest_request;
  Instant latest_at;
  LiveDiagnosis diagnosis;
  const auto overview = [&](const Json& request) {
    // Requests must not pile up behind one that is waiting for a silent machine, so they share its answer.
    const Instant arrived = keeper::now();
    const std::unique_lock turn(asking, 8s);
    if (!turn) throw std::runtime_error("the cluster is slow to answer");
    // Without a coordinator, every request has the same answer.
    if (latest_at < arrived || (request != latest_request && !latest.contains("again"))) {
      latest = client.try_call("overview", request, 1s);
      diagnosis.add_to(latest, client);
      latest_request = request;
      latest_at = keeper::now();
    }
    return keeper::overview_text(latest);
  };
  const bool keeps = !options.keep.empty();
  // A service may start before its cluster, but a person should hear of a wrong folder at once.
  if (!keeps) overview(Json::object());
  const fs::path folder = keeps ? options.keep : users_dashboard_folder();
  keeper::make_private_folder(folder);
  // A person can be talked past a browser's warning, so a browser's token dies with this process.
  Names tokens{dashboard::new_token()};
  if (keeps) tokens.push_back(dashboard::token_kept_in(folder));
  dashboard::Door door({overview, tokens}, dashboard::identity_kept_in(folder));

  const keeper::Listener listener = keeper::listen_on(loopback, {options.port, options.port});
  const std::string site = fmt::format("https://{}:{}/", loopback, listener.port);
  const std::string link = site + '#' + tokens.front();
  // A service's output ends up in logs.
  const std::string where =
      keeps ? "the link in " + dashboard::keep_link_in(folder, link).string() : "that link";
  fmt::print("{}\n", keeps ? site : link);
  (void)std::fflush(stdout);
  fmt::print(stderr,
             "Open {0} in a browser. Ctrl-C closes the dashboard.\n"
             "A browser that does not know {4} warns of it. Accept it only while this command runs.\n"
             "From another computer, first run: ssh -N -o ExitOnForwardFailure=yes -L {2}:{1}:{2}:{1} {3}\n",
             where, listener.port, loopback, boost::asio::ip::host_name(),
             (folder / dashboard::certificate_file).string());
  keeper::accept_connections(listener.socket, max_connections,
                             [&](const keeper::Descriptor& socket) { door.serve(socket.get()); });
}

}  // namespace

void add_dashboard_command(CLI::App& app) {
  const auto options = std::make_shared<DashboardOptions>();
  CLI::App& command =
      *app.add_subcommand("dashboard", "Open the cluster's dashboard and /metrics on this host");
  add_address_options(command, options->where);
  command.add_option("--port", options->port, "The port on loopback; the default is any");
  command.add_option("--keep", options->keep,
                     "Keep the token and the certificate in this folder, as Prometheus needs");
  command.add_option("--token-file", options->token_file)->group("");
  command.callback([options] { run(*options); });
}

}  // namespace troth::cli
