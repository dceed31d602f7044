#include "keeper/groups/dispatcher.hpp"

#include <fmt/format.h>

#include "launch/groups.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

// The coordinator finds a silent machine far sooner. This is for one that only the dispatcher cannot hear.
constexpr unsigned link_patience_ticks = 30;
constexpr unsigned redial_ticks = 3;
constexpr unsigned sweep_ticks = 50;
constexpr std::size_t reports_a_tick = 128;
constexpr Duration planning_time_a_machine = 40us;
constexpr Duration unclaimed_bundle_life = 1min;

}  // namespace

Dispatcher::Dispatcher(Machine& machine, const Order& order, const std::string& identity,
                       Attempt::Addresses address_of, std::function<Attempt*()> trunk)
    : machine_(machine),
      order_(order),
      identity_(identity),
      address_of_(std::move(address_of)),
      trunk_(std::move(trunk)),
      folder_(machine, order.life, BundleFolder::Owner::dispatcher),
      plan_(
          identity, [] { return security::random_hex(8); }, order.attempt > 1, now()),
      advancer_(machine.loop, [this] { advance(); }),
      lifetime_(machine.loop) {}

Dispatcher::~Dispatcher() {
  *over_ = true;
  for (const auto& [name, link] : links_) {
    if (link.connection) link.connection->interrupt();
  }
  machine_.janitor.post([folder = folder_] { folder.remove(); });
}

void Dispatcher::follow(const Order& order, const Checkpoint& committed) {
  if (order.token != order_.token) {
    plan_.end_trunk_attempt();
    reported_before_ = reported_;
    order_ = order;
  }
  if (std::exchange(committed_, committed) != committed) plan_.note_trunk_commit();
}

void Dispatcher::follow(const Crew& crew) {
  plan_.set_crew(crew);
  std::erase_if(links_, [&](const auto& entry) {
    const auto member = crew.boots.find(entry.first);
    if (member != crew.boots.end() && member->second == entry.second.boot) return false;
    if (entry.second.connection) entry.second.connection->interrupt();
    return true;
  });
  for (const auto& [name, boot] : crew.boots) {
    if (const auto [link, is_new] = links_.try_emplace(name, Link{boot}); is_new) dial(name, link->second);
  }
  advancer_.request();
}

unsigned Dispatcher::report_ticks() const {
  return static_cast<unsigned>(1 + links_.size() / reports_a_tick);
}

void Dispatcher::dial(const std::string& name, Link& link) {
  link.is_dialling = true;
  const Json request{{"job", order_.submission.id},
                     {"life", order_.life},
                     {"boot", link.boot},
                     {"attempt", order_.attempt},
                     {"address", machine_.self.address}};
  const auto heard = lifetime_.bind(std::bind_front(&Dispatcher::hear, this, name, link.boot));
  const auto ended = lifetime_.bind([this, name](const std::shared_ptr<Connection>& connection) {
    const auto found = links_.find(name);
    if (found == links_.end() || (found->second.connection && found->second.connection != connection)) return;
    found->second.is_dialling = false;
    found->second.dial_in_ticks = std::exchange(found->second.connection, nullptr) ? 0 : redial_ticks;
  });
  in_background([tls = machine_.tls, address = address_of_(name), request, heard, ended, over = over_] {
    std::shared_ptr<Connection> connection;
    try {
      connection = std::make_shared<Connection>(tls, address);
      connection->call("crew", request);
      connection->stream(
          [&](const Json& report) { *over ? connection->interrupt() : heard(connection, report); });
    } catch (const std::exception&) {
      // It is dialled again for as long as it is in the crew.
      return ended(connection);
    }
    ended(connection);
  });
}

void Dispatcher::hear(const std::string& name, const std::string& boot,
                      const std::shared_ptr<Connection>& connection, const Json& report) {
  const auto found = links_.find(name);
  if (found == links_.end() || found->second.boot != boot) return connection->interrupt();
  Link& link = found->second;
  link.quiet_ticks = 0;
  plan_.hear(name, report, now());
  if (std::exchange(link.connection, connection) != connection) plan_.repeat_orders(name);
  advancer_.request(static_cast<std::int64_t>(links_.size()) * planning_time_a_machine);
}

void Dispatcher::take_requests(const Json& message, const fs::path& folder) {
  const auto then =
      lifetime_.bind([this, token = order_.token](const std::vector<GroupPlan::Request>& requests,
                                                  const std::string& error) {
        if (token != order_.token) return;
        if (!error.empty()) return fail(error);
        plan_.want(requests);
        advancer_.request();
      });
  intake_.post([bundles = folder_, offered = message.at("requests").get<std::vector<launch::GroupRequest>>(),
                folder, then] {
    std::vector<GroupPlan::Request> requests;
    std::map<std::string, Blob> values;
    try {
      for (const launch::GroupRequest& each : offered) {
        if (!values.contains(each.values))
          values[each.values] = bundles.take(folder / plain_name(each.values));
        requests.push_back(
            {each.serial, {bundles.take(folder / plain_name(each.tasks)), values[each.values]}, each.share});
      }
      then(requests, std::string());
    } catch (const std::exception& error) {
      then(requests, std::string(error.what()));
    }
  });
}

void Dispatcher::fail(const std::string& why) {
  if (Attempt* const trunk = trunk_()) trunk->complain({Trouble::ungrouped, why});
}

void Dispatcher::advance() {
  plan_.advance(now());
  if (!plan_.failure().empty()) return fail(plan_.failure());
  for (const auto& [name, orders] : plan_.take_orders()) {
    if (const std::shared_ptr<Connection>& connection = links_.at(name).connection)
      connection->post(encode_frame({{"orders", orders}, {"report_ticks", report_ticks()}}));
  }
  for (const GroupPlan::Finished& finished : plan_.take_finished()) fetch(finished);
  Attempt* const trunk = trunk_();
  if (trunk == nullptr) return;
  for (const GroupPlan::Answer& answer : plan_.take_answers()) {
    Json message = launch::GroupResult{answer.serials, folder_.path_of(answer.result)};
    message["type"] = "group_returned";
    trunk->tell_root(message);
  }
}

void Dispatcher::fetch(const GroupPlan::Finished& finished) {
  const auto then = lifetime_.bind([this, id = finished.id](bool fetched) {
    plan_.note_fetched(id, fetched, now());
    advancer_.request();
  });
  in_background([folder = folder_, finished, address = address_of_(finished.machine), then] {
    try {
      (void)folder.obtain(finished.result, address);
      then(true);
    } catch (const std::exception& error) {
      log_line(fmt::format("a group runs again, since {} did not give its result: {}", finished.machine,
                           error.what()));
      then(false);
    }
  });
}

void Dispatcher::tick() {
  for (auto& [name, link] : links_) {
    if (++link.quiet_ticks > link_patience_ticks + 2 * report_ticks()) {
      link.quiet_ticks = 0;
      plan_.lose(name);
      if (link.connection) link.connection->interrupt();
    }
    if (!link.is_dialling && link.dial_in_ticks-- == 0) dial(name, link);
  }
  if (++ticks_ % sweep_ticks == 0) {
    intake_.post([folder = folder_, hashes = plan_.hashes_in_use(),
                  as_of = fs::file_time_type::clock::now() - unclaimed_bundle_life] {
      folder.keep_only(hashes, as_of);
    });
  }
  advancer_.request();
}

Tally Dispatcher::unreported() const {
  Tally tally = plan_.tally();
  tally.cpu_seconds = std::max(0.0, tally.cpu_seconds - reported_before_.cpu_seconds);
  return tally;
}

void Dispatcher::add_to(Tally& tally) {
  reported_ = plan_.tally();
  Tally more = unreported();
  more.attempt = tally.attempt;
  merge(tally, more);
}

void Dispatcher::add_to(Share& share) const {
  if (share.result.hash.empty()) return;
  const Tally tally = unreported();
  share.usage += {.cpu_seconds = tally.cpu_seconds, .private_bytes = tally.peak_bytes};
  share.figures["groups"] = tally.groups;
}

}  // namespace troth::keeper
