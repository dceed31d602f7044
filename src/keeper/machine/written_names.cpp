#include "keeper/machine/written_names.hpp"

#include <sstream>

namespace troth::keeper {

WrittenNames::WrittenNames(const fs::path& folder, const std::string& life, const Staging& staging)
    : folder_(folder), list_(folder / plain_name(".troth-" + life + ".names")), staging_(staging) {
  std::istringstream text(read_if_present(list_).value_or(""));
  for (std::string name; std::getline(text, name, '\0');) listed_.insert(folder / name);
}

void WrittenNames::announce(const Unpacked& result, std::span<const fs::path> files) {
  announced_.insert(files.begin(), files.end());
  const bool may_differ = !result.sources.empty() || (result.mail && !result.mail->sent.empty());
  if (!may_differ && listed_.empty()) return;
  const std::size_t before = listed_.size();
  listed_.insert(files.begin(), files.end());
  if (listed_.size() == before) return;
  std::string text;
  for (const fs::path& file : listed_) text += file.lexically_relative(folder_).string() + '\0';
  Draft draft(staging_.drafts);
  draft.append(text);
  OpenFile(draft.path(), O_RDONLY).sync();
  staging_.release(draft.path());
  draft.publish(list_);
  sync_name(list_);
}

Names WrittenNames::strangers(const Unpacked& result) const {
  Names files;
  for (const fs::path& file : listed_) {
    if (!announced_.contains(file) && fs::is_regular_file(file) && !result.inputs.contains(file))
      files.push_back(file);
  }
  return files;
}

}  // namespace troth::keeper
