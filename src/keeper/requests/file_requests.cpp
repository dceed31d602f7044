#include "keeper/requests/file_requests.hpp"

#include <thread>

#include "folder/result_file.hpp"
#include "keeper/machine/out_folder.hpp"
#include "keeper/node/input_origins.hpp"
#include "launch/result_room.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr Duration era_patience = 15s;

Names kept_names(const std::string& job, const std::vector<Blob>& blobs) {
  Names names;
  for (const Blob& blob : blobs) names.push_back(plain_name(kept_name(job, blob)));
  return names;
}

}  // namespace

FileRequests::FileRequests(RequestTable& table, Machine& machine, Tree& tree, catalog::Service& catalog)
    : machine_(machine), tree_(tree), catalog_(catalog) {
  table.add_exchange("fetch", std::bind_front(&BlobStore::serve, &machine.blobs));
  table.add_exchange("extents", std::bind_front(HeldBlob::serve, std::ref(machine)));
  table.add_exchange("result_text", std::bind_front(&FileRequests::send_result_text, this));
  table.add("obtain", [this](const Json& request) -> Json {
    return {{"path", machine_.blobs.obtain(request.at("blob"), request.at("relay"), {})}};
  });
  table.add("checksums",
            [this](const Json& request) -> Json { return machine_.blobs.checksums_of(request.at("blob")); });
  table.add("write_out", std::bind_front(write_out, std::ref(machine)));
  table.add_exchange("fill_out", std::bind_front(fill_out, std::ref(machine)));

  table.add("keep", std::bind_front(&FileRequests::keep, this));
  table.add("release", std::bind_front(&FileRequests::release, this));
  table.add("sound_among", [this](const Json& request) -> Json {
    return {{"names", machine_.blobs.sound_among(request.at("names"))}};
  });
  table.add("note_accepted", [this](const Json& request) {
    note_accepted(machine_.dir(), request.at("job"), request.at("life"));
    return Json::object();
  });
  table.add("note_done", [this](const Json& request) {
    unmark_provisional(machine_.dir(), kept_names(request.at("job"), request.at("blobs")));
    return Json::object();
  });
  table.add("note_deletions", [this](const Json& request) {
    hear_of(request.at("deleted"),
            machine_.loop.ask([&] { return machine_.fence.rank(tree_.version().term); }));
    await_clean_era();
    return Json::object();
  });
  table.add("deletions", [this](const Json&) -> Json {
    return {{"lives", read_deletions(machine_.dir() / deletions_file).lives}};
  });
}

Json FileRequests::keep(const KeepRequest& request) {
  machine_.require_disk();
  const auto arrival = machine_.intake.admit();
  const Stamp stamp{machine_.fence.admit(request.timeline, request.stamp.term), request.stamp.serial};
  Names sources = request.sources;
  std::erase(sources, machine_.self.address);
  Names paths(std::min(request.copies, 2U));
  const std::vector<Blob>& blobs = request.blobs;
  if (request.reread) {
    std::set<std::string> names;
    for (const Blob& blob : blobs) names.insert(kept_name(request.job, blob));
    (void)machine_.blobs.sound_among(names);  // the others are no longer trusted
  }
  const std::string& job = request.job;
  const std::string& life = request.life;
  machine_.spent_inputs.note_present(request.life, stamp.term);
  // A later job of that id may own some of the same files.
  const auto is_deleted = [&] { return machine_.spent_inputs.is_deleted(request.life); };
  if (is_deleted()) throw Refusal("the job has been deleted");
  Names nameless;
  Names made;
  if (!request.accepted) note_unaccepted(machine_.dir(), job, life, blobs);
  const std::shared_ptr<void> ending(nullptr, [&](void*) {
    if (is_deleted()) return run_logged([&] { take_back(made, stamp); });
    if (request.accepted) return note_owner(machine_.dir(), job, life, nameless);
    if (nameless.size() == blobs.size()) return note_unaccepted(machine_.dir(), job, life, blobs);
    forget_owners(machine_.dir(), {kept_name(job, blobs.front())});
  });
  const std::vector<Blob> marked = request.provisional && !request.was_confirmed ? blobs : request.unrecorded;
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
      if (!request.is_result) nameless.push_back(blob.hash);
      if (node == 0 && request.is_result && !is_early(life))
        machine_.annex_notes.add(job, life, blob.hash, path);
      if (paths[node].empty()) paths[node] = path;
    }
    if (std::ranges::count(marked, blob.hash, &Blob::hash) == 0)
      unmark_provisional(machine_.dir(), kept_names(job, {blob}));
    if (request.is_result) machine_.blobs.drop_cached(blob);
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
      if (request.provisional)
        launch::make_room_for_result(machine_.dir(), blob.bytes,
                                     machine_.checkpoints.files_of(plain_name(job)));
      throw;
    }
    answer["missing"].push_back(blob.hash);
    if (!request.is_result) break;  // a job needs all of its inputs
  }
  if (!answer.contains("missing")) answer["paths"] = paths;
  return answer;
}

// Those that a later request has kept stay.
void FileRequests::take_back(const Names& names, Stamp stamp) {
  (void)machine_.blobs.release({names.begin(), names.end()}, {stamp.term, stamp.serial + 1},
                               std::bind_front(forget_owners, machine_.dir()));
}

Json FileRequests::release(const Json& request) {
  const std::uint64_t term = machine_.fence.admit(request.at("timeline"), request.at("term"));
  Json answer = Json::object();
  // Stamps are not on the disk, so only a request that was meant for this very process can be ordered.
  if (request.contains("wanted") && request.at("boot") == machine_.self.boot) {
    const bool is_last_word = request.contains("closes") && machine_.intake.close();
    std::vector<fs::path> files = machine_.blobs.kept_files();
    Sorting sorting = sort_kept(machine_.dir(), files, request.get<Evidence>());
    const auto unrecorded = request.value("unrecorded", std::set<std::string>());
    std::erase_if(files, [&](const fs::path& file) { return !unrecorded.contains(file.filename()); });
    std::ranges::copy_if(sort_kept(machine_.dir(), files, {}).strays, std::back_inserter(sorting.strays),
                         std::not_fn(&Stray::is_provisional));
    for (Stray& stray : sorting.strays) {
      const std::optional<bool> is_sound = machine_.blobs.was_sound(stray.path);
      stray.is_sound = is_sound == true;
      stray.is_damaged = is_sound == false;
      sorting.complete = sorting.complete && is_sound.has_value();
    }
    const bool removed = machine_.blobs.release(sorting.spent, {term, request.at("stamp").at("serial")},
                                                std::bind_front(forget_owners, machine_.dir()));
    if (const std::unique_lock idle(keeping_, std::try_to_lock); idle)
      drop_idle_marks(machine_.dir(), request["wanted"]);
    if (removed) machine_.spent_inputs.note_released(request.at("settled"));
    answer = {{"strays", sorting.strays}, {"complete", sorting.complete && removed}};
    if (is_last_word) answer["last_stakes"] = machine_.checkpoints.jobs();
  }
  machine_.loop.ask([&] { machine_.acquaintances.answer(request, answer); });
  // A disk that is full must still say what it keeps.
  try {
    if (request.contains("present") && request.at("boot") == machine_.self.boot) {
      const Lives present = request["present"];
      for (const std::string& life : present.each()) machine_.spent_inputs.note_present(life, term);
      revoke_deletions(machine_.dir(), deleted_at_start_, present, request.at("standing"));
      const Deletions known = read_deletions(machine_.dir() / deletions_file);
      answer.update({{"knew_deleted", known.lives}, {"knew_superseded", known.superseded_results}});
    }
    if (request.contains("revived"))
      revoke_deletions(machine_.dir(), {.lives = request["revived"]}, request["revived"], {});
    if (request.contains("deleted")) hear_of(request["deleted"], term);
    if (request.contains("remade"))
      revoke_deletions(machine_.dir(), {.old_results = request["remade"]}, {}, request["remade"]);
    if (request.contains("standing"))
      note_standing(machine_.dir(), {machine_.identity.id(), request["standing"]});
  } catch (const std::system_error& error) {
    log_line(std::string("cannot note which jobs are deleted: ") + error.what());
    answer["unnoted"] = true;
  }
  return answer;
}

void FileRequests::hear_of(const Deletions& deleted, std::uint64_t term) {
  machine_.spent_inputs.note_deleted(deleted, term);
  note_deletions(machine_.dir(), deleted);
}

// The variables of an earlier release's job are in etcd's files until the era ends. That needs every holder.
void FileRequests::await_clean_era() {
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

void FileRequests::send_result_text(Connection& client, const Json& request) {
  std::optional<std::string> text;
  client.send(client.keep_alive([&]() -> Json {
    const Blob whole = request.at("blob");
    if (const auto file = machine_.blobs.find(whole))
      text = read_result_text(*file, whole, request.at("text_hash"));
    return text ? Json{{"bytes", text->size()}} : Json::object();
  }));
  if (text) client.send_bytes(*text);
}

}  // namespace troth::keeper
