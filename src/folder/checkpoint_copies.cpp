// How a CheckpointStore gives parts to another machine's, and takes them.
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/limits.hpp"
#include "folder/checkpoint_store.hpp"
#include "launch/memory_room.hpp"

namespace troth::keeper {

namespace {

FileSizes lacking_in(const Json& reply, const std::vector<SavedPart>& parts) {
  FileSizes all;
  for (const SavedPart& part : parts) all.insert(part.files.begin(), part.files.end());
  FileSizes lacking;
  for (const std::string& name : reply.at("lacking").get<Names>()) lacking[name] = all.at(name);
  return lacking;
}

}  // namespace

FileSizes CheckpointStore::offer(Connection& receiver, const std::string& job, const std::string& token,
                                 const std::vector<SavedPart>& parts) {
  return lacking_in(receiver.call("copy", {{"job", job}, {"attempt", token}, {"parts", parts}}), parts);
}

FileSizes CheckpointStore::ask_to_hold(Connection& receiver, const std::string& job, const std::string& token,
                                       const SavedPart& piece) {
  const Json request{{"job", job}, {"attempt", token}, {"piece", piece}, {"holds", true}};
  return lacking_in(receiver.call("copy", request), {piece});
}

// The files that only this attempt's latest cut has were hashed a moment ago, from the page cache.
void CheckpointStore::check_if_old(const std::string& job, const std::string& name) {
  std::unique_lock lock(mutex_);
  if (!listed_.contains(job)) return;
  Age latest;
  for (const auto& [index, part] : listed_.at(job)) latest = std::max(latest, Age(part.attempt, part.epoch));
  const auto old = std::ranges::find_if(listed_.at(job), [&](const auto& each) {
    const SavedPart& part = each.second;
    return part.hashes.contains(name) &&
           (Age(part.attempt, part.epoch) < latest || part.token != tokens_.at(job));
  });
  if (old == listed_.at(job).end()) return;
  const SavedPart part{.hashes = {{name, old->second.hashes.at(name)}}};
  lock.unlock();
  if (reads_right(job, part, name)) return;
  discard(files_of(job) / name);  // its parts stay listed, so that measure() refuses a cut that needs it
  throw DamagedFile(fmt::format("checkpoint file {} is damaged", name));
}

void CheckpointStore::send_offered(Connection& receiver, const std::string& job, const FileSizes& lacking,
                                   const std::function<void(const std::string& file)>& before_each,
                                   const Sink& onlooker, std::uint64_t first_byte) {
  for (const auto& [name, bytes] : lacking) {
    before_each ? before_each(name) : check_if_old(job, name);
    const fs::path file = files_of(job) / plain_name(name);
    const Descriptor opened(file, O_RDONLY);
    const std::uint64_t size = fs::file_size(file);
    if (::lseek(opened.get(), static_cast<off_t>(first_byte), SEEK_SET) < 0)
      throw_errno("cannot read " + name);
    receiver.send({{"bytes", size - std::min(size, first_byte)}});
    read_open_file(opened, file, [&](std::string_view chunk) {
      if (onlooker) onlooker(chunk);
      receiver.send_bytes(chunk);
    });
  }
  (void)receiver.reply();
}

void CheckpointStore::send_ahead(Connection& receiver, const std::string& job, const std::string& token,
                                 const SavedPart& piece, std::uint64_t later_bytes, const Sink& onlooker) {
  const Json reply = receiver.call(
      "copy", {{"job", job}, {"attempt", token}, {"piece", piece}, {"later_bytes", later_bytes}});
  send_offered(receiver, job, lacking_in(reply, {piece}), {}, onlooker,
               reply.value("begun", std::uint64_t{0}));
}

// A broken connection may still be writing the same bytes. Each goes on from the file's end as it found it,
// so a file that has its size has them all.
void CheckpointStore::receive_rest(Connection& sender, const std::string& job, const std::string& name,
                                   std::uint64_t bytes) {
  const std::string begun = name + std::string(begun_mark);
  Descriptor file(::open((files_of(job) / begun).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  const off_t end = file.get() < 0 ? -1 : ::lseek(file.get(), 0, SEEK_END);
  if (end < 0) throw_errno("cannot write to " + files_of(job).string());
  sender.send({{"lacking", Names{name}}, {"begun", end}});
  sender.receive_bytes(sender.receive().at("bytes"),
                       [&](std::string_view chunk) { write_all(file.get(), chunk, files_of(job)); });
  try {
    if (::close(file.release()) != 0 || !has_file(job, begun, bytes))
      throw std::runtime_error("a file of the checkpoint did not arrive whole");
    admit(job, files_of(job) / begun, name, [&] {
      if (!is_held(job, name)) received_[job][Age()].push_back(name);
    });
  } catch (const std::exception&) {
    discard(files_of(job) / begun);
    throw;
  }
}

FileSizes CheckpointStore::lacking_of(const std::string& job, const std::vector<SavedPart>& parts) const {
  const FileDoubts::UnreadableFiles unreadable = doubts_.unreadable(job);
  const bool has_failures = doubts_.has_failed_syncs(job);
  FileSizes lacking;
  for (const SavedPart& part : parts) {
    for (const auto& [name, bytes] : part.files) {
      if (!has_file(job, name, bytes) || unreadable.contains(name) ||
          (has_failures && doubts_.has_failed_sync(job, files_of(job) / name)))
        lacking.emplace(name, bytes);
    }
  }
  return lacking;
}

// This machine's own parts are listed before they are synced, but their new files are never sent to it.
FileSizes CheckpointStore::synced_files(const std::string& job) const {
  FileSizes files;
  if (!listed_.contains(job)) return files;
  for (const auto& [index, part] : listed_.at(job)) {
    if (part.base_epoch == 0) files.insert(part.files.begin(), part.files.end());
  }
  return files;
}

void CheckpointStore::admit(const std::string& job, const fs::path& arrived, const std::string& name,
                            const Action& note) {
  const fs::path file = files_of(job) / name;
  const auto is_counted_on = [&] {
    return unlisted_.contains(job) ||
           (listed_.contains(job) && std::ranges::any_of(listed_.at(job), [&](const auto& each) {
              return each.second.files.contains(name);
            }));
  };
  std::unique_lock lock(mutex_);
  if (is_counted_on()) {  // it replaces one that is damaged or unreadable
    lock.unlock();
    OpenFile(arrived, O_RDONLY).sync();
    lock.lock();
  }
  note();
  // A connection that has broken may bring it a second time, and the first may have been synced since.
  if (lacking_of(job, {{.files = {{name, fs::file_size(arrived)}}}}).empty()) return discard(arrived);
  fs::rename(arrived, file);
  doubts_.forget(job, name);
  lock.unlock();
  begin_sync(job, name);
}

void CheckpointStore::secure_copies(const std::string& job, const std::string& token,
                                    const std::vector<SavedPart>& parts) {
  std::unique_lock lock(mutex_);
  require_current(job, token);
  const FileSizes synced = synced_files(job);
  std::vector<SavedPart> unlisted = parts;
  std::erase_if(unlisted, [&](const SavedPart& part) {
    return unlisted_.contains(job) || listed_[job].contains(index_of(job, part));
  });
  lock.unlock();
  sync_files(job, parts, synced);
  if (synced.empty()) sync_folders(job);
  add(job, token, parts);
  try {
    sync_indexes(job, parts);
  } catch (const std::system_error&) {
    for (const SavedPart& part : unlisted) condemn(job, part, "");
    throw;
  }
}

void CheckpointStore::receive(Connection& sender, const Json& request) {
  const std::string job = plain_name(request.at("job"));
  const std::vector<SavedPart> parts = request.value("parts", std::vector<SavedPart>());
  const std::string token = request.at("attempt");
  const std::vector<SavedPart> offered =
      request.contains("piece") ? std::vector{request["piece"].get<SavedPart>()} : parts;
  const bool holds = request.contains("holds");
  std::unique_lock lock(mutex_);
  if (holds) {
    require_current(job, token);
    release(job, [&](const SavedPart& piece) { return piece.machine == offered.front().machine; });
    held_[job].push_back(offered.front());
  }
  const bool resumes = parts.empty() && offered.size() == 1 && offered.front().files.size() == 1 &&
                       is_held(job, offered.front().files.begin()->first);
  lock.unlock();
  const FileSizes lacking = lacking_of(job, offered);
  const std::uint64_t wanted_bytes = total_bytes(lacking) + request.value("later_bytes", std::uint64_t{0});
  if (fs::space(files_of(job)).available < wanted_bytes + launch::spare_disk_bytes)
    throw std::runtime_error("its disk is full");
  if (lies_in_memory(root_) && std::cmp_less(launch::memory_room(files_of(job)), wanted_bytes))
    throw std::runtime_error("its disk is full, being memory that the job needs");
  Names names;
  for (const auto& [name, bytes] : lacking) names.push_back(name);
  if (holds) return sender.send({{"lacking", names}});
  if (resumes && !names.empty()) {
    receive_rest(sender, job, names.front(), lacking.begin()->second);
    return sender.send(Json::object());
  }
  sender.send({{"lacking", names}});
  for (const std::string& name : names) {
    const std::uint64_t bytes = sender.receive().at("bytes");
    Draft draft(files_of(job));
    // TLS has checked them this far, and the part has the hash by which they are checked from here on.
    sender.receive_bytes(bytes, [&](std::string_view chunk) { draft.append_unhashed(chunk); });
    draft.close();
    admit(job, draft.path(), name, [&] {
      require_current(job, token);
      received_[job][{offered.front().attempt, offered.front().epoch}].push_back(name);
    });
  }
  if (parts.empty()) {
    lock.lock();
    require_current(job, token);
    lock.unlock();
    return sender.send(Json::object());
  }
  sender.send(sender.keep_alive([&] {
    secure_copies(job, token, parts);
    const std::lock_guard held(mutex_);
    if (parts.front().token == token)
      release(job, [&](const SavedPart& piece) { return piece.machine == parts.front().machine; });
    return Json::object();
  }));
}

}  // namespace troth::keeper
