#include "keeper/machine/out_drafts.hpp"

#include <unistd.h>

namespace troth::keeper {

namespace {

constexpr int most_rounds = 5;  // a try that is no longer wanted may still be making drafts

bool is_token(const std::string& name) {
  return name.size() == 16 && name.find_first_not_of("0123456789abcdef") == std::string::npos;
}

// Earlier releases had one folder for a life, with one below it for each try.
void remove_folder(const GuardedFolder& parent, const std::string& entry, bool has_tries) {
  const std::optional<GuardedFolder> folder = parent.own_folder(entry);
  for (int round = 1; folder; ++round) {
    bool is_for_drafts = true;
    for (const std::string& name : folder->entries()) {
      if (name.starts_with(".draft-")) {
        ::unlink((folder->path() / name).c_str());
      } else if (has_tries && is_token(name)) {
        remove_folder(*folder, name, false);
      } else if (!name.starts_with('.')) {  // as a file server's own are
        is_for_drafts = false;
      }
    }
    if (::rmdir((parent.path() / entry).c_str()) == 0 || errno == ENOENT || !is_for_drafts) return;
    if (round == most_rounds) throw_errno("cannot remove " + folder->name().string());
  }
}

}  // namespace

std::string hidden_name_of(const std::string& life) { return plain_name(".troth-" + life); }

GuardedFolder make_drafts(const GuardedFolder& out, const std::string& life, const std::string& token) {
  const std::string entry = plain_name(hidden_name_of(life) + "." + token);
  if (::mkdir((out.path() / entry).c_str(), S_IRWXU) != 0)
    throw_errno("cannot make " + (out.name() / entry).string());
  return out.private_folder(entry);
}

void remove_drafts(const GuardedFolder& out, const std::string& entry) { remove_folder(out, entry, false); }

void remove_all_drafts(const GuardedFolder& out, const std::string& life, const std::string& spared) {
  const std::string name = hidden_name_of(life);
  for (const std::string& entry : out.entries()) {
    if (entry != spared && (entry == name || entry.starts_with(name + ".")))
      remove_folder(out, entry, entry == name);
  }
}

}  // namespace troth::keeper
