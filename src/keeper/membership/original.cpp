#include "keeper/membership/original.hpp"

#include <algorithm>

#include "control/connection.hpp"

namespace troth::keeper {

TROTH_JSON(Original::Note, members, others, join, certain)

namespace {

std::string resolved(const std::string& address) {
  try {
    return resolve(address).text();
  } catch (const std::exception&) {
    return address;
  }
}

Original::Note read_note(const fs::path& file) {
  try {
    return Json::parse(read_text(file).value_or("")).get<Original::Note>();
  } catch (const Json::exception&) {
    return {};
  }
}

}  // namespace

void Original::start(const Config& config, const std::string& own_address, bool folder_is_copied) {
  Note note = note_ = read_note(dir_ / original_file);
  is_new_ = folder_is_copied && !config.last_address.empty() && config.last_address != own_address;
  if (is_new_) {
    const Names peers = read_addresses(dir_ / peers_file);
    note = {.members = {peers.begin(), peers.end()}, .join = config.join};
    note.members.insert(config.last_address);
    for (const std::string& address : config.join) note.others.insert(resolved(address));
  }
  if (note.members.empty()) return;
  // The operator has since told it to call these.
  if (std::exchange(note.join, config.join) != config.join) {
    for (const std::string& address : config.join) {
      if (note.members.contains(resolved(address))) return replace({});
      note.others.erase(resolved(address));
    }
  }
  note.others.erase(own_address);
  replace(note.members.contains(own_address) ? Note() : note);
}

bool Original::is_possible() const {
  const std::scoped_lock lock(mutex_);
  return !note_.members.empty();
}

bool Original::is_certain() const {
  const std::scoped_lock lock(mutex_);
  return note_.certain;
}

void Original::note_members(const Census& census, const std::function<void()>& leave) {
  std::unique_lock lock(mutex_);
  Note note = note_;
  lock.unlock();
  const auto is_up = [&](const std::string& address) { return census.up.contains(address); };
  if (note.members.empty() || std::ranges::any_of(note.members, is_up)) return replace({});
  if (!note.certain) {
    for (const std::string& address : census.others) note.others.insert(resolved(address));
  }
  std::erase_if(note.others, is_up);
  if (!census.has_suspects && !census.up.empty() && !std::exchange(note.certain, true)) leave();
  replace(std::move(note));
}

void Original::replace(Note note) {
  if (const std::scoped_lock lock(mutex_); std::exchange(note_, note) == note) return;
  const fs::path file = dir_ / original_file;
  note.members.empty() ? discard(file) : replace_whole_file(file, to_text(note));
}

bool Original::may_be_at(const std::string& address) const {
  if (!is_possible()) return false;
  const std::string place = resolved(address);
  const std::scoped_lock lock(mutex_);
  return note_.members.contains(place) || note_.others.contains(place);
}

Names Original::without(Names addresses) const {
  if (is_certain())
    std::erase_if(addresses, [this](const std::string& address) { return may_be_at(address); });
  return addresses;
}

}  // namespace troth::keeper
