#include "keeper/requests.hpp"

#include <fmt/format.h>
#include <malloc.h>

#include <thread>

#include "control/acceptor.hpp"
#include "control/checks.hpp"
#include "dashboard/site.hpp"
#include "folder/farewells.hpp"
#include "folder/leftovers.hpp"
#include "folder/log_folder.hpp"
#include "folder/own_folder.hpp"
#include "folder/result_file.hpp"
#include "folder/shared_disk.hpp"
#include "folder/succession.hpp"
#include "keeper/membership/election.hpp"
#include "keeper/membership/lineage.hpp"
#include "keeper/membership/link_check.hpp"
#include "keeper/node/attempt_audit.hpp"
#include "keeper/node/input_origins.hpp"
#include "keeper/node/trial_start.hpp"
#include "keeper/out_folder.hpp"
#include "keeper/passage.hpp"
#include "launch/result_room.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr unsigned max_connections = 2048;
constexpr Duration era_patience = 15s;
constexpr std::size_t shown_jobs = 20;  // on the dashboard, of those that are queued and of those that ended

Names kept_names(const std::string& job, const std::vector<Blob>& blobs) {
  Names names;
  for (const Blob& blob : blobs) names.push_back(plain_name(kept_name(job, blob)));
  return names;
}

}  // namespace

void Requests::accept_from(const Descriptor& listener) {
  accept_connections(listener, max_connections, [this](Descriptor socket) { serve(std::move(socket)); });
}

void Requests::serve(Descriptor socket) {
  try {
    if (machine_.join_probe.answer(socket, [this](const std::string& address) { return guide_for(address); }))
      return;
    const auto connection =
        std::make_shared<Connection>(machine_.tls, std::move(socket), Connection::Admit::scraper_too);
    connection->set_timeout(bulk_timeout);
    connection->set_stuck_predicate([this] { return !machine_.disk.fault().empty(); });
    if (connection->is_http()) return serve_dashboard(*connection);
    if (!connection->is_from_member())
      return connection->send({{"refused", "the scraper's certificate only lets it look"}});
    try {
      while (answer(connection, connection->receive())) {
      }
    } catch (const NetworkError&) {
      throw;
    } catch (const std::exception& error) {
      // No thread can be made during exec. A caller that is hung up on asks again.
      if (!machine_.restarts) connection->send({{"refused", error.what()}});
    }
  } catch (const NetworkError& error) {
    if (error.cause() == NetworkError::Cause::stranger)
      log_line("turned away a caller without this cluster's credentials");
  }
}

// The caller has shown one of the cluster's certificates. It need not know who coordinates, so this keeper
// asks.
void Requests::serve_dashboard(Connection& caller) {
  const auto find_overview = [this](const Json& request) {
    Json answer = overview(request);
    if (answer.contains("redirect"))
      answer = Connection(machine_.tls, answer["redirect"].get<std::string>()).call("overview", request);
    return overview_text(answer);
  };
  caller.send_bytes(
      dashboard::answer_request({.overview = find_overview}, [&] { return caller.receive_some(); }));
}

Json Requests::overview(const Json& request) {
  Json question{{"type", "status"}, {"most_jobs", shown_jobs}};
  if (request.contains("page")) question["page"] = request["page"];
  Json status = coordinate(question);
  if (!status.contains("machines")) return status;
  return overview_of(status, on_loop([&](const Reply& reply) { metrics_.look(reply); }));
}

bool Requests::answer(const std::shared_ptr<Connection>& connection, const Json& request) {
  if (request.value("format", 0) != format_of_request(request.value("type", "")))
    throw Refusal("this keeper is of another version of Troth");
  const std::string type = request.at("type");
  const std::string cluster = request.value("cluster", "");
  if (type == "hello" || type == "attach") {
    if (const std::string clash = loopback_clash(machine_.self.address, request.value("address", ""));
        !clash.empty()) {
      connection->send({{"expelled", clash}});
      return false;
    }
  }
  // With nobody to ask, a keeper whose disk is new can only wait for its cluster to call.
  // One with no --join at all means to found a new cluster where a forgotten machine was, or alone in
  // another's place.
  const bool founds_anew = machine_.config.join.empty() &&
                           (request.value("forgotten", false) ||
                            (machine_.config.founding_machines == 1 && !request.value("missed", false)));
  if (type == "hello" && !machine_.joins_others() && !machine_.uses_site_etcd() && !founds_anew)
    machine_.identity.adopt(cluster);
  if (type == "hello" && cluster.empty() && request.at("boot") != machine_.self.boot)
    machine_.identity.draw();
  if (type == "rejoin") {
    const std::string own = machine_.identity.id();
    connection->send(recognizes(request, own, catalog_) ? Json{{"cluster", own}} : Json{{"foreign", true}});
    return false;
  }
  if (const std::string own = machine_.identity.id(); !cluster.empty() && cluster != own &&
                                                      (!own.empty() || type == "release") &&
                                                      !repeats_split(machine_.dir(), request)) {
    connection->send({{"foreign", true}});
    return false;
  }
  if (const std::string clash = type == "attach" || type == "hello" ? name_clash(request) : "";
      !clash.empty()) {
    connection->send({{"expelled", clash}});
    return false;
  }
  if (type == "pass") {
    const std::string to = request.at("to");
    if (machine_.loop.ask([&] { return tree_.states_at(to).empty(); }))
      throw Refusal("no member is at " + to);
    pass_to(*connection, to);
    return false;
  }
  if (type == "prove_folder") {
    prove_folder(*connection, machine_.dir());
    return false;
  }
  if (type == "crew") {
    supervisor_.serve_dispatcher(connection, request);
    return false;
  }
  if (type == "attach") {
    tree_.serve_child(connection, request);
    return false;
  }
  if (const std::string fault = machine_.disk.fault();
      !fault.empty() && (type == "put" || type == "copy" || type == "keep"))
    throw Refusal(fault);
  if (type == "fetch") {
    machine_.blobs.serve(*connection, request);
  } else if (type == "extents") {
    HeldBlob::serve(machine_, *connection, request);
  } else if (type == "fill_out") {
    fill_out(machine_, *connection, request);
  } else if (type == "put") {
    take_upload(*connection, request);
  } else if (type == "copy") {
    machine_.checkpoints.receive(*connection, request);
  } else if (type == "fetch_bundle") {
    BundleFolder::serve(machine_, *connection, request);
  } else if (type == "result_text") {
    send_result_text(*connection, request);
  } else if (type == "logs") {
    send_logs(*connection, request);
  } else if (type == "stop") {
    if (const std::string waiting = request.value("retire", false) ? mark_retired() : ""; !waiting.empty()) {
      connection->send({{"waiting", waiting}});
      return true;
    }
    for (const std::string& witness : request.value("witnesses", Names()))
      run_logged([&] { machine_.caller.call(witness, "farewell", {{"stop", request.at("stop")}}, 1s); });
    const bool restarts = request.value("restart", false);
    if (restarts) rekeying_.allow_restart(request);
    machine_.restarts = restarts;
    // The connection closes when the process exits, which is how the client knows.
    machine_.loop.stop();
    connection->send(Json::object());
  } else {
    connection->send(connection->keep_alive([&] { return compute(request); }));
    // The list of jobs is many small blocks, whose pages malloc would keep for good.
    if (type == "status") ::malloc_trim(0);
  }
  return true;
}

void Requests::take_upload(Connection& client, const Json& request) {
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

// The client may have stood still since the coordinator let this machine go, and so may the disk. So the last
// step is to ask again.
std::string Requests::mark_retired() {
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

Json Requests::ping(const Json& request) {
  if (request.contains("leader_hint")) machine_.leader_hint.deliver(request["leader_hint"]);
  Json answer{{"name", machine_.self.name},
              {"boot", machine_.self.boot},
              {"cluster", machine_.identity.id()},
              {"peers", request.contains("wants_peers") ? known_peers(machine_) : Names()},
              {"catalog", request.contains("wants_catalog") ? catalog_.news() : ""},
              {"retired", request.contains("wants_retired") && fs::exists(machine_.dir() / retired_file)}};
  if (request.contains("wants_farewells")) answer["farewells"] = read_farewells(machine_.dir());
  if (request.contains("wants_volume")) answer["volume"] = volume_of(machine_.self);
  machine_.loop.ask([&] {
    answer.update({{"term", tree_.version().term}, {"hears_coordinator", tree_.hears_coordinator()}});
    if (request.contains("wants_greeters")) answer["greeters"] = greeters_;
  });
  return answer;
}

Json Requests::compute(const Json& request) {
  const std::string type = request.at("type");
  if (type == "ping") return ping(request);
  if (type == "farewell") {
    note_farewell(machine_.dir(), request.at("stop"));
    return Json::object();
  }
  if (is_link_check(type)) return answer_link_check(machine_, request);
  if (type == "hello") return hello(request);
  if (type == "member") return machine_.self;
  if (type == "seek_proof") return {{"found", is_on_disk_of(machine_.dir(), request.at("file"))}};
  if (type == "overview") return overview(request);
  if (type == "give_part") return give_part(request);
  if (type == "audit") return AttemptAudit::serve(machine_, request);
  if (type == "reread_parts") {
    const std::string job = plain_name(request.at("job"));
    machine_.checkpoints.reread(job, request.at("checkpoint"),
                                request.value("changed", false) ? Rereading::changed : Rereading::all);
    Json parts = Json::array();
    for (const SavedPart& part : machine_.checkpoints.parts_of(job, request["checkpoint"]))
      parts.push_back(part.domain);
    return {{"parts", parts}};
  }
  if (Json answer = serve_shelter(request); !answer.is_null()) return answer;
  if (type == "keep") return keep(request);
  if (type == "try_start") {
    const auto address_of = [this](const std::string& name) { return tree_.presence_of(name).address; };
    return try_start(machine_, request.at("order"), address_of, 1s * request.at("seconds").get<unsigned>());
  }
  if (type == "obtain") return {{"path", machine_.blobs.obtain(request.at("blob"), request.at("relay"), {})}};
  if (type == "checksums") return machine_.blobs.checksums_of(request.at("blob"));
  if (type == "write_out") return write_out(machine_, request);
  if (type == "release") return release(request);
  if (type == "inquire_here")
    return on_loop([&](const Reply& reply) { why_query_.ask_here(request, reply); });
  if (type == "has_room_for_credentials") return rekeying_.claim(request);
  if (type == "take_credentials") return rekeying_.take(request);
  if (type == "note_deletions") {
    hear_of(request.at("deleted"), machine_.loop.ask([&] { return tree_.version().term; }));
    await_clean_era();
    return Json::object();
  }
  if (type == "note_accepted") {
    note_accepted(machine_.dir(), request.at("job"), request.at("life"));
    return Json::object();
  }
  if (type == "note_done") {
    unmark_provisional(machine_.dir(), kept_names(request.at("job"), request.at("blobs")));
    return Json::object();
  }
  if (type == "sound_among") return {{"names", machine_.blobs.sound_among(request.at("names"))}};
  if (type == "deletions") return {{"lives", read_deletions(machine_.dir() / deletions_file).lives}};
  if (type == "forget") return forget(request);
  if (!std::set<std::string>{"submit", "wait", "cancel", "hold", "resume", "lives", "delete", "retire",
                             "status", "inquire", "post", "letters", "locate"}
           .contains(type)) {
    throw Refusal(fmt::format("'{}' is not a request", type));
  }
  return coordinate(request);
}

void Requests::hear_of(const Deletions& deleted, std::uint64_t term) {
  spent_inputs_.note_deleted(deleted, term);
  note_deletions(machine_.dir(), deleted);
}

// The variables of an earlier release's job are in etcd's files until the era ends. That needs every holder.
void Requests::await_clean_era() {
  const auto tainted = machine_.loop.ask([&] {
    const Json* const era = tree_.find(tainted_era_key);
    return era == nullptr ? 0 : era->get<std::uint64_t>();
  });
  if (tainted == 0) return;
  for (const Instant deadline = now() + era_patience; now() < deadline; std::this_thread::sleep_for(20ms)) {
    const catalog::Health health = catalog_.health();
    const auto is_away = [&](const std::string& name) { return tree_.presence_of(name).state == "down"; };
    if (health.backend != "etcd" || (health.era > tainted && health.restarted.empty()) ||
        machine_.loop.ask([&] { return std::ranges::any_of(health.holders, is_away); }))
      return;
  }
}

Json Requests::release(const Json& request) {
  Json answer = Json::object();
  // Stamps are not on the disk, so only a request that was meant for this very process can be ordered.
  if (request.contains("wanted") && request.at("boot") == machine_.self.boot) {
    Sorting sorting = sort_kept(machine_.dir(), machine_.blobs.kept_files(), request.get<Evidence>());
    for (Stray& stray : sorting.strays) {
      const std::optional<bool> is_sound = machine_.blobs.was_sound(stray.path);
      stray.is_sound = is_sound == true;
      stray.is_damaged = is_sound == false;
      sorting.complete = sorting.complete && is_sound.has_value();
    }
    const bool removed = machine_.blobs.release(sorting.spent, request.at("stamp"), [this](const auto& gone) {
      forget_owners(machine_.dir(), gone);
    });
    if (const std::unique_lock idle(keeping_, std::try_to_lock); idle)
      drop_idle_marks(machine_.dir(), request["wanted"]);
    if (removed) spent_inputs_.note_released(request.at("settled"));
    answer = {{"strays", sorting.strays}, {"complete", sorting.complete && removed}};
  }
  // A disk that is full must still say what it keeps.
  try {
    if (request.contains("present") && request.at("boot") == machine_.self.boot) {
      const Lives present = request["present"];
      for (const std::string& life : present.each()) spent_inputs_.note_present(life, request.at("term"));
      revoke_deletions(machine_.dir(), deleted_at_start_, present, request.at("standing"));
      const Deletions known = read_deletions(machine_.dir() / deletions_file);
      answer.update({{"knew_deleted", known.lives}, {"knew_superseded", known.superseded_results}});
    }
    if (request.contains("revived"))
      revoke_deletions(machine_.dir(), {.lives = request["revived"]}, request["revived"], {});
    if (request.contains("deleted")) hear_of(request["deleted"], request.at("term"));
    if (request.contains("remade"))
      revoke_deletions(machine_.dir(), {.old_results = request["remade"]}, {}, request["remade"]);
    if (request.contains("standing"))
      note_standing(machine_.dir(),
                    {machine_.identity.id(), request["standing"], request.value("upgrade", "")});
  } catch (const std::system_error& error) {
    log_line(std::string("cannot note which jobs are deleted: ") + error.what());
    answer["unnoted"] = true;
  }
  return answer;
}

Json Requests::forget(const Json& request) {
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

// A keeper may call itself by another name.
std::string Requests::guide_for(const std::string& address) {
  return address == machine_.self.address ? "" : join_redirect_.guide_for(address, now());
}

std::string Requests::name_clash(const Json& request) {
  const std::string name = request.at("name");
  const std::string boot = request.at("boot");
  const Presence namesake = name == machine_.self.name
                                ? Presence{machine_.self.address, machine_.self.boot}
                                : machine_.loop.ask([&] { return tree_.presence_of(name); });
  if (namesake.address.empty() || namesake.state == "down" || namesake.boot == boot ||
      namesake.address == request.value("address", "") ||
      !has_namesake_at(machine_.tls, namesake.address, name, boot))
    return "";
  return fmt::format(
      "the cluster already has a machine named {}, at {}; give this one another with --name, and an empty "
      "folder",
      name, namesake.address);
}

Json Requests::hello(const Json& request) {
  // A guide is new itself, and is about to learn the id.
  const std::string cluster = machine_.identity.await(request.value("referred", false) ? 2s : 0s);
  if (cluster.empty()) return {{"boot", machine_.self.boot}};
  const bool hears_coordinator = machine_.loop.ask([&] { return tree_.hears_coordinator(); });
  if (hears_coordinator && request.value("protocol", 1) != keeper_protocol)
    return {{"expelled", other_version_problem}};
  const std::string guide =
      request.value("referred", false) ? machine_.self.address : guide_for(request.value("address", ""));
  machine_.loop.ask([&] { greeters_[request.at("name")] = request.value("address", ""); });
  if (guide.empty()) catalog_.introduce(request.at("contact"));
  return {{"boot", machine_.self.boot},
          {"cluster", cluster},
          {"contact", catalog_.contact()},
          {"catalog", catalog_.news()},
          {"guide", guide},
          {"protocol", keeper_protocol},
          {"hears_coordinator", hears_coordinator}};
}

Json Requests::give_part(const Json& request) {
  const std::string job = plain_name(request.at("job"));
  const SavedPart part = machine_.checkpoints.find(job, request.at("checkpoint"), request.at("part"));
  Connection asker(machine_.tls, request.at("address").get<std::string>());
  asker.set_timeout(bulk_timeout);
  // A group's checkpoint may go from one store to another.
  const FileSizes lacking =
      CheckpointStore::offer(asker, request.value("as", job), request.at("attempt"), {part});
  machine_.checkpoints.send_offered(asker, job, lacking, [&](const std::string& file) {
    if (!machine_.checkpoints.check(job, part, file))
      throw DamagedFile("its copy of " + file + " is damaged");
  });
  return {{"part", part}};
}

Json Requests::serve_shelter(const Json& request) {
  const std::string type = request.at("type");
  if (type == "group_copies")
    return {
        {"copies", list_group_copies(machine_, request.at("job"), request.at("life"), request.at("reread"))}};
  if (type == "shelter_part") {
    const std::string job = plain_name(request.at("job"));
    const GroupCopy copy =
        shelter_group_part(machine_, job, request.at("life"), request.at("sources"), request.at("part"));
    machine_.loop.ask([&] { supervisor_.note_stake(job); });
    return copy;
  }
  if (type == "drop_shelter") {
    machine_.checkpoints.remove(shelter_store(request.at("job"), request.at("checkpoint")));
    return Json::object();
  }
  if (type != "groups_in_use") return nullptr;
  return machine_.loop.ask([&]() -> Json {
    const JobGroups* const groups = supervisor_.groups_of(request.at("job"), request.at("attempt"));
    const auto in_use = groups == nullptr ? std::nullopt : groups->checkpoints_in_use();
    return {{"checkpoints", in_use ? Json(*in_use) : Json()}};
  });
}

// Those that a later request has kept stay.
void Requests::take_back(const Names& names, Stamp stamp) {
  (void)machine_.blobs.release({names.begin(), names.end()}, {stamp.term, stamp.serial + 1},
                               std::bind_front(forget_owners, machine_.dir()));
}

Json Requests::keep(const Json& request) {
  Names sources = request.at("sources");
  std::erase(sources, machine_.self.address);
  Names paths(std::min(request.at("copies").get<unsigned>(), 2U));
  const std::vector<Blob> blobs = request.at("blobs");
  if (request.value("reread", false)) {
    std::set<std::string> names;
    for (const Blob& blob : blobs) names.insert(kept_name(request.at("job"), blob));
    (void)machine_.blobs.sound_among(names);  // the others are no longer trusted
  }
  const std::string job = request.at("job");
  const std::string life = noted_life(request.at("life"), request.value("upgrade", ""));
  const bool accepted = request.value("accepted", true);
  const Stamp stamp = request.at("stamp");
  spent_inputs_.note_present(request.at("life"), stamp.term);
  // A later job of that id may own some of the same files.
  const auto is_deleted = [&] { return spent_inputs_.is_deleted(request.at("life")); };
  if (is_deleted()) throw Refusal("the job has been deleted");
  Names nameless;
  Names made;
  if (!accepted) note_unaccepted(machine_.dir(), job, life, blobs);
  const std::shared_ptr<void> ending(nullptr, [&](void*) {
    if (is_deleted()) return run_logged([&] { take_back(made, stamp); });
    if (accepted) return note_owner(machine_.dir(), job, life, nameless);
    if (nameless.size() == blobs.size()) return note_unaccepted(machine_.dir(), job, life, blobs);
    forget_owners(machine_.dir(), {kept_name(job, blobs.front())});
  });
  const bool provisional = request.value("provisional", false);
  const std::vector<Blob> marked = provisional ? blobs : request.value("unrecorded", std::vector<Blob>());
  Json answer = Json::object();
  const auto keep_blob = [&](const Blob& blob) {
    if (!fs::exists(machine_.dir() / kept_folder / "node0" / kept_name(job, blob)))
      made.push_back(kept_name(job, blob));
    for (unsigned node = 0; node < paths.size(); ++node) {
      std::string path;
      try {
        path = machine_.blobs.keep(job, blob, node, stamp, sources);
      } catch (const std::runtime_error& error) {
        if (node == 0 || !marked.empty()) throw;
        answer["shortfall"] = error.what();  // the first copies are sound all the same
        paths.pop_back();
        break;
      }
      if (!request.at("is_result") || is_early(life)) nameless.push_back(blob.hash);
      if (node == 0 && request.at("is_result") && !is_early(life))
        machine_.annex_notes.add(job, life, blob.hash, path);
      if (paths[node].empty()) paths[node] = path;
    }
    if (std::ranges::count(marked, blob.hash, &Blob::hash) == 0)
      unmark_provisional(machine_.dir(), kept_names(job, {blob}));
    if (request.at("is_result")) machine_.blobs.drop_cached(blob);
  };
  const std::shared_lock keeping(keeping_);
  mark_provisional(machine_.dir(), kept_names(job, marked));
  for (const Blob& blob : blobs) {
    try {
      keep_blob(blob);
      continue;
    } catch (const NoCopy& missing) {
      answer["no_copy"] = missing.what();
    } catch (const UnreadableCopy& error) {
      answer["unreached"] = error.what();
    } catch (const NetworkError& error) {
      return {{"unreached", error.what()}};
    } catch (const Refusal&) {
      // Only a result that is about to end its job is worth that job's checkpoint. The coordinator asks
      // again.
      if (provisional)
        launch::make_room_for_result(machine_.dir(), blob.bytes,
                                     machine_.checkpoints.files_of(plain_name(job)));
      throw;
    }
    answer["missing"].push_back(blob.hash);
    if (!request.at("is_result")) break;  // a job needs all of its inputs
  }
  if (!answer.contains("missing")) answer["paths"] = paths;
  return answer;
}

Json Requests::on_loop(const std::function<void(const Reply&)>& action) {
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

Json Requests::coordinate(const Json& request) {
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
Json Requests::without_coordinator() const {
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
    } else if (const Json* order =
                   key.starts_with(listing_prefix) ? tree_.find(board_key(order_prefix, name)) : nullptr) {
      answer["jobs"].push_back({{"id", name},
                                {"state", "running"},
                                {"waiting", why},
                                {"attempts", order->at("attempt")},
                                {"command", order->at("submission").at("command")}});
    }
  }
  return answer;
}

void Requests::send_result_text(Connection& client, const Json& request) {
  std::optional<std::string> text;
  client.send(client.keep_alive([&]() -> Json {
    const Blob whole = request.at("blob");
    if (const auto file = machine_.blobs.find(whole))
      text = read_result_text(*file, whole, request.at("text_hash"));
    return text ? Json{{"bytes", text->size()}} : Json::object();
  }));
  if (text) client.send_bytes(*text);
}

void Requests::send_logs(Connection& client, const Json& request) {
  const fs::path folder = machine_.logs_of(request.at("job"));
  if (holds_another_jobs_logs(folder, request.value("life", ""), request.value("submitted_at", 0.0)) ||
      request.value("deleted", Lives()).contains(life_of_logs(folder)))
    return client.send(Json::object());
  for (const fs::path& file : list_folder(folder)) {
    if (file.extension() != request.at("extension").get<std::string>()) continue;
    read_chunks(file, [&](std::string_view bytes) {
      client.send({{"file", file.stem()}, {"bytes", bytes.size()}});
      client.send_bytes(bytes);
    });
  }
  client.send(Json::object());
}

}  // namespace troth::keeper
