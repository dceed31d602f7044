// retire: takes machines out of a running cluster, with nothing lost.
#include <fmt/ranges.h>

#include "cli/launch/remote_cluster.hpp"
#include "cli/options.hpp"
#include "cli/output.hpp"

namespace troth::cli {

using namespace std::chrono_literals;
using keeper::now;

namespace {

constexpr std::ptrdiff_t most_witnesses = 2;  // which a keeper tells that it has retired
constexpr Duration longest_absence = 30s;

struct RetireOptions {
  ClusterAddress where;
  Names machines;
  double timeout = 0;
};

class Retirement {
 public:
  Retirement(Client& client, std::string machine, Names later, Instant deadline)
      : client_(client), machine_(std::move(machine)), later_(std::move(later)), deadline_(deadline) {}

  void run() {
    // It is there from just before the keeper is stopped, so that the command can be repeated.
    const fs::path note = client_.dir() / ("retiring-" + keeper::plain_name(machine_));
    if (const Names noted = keeper::read_addresses(note); noted.empty() || is_running(noted)) {
      stop(note);
    } else if (may_have_crashed(noted, name_stop(note))) {
      keeper::discard(note);
      throw std::runtime_error(is_down());
    }
    drop_host(client_.dir(), machine_);
    // The command may have been given no address but that machine's.
    client_ = Client(client_.dir(), keeper::read_addresses(note));
    forget();
    keeper::discard(note);
  }

 private:
  [[nodiscard]] std::string is_down() const { return machine_ + " is down; start it, or use troth forget"; }

  [[nodiscard]] static Names witnesses_among(const Names& noted) {
    return {std::next(noted.begin()), noted.begin() + std::min(std::ssize(noted), 1 + most_witnesses)};
  }

  // A machine of that name may have retired before.
  [[nodiscard]] std::string name_stop(const fs::path& note) const {
    return fmt::format("{}@{}", machine_, fs::last_write_time(note).time_since_epoch().count());
  }

  [[nodiscard]] bool may_have_crashed(const Names& noted, const std::string& stop) const {
    const auto has_seen_it_go = [&](const std::string& witness) {
      try {
        const Json answer =
            keeper::Connection(client_.tls(), witness).call("ping", {{"wants_farewells", true}});
        return std::ranges::count(answer.value("farewells", Names()), stop) > 0;
      } catch (const keeper::NetworkError&) {
        return false;
      }
    };
    if (std::ranges::any_of(witnesses_among(noted), has_seen_it_go)) return false;
    const Json status = Client(client_.dir(), noted).try_call("status", {{"jobs", false}}, 2s);
    return status.contains("again") || is_in(status);
  }

  // It may have joined anew, elsewhere, since the note was made.
  [[nodiscard]] bool is_running(const Names& noted) const {
    Client client(client_.dir(), noted);
    return answers(noted.front()) || answers_in(client);
  }

  // Wherever that cluster says it is.
  [[nodiscard]] bool answers_in(Client& cluster) const {
    const Json status = cluster.try_call("status", {{"jobs", false}}, 0s);
    return std::ranges::any_of(status.value("machines", Json::array()), [&](const Json& machine) {
      return machine.at("name") == machine_ && answers(machine.at("address"));
    });
  }

  [[nodiscard]] bool answers(const std::string& address) const {
    try {
      return keeper::Connection(client_.tls(), address).call("ping").at("name") == machine_;
    } catch (const keeper::NetworkError&) {
      return false;
    }
  }

  // Whether its host says that nothing listens there. The note goes if the keeper is not on its way out,
  // since a crash would then pass for the stop.
  [[nodiscard]] bool has_stopped(const fs::path& note) const {
    const Names noted = keeper::read_addresses(note);
    if (noted.empty()) return false;
    try {
      const Json answer =
          keeper::Connection(client_.tls(), noted.front(), 1s).call("ping", {{"wants_retired", true}});
      if (!answer.value("retired", true)) keeper::discard(note);
      return false;
    } catch (const keeper::NetworkError& error) {
      return error.refused() && !is_running(noted);
    }
  }

  // With a `note`, the keeper may have been told to stop, which takes a while.
  void stop(const fs::path& note) {
    Instant down_since = Instant::max();
    // The coordinator keeps the machine out of use only for as long as it is asked to.
    repeat([&]() -> std::string {
      if (has_stopped(note)) return "";
      try {
        const Json answer = client_.try_call("retire", {{"machine", machine_}, {"others", later_}}, 2s);
        if (!answer.contains("again")) down_since = Instant::max();
        const std::string waiting = answer.value("again", answer.value("waiting", ""));
        return waiting.empty() ? stop_at(answer.at("address"), note) : waiting;
      } catch (const std::runtime_error& failure) {
        if (has_stopped(note)) return "";
        // A busy machine may be given up for a moment, above all by the coordinator that has taken its place.
        down_since = std::min(down_since, now());
        if (failure.what() != is_down() || now() > down_since + longest_absence || !answers_in(client_))
          throw;
        return "it counts as down, but its keeper answers";
      }
    });
  }

  [[nodiscard]] std::string stop_at(const std::string& address, const fs::path& note) {
    Names addresses{address};
    const Json status = client_.call("status", {{"jobs", false}});
    for (const Json& machine : status.at("machines")) {
      if (machine.at("state") == "up" && machine.at("name") != machine_)
        addresses.push_back(machine.at("address"));
    }
    keeper::Connection keeper(client_.tls(), address);
    replace_whole_file(note, fmt::format("{}\n", fmt::join(addresses, "\n")));
    std::string waiting = stop_keeper(
        keeper, {{"retire", true}, {"stop", name_stop(note)}, {"witnesses", witnesses_among(addresses)}});
    if (!waiting.empty()) keeper::discard(note);
    return waiting;
  }

  void forget() {
    deadline_ = now() + 60s;
    repeat([&]() -> std::string {
      const Json status = client_.try_call("status", {{"jobs", false}}, 0s);
      if (!status.contains("again") && status.at("problem").get<std::string>().empty() && !is_in(status))
        return "";
      try {
        (void)try_to_forget(client_, {machine_}, Consent::unheard, 0s);
        return "the catalog is letting it go";
      } catch (const keeper::Refusal& refusal) {
        client_.try_another();
        return refusal.what();
      }
    });
  }

  [[nodiscard]] bool is_in(const Json& status) const {
    return std::ranges::count(status.at("catalog").at("holders").get<Names>(), machine_) > 0 ||
           std::ranges::any_of(status.at("machines"),
                               [&](const Json& machine) { return machine.at("name") == machine_; });
  }

  // `step` returns what it is waiting for, or "".
  void repeat(const std::function<std::string()>& step) {
    for (Duration pause = 10ms;; std::this_thread::sleep_for(pause = std::min<Duration>(2 * pause, 200ms))) {
      std::string waiting;
      try {
        waiting = step();
      } catch (const NoAnswer& silence) {
        if (!client_.has_answered()) throw;
        waiting = silence.what();
      }
      if (waiting.empty()) return;
      if (now() > deadline_)
        throw std::runtime_error(fmt::format("{} is not yet retired: {}", machine_, waiting));
      progress_.show(fmt::format("retiring {}: {}", machine_, waiting));
    }
  }

  Client& client_;
  const std::string machine_;
  const Names later_;
  Instant deadline_;
  ProgressLine progress_;
};

}  // namespace

void add_retire_command(CLI::App& app) {
  const auto options = std::make_shared<RetireOptions>();
  CLI::App& command = *app.add_subcommand(
      "retire", "Move everything off machines, stop them, and take them out of the cluster");
  add_address_options(command, options->where);
  command.add_option("--timeout", options->timeout, "Seconds after which to put a machine back in use");
  command.add_option("machines", options->machines, "Their names")->required();
  command.callback([options] {
    Client client = options->where.connect_directly();
    const Instant deadline = options->timeout > 0 ? now() + to_duration(options->timeout) : Instant::max();
    // Work leaves them all at once, but the catalog can spare only one at a time.
    const Names& machines = options->machines;
    for (auto machine = machines.begin(); machine != machines.end(); ++machine) {
      Retirement(client, *machine, {std::next(machine), machines.end()}, deadline).run();
      fmt::print("{} is retired\n", *machine);
    }
  });
}

}  // namespace troth::cli
