#include "keeper/leftovers.hpp"

#include <algorithm>
#include <fstream>
#include <mutex>

#include "keeper/config.hpp"
#include "keeper/store/log_folder.hpp"

namespace troth::keeper {

namespace {

constexpr const char* standing_file = "standing";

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

}  // namespace

std::optional<std::string> life_of_result(const fs::path& file) {
  constexpr std::string_view start = R"({"files":[)";
  std::string head(start.size(), '\0');
  std::string rest;
  std::ifstream stream(file, std::ios::binary);
  if (stream.read(head.data(), std::ssize(head)) && head == start) std::getline(stream, rest);
  if (!stream.is_open() || stream.bad()) throw_errno("cannot read " + file.string());
  const Json header = Json::parse(head + rest, nullptr, false);
  if (!header.is_object() || !header.contains("text_bytes") ||
      header.value("job", Json()) != Json(file.stem().string()))
    return std::nullopt;
  const Json life = header.value("life", Json());
  return life.is_string() ? life.get<std::string>() : "";
}

std::map<std::string, std::string> unknown_results(const fs::path& dir, const Lives& known,
                                                   const std::set<std::string>& wanted) {
  std::map<std::string, std::string> names;
  for (const fs::path& node : list_folder(dir / kept_folder)) {
    for (const fs::path& file : list_folder(node)) {
      if (wanted.contains(file.filename())) continue;
      try {
        const std::string life = life_of_result(file).value_or("");
        if (!life.empty() && !known.contains(life)) names[file.filename()] = life;
      } catch (const std::system_error&) {
        names.try_emplace(file.filename());
      }
    }
  }
  return names;
}

void note_deletions(const fs::path& dir, const Deletions& deleted) {
  const std::set<std::string> ids(deleted.latest_ids.begin(), deleted.latest_ids.end());
  for (const fs::path& folder : list_folder(dir / "logs")) {
    // A job from before there were lives was the first of its id.
    drop_logs_if(folder, [&](const std::string& life) {
      return life.empty() ? ids.contains(folder.filename()) : deleted.lives.contains(life);
    });
  }
  static std::mutex one_writer;
  const std::lock_guard lock(one_writer);
  Deletions all = read_deletions(dir / deletions_file);
  const Json before = all;
  all.lives.add(deleted.lives);
  for (const std::string& hash : deleted.old_results) {
    if (std::ranges::count(all.old_results, hash) == 0) all.old_results.push_back(hash);
  }
  if (Json(all) != before) replace_whole_file(dir / deletions_file, with_checksum(to_text(all)));
}

Deletions read_deletions(const fs::path& file) {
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
