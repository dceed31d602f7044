#include "folder/checkpoint_store.hpp"

#include "base/limits.hpp"
#include "control/loop.hpp"
#include "control/restorable.hpp"
#include "folder/checked_note.hpp"
#include "launch/memory_room.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <set>

namespace troth::keeper {

namespace {

// The coordinator waits longer after each, and about 13 s in all.
constexpr unsigned tries_to_read = 7;
constexpr std::string_view begun_mark = ".begun";

std::set<std::string> names_in(const std::vector<SavedPart>& parts) {
  std::set<std::string> names;
  for (const SavedPart& part : parts) {
    for (const auto& [name, bytes] : part.files) names.insert(name);
  }
  return names;
}

SavedPart decode_index(const std::string& text) {
  if (const std::optional<Json> part = decode_checked(text)) return *part;
  throw std::invalid_argument("damaged");
}

FileSizes lacking_in(const Json& reply, const std::vector<SavedPart>& parts) {
  FileSizes all;
  for (const SavedPart& part : parts) all.insert(part.files.begin(), part.files.end());
  FileSizes lacking;
  for (const std::string& name : reply.at("lacking").get<Names>()) lacking[name] = all.at(name);
  return lacking;
}

}  // namespace

std::uint64_t total_bytes(const FileSizes& files) {
  std::uint64_t total = 0;
  for (const auto& [name, bytes] : files) total += bytes;
  return total;
}

Names CheckpointStore::jobs() const {
  Names names;
  for (const fs::path& folder : list_folder(root_)) names.push_back(folder.filename());
  return names;
}

fs::path CheckpointStore::index_of(const std::string& job, const SavedPart& part) const {
  return root_ / job / "parts" / fmt::format("{}-{}-{}", part.attempt, part.epoch, part.domain);
}

// Each cut asks this of every file, so it makes no fs::path, which allocates for each of its folders.
bool CheckpointStore::has_file(const std::string& job, const std::string& name, std::uint64_t bytes) const {
  struct stat found {};
  if (::stat(fmt::format("{}/{}/files/{}", root_.native(), job, plain_name(name)).c_str(), &found) == 0)
    return S_ISREG(found.st_mode) && std::cmp_equal(found.st_size, bytes);
  const std::error_code error(errno, std::generic_category());
  if (!means_absence(error)) throw std::system_error(error, "cannot look at " + name);
  return false;
}

bool CheckpointStore::is_whole(const std::string& job, const SavedPart& part) const {
  return std::ranges::all_of(part.files,
                             [&](const auto& file) { return has_file(job, file.first, file.second); });
}

bool CheckpointStore::is_of_lost_past(const std::string& job, const SavedPart& part) const {
  const std::shared_ptr<const Timeline> timeline = timeline_;
  if (!timeline || (part.base_epoch == 0 && job == job_of(job))) return false;
  // A salvaged part stands alone, and may have what other machines had heard later, as in a group's result.
  return part.moment.writes == 0 ||
         (part.base_epoch != 0 ? part.moment.timeline != timeline->id : !timeline->has(part.moment));
}

std::vector<SavedPart> CheckpointStore::load(const std::string& job) const {
  std::vector<SavedPart> parts;
  for (const fs::path& index : read_folder(root_ / job / "parts")) {
    const std::string text = read_if_present(index).value_or("");
    try {
      const SavedPart part = decode_index(text);
      if (part.format != format_version || index != index_of(job, part) || is_of_lost_past(job, part))
        continue;
      for (const auto& [name, bytes] : part.files) plain_name(name);
      parts.push_back(part);
    } catch (const std::exception&) {
      continue;  // damaged, or torn by a power loss
    }
  }
  return parts;
}

CheckpointStore::Listed CheckpointStore::by_index(const std::string& job,
                                                  const std::vector<SavedPart>& parts) const {
  Listed listed;
  for (const SavedPart& part : parts) listed[index_of(job, part)] = part;
  return listed;
}

std::vector<SavedPart> CheckpointStore::begin_attempt(const std::string& job, const std::string& token,
                                                      const Checkpoint& restore, const Checkpoint& young,
                                                      const Checkpoint& pending) {
  const std::lock_guard lock(mutex_);
  if (restore.attempt == 0) held_.erase(job);
  tokens_[job] = token;
  const Age pending_age(pending.attempt, pending.epoch);
  std::erase_if(received_[job],
                [&](const auto& each) { return pending.attempt == 0 || each.first != pending_age; });
  listed_[job].clear();
  fs::create_directories(files_of(job));
  fs::create_directories(root_ / job / "parts");
  try {
    std::vector<SavedPart> whole = keep_only(
        job, restore.attempt == 0 ? std::vector<Checkpoint>() : std::vector{restore, young, pending},
        received_[job][pending_age]);
    listed_[job] = by_index(job, whole);
    return whole;
  } catch (const std::system_error&) {
    if (++failed_reads_[job] <= tries_to_read) throw;
    return {};  // the fault is not one that passes, so the job must do without this machine's parts
  }
}

Names CheckpointStore::senders(const std::string& job) {
  const std::lock_guard lock(mutex_);
  Names names;
  std::ranges::transform(held_[job], std::back_inserter(names), &SavedPart::machine);
  return names;
}

bool CheckpointStore::is_held(const std::string& job, const std::string& name) const {
  const std::string whole =
      name.ends_with(begun_mark) ? name.substr(0, name.size() - begun_mark.size()) : name;
  return held_.contains(job) && std::ranges::any_of(held_.at(job), [&](const SavedPart& piece) {
           return piece.files.contains(whole);
         });
}

// collect() then deletes the files that nothing else needs.
void CheckpointStore::release(const std::string& job, const std::function<bool(const SavedPart&)>& is_over) {
  if (!held_.contains(job)) return;
  std::erase_if(held_.at(job), [&](const SavedPart& piece) {
    if (!is_over(piece)) return false;
    Names& loose = received_[job][Age()];
    for (const auto& [name, bytes] : piece.files)
      loose.insert(loose.end(), {name, name + std::string(begun_mark)});
    return true;
  });
}

void CheckpointStore::end_attempt(const std::string& job, const std::string& token) {
  const std::lock_guard lock(mutex_);
  if (const auto current = tokens_.find(job); current == tokens_.end() || current->second != token) return;
  for (const fs::path& file : list_folder(files_of(job))) {
    if (file.filename().string().find(launch::evicted_mark) != std::string::npos) discard(file);
  }
}

std::vector<SavedPart> CheckpointStore::keep_only(const std::string& job, const std::vector<Checkpoint>& cuts,
                                                  const Names& files) {
  std::vector<SavedPart> whole;
  std::set<fs::path> needed;
  for (const std::string& name : files) needed.insert(files_of(job) / name);
  for (SavedPart& part : cuts.empty() ? std::vector<SavedPart>() : load(job)) {
    if (std::ranges::none_of(cuts, std::bind_front(&SavedPart::is_of, &part)) || !is_whole(job, part))
      continue;
    needed.insert(index_of(job, part));
    for (const auto& [name, bytes] : part.files) needed.insert(files_of(job) / name);
    whole.push_back(std::move(part));
  }
  for (const fs::path& folder : {root_ / job / "parts", files_of(job)}) {
    for (const fs::path& file : read_folder(folder)) {
      if (!needed.contains(file) && !is_held(job, file.filename())) discard(file);
    }
  }
  return whole;
}

void CheckpointStore::require_current(const std::string& job, const std::string& token) const {
  if (const auto current = tokens_.find(job); current == tokens_.end() || current->second != token)
    throw std::runtime_error("the attempt is over");
}

SavedPart CheckpointStore::find(const std::string& job, const Checkpoint& checkpoint,
                                std::uint32_t domain) const {
  return decode_index(read_whole_file(
      index_of(job, {.attempt = checkpoint.attempt, .epoch = checkpoint.epoch, .domain = domain})));
}

void CheckpointStore::measure(const std::string& job, std::vector<SavedPart>& parts) {
  std::unique_lock lock(mutex_);
  if (!listed_.contains(job)) throw std::runtime_error("the attempt is over");
  const Listed& earlier = listed_[job];
  failed_reads_.erase(job);
  for (SavedPart& part : parts) {
    for (auto& [name, bytes] : part.files) {
      const auto has_it = [&name = name](const auto& each) { return each.second.files.contains(name); };
      const auto old = std::ranges::find_if(earlier, has_it);
      bytes =
          old != earlier.end() ? old->second.files.at(name) : fs::file_size(files_of(job) / plain_name(name));
      if (old == earlier.end()) continue;
      if (!has_file(job, name, bytes))
        throw DamagedFile(fmt::format("checkpoint file {} was cut or deleted", name));
      if (old->second.hashes.contains(name)) part.hashes[name] = old->second.hashes.at(name);
    }
  }
  lock.unlock();
  for (SavedPart& part : parts) {
    for (const auto& [name, bytes] : part.files) {
      if (!part.hashes.contains(name)) part.hashes[name] = identify(files_of(job) / name).hash;
    }
  }
}

void CheckpointStore::add(const std::string& job, const std::string& token,
                          const std::vector<SavedPart>& parts) {
  const std::lock_guard lock(mutex_);
  require_current(job, token);
  for (const SavedPart& part : parts) {
    if (!is_whole(job, part)) throw std::runtime_error("a file of the checkpoint is missing");
    // A part that is restored or given again may have a synced index, which an unsynced one must not replace.
    const std::string index = encode_checked(part);
    const fs::path path = index_of(job, part);
    if (const std::optional<std::string> before = read_if_present(path); before != index) {
      before ? replace_whole_file(path, index) : replace_file(path, index);
      backdate_index(job, part);
    }
    listed_[job][path] = part;
  }
}

// A file may have changed since it was hashed, or may yet in this tick of the coarse clock of files. It is
// then the youngest, so that one counts as changed until it has been read again.
void CheckpointStore::backdate_index(const std::string& job, const SavedPart& part) const {
  std::error_code gone;
  fs::file_time_type youngest = fs::file_time_type::min();
  for (const auto& [name, bytes] : part.files)
    youngest = std::max(youngest, fs::last_write_time(files_of(job) / name, gone));
  if (youngest > fs::file_time_type::min())
    fs::last_write_time(index_of(job, part), youngest - std::chrono::nanoseconds(1), gone);
}

void CheckpointStore::begin_sync(const std::string& job, const std::string& name) const {
  ::sync_file_range(OpenFile(files_of(job) / plain_name(name), O_RDONLY).descriptor(), 0, 0,
                    SYNC_FILE_RANGE_WRITE);
}

void CheckpointStore::sync(const std::string& job, const std::vector<SavedPart>& parts) const {
  sync_files(job, parts, {});
  sync_indexes(job, parts);
  sync_folders(job);
}

void CheckpointStore::sync_files(const std::string& job, const std::vector<SavedPart>& parts,
                                 const FileSizes& synced) const {
  for (const std::string& name : names_in(parts)) {
    if (!synced.contains(name)) OpenFile(files_of(job) / plain_name(name), O_RDONLY).sync();
  }
  OpenFile(files_of(job), O_RDONLY | O_DIRECTORY).sync();
}

void CheckpointStore::sync_indexes(const std::string& job, const std::vector<SavedPart>& parts) const {
  for (const SavedPart& part : parts) OpenFile(index_of(job, part), O_RDONLY).sync();
  OpenFile(root_ / job / "parts", O_RDONLY | O_DIRECTORY).sync();
}

void CheckpointStore::sync_folders(const std::string& job) const {
  for (const fs::path& folder : {root_ / job, root_}) OpenFile(folder, O_RDONLY | O_DIRECTORY).sync();
}

void CheckpointStore::collect(const std::string& job, const Signal& signal) {
  std::unique_lock lock(mutex_);
  release(job, [&](const SavedPart& piece) { return piece.attempt <= signal.committed.attempt; });
  std::set<std::string> doomed;
  Listed read;
  Listed& parts = listed_.contains(job) ? listed_[job] : read = by_index(job, load(job));
  std::erase_if(parts, [&](const auto& entry) {
    const auto& [index, part] = entry;
    if (may_be_restored(part.attempt, part.epoch, signal, part.base_epoch != 0)) return false;
    discard(index);
    for (const auto& [name, bytes] : part.files) doomed.insert(name);
    return true;
  });
  if (const auto received = received_.find(job); received != received_.end()) {
    std::erase_if(received->second, [&](const auto& entry) {
      const bool is_over = !may_be_restored(entry.first.first, entry.first.second, signal);
      if (is_over) doomed.insert(entry.second.begin(), entry.second.end());
      return is_over;
    });
  }
  for (const auto& [index, part] : parts)
    std::erase_if(doomed, [&files = part.files](const std::string& name) { return files.contains(name); });
  std::erase_if(doomed, std::bind_front(&CheckpointStore::is_held, this, job));
  lock.unlock();
  for (const std::string& name : doomed) discard(files_of(job) / name);
}

void CheckpointStore::note_committed(const std::string& job, const Resumption& resumption) {
  const std::lock_guard lock(mutex_);
  const fs::path file = root_ / job / "committed";
  if (const std::string text = encode_checked(resumption);
      fs::exists(root_ / job) && read_if_present(file) != text)
    replace_whole_file(file, text);
}

std::optional<Resumption> CheckpointStore::committed(const std::string& job) const {
  try {
    return decode_checked(read_if_present(root_ / job / "committed").value_or(""))
        .value_or(Json())
        .get<Resumption>();
  } catch (const Json::exception&) {
    return std::nullopt;
  }
}

std::vector<SavedPart> CheckpointStore::parts_of(const std::string& job, const Checkpoint& checkpoint) const {
  std::vector<SavedPart> parts = load(job);
  std::erase_if(parts, [&](const SavedPart& part) {
    return part.token != checkpoint.token || part.epoch != checkpoint.epoch || part.base_epoch != 0 ||
           !is_whole(job, part);
  });
  return parts;
}

void CheckpointStore::adopt(const std::string& job, const SavedPart& part, const Resumption& resumption) {
  fs::create_directories(index_of(job, part).parent_path());
  replace_file(index_of(job, part), encode_checked(part));
  backdate_index(job, part);
  note_committed(job, resumption);
}

bool CheckpointStore::forgives_read_error(const std::string& job) {
  const std::lock_guard lock(mutex_);
  return ++failed_reads_[job] <= tries_to_read;
}

void CheckpointStore::condemn(const std::string& job, const SavedPart& part, const std::string& file) {
  const std::lock_guard lock(mutex_);
  if (listed_.contains(job)) listed_[job].erase(index_of(job, part));
  discard(index_of(job, part));
  if (part.files.contains(file)) discard(files_of(job) / file);
}

bool CheckpointStore::check(const std::string& job, const SavedPart& part, const std::string& file) {
  const auto hash = part.hashes.find(file);
  if (hash == part.hashes.end() || identify(files_of(job) / plain_name(file)).hash == hash->second)
    return true;
  log_line(fmt::format("checkpoint file {} is damaged", (files_of(job) / file).string()));
  condemn(job, part, file);
  return false;
}

void CheckpointStore::reread(const std::string& job, const Checkpoint& checkpoint, Rereading reading) {
  std::error_code gone;  // which gives the earliest time
  for (const SavedPart& part : parts_of(job, checkpoint)) {
    const fs::file_time_type indexed = fs::last_write_time(index_of(job, part), gone);
    if (gone && reading == Rereading::changed) continue;
    fs::file_time_type latest = indexed;
    for (const auto& [name, bytes] : part.files) {
      const fs::file_time_type written = fs::last_write_time(files_of(job) / name, gone);
      if ((reading == Rereading::changed && written <= indexed) || !has_file(job, name, bytes)) continue;
      evict(files_of(job) / name);
      (void)check(job, part, name);
      latest = std::max(latest, written);
    }
    // So a file that was only touched is read once.
    if (latest > indexed) fs::last_write_time(index_of(job, part), latest, gone);
  }
}

void CheckpointStore::remove(const std::string& job) {
  {
    const std::lock_guard lock(mutex_);
    tokens_.erase(job);
    received_.erase(job);
    listed_.erase(job);
    held_.erase(job);
    failed_reads_.erase(job);
  }
  // A dying node or a late copy may still be writing. Under another name, the folder gets no new files.
  const fs::path doomed = root_ / ("." + security::random_hex(8));
  std::error_code error;
  fs::rename(root_ / job, doomed, error);
  discard(error ? root_ / job : doomed);
}

FileSizes CheckpointStore::offer(Connection& receiver, const std::string& job, const std::string& token,
                                 const std::vector<SavedPart>& parts) {
  return lacking_in(receiver.call("copy", {{"job", job}, {"attempt", token}, {"parts", parts}}), parts);
}

FileSizes CheckpointStore::ask_to_hold(Connection& receiver, const std::string& job, const std::string& token,
                                       const SavedPart& piece) {
  const Json request{{"job", job}, {"attempt", token}, {"piece", piece}, {"holds", true}};
  return lacking_in(receiver.call("copy", request), {piece});
}

void CheckpointStore::send_offered(Connection& receiver, const std::string& job, const FileSizes& lacking,
                                   const std::function<void(const std::string& file)>& before_each,
                                   const Sink& onlooker, std::uint64_t first_byte) const {
  for (const auto& [name, bytes] : lacking) {
    if (before_each) before_each(name);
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
                                 const SavedPart& piece, std::uint64_t later_bytes,
                                 const Sink& onlooker) const {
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
  const bool is_closed = ::close(file.release()) == 0;
  const std::lock_guard lock(mutex_);
  if (!is_closed || !has_file(job, begun, bytes)) {
    discard(files_of(job) / begun);
    throw std::runtime_error("a file of the checkpoint did not arrive whole");
  }
  fs::rename(files_of(job) / begun, files_of(job) / name);
  if (!is_held(job, name)) received_[job][Age()].push_back(name);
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
  FileSizes lacking;
  for (const SavedPart& part : offered) {
    for (const auto& [name, bytes] : part.files) {
      if (!has_file(job, name, bytes)) lacking.emplace(name, bytes);
    }
  }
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
    begin_sync(job, names.front());  // or a later cut would wait while all of the repair is synced
    return sender.send(Json::object());
  }
  sender.send({{"lacking", names}});
  for (const std::string& name : names) {
    const std::uint64_t bytes = sender.receive().at("bytes");
    Draft draft(files_of(job));
    // TLS has checked them this far, and the part has the hash by which they are checked from here on.
    sender.receive_bytes(bytes, [&](std::string_view chunk) { draft.append_unhashed(chunk); });
    draft.close();
    const std::lock_guard held(mutex_);
    require_current(job, token);
    draft.publish_private(files_of(job) / name);
    received_[job][{offered.front().attempt, offered.front().epoch}].push_back(name);
  }
  add(job, token, parts);
  // The machine that saved and synced an earlier attempt's part may be gone, or going.
  if (!parts.empty() && parts.front().token != token) sync(job, parts);
  if (!parts.empty() && parts.front().token == token) {
    const std::lock_guard held(mutex_);
    release(job, [&](const SavedPart& piece) { return piece.machine == parts.front().machine; });
  }
  sender.send(Json::object());
}

}  // namespace troth::keeper
