#include "folder/log_folder.hpp"

#include <fmt/format.h>

#include <mutex>

namespace troth::keeper {

namespace {

std::mutex claims;

fs::path note_in(const fs::path& folder) { return folder / "life"; }

// "" unless it is whole.
std::string read_note(const fs::path& file) {
  const std::string note = read_text(file).value_or("");
  return note.ends_with('\n') ? note.substr(0, note.size() - 1) : "";
}

}  // namespace

std::string life_of_logs(const fs::path& folder) { return read_note(note_in(folder)); }

bool holds_another_jobs_logs(const fs::path& folder, const std::string& life, double submitted_at) {
  if (life.empty()) return false;
  if (const std::string noted = life_of_logs(folder); !noted.empty()) return noted != life;
  const std::string time = read_note(folder / "submitted_at");
  return !time.empty() && time != fmt::format("{:.6f}", submitted_at);
}

void claim_log_folder(const fs::path& folder, const std::string& life) {
  const std::lock_guard lock(claims);
  // No job that runs has had its time noted.
  if (holds_another_jobs_logs(folder, life, 0)) discard(folder);
  fs::create_directories(folder);
  if (life_of_logs(folder) != life) replace_file(note_in(folder), life + "\n");
}

void drop_logs_if(const fs::path& folder, const std::function<bool(const std::string& life)>& is_deleted) {
  const std::lock_guard lock(claims);
  const std::string life = life_of_logs(folder);
  if (std::error_code ignored; life.empty() && fs::exists(note_in(folder), ignored)) {
    // A power loss can leave the note and the logs as empty files.
    const auto is_empty = [&](const fs::path& file) { return fs::is_empty(file, ignored); };
    if (is_empty(note_in(folder)) && std::ranges::all_of(list_folder(folder), is_empty)) discard(folder);
    return;
  }
  if (is_deleted(life)) discard(folder);
}

void drop_empty_logs(const fs::path& folder) {
  const std::lock_guard lock(claims);
  std::error_code ignored;
  for (const fs::path& log : list_folder(folder)) {
    if (fs::is_empty(log, ignored)) discard(log);
  }
  if (list_folder(folder) == std::vector{note_in(folder)}) discard(note_in(folder));
  fs::remove(folder, ignored);
}

}  // namespace troth::keeper
