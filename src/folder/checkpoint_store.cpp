#include "folder/checkpoint_store.hpp"

#include "control/restorable.hpp"
#include "folder/checked_note.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <set>

namespace troth::keeper {

namespace {

// The coordinator waits longer after each, and about 13 s in all.
constexpr unsigned tries_to_read = 7;
// A file that nodes cannot read, although the keeper can, is withheld this much longer each time.
constexpr std::chrono::seconds withholding_step{15};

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
    unlisted_.erase(job);
    std::erase_if(whole, [&](const SavedPart& part) { return !why_withheld(job, part).empty(); });
    return whole;
  } catch (const std::system_error& error) {
    if (++failed_reads_[job] <= tries_to_read) throw;
    unlisted_[job] = error.what();
    return {};
  }
}

std::string CheckpointStore::why_withheld(const std::string& job, const SavedPart& part) const {
  for (const auto& [name, doubt] : doubts_.unreadable(job)) {
    if (part.files.contains(name)) return doubt.why;
  }
  return "";
}

std::string CheckpointStore::why_withheld(const std::string& job, const Checkpoint& cut) {
  const std::lock_guard lock(mutex_);
  if (cut.attempt == 0) return "";
  if (unlisted_.contains(job)) return unlisted_.at(job);
  for (const auto& [index, part] : listed_[job]) {
    if (part.base_epoch != 0 || !part.is_of(cut)) continue;
    if (std::string why = why_withheld(job, part); !why.empty()) return why;
  }
  return "";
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
  const auto has_failed = [&](const std::string& name) {
    return doubts_.has_failed_sync(job, files_of(job) / name);
  };
  std::set<std::string> counted;
  for (const std::string& name : files) needed.insert(files_of(job) / name);
  for (SavedPart& part : cuts.empty() ? std::vector<SavedPart>() : load(job)) {
    if (std::ranges::none_of(cuts, std::bind_front(&SavedPart::is_of, &part))) continue;
    read_doubted(job, part);
    if (!is_whole(job, part) ||
        (part.base_epoch != 0 && std::ranges::any_of(part.files, has_failed, &FileSizes::value_type::first)))
      continue;
    for (const auto& [name, bytes] : part.files) counted.insert(name);
    needed.insert(index_of(job, part));
    for (const auto& [name, bytes] : part.files) needed.insert(files_of(job) / name);
    whole.push_back(std::move(part));
  }
  for (const fs::path& folder : {root_ / job / "parts", files_of(job)}) {
    for (const fs::path& file : read_folder(folder)) {
      const std::string name = file.filename();
      if (counted.contains(name) || ((needed.contains(file) || is_held(job, name)) && !has_failed(name)))
        continue;
      discard(file);
      doubts_.forget(job, name);
    }
  }
  doubts_.forget_failed_syncs(job);  // any such file that is left had been synced before
  return whole;
}

// A file that now reads, but wrongly, is deleted.
void CheckpointStore::read_doubted(const std::string& job, const SavedPart& part) {
  for (const auto& [name, doubt] : doubts_.unreadable(job)) {
    if (!part.files.contains(name) || now() < doubt.until) continue;
    try {
      if (!reads_right(job, part, name)) discard(files_of(job) / name);
    } catch (const std::system_error&) {
      continue;  // it stays withheld
    }
  }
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

void CheckpointStore::sync(const std::string& job, const std::vector<SavedPart>& parts) {
  sync_files(job, parts, {});
  sync_indexes(job, parts);
  sync_folders(job);
}

void CheckpointStore::sync_files(const std::string& job, const std::vector<SavedPart>& parts,
                                 const FileSizes& synced) {
  for (const std::string& name : names_in(parts)) {
    if (!synced.contains(name)) doubts_.sync(job, files_of(job) / plain_name(name));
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
  for (const std::string& name : doomed) {
    discard(files_of(job) / name);
    doubts_.forget(job, name);
  }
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
  std::vector<SavedPart> parts = whole_parts_of(job, checkpoint);
  std::erase_if(parts, [&](const SavedPart& part) { return !why_withheld(job, part).empty(); });
  return parts;
}

std::vector<SavedPart> CheckpointStore::whole_parts_of(const std::string& job,
                                                       const Checkpoint& checkpoint) const {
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

void CheckpointStore::note_read_error(const std::string& job, const std::vector<SavedPart>& parts,
                                      const std::string& file, const std::string& why) {
  const std::lock_guard lock(mutex_);
  const unsigned earlier = failed_reads_[job]++;
  if (earlier < tries_to_read) return;
  for (const SavedPart& part : parts) {
    doubts_.note_unreadable(job, part.files.contains(file) ? file : part.manifest,
                            {why, now() + withholding_step * (earlier - tries_to_read)});
  }
}

void CheckpointStore::condemn(const std::string& job, const SavedPart& part, const std::string& file) {
  const std::lock_guard lock(mutex_);
  if (listed_.contains(job)) listed_[job].erase(index_of(job, part));
  discard(index_of(job, part));
  if (!part.files.contains(file)) return;
  discard(files_of(job) / file);
  doubts_.forget(job, file);
}

bool CheckpointStore::reads_right(const std::string& job, const SavedPart& part, const std::string& file) {
  std::string hash;
  try {
    hash = identify(files_of(job) / plain_name(file)).hash;
  } catch (const std::system_error& error) {
    if (!means_absence(error.code())) doubts_.note_unreadable(job, file, {error.what()});
    throw;
  }
  doubts_.note_read(job, file);
  if (!part.hashes.contains(file) || hash == part.hashes.at(file)) return true;
  log_line(fmt::format("checkpoint file {} is damaged", (files_of(job) / file).string()));
  return false;
}

bool CheckpointStore::check(const std::string& job, const SavedPart& part, const std::string& file) {
  if (reads_right(job, part, file)) return true;
  condemn(job, part, file);
  return false;
}

void CheckpointStore::reread(const std::string& job, const Checkpoint& checkpoint, Rereading reading) {
  std::error_code gone;  // which gives the earliest time
  for (const SavedPart& part : whole_parts_of(job, checkpoint)) {
    read_doubted(job, part);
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
    unlisted_.erase(job);
  }
  doubts_.forget(job);
  // A dying node or a late copy may still be writing. Under another name, the folder gets no new files.
  const fs::path doomed = root_ / ("." + security::random_hex(8));
  std::error_code error;
  fs::rename(root_ / job, doomed, error);
  discard(error ? root_ / job : doomed);
}

}  // namespace troth::keeper
