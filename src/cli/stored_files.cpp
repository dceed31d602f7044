#include "cli/stored_files.hpp"

#include "cli/receipts.hpp"
#include "folder/config.hpp"
#include "folder/emitted_file.hpp"
#include "folder/leftovers.hpp"
#include "folder/letter.hpp"
#include "folder/set_aside.hpp"
#include "launch/mail.hpp"

namespace troth::cli {

namespace {

// The copies of one life's messages and emitted files.
class StoredFiles {
 public:
  // `life` may be "", unless the folders know several of that id.
  StoredFiles(const fs::path& dir, std::string id, std::string life, keeper::Lives deleted = {})
      : id_(std::move(id)), life_(std::move(life)), deleted_(std::move(deleted)) {
    for (const bool is_named = !life_.empty(); const fs::path& folder : stored_keepers(dir)) {
      for (const fs::path& node : keeper::list_folder(folder / keeper::kept_folder)) {
        for (const fs::path& file : keeper::list_folder(node)) add(folder, file, is_named);
      }
    }
  }

  using Hashes = std::map<std::string, std::string>;  // by name

  // The emitted files. Throws if the letters are of two pasts, which differ in some message or file.
  [[nodiscard]] Hashes confirmed() const {
    Hashes emitted;
    for (const auto& [letter, hashes] : contents()) {
      const auto& [is_emitted, name] = letter;
      if (is_emitted) emitted[name] = hashes.front();
      if (hashes.size() == 1) continue;
      throw std::runtime_error(
          fmt::format("these folders have {} of job {} with two contents, and only a running cluster knows "
                      "which stands",
                      launch::describe_letter(is_emitted, name), id_));
    }
    return emitted;
  }

  // The same, but where pasts differ it gives the files of each, under the names that a coordinator would.
  [[nodiscard]] Hashes of_every_past() const {
    Hashes all;
    for (const auto& [letter, hashes] : contents()) {
      for (const std::string& hash : letter.first ? hashes : Names())
        all[keeper::name_among_pasts(letter.second, hash, hashes.size())] = hash;
    }
    return all;
  }

  [[nodiscard]] bool agree_with(const keeper::ResultMail& mail) const {
    return std::ranges::all_of(contents(), [&](const auto& each) {
      const auto& [letter, hashes] = each;
      return hashes.size() == 1 && mail.agrees_with(letter.first, letter.second, hashes.front());
    });
  }

  // Returns how many it wrote.
  std::size_t write(const Hashes& hashes, const fs::path& out, keeper::Unpacked& result) const {
    std::size_t written = 0;
    for (const auto& [name, hash] : hashes) {
      const std::optional<fs::path> copy = sound_copy(hash);
      if (!copy) continue;
      const std::size_t line_bytes =
          keeper::letter_line(id_, life_, true, keeper::header_of_kept(*copy).at("name")).size();
      const auto read = [&](const auto& begin) {
        keeper::read_chunks(*copy, keeper::skipping(line_bytes, begin()));
      };
      remark("wrote {}\n", write_emitted(out, name, read, result).string());
      ++written;
    }
    return written;
  }

 private:
  struct File {
    std::string title;
    std::vector<fs::path> copies;
    bool is_confirmed = false;
  };

  // The hashes of the confirmed letters, by whether they are emitted and by name.
  [[nodiscard]] std::map<std::pair<bool, std::string>, Names> contents() const {
    std::map<std::pair<bool, std::string>, Names> hashes;
    for (const auto& [hash, file] : files_) {
      // A name can be believed only in a sound copy.
      const std::optional<fs::path> copy = file.is_confirmed ? sound_copy(hash) : std::nullopt;
      if (!copy) continue;
      const Json line = keeper::header_of_kept(*copy);
      hashes[{line.at("annex") == keeper::emitted_annex, line.at("name").get<std::string>()}].push_back(hash);
    }
    return hashes;
  }

  void add(const fs::path& folder, const fs::path& copy, bool is_named) {
    Json line;
    try {
      if (copy.stem() == id_) line = keeper::header_of_kept(copy);
    } catch (const std::system_error& error) {
      remark("troth: {}\n", error.what());
    }
    if (line.is_null() || !line.contains("name")) return;
    const std::string life = line.at("life");
    if (deleted_.contains(life) || (is_named && life != life_)) return;
    if (!life_.empty() && life != life_) {
      throw std::runtime_error(
          fmt::format("two jobs named {0} have emitted files; give {0}@{1} or {0}@{2}", id_, life_, life));
    }
    life_ = life;
    File& file = files_[copy.extension().string().substr(1)];
    file.title =
        launch::describe_letter(line.value("annex", "") == keeper::emitted_annex, line.value("name", ""));
    file.copies.push_back(copy);
    file.is_confirmed = file.is_confirmed || !keeper::is_provisional(folder, copy.filename());
  }

  [[nodiscard]] std::optional<fs::path> sound_copy(const std::string& hash) const {
    const auto file = files_.find(hash);
    if (file == files_.end()) return std::nullopt;
    const std::vector<fs::path>& copies = file->second.copies;
    if (const auto copy = std::ranges::find_if(copies, is_sound); copy != copies.end()) return *copy;
    remark("troth: every copy of {} here is damaged\n", file->second.title);
    return std::nullopt;
  }

  const std::string id_;
  std::string life_;
  const keeper::Lives deleted_;
  std::map<std::string, File> files_;  // by hash
};

std::size_t write_confirmed_files(const fs::path& dir, const keeper::JobName& name, const fs::path& out) {
  keeper::Lives deleted;
  for (const fs::path& folder : stored_keepers(dir))
    deleted.add(keeper::read_deletions(folder / keeper::deletions_file).lives);
  const StoredFiles files(dir, name.id, name.key.empty() ? read_receipt(dir, name.id) : name.life(), deleted);
  keeper::Unpacked none;
  none.inputs = keeper::JobInputs::unknown();
  return files.write(name.life() == name.key ? files.confirmed() : files.of_every_past(), out, none);
}

// Every letter has two holders, so the folder of one machine may be missing.
bool has_every_letter(const fs::path& dir) {
  std::vector<fs::path> keepers = stored_keepers(dir);
  std::erase_if(keepers, [](const fs::path& folder) { return fs::exists(folder / keeper::retired_file); });
  std::set<std::string> missing;
  for (const fs::path& folder : keepers)
    std::ranges::move(keeper::read_addresses(folder / keeper::peers_file),
                      std::inserter(missing, missing.end()));
  for (const fs::path& folder : keepers) {
    if (const std::optional<Json> settings = keeper::load_config(folder))
      missing.erase(settings->value("last_address", ""));
  }
  return !keepers.empty() && missing.size() < 2;
}

}  // namespace

bool has_one_past(const fs::path& dir, const fs::path& copy) {
  const Json line = keeper::header_of_kept(copy);
  // Only the catalog knows which results its sources have now.
  return line.value("sources", "unknown").empty() && has_every_letter(dir) &&
         StoredFiles(dir, copy.stem(), line.at("life")).agree_with(line.at("mail"));
}

std::optional<keeper::Unpacked> read_stored_job(const fs::path& dir, const std::string& job,
                                                const fs::path& out) {
  const keeper::JobName name(job);
  std::optional<keeper::Unpacked> result;
  try {
    result = read_stored_result(dir, job, out);
  } catch (const std::runtime_error&) {
    write_confirmed_files(dir, name, out);
    throw;
  }
  if (!result) {
    const std::size_t written = write_confirmed_files(dir, name, out);
    if (written == 0) return std::nullopt;
    throw std::runtime_error(
        fmt::format("these folders have {} of job {}'s emitted files, and only a running cluster knows "
                    "whether that is all",
                    written, job));
  }
  if (result->emitted_files == 0) return result;
  if (!result->mail) {
    result->spared.emplace_back(
        "an earlier release stored this result without the names of its emitted files, so those in these "
        "folders may be another run's; start the cluster to get them");
    return result;
  }
  const std::size_t written =
      StoredFiles(dir, name.id, result->life).write(result->mail->emitted, out, *result);
  if (written < result->emitted_files) {
    result->spared.push_back(
        fmt::format("these folders have {} of job {}'s {} emitted files; start the cluster, or give a folder "
                    "that has every keeper's",
                    written, job, result->emitted_files));
  }
  return result;
}

}  // namespace troth::cli
