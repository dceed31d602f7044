#include "folder/set_aside.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

namespace troth::keeper {

namespace {

constexpr std::string_view unlisted_mark = "-0";

bool is_key(const std::string& text) {
  return !text.empty() && text.find_first_not_of("0123456789abcdef-") == std::string::npos;
}

void add_copy(std::map<std::string, KeptFile>& by_hash, const StrayCopy& copy) {
  const Stray& stray = copy.stray;
  KeptFile& file = by_hash.try_emplace(stray.blob.hash, KeptFile{{stray.blob}}).first->second;
  if (stray.is_sound) file.blobs = {stray.blob};
  file.copies.push_back({copy.machine, 0, stray.path});
  if (stray.is_damaged) file.lacking.push_back(copy.machine);
}

// A segment belongs to the result of its attempt, and any other annex to its life. So does a confirmed
// segment, while no result of that life is seen.
void claim_annexes(SetAside& entry, const std::vector<const StrayCopy*>& of_life) {
  std::map<std::string, KeptFile> by_hash;
  for (const StrayCopy* const copy : of_life) {
    const Stray& stray = copy->stray;
    const bool is_of_life = stray.token.empty() || (entry.result_blob.hash.empty() && !stray.is_provisional);
    if (stray.token != entry.token && (!is_of_life || entry.state == "headless")) continue;
    add_copy(by_hash, *copy);
    if (!stray.is_provisional) entry.confirmed.insert(stray.blob.hash);
  }
  for (auto& [hash, annex] : by_hash) entry.annexes.push_back(std::move(annex));
}

// `tellers` are the copies of its result, or if it has none, those of its annexes.
void claim_emitted(SetAside& entry, const std::vector<const StrayCopy*>& tellers) {
  std::map<std::string, std::set<std::string>> hashes;  // by name
  std::map<std::string, bool> is_read;                  // by hash
  for (const StrayCopy* const copy : tellers) {
    const Stray& stray = copy->stray;
    if (stray.emitted.empty() || stray.is_damaged) continue;
    is_read[stray.blob.hash] |= stray.is_sound;
    if (!stray.is_sound) continue;
    for (const auto& [name, hash] : stray.emitted) hashes[name].insert(hash);
  }
  entry.may_have_more_emitted = std::ranges::any_of(is_read, [](const auto& each) { return !each.second; });
  const auto hash_of = [](const KeptFile& annex) -> const std::string& { return annex.blobs.front().hash; };
  for (const auto& [name, values] : hashes) {
    for (const std::string& hash : values) {
      const auto annex = std::ranges::lower_bound(entry.annexes, hash, {}, hash_of);
      if (annex == entry.annexes.end() || hash_of(*annex) != hash) {
        entry.other_emitted[name] = hash;
        continue;
      }
      const Blob& blob = annex->blobs.front();
      entry.emitted.push_back({{name_among_pasts(name, hash, values.size()), blob,
                                blob.bytes - letter_line(entry.id, entry.life, true, name).size()},
                               annex->copies});
    }
  }
}

// The confirmed segments that none of a life's `results` claims, by their attempts.
std::map<std::string, SetAside> find_headless(const std::map<std::string, SetAside>& results,
                                              const std::vector<const StrayCopy*>& of_life) {
  std::map<std::string, SetAside> found;
  for (const StrayCopy* const copy : of_life) {
    const Stray& stray = copy->stray;
    const auto claims = [&](const auto& each) { return each.second.token == stray.token; };
    if (stray.token.empty() || stray.is_provisional || std::ranges::any_of(results, claims)) continue;
    const SetAside entry{
        stray.job + "@" + stray.token, stray.job, stray.life, "headless", {}, {}, stray.token};
    found.try_emplace(stray.token, entry).first->second.copies.push_back({copy->machine, 0, stray.path});
  }
  return found;
}

}  // namespace

// A copy that is made again has no provisional mark, so nothing that is unconfirmed gets one.
std::vector<KeptFile> SetAside::kept_files() const {
  std::vector<KeptFile> files = annexes;
  if (state == "unconfirmed")
    std::erase_if(files,
                  [this](const KeptFile& file) { return !confirmed.contains(file.blobs.front().hash); });
  if (state == "done") files.push_back({{result_blob}, copies, damaged});
  files.insert(files.end(), inputs.begin(), inputs.end());
  return files;
}

JobName::JobName(const std::string& text) : id(text.substr(0, text.find('@'))) {
  if (id.size() == text.size()) return;
  key = text.substr(id.size() + 1);
  if (!is_key(key)) throw std::invalid_argument(fmt::format("'{}' is not a job's id, or ID@LIFE", text));
}

std::string JobName::life() const {
  const bool is_marked = key.ends_with(unlisted_mark) && std::ranges::count(key, '-') == 2;
  return is_marked ? key.substr(0, key.rfind('-')) : key;
}

std::string name_among_pasts(const std::string& name, const std::string& hash, std::size_t pasts) {
  return pasts == 1 ? name : fmt::format("{:.8}-{}", hash, name);
}

std::string name_result(const std::string& id, const std::string& life, const std::string& hash) {
  return id + "@" + (is_key(life) && !is_early(life) ? life : hash);
}

std::vector<SetAside> group_strays(const std::vector<StrayCopy>& strays) {
  // By id and life, and then by the result's hash, or "" for the other files.
  std::map<std::pair<std::string, std::string>, std::map<std::string, SetAside>> lives;
  std::map<std::string, std::vector<const StrayCopy*>> annexes;   // by life
  std::map<std::string, std::vector<const StrayCopy*>> results;   // by hash
  std::map<std::string, std::map<std::string, KeptFile>> inputs;  // by life and hash
  for (const StrayCopy& copy : strays) {
    const auto& [machine, stray, life_is_listed] = copy;
    if (stray.is_annex) annexes[stray.life].push_back(&copy);
    if (!stray.is_annex && !stray.is_result) add_copy(inputs[stray.life], copy);
    if (stray.is_result) results[stray.blob.hash].push_back(&copy);
    if (stray.is_annex && life_is_listed && !stray.token.empty() && stray.is_provisional) continue;
    const Blob result = stray.is_result ? stray.blob : Blob();
    SetAside& entry = lives[{stray.job, stray.life}][result.hash];
    if (entry.copies.empty()) {
      entry = {name_result(stray.job, life_is_listed && stray.is_result ? "" : stray.life, result.hash),
               stray.job, stray.life,
               stray.is_result  ? "unconfirmed"
               : life_is_listed ? "unlisted"
                                : "unfinished",
               result};
    }
    if (stray.is_result && !stray.is_provisional) entry.state = "done";
    if (stray.is_result && (entry.token.empty() || stray.is_sound)) entry.token = stray.token;
    entry.copies.push_back({machine, 0, stray.path});
    if (stray.is_result && stray.is_sound) entry.result_blob = stray.blob;
    if (stray.is_result && stray.is_damaged) entry.damaged.push_back(machine);
    // The life of any other file is noted apart from it, with a checksum.
    const bool names_life = (stray.is_result || stray.is_annex) && !is_early(stray.life);
    entry.is_life_sure = entry.is_life_sure || stray.is_sound || !names_life;
    entry.is_being_read = entry.is_being_read || (!stray.is_sound && !stray.is_damaged);
  }
  std::vector<SetAside> entries;
  for (auto& [life, own] : lives) {
    if (own.size() > 1) own.erase("");
    std::map<std::string, SetAside> headless;
    if (!own.contains("")) headless = find_headless(own, annexes[life.second]);
    const auto is_done = [](const auto& each) { return each.second.state == "done"; };
    if (std::ranges::none_of(own, is_done)) {
      for (auto& [hash, file] : inputs[life.second]) own.begin()->second.inputs.push_back(std::move(file));
    }
    for (auto& [hash, entry] : own) {
      if (own.size() + headless.size() > 1) entry.name = name_result(entry.id, "", hash);
      if (entry.state == "unlisted") entry.name += unlisted_mark;
      claim_annexes(entry, annexes[entry.life]);
      claim_emitted(entry, hash.empty() ? annexes[entry.life] : results[hash]);
      entries.push_back(std::move(entry));
    }
    for (auto& [token, entry] : headless) {
      claim_annexes(entry, annexes[entry.life]);
      entries.push_back(std::move(entry));
    }
  }
  return entries;
}

Names names_of(const std::vector<SetAside>& entries) {
  Names names;
  std::ranges::transform(entries, std::back_inserter(names), &SetAside::name);
  return names;
}

std::string lack_of_result(const SetAside& entry) {
  if (entry.state == "unlisted") {
    return fmt::format(
        "{} is only the messages and emitted files that the catalog's job {} lacks; they go when that job is "
        "deleted",
        entry.name, entry.id);
  }
  if (entry.state == "headless")
    return entry.name + " is only part of a result; start the machines that have the rest";
  return entry.result_blob.hash.empty() ? "the catalog lost job " + entry.name + " before it had ended" : "";
}

Json summarize(const SetAside& entry) {
  Json summary{{"id", entry.name},
               {"life", entry.life},
               {"state", entry.result_blob.hash.empty() ? "failed" : "done"},
               {"error", lack_of_result(entry)},
               {"emitted_files", entry.emitted.size()},
               {"result", nullptr},
               {"result_blob", entry.result_blob},
               {"result_copies", list_result_copies(entry.copies, !entry.token.empty())},
               {"note", "it is set aside, so its figures are not known"}};
  for (const char* key : {"seconds", "tasks", "cores", "attempts"}) summary[key] = 0;
  if (!entry.token.empty()) summary["result_segments"] = list_segments(entry.annexes);
  return summary;
}

std::string doubt_about(const std::string& id, const std::string& present, const std::string& receipt,
                        const std::vector<SetAside>& namesakes) {
  if (receipt.empty() ? namesakes.empty() : receipt == present) return "";
  std::string doubt;
  if (!receipt.empty()) {
    doubt = fmt::format(
        "job {0} was accepted as {0}@{1}, which this catalog lacks: it has gone back to an earlier copy "
        "since, "
        "or is another cluster's",
        id, receipt);
  } else {
    doubt = present.empty() ? "the catalog does not know job " + id : "several jobs are named " + id;
  }
  if (!present.empty()) doubt += fmt::format("; the catalog's job of that id is {}@{}", id, present);
  if (namesakes.empty()) return doubt + "; `troth status` lists its result once a machine that has it is up";
  return fmt::format("{}; set aside: {}; give one such name in place of the id", doubt,
                     fmt::join(names_of(namesakes), ", "));
}

}  // namespace troth::keeper
