#include "keeper/requests/attempt_requests.hpp"

#include "folder/lives.hpp"
#include "folder/log_folder.hpp"
#include "keeper/groups/bundle_folder.hpp"
#include "keeper/groups/group_stores.hpp"
#include "keeper/machine/starvation.hpp"
#include "keeper/node/attempt_audit.hpp"
#include "keeper/node/desk_door.hpp"
#include "keeper/node/trial_start.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

// Sends a part of a checkpoint to the keeper that asks, and returns it.
Json give_part(Machine& machine, const Json& request) {
  const std::string job = plain_name(request.at("job"));
  const SavedPart part = machine.checkpoints.find(job, request.at("checkpoint"), request.at("part"));
  Connection asker(machine.tls, request.at("address").get<std::string>());
  asker.set_timeout(bulk_timeout);
  // A group's checkpoint may go from one store to another.
  const FileSizes lacking =
      CheckpointStore::offer(asker, request.value("as", job), request.at("attempt"), {part});
  machine.checkpoints.send_offered(asker, job, lacking, [&](const std::string& file) {
    if (!machine.checkpoints.check(job, part, file)) throw DamagedFile("its copy of " + file + " is damaged");
  });
  return {{"part", part}};
}

Json list_reread_parts(Machine& machine, const Json& request) {
  const std::string job = plain_name(request.at("job"));
  machine.checkpoints.reread(job, request.at("checkpoint"),
                             request.value("changed", false) ? Rereading::changed : Rereading::all);
  Json parts = Json::array();
  for (const SavedPart& part : machine.checkpoints.parts_of(job, request["checkpoint"]))
    parts.push_back(part.domain);
  return {{"parts", parts}};
}

void send_logs(Machine& machine, Connection& client, const Json& request) {
  const fs::path folder = machine.logs_of(request.at("job"));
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

// Those of coordinator/files/group_shelter.hpp.
void add_shelter_requests(RequestTable& table, Machine& machine, Supervisor& supervisor) {
  table.add("group_copies", [&](const Json& request) -> Json {
    return {
        {"copies", list_group_copies(machine, request.at("job"), request.at("life"), request.at("reread"))}};
  });
  table.add("shelter_part", [&](const Json& request) -> Json {
    const std::string job = plain_name(request.at("job"));
    const auto arrival = machine.intake.admit();
    const GroupCopy copy =
        shelter_group_part(machine, job, request.at("life"), request.at("sources"), request.at("part"));
    machine.loop.ask([&] { supervisor.note_stake(job); });
    return copy;
  });
  table.add("drop_shelter", [&](const Json& request) {
    machine.checkpoints.remove(shelter_store(request.at("job"), request.at("checkpoint")));
    return Json::object();
  });
  table.add("groups_in_use", [&](const Json& request) {
    return machine.loop.ask([&]() -> Json {
      const JobGroups* const groups = supervisor.groups_of(request.at("job"), request.at("attempt"));
      const auto in_use = groups == nullptr ? std::nullopt : groups->checkpoints_in_use();
      return {{"checkpoints", in_use ? Json(*in_use) : Json()}};
    });
  });
}

}  // namespace

void add_attempt_requests(RequestTable& table, Machine& machine, Tree& tree, Supervisor& supervisor) {
  table.add("try_start", [&](const Json& request) -> Json {
    const auto address_of = [&](const std::string& name) { return tree.presence_of(name).address; };
    return try_start(machine, request.at("order"), address_of, 1s * request.at("seconds").get<unsigned>());
  });
  table.add("starved", [&](const Json&) -> Json {
    return {{"starved", is_any_starved(machine.groups.leaders())}};
  });
  table.add("audit", std::bind_front(AttemptAudit::serve, std::ref(machine)));
  table.add_last("line", std::bind_front(DeskDoor::serve, std::ref(machine)));
  table.add_exchange("logs", std::bind_front(send_logs, std::ref(machine)));

  table.add_exchange("copy", [&](Connection& sender, const Json& request) {
    machine.require_disk();
    const auto arrival = machine.intake.admit();
    machine.checkpoints.receive(sender, request);
  });
  table.add("give_part", std::bind_front(give_part, std::ref(machine)));
  table.add("reread_parts", std::bind_front(list_reread_parts, std::ref(machine)));

  table.add_last("crew", std::bind_front(&Supervisor::serve_dispatcher, &supervisor));
  table.add_exchange("fetch_bundle", std::bind_front(BundleFolder::serve, std::ref(machine)));
  add_shelter_requests(table, machine, supervisor);
}

}  // namespace troth::keeper
