#include "keeper/requests/client_requests.hpp"

#include <malloc.h>

#include <thread>

#include "control/checks.hpp"
#include "dashboard/site.hpp"
#include "folder/succession.hpp"
#include "keeper/membership/election.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr std::size_t shown_jobs = 20;  // on the dashboard, of those that are queued and of those that ended

}  // namespace

ClientRequests::ClientRequests(RequestTable& table, Machine& machine, Tree& tree, WhyQuery& why_query,
                               MetricsCollector& metrics, catalog::Service& catalog,
                               std::unique_ptr<Coordinator>& coordinator)
    : machine_(machine),
      tree_(tree),
      why_query_(why_query),
      metrics_(metrics),
      catalog_(catalog),
      coordinator_(coordinator) {
  for (const char* const type : {"submit", "wait", "cancel", "hold", "resume", "lives", "delete", "retire",
                                 "inquire", "post", "letters", "locate"})
    table.add(type, std::bind_front(&ClientRequests::coordinate, this));
  table.add_exchange("status", [this](Connection& client, const Json& request) {
    client.send(client.keep_alive([&] { return coordinate(request); }));
    ::malloc_trim(0);  // the list of jobs is many small blocks, whose pages malloc would keep for good
  });
  table.add("overview", std::bind_front(&ClientRequests::overview, this));
  table.add("inquire_here", [this](const Json& request) {
    return on_loop([&](const Reply& reply) { why_query_.ask_here(request, reply); });
  });
  table.add_exchange("put", std::bind_front(&ClientRequests::take_upload, this));
  table.add("forget", std::bind_front(&ClientRequests::forget, this));
  table.add_exchange("stop", std::bind_front(&ClientRequests::stop, this));
  table.add("has_room_for_credentials", std::bind_front(&Rekeying::claim, &rekeying_));
  table.add("take_credentials", std::bind_front(&Rekeying::take, &rekeying_));
}

Json ClientRequests::coordinate(const Json& request) {
  if (request.at("type") == "submit" && !request.contains("uploaded_to") &&
      machine_.loop.ask([&] { return coordinator_ != nullptr; })) {
    const Submission submission = request.at("submission");
    Names missing;
    if (!machine_.blobs.find(submission.program)) missing.push_back(submission.program.hash);
    for (const auto& [name, blob] : submission.inputs) {
      if (!machine_.blobs.find(blob)) missing.push_back(blob.hash);
    }
    if (!missing.empty()) return {{"missing", missing}};
  }
  Json answer = on_loop([&](const Reply& reply) {
    if (coordinator_ && request.at("type") == "inquire") return why_query_.ask_all(request, reply);
    if (coordinator_) return coordinator_->handle(request, reply);
    // A coordinator's pulse can arrive before its address.
    const std::string address = tree_.rooted() ? tree_.presence_of(tree_.last_coordinator()).address : "";
    reply(address.empty() ? without_coordinator() : Json{{"redirect", address}});
  });
  if (request.at("type") == "status" && !answer.contains("redirect")) {
    catalog::Health health = catalog_.health();
    std::erase_if(health.holders,
                  [&](const std::string& name) { return std::ranges::count(health.restarted, name) > 0; });
    // The catalog may not yet have missed a holder that the coordinator has.
    const auto is_missed = [&](const std::string& name) { return tree_.presence_of(name).state != "up"; };
    if (health.backend == "etcd" && !health.healing)
      health.healing =
          machine_.loop.ask([&] { return tree_.rooted() && std::ranges::any_of(health.holders, is_missed); });
    answer["catalog"] = {{"backend", health.backend},
                         {"holders", health.holders},
                         {"problem", health.problem},
                         {"healing", health.healing}};
    if (request.value("jobs", true)) answer["split_from"] = read_succession(machine_.dir()).left;
  }
  return answer;
}

// What this keeper last knew, for a `status` that has nothing better to show.
Json ClientRequests::without_coordinator() const {
  const std::string problem = machine_.locked_out ? locked_out_problem : catalog_.health().problem;
  const std::string why =
      machine_.self.name + " has no coordinator" + (problem.empty() ? "" : ": " + problem);
  const auto entry = [](const Member& member, const char* state) {
    return Json{{"name", member.name},       {"state", state},
                {"keeper_pid", member.pid},  {"dir", member.dir},
                {"address", member.address}, {"node_pids", Json::array()}};
  };
  Json answer{{"again", why}, {"problem", why}, {"coordinator", nullptr}, {"jobs", Json::array()}};
  answer["machines"].push_back(entry(machine_.self, "cut off"));
  for (const auto& [key, value] : tree_.board().items()) {
    const std::string name = key.substr(key.find('/') + 1);
    if (key.starts_with(member_prefix) && name != machine_.self.name) {
      answer["machines"].push_back(entry({.name = name, .address = value.at("address")}, "unknown"));
    }
  }
  for (const std::string& job : tree_.jobs_with_orders()) {
    const Json& order = *tree_.find(board_key(order_prefix, job));
    answer["jobs"].push_back({{"id", job},
                              {"state", "running"},
                              {"waiting", why},
                              {"attempts", order.at("attempt")},
                              {"command", order.at("submission").at("command")}});
  }
  return answer;
}

Json ClientRequests::on_loop(const std::function<void(const Reply&)>& action) {
  auto promise = std::make_shared<std::promise<Json>>();
  std::future<Json> future = promise->get_future();
  machine_.loop.ask([&] {
    action([promise = std::move(promise)](Json answer) { promise->set_value(std::move(answer)); });
  });
  try {
    if (future.wait_for(usual_timeout) == std::future_status::ready) return future.get();
  } catch (const std::future_error&) {
    const std::string problem = catalog_.health().problem;
    return {{"again", "the coordinator is changing, or cannot reach the catalog" +
                          (problem.empty() ? "" : ": " + problem)}};
  }
  return {{"again", "the catalog does not answer"}};
}

// The caller has shown one of the cluster's certificates. It need not know who coordinates, so this keeper
// asks.
void ClientRequests::serve_dashboard(Connection& caller) {
  const auto find_overview = [this](const Json& request) {
    Json answer = overview(request);
    if (answer.contains("redirect"))
      answer = Connection(machine_.tls, answer["redirect"].get<std::string>()).call("overview", request);
    return overview_text(answer);
  };
  caller.send_bytes(
      dashboard::answer_request({.overview = find_overview}, [&] { return caller.receive_some(); }));
}

Json ClientRequests::overview(const Json& request) {
  Json question{{"type", "status"}, {"most_jobs", shown_jobs}};
  if (request.contains("page")) question["page"] = request["page"];
  Json status = coordinate(question);
  if (!status.contains("machines")) return status;
  return overview_of(status, on_loop([&](const Reply& reply) { metrics_.look(reply); }));
}

void ClientRequests::take_upload(Connection& client, const Json& request) {
  machine_.require_disk();
  const Blob blob = request.at("blob");
  machine_.blobs.require_room(blob.bytes);
  client.send(Json::object());
  Json answer = Json::object();
  const auto choose = [&] {
    return coordinator_ ? coordinator_->follower_for(request.value("job", "")) : std::nullopt;
  };
  if (const auto follower = blob.bytes < least_overlapped_bytes ? std::nullopt : machine_.loop.ask(choose)) {
    answer["follower"] = follower->name;
    in_background([&machine = machine_, address = follower->address, blob] {
      machine.caller.call(address, "obtain", {{"blob", blob}, {"relay", machine.self.address}});
    });
  }
  machine_.blobs.add([&](const Sink& sink) { client.receive_bytes(blob.bytes, sink); }, blob);
  client.send(answer);
}

Json ClientRequests::forget(const Json& request) {
  // The coordinator's status may have shown a machine down before this keeper's board does.
  const Instant deadline = now() + 2s;
  for (const std::string& name : request.at("machines").get<Names>()) {
    const auto is_up = [&] { return tree_.rooted() && tree_.presence_of(name).state == "up"; };
    while (name == machine_.self.name || machine_.loop.ask(is_up)) {
      if (name == machine_.self.name || now() > deadline)
        throw Refusal(name + " is up; stop its keeper first");
      std::this_thread::sleep_for(20ms);
    }
  }
  // A catalog that answers needs no rebuilding, and its coordinator may yet refuse.
  const bool stalled = catalog_.store().get(leader_key, 2s).status != catalog::Status::ok;
  if (stalled && !request.value("may_rebuild", true)) return {{"again", "the catalog does not answer"}};
  machine_.receipts = std::make_shared<const Json>(request.value("accepted", Json::object()));
  const std::string objection =
      stalled ? catalog_.give_up_on(request.at("machines"), request.value("force", false)) : "";
  if (!objection.empty()) throw Refusal(objection);
  Json answer = coordinate(request);
  if (answer.empty() || answer.contains("unknown")) catalog_.note_forgotten(request.at("machines"));
  return answer;
}

void ClientRequests::stop(Connection& client, const Json& request) {
  if (const std::string waiting = request.value("retire", false) ? mark_retired() : ""; !waiting.empty())
    return client.send({{"waiting", waiting}});
  for (const std::string& witness : request.value("witnesses", Names()))
    run_logged([&] { machine_.caller.call(witness, "farewell", {{"stop", request.at("stop")}}, 1s); });
  const bool restarts = request.value("restart", false);
  if (restarts) rekeying_.allow_restart(request);
  machine_.restarts = restarts;
  // The connection closes when the process exits, which is how the client knows.
  machine_.loop.stop();
  client.send(Json::object());
}

// The client may have stood still since the coordinator let this machine go, and so may the disk. So the last
// step is to ask again.
std::string ClientRequests::mark_retired() {
  replace_whole_file(machine_.dir() / retired_file, "");
  std::string waiting;
  try {
    const Json request{{"type", "retire"}, {"machine", machine_.self.name}};
    Json answer = coordinate(request);
    if (answer.contains("redirect"))
      answer = Connection(machine_.tls, answer["redirect"].get<std::string>()).call("retire", request);
    waiting = answer.value("waiting", answer.value("again", "the coordinator has not let it go"));
  } catch (const std::exception& error) {
    waiting = error.what();
  }
  if (!waiting.empty()) {
    discard(machine_.dir() / retired_file);
    sync_name(machine_.dir() / retired_file);
  }
  return waiting;
}

}  // namespace troth::keeper
