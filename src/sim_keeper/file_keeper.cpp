#include "sim_keeper/file_keeper.hpp"

#include "sim_keeper/monitor.hpp"

namespace troth::keeper::simulated {

FilePointer FileKeeper::find(const std::string& hash) const {
  if (const auto cached = machine_.disk.cache.find(hash); cached != machine_.disk.cache.end())
    return cached->second;
  for (const auto& [name, kept] : machine_.disk.kept) {
    if (name.ends_with(hash)) return kept.file;
  }
  return nullptr;
}

FilePointer FileKeeper::obtain(const std::string& hash, const Names& sources) {
  FilePointer file = find(hash);
  std::string unanswered;
  for (auto source = sources.begin(); !file && source != sources.end(); ++source) {
    try {
      const Json answer = network_.call(*source, "fetch", {{"hash", hash}});
      if (answer.contains("bytes")) file = make_file(answer["bytes"], answer.at("header"));
    } catch (const NetworkError& error) {
      unanswered = error.what();
    }
  }
  if (!file && !unanswered.empty()) throw NetworkError(NetworkError::Cause::silent, unanswered);
  if (!file) throw NoCopy(hash);
  cache(file);
  return file;
}

void FileKeeper::keep_one(const KeepRequest& request, const Blob& blob, const Names& sources) {
  const std::string name = kept_name(request.job, blob);
  const bool is_marked = (request.provisional && !request.was_confirmed) ||
                         std::ranges::count(request.unrecorded, blob.hash, &Blob::hash) > 0;
  if (!machine_.disk.kept.contains(name)) {
    const FilePointer file = obtain(blob.hash, sources);
    sleep_for(dice().up_to(dice().one_in(10) ? 1s : 10ms));  // to sync it
    if (spent_.is_deleted(request.life)) throw Refusal("the job has been deleted");
    if (machine_.disk.kept.try_emplace(name, Disk::Kept{file, request.life, !request.accepted, is_marked})
            .second)
      monitor_.on_kept(machine_, name);
  }
  Disk::Kept& kept = machine_.disk.kept.at(name);
  kept.life = request.life;
  kept.is_unaccepted = kept.is_unaccepted && !request.accepted;
  stamps_[name] = std::max(stamps_[name], request.stamp);
  if (!request.is_result) return;
  if (!is_marked) note_done(request.job, {blob});
  machine_.disk.cache.erase(blob.hash);
}

Json FileKeeper::keep(KeepRequest request) {
  request.stamp.term = fence.admit(request.timeline, request.stamp.term);
  spent_.note_present(request.life, request.stamp.term);
  if (spent_.is_deleted(request.life)) throw Refusal("the job has been deleted");
  Names sources = request.sources;
  std::erase(sources, machine_.name);
  Json answer = Json::object();
  for (const Blob& blob : request.blobs) {
    try {
      keep_one(request, blob, sources);
    } catch (const NoCopy& missing) {
      answer["no_copy"] = missing.what();
      answer["missing"].push_back(blob.hash);
    } catch (const NetworkError& error) {
      return {{"unreached", error.what()}};
    }
  }
  if (answer.empty()) answer["paths"] = Names(request.copies, "kept/file");
  return answer;
}

void FileKeeper::remove(const std::string& name, Stamp stamp) {
  if (stamps_[name] >= stamp) return;
  machine_.disk.kept.erase(name);
  monitor_.on_released(machine_, name);
}

Json FileKeeper::release(const Json& request, const std::string& boot) {
  const std::uint64_t term = fence.admit(request.at("timeline"), request.at("term"));
  Json answer = Json::object();
  if (request.contains("wanted") && request.at("boot") == boot) {
    const Evidence evidence = request;
    const auto unrecorded = request.value("unrecorded", std::set<std::string>());
    std::vector<Stray> strays;
    for (const auto& [name, kept] : std::map(machine_.disk.kept)) {
      const bool is_wanted = evidence.wanted.contains(name);
      if (is_wanted && (kept.is_provisional || !unrecorded.contains(name))) continue;
      Stray stray = kept.file->header;
      stray.life = kept.life;
      stray.is_unaccepted = kept.is_unaccepted;
      stray.is_provisional = kept.is_provisional;
      stray.is_sound = true;
      !is_wanted&& is_spent_by(evidence, stray) ? remove(name, {term, request.at("stamp").at("serial")})
                                                : strays.push_back(stray);
    }
    answer = {{"strays", strays}, {"complete", true}};
    if (request.contains("closes") && intake.close()) {
      Names stores;
      for (const auto& [job, part] : machine_.disk.parts) stores.push_back(job);
      answer["last_stakes"] = stores;
    }
  }
  if (request.contains("present") && request.at("boot") == boot) {
    for (const std::string& life : request["present"].get<Lives>().each()) spent_.note_present(life, term);
  }
  if (request.contains("deleted")) spent_.note_deleted(request["deleted"], term);
  return answer;
}

void FileKeeper::note_accepted(const std::string& life) {
  for (auto& [name, kept] : machine_.disk.kept) kept.is_unaccepted = kept.is_unaccepted && kept.life != life;
}

void FileKeeper::note_done(const std::string& job, const std::vector<Blob>& blobs) {
  for (const Blob& blob : blobs) {
    const auto kept = machine_.disk.kept.find(kept_name(job, blob));
    if (kept == machine_.disk.kept.end()) continue;
    kept->second.is_provisional = false;
    monitor_.on_unmarked(kept->first);
  }
}

}  // namespace troth::keeper::simulated
