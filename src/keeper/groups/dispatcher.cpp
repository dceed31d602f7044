#include "keeper/groups/dispatcher.hpp"

#include <fmt/format.h>

#include "launch/groups.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

// The coordinator finds a silent machine far sooner. This is for one that only the dispatcher cannot hear.
constexpr unsigned link_patience_ticks = 30;
constexpr unsigned sweep_ticks = 50;
constexpr std::size_t reports_a_tick = 128;
// Planning looks at every machine, so it rests this many times as long as it took, or for a tick.
constexpr int rest_after_planning = 8;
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
      tree_(machine.self.name),
      links_(machine, address_of_, std::bind_front(&Dispatcher::hear, this)),
      advancer_(machine.loop, [this] { advance(); }),
      lifetime_(machine.loop) {}

Dispatcher::~Dispatcher() {
  machine_.janitor.post([folder = folder_] { folder.remove(); });
}

void Dispatcher::follow(const Order& order, const Signal& signal) {
  if (order.token != order_.token) {
    plan_.end_trunk_attempt();
    reported_before_ = reported_;
    order_ = order;
  }
  if (std::exchange(committed_, signal.committed) != signal.committed) plan_.note_trunk_commit();
  trunk_is_paused_ = signal.paused && signal.attempt == order.attempt;
}

void Dispatcher::follow(const Crew& crew) {
  if (std::exchange(crew_, crew) == crew) return;
  plan_.set_crew(crew);
  tree_.set_crew(crew);
  send_seats();
  request_advance();
}

unsigned Dispatcher::report_ticks() const {
  return static_cast<unsigned>(1 + crew_.boots.size() / reports_a_tick);
}

void Dispatcher::hear(const Json& report) {
  const std::string name = report.at("machine");
  if (!tree_.hear(name, report.at("serial"))) return;
  plan_.hear(name, report, now());
  if (report.contains("is_first")) {
    plan_.repeat_orders(name);
    tree_.repeat_seats(name);
    send_seats();
  }
  if (!report.contains("is_routine")) request_advance();
}

void Dispatcher::send_seats() {
  for (const auto& [foreman, seats] : tree_.take_seats()) {
    const Json call{{"job", order_.submission.id},
                    {"life", order_.life_in_timeline()},
                    {"attempt", order_.attempt},
                    {"address", machine_.self.address}};
    foreman.empty() ? links_.follow(seats, call) : links_.post(foreman, {{"seats", seats}, {"call", call}});
  }
}

void Dispatcher::send_orders() {
  std::map<std::string, Json> messages;
  for (const auto& [name, orders] : plan_.take_orders()) {
    const std::string& foreman = tree_.foreman_of(name);
    Json& message = foreman.empty() ? messages[name] : messages[foreman]["for"][name];
    message["orders"] = orders;
    message["report_ticks"] = report_ticks();
  }
  for (const auto& [name, message] : messages) links_.post(name, message);
}

void Dispatcher::take_requests(const Json& message, const fs::path& folder) {
  const auto then =
      lifetime_.bind([this, token = order_.token](const std::vector<GroupPlan::Request>& requests,
                                                  const std::string& error) {
        if (token != order_.token) return;
        if (!error.empty()) return fail(error);
        plan_.want(requests);
        request_advance();
      });
  intake_.post([bundles = folder_, offered = message.at("requests").get<std::vector<launch::GroupRequest>>(),
                libraries = message.at("libraries").get<launch::LibraryCopies>(), folder, then] {
    std::vector<GroupPlan::Request> requests;
    std::map<std::string, Blob> values;
    try {
      for (const launch::GroupRequest& each : offered) {
        if (each.tasks.empty()) {
          requests.push_back({each.serial, {}, 0});
          continue;
        }
        if (!values.contains(each.values))
          values[each.values] = bundles.take(folder / plain_name(each.values));
        requests.push_back({each.serial,
                            {bundles.take(folder / plain_name(each.tasks)), values[each.values], libraries},
                            each.share});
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

void Dispatcher::request_advance() { advancer_.request(std::max(rests_until_ - now(), Duration())); }

void Dispatcher::advance() {
  const Instant began = now();
  plan_.advance(began);
  rests_until_ = now() + std::min<Duration>(rest_after_planning * (now() - began), tick_period);
  if (!plan_.failure().empty()) return fail(plan_.failure());
  answer_trunk();
  send_orders();
  std::ranges::move(plan_.take_finished(), std::back_inserter(unfetched_));
  fetch_results();
}

// A final cut might or might not have a result that came during it.
void Dispatcher::answer_trunk() {
  Attempt* const trunk = trunk_();
  if (trunk == nullptr || trunk_is_paused_) return;
  const auto tell = [trunk](const launch::GroupResult& result) {
    Json message = result;
    message["type"] = "group_returned";
    trunk->tell_root(message);
  };
  for (const GroupPlan::Answer& answer : plan_.take_answers())
    tell({answer.serials, folder_.path_of(answer.result)});
  for (const auto& [serial, why] : plan_.take_handed_back()) {
    log_line(fmt::format("job {}: a group goes back to the trunk: {}", order_.submission.id, why));
    tell({{serial}, ""});
  }
}

void Dispatcher::fetch_results() { unfetched_.remove_if(std::bind_front(&Dispatcher::fetch, this)); }

bool Dispatcher::fetch(const GroupPlan::Finished& finished) {
  const std::string foreman =
      crew_.boots.contains(finished.machine) ? tree_.foreman_of(finished.machine) : "";
  const std::string source = foreman.empty() ? finished.machine : foreman;
  if (!sources_.insert(source).second) return false;
  const auto conclude = [this, id = finished.id, source](bool fetched) {
    plan_.note_fetched(id, fetched, now());
    sources_.erase(source);
    fetch_results();
    request_advance();
  };
  lifetime_.offload(
      [folder = folder_, result = finished.result, address = address_of_(finished.machine),
       relay = address_of_(foreman)] { return folder.obtain(result, address, relay); },
      [conclude](const fs::path&) { conclude(true); },
      [conclude, machine = finished.machine](const std::string& error) {
        log_line(fmt::format("a group runs again, since {} did not give its result: {}", machine, error));
        conclude(false);
      });
  return true;
}

std::vector<Dismissal> Dispatcher::tick() {
  std::vector<Dismissal> dismissals;
  for (const std::string& name : tree_.tick(link_patience_ticks + 4 * report_ticks()))
    dismissals.push_back({order_.submission.id, order_.life_in_timeline(), order_.attempt, machine_.self.name,
                          name, tree_.seat_of(name)});
  send_seats();
  links_.tick();
  if (++ticks_ % sweep_ticks == 0) {
    intake_.post([folder = folder_, hashes = plan_.hashes_in_use(),
                  as_of = fs::file_time_type::clock::now() - unclaimed_bundle_life] {
      folder.keep_only(hashes, as_of);
    });
  }
  request_advance();
  return dismissals;
}

// A later seat may have brought it orders since.
void Dispatcher::note_obeyed(const Dismissal& dismissal) {
  if (dismissal.life != order_.life_in_timeline() || dismissal.attempt != order_.attempt ||
      !tree_.vacate(dismissal.machine, dismissal.seat))
    return;
  plan_.lose(dismissal.machine);
  send_seats();
  request_advance();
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
