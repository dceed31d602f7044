#include "folder/leftovers.hpp"

#include <algorithm>
#include <fstream>
#include <mutex>

#include "catalog/reserve.hpp"
#include "control/loop.hpp"
#include "folder/blob_store.hpp"
#include "folder/config.hpp"
#include "folder/letter.hpp"
#include "folder/log_folder.hpp"
#include "launch/annex.hpp"

namespace troth::keeper {

namespace {

constexpr const char* standing_file = "standing";
constexpr const char* provisional_folder = "provisional-results";
constexpr const char* owners_folder = "owners";
constexpr char unaccepted_mark = '?';  // after a life
constexpr std::size_t deletions_growth = 64 << 10;
constexpr char borrowed_mark = '!';  // between an unaccepted life and the one that had the file before

std::string with_checksum(const std::string& line) {
  Checksum checksum;
  checksum.add(line);
  return line + "\n" + checksum.blob().hash + "\n";
}

// Null if the file is missing or damaged.
Json read_checked(const fs::path& file) {
  if (!fs::is_regular_file(file)) return nullptr;
  const std::string text = read_whole_file(file);
  const std::string line = text.substr(0, text.find('\n'));
  return text == with_checksum(line) ? Json::parse(line) : Json();
}

using Owners = std::map<std::string, std::string>;  // lives, by hash

fs::path owners_file(const fs::path& dir, const std::string& job) {
  return dir / owners_folder / plain_name(job + ".lives");
}

Owners read_owners(const fs::path& dir, const std::string& job) {
  const Json noted = read_checked(owners_file(dir, job));
  return noted.is_null() ? Owners() : noted.get<Owners>();
}

// A file goes back to its earlier owner once the submission that borrowed it is known to be given up.
Owners settle_owners(Owners owners, const Evidence& evidence) {
  for (auto& [hash, owner] : owners) {
    const std::size_t mark = owner.find(borrowed_mark);
    if (mark == std::string::npos) continue;
    const std::string borrower = owner.substr(0, mark);
    owner = evidence.lists_all && !evidence.listed.contains(borrower) ? owner.substr(mark + 1) : borrower;
  }
  return owners;
}

void change_owners(const fs::path& dir, const std::string& job, const std::function<void(Owners&)>& change) {
  static std::mutex one_writer;
  const std::lock_guard lock(one_writer);
  const Owners before = read_owners(dir, job);
  Owners owners = before;
  change(owners);
  if (owners.empty()) return discard(owners_file(dir, job));
  if (owners == before) return;
  make_private_folder(dir / owners_folder);
  replace_whole_file(owners_file(dir, job), with_checksum(to_text(owners)));
}

std::pair<std::string, std::string> job_and_hash(const std::string& kept_name) {
  const std::size_t dot = kept_name.rfind('.');
  return {kept_name.substr(0, dot), kept_name.substr(dot + 1)};
}

// `owners` has those of the jobs that have been looked at.
Stray describe(const fs::path& dir, const fs::path& file, const Evidence& evidence,
               std::map<std::string, Owners>& owners) {
  const auto [job, hash] = job_and_hash(file.filename());
  const Json header = header_of_kept(file);
  Stray stray{.job = job, .blob = {hash, fs::file_size(file)}, .path = file};
  if (!header.is_null()) {
    stray.life = header.at("life");
    stray.is_annex = header.contains("annex");
    stray.is_result = !stray.is_annex;
    stray.is_provisional = is_provisional(dir, file.filename());
    stray.result_files = header.value("files", Json()).size();
    run_logged([&] {  // the line has passed no checksum
      stray.segments = header.value("segments", stray.segments);
      stray.token = header.value("token", "");
      if (header.contains("mail")) stray.emitted = header["mail"].value("emitted", stray.emitted);
      if (header.contains("mail")) stray.sent = header["mail"].value("sent", stray.sent);
      if (header.value("annex", "") == emitted_annex) stray.emitted[header.at("name")] = stray.blob.hash;
    });
  }
  if (!stray.life.empty() && !is_early(stray.life)) return stray;
  if (!owners.contains(job)) owners[job] = settle_owners(read_owners(dir, job), evidence);
  stray.life = owners[job][hash];
  if (stray.life.starts_with('~')) stray.life.erase(0, 1);  // see keeper/machine/annex_notes.hpp
  stray.is_unaccepted = stray.life.ends_with(unaccepted_mark);
  if (stray.is_unaccepted) stray.life.pop_back();
  if (is_early(stray.life)) stray.life.clear();
  return stray;
}

// Readers take it too, since on a full disk a writer blanks the file that it has replaced.
std::recursive_mutex& deletions_mutex() {
  static std::recursive_mutex mutex;
  return mutex;
}

void change_deletions(const fs::path& dir, const std::function<void(Deletions&)>& change) {
  const std::lock_guard lock(deletions_mutex());
  Deletions all = read_deletions(dir / deletions_file);
  const Json before = all;
  change(all);
  const catalog::Reserve reserve(dir / deletions_file, deletions_growth);
  // Every backup has the file, so that one which is copied over the folder undoes later deletions.
  if (Json(all) != before || !fs::exists(dir / deletions_file)) reserve.replace(to_text(all), with_checksum);
  reserve.refill();
}

bool is_kept(const fs::path& dir, const std::string& name) {
  return std::ranges::any_of(read_folder(dir / kept_folder),
                             [&](const fs::path& node) { return fs::exists(node / name); });
}

}  // namespace

Json header_of_kept(const fs::path& file) {
  constexpr std::string_view start = R"({"files":[)";
  static_assert(start.size() == launch::annex_start.size());
  std::string head(start.size(), '\0');
  std::string rest;
  std::ifstream stream(file, std::ios::binary);
  if (stream.read(head.data(), std::ssize(head)) && (head == start || head == launch::annex_start))
    std::getline(stream, rest);
  if (!stream.is_open() || stream.bad()) throw_errno("cannot read " + file.string());
  Json header = Json::parse(head + rest, nullptr, false);
  if (!header.is_object() || !header.contains(head == start ? "text_bytes" : "life") ||
      header.value("job", Json()) != Json(file.stem().string()))
    return nullptr;
  if (!header["life"].is_string()) header["life"] = "";
  return header;
}

std::optional<std::string> life_of_result(const fs::path& file) {
  const Json header = header_of_kept(file);
  return header.is_null() || header.contains("annex") ? std::nullopt
                                                      : std::optional(header.at("life").get<std::string>());
}

void note_owner(const fs::path& dir, const std::string& job, const std::string& life, const Names& hashes) {
  if (hashes.empty()) return;
  run_logged([&] {
    change_owners(dir, job, [&](Owners& owners) {
      for (const std::string& hash : hashes) owners[hash] = life;
    });
  });
}

void note_unaccepted(const fs::path& dir, const std::string& job, const std::string& life,
                     const std::vector<Blob>& blobs) {
  run_logged([&] {
    change_owners(dir, job, [&](Owners& owners) {
      for (const Blob& blob : blobs) {
        // The file may be an accepted job's too.
        std::string& owner = owners[blob.hash];
        const bool is_free =
            owner.empty() ? !is_kept(dir, kept_name(job, blob)) : owner.ends_with(unaccepted_mark);
        if (owner == life) continue;
        owner = is_free ? life + unaccepted_mark
                        : life + borrowed_mark + owner.substr(owner.find(borrowed_mark) + 1);
      }
    });
  });
}

void note_accepted(const fs::path& dir, const std::string& job, const std::string& life) {
  change_owners(dir, job, [&](Owners& owners) {
    for (auto& [hash, owner] : owners) {
      if (owner == life + unaccepted_mark || owner.starts_with(life + borrowed_mark)) owner = life;
    }
  });
}

void forget_owners(const fs::path& dir, const std::set<std::string>& names) {
  std::set<std::string> jobs;
  for (const std::string& name : names) jobs.insert(job_and_hash(name).first);
  for (const std::string& job : jobs) {
    const auto has_no_file = [&](const auto& each) { return !is_kept(dir, kept_name(job, {each.first})); };
    run_logged([&] { change_owners(dir, job, [&](Owners& owners) { std::erase_if(owners, has_no_file); }); });
  }
}

std::set<std::string> names_owned_by(const fs::path& dir, const Lives& lives) {
  std::set<std::string> names;
  for (const fs::path& file : read_folder(dir / owners_folder)) {
    for (const auto& [hash, owner] : read_owners(dir, file.stem())) {
      if (lives.contains(owner)) names.insert(kept_name(file.stem(), {hash}));
    }
  }
  return names;
}

void forget_unkept_owners(const fs::path& dir) {
  run_logged([&] {
    for (const fs::path& file : read_folder(dir / owners_folder)) {
      const std::string job = file.stem();
      const auto was_never_kept = [&](const auto& each) {
        return each.second.ends_with(unaccepted_mark) && !is_kept(dir, kept_name(job, {each.first}));
      };
      if (file.extension() == ".new") {
        discard(file);
      } else if (std::ranges::any_of(read_owners(dir, job), was_never_kept)) {
        change_owners(dir, job, [&](Owners& owners) { std::erase_if(owners, was_never_kept); });
      }
    }
  });
}

bool is_spent_by(const Evidence& evidence, const Stray& stray) {
  const Lives& known = stray.is_result || stray.is_annex ? evidence.settled : evidence.listed;
  const bool is_over =
      known.contains(stray.life) || (stray.is_provisional && evidence.ended.contains(stray.life));
  return evidence.spent.contains(kept_name(stray.job, stray.blob)) || (!stray.life.empty() && is_over);
}

Sorting sort_kept(const fs::path& dir, const std::vector<fs::path>& files, const Evidence& evidence) {
  Sorting sorting;
  std::map<std::string, Owners> owners;
  std::set<std::string> absent;
  std::set<std::string> staying;
  for (const fs::path& file : files) {
    const std::string name = file.filename();
    if (evidence.wanted.contains(name)) continue;
    try {
      Stray stray = describe(dir, file, evidence, owners);
      if (is_spent_by(evidence, stray)) {
        sorting.spent.insert(name);
      } else {
        staying.insert(name);
        sorting.strays.push_back(std::move(stray));
      }
    } catch (const std::system_error& error) {
      (means_absence(error.code()) ? absent : staying).insert(name);
      sorting.complete = sorting.complete && means_absence(error.code());
    }
  }
  // A lone machine has two files of a result's name.
  std::ranges::set_difference(absent, staying, std::inserter(sorting.spent, sorting.spent.end()));
  return sorting;
}

void reserve_for_deletions(const fs::path& dir) {
  run_logged([&] { change_deletions(dir, [](Deletions&) {}); });
}

void note_deletions(const fs::path& dir, const Deletions& deleted) {
  for (const fs::path& folder : list_folder(dir / "logs")) {
    // A job from before there were lives was the first of its id.
    drop_logs_if(folder, [&](const std::string& life) {
      return life.empty() ? deleted.has_had_id(folder.filename()) : deleted.lives.contains(life);
    });
  }
  change_deletions(dir, [&](Deletions& all) { all.hear(deleted); });
}

void revoke_deletions(const fs::path& dir, const Deletions& earlier, const Lives& done,
                      const std::set<std::string>& old_results) {
  change_deletions(dir, [&](Deletions& all) {
    for (const std::string& life : done.each()) {
      if (earlier.lives.contains(life)) all.lives.remove(life);
      all.superseded.remove(life);
    }
    for (const std::string& hash : old_results) all.superseded_results.erase(hash);
    for (const std::string& hash : earlier.old_results) {
      if (old_results.contains(hash)) std::erase(all.old_results, hash);
    }
  });
}

void mark_provisional(const fs::path& dir, Names names) {
  std::erase_if(names, std::bind_front(is_kept, dir));
  if (names.empty()) return;
  make_private_folder(dir / provisional_folder);
  for (const std::string& name : names)
    const OpenFile mark(dir / provisional_folder / name, O_WRONLY | O_CREAT);
  sync_name(dir / provisional_folder / names.front());
}

void unmark_provisional(const fs::path& dir, Names names) {
  std::erase_if(names, [&](const std::string& name) {
    return !is_provisional(dir, name) || !fs::remove(dir / provisional_folder / name);
  });
  if (!names.empty()) sync_name(dir / provisional_folder / names.front());
}

bool is_provisional(const fs::path& dir, const std::string& name) {
  return fs::exists(dir / provisional_folder / name);
}

void drop_idle_marks(const fs::path& dir, const std::set<std::string>& wanted) {
  for (const fs::path& mark : list_folder(dir / provisional_folder)) {
    if (!wanted.contains(mark.filename()) && !is_kept(dir, mark.filename())) discard(mark);
  }
}

Deletions read_deletions(const fs::path& file) {
  const std::lock_guard lock(deletions_mutex());
  const Json noted = read_checked(file);
  return noted.is_null() ? Deletions() : noted.get<Deletions>();
}

void note_standing(const fs::path& dir, const StandingResults& standing) {
  if (read_checked(dir / standing_file) != Json(standing))
    replace_whole_file(dir / standing_file, with_checksum(to_text(standing)));
}

std::optional<StandingResults> read_standing(const fs::path& dir) {
  const Json noted = read_checked(dir / standing_file);
  return noted.is_null() ? std::nullopt : std::optional(noted.get<StandingResults>());
}

}  // namespace troth::keeper
