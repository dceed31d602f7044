#include "keeper/store/log_folder.hpp"

#include <fmt/format.h>

namespace troth::keeper {

namespace {

fs::path note_in(const fs::path& folder) { return folder / "submitted_at"; }

std::string as_note(double submitted_at) { return fmt::format("{:.6f}\n", submitted_at); }

}  // namespace

bool holds_another_jobs_logs(const fs::path& folder, double submitted_at) {
  const std::string note = read_text(note_in(folder)).value_or("");
  return submitted_at != 0 && note.ends_with('\n') && note != as_note(submitted_at);
}

void claim_log_folder(const fs::path& folder, double submitted_at) {
  if (holds_another_jobs_logs(folder, submitted_at)) discard(folder);
  fs::create_directories(folder);
  if (submitted_at != 0 && read_text(note_in(folder)) != as_note(submitted_at))
    replace_file(note_in(folder), as_note(submitted_at));
}

void drop_empty_logs(const fs::path& folder) {
  std::error_code ignored;
  for (const fs::path& log : list_folder(folder)) {
    if (fs::is_empty(log, ignored)) discard(log);
  }
  if (list_folder(folder) == std::vector{note_in(folder)}) discard(note_in(folder));
  fs::remove(folder, ignored);
}

}  // namespace troth::keeper
