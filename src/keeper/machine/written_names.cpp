#include "keeper/machine/written_names.hpp"

#include <sys/xattr.h>

#include <sstream>

#include "keeper/machine/out_drafts.hpp"
#include "launch/file_names.hpp"
#include "security/credentials.hpp"

namespace troth::keeper {

namespace {

constexpr std::string_view list_ending = ".names";
constexpr std::uint64_t most_list_bytes = std::uint64_t{1} << 30;

std::string hash_of_text(std::string_view text) {
  Checksum checksum;
  checksum.add(text);
  return checksum.blob().hash;
}

// None if there is no such list that can be believed. One that is too long comes back as a damaged line.
std::optional<std::string> text_of_list(const GuardedFolder& folder, const std::string& entry) {
  const std::optional<Descriptor> file = folder.trusted_file(entry);
  if (!file) return std::nullopt;
  const auto bytes = static_cast<std::uint64_t>(state_of(*file).st_size);
  if (bytes > most_list_bytes) return "\n";
  std::string text;
  read_start(*file, folder.name() / entry, bytes, [&](std::string_view some) { text += some; });
  return text;
}

}  // namespace

WrittenNames::WrittenNames(const GuardedFolder& folder, const std::string& life, std::string result)
    : folder_(folder), life_(life), result_(std::move(result)) {
  const std::string start = hidden_name_of(life) + ".";
  for (const std::string& entry : folder.entries()) {
    if (entry.starts_with(start) && entry.substr(start.size()).ends_with(list_ending)) read_list(entry);
  }
  if (list_.empty()) list_ = start + security::random_hex(8) + std::string(list_ending);
}

std::string WrittenNames::checksum_of(std::string_view text) const {
  return hash_of_text(life_ + std::string(text));
}

std::string WrittenNames::text_of(const std::string& name, const Line& line) const {
  const auto& [bytes, start, whole] = line.contents;
  const std::string text = Json::array({launch::encode_name(name), line.serial, line.result, bytes,
                                        start.bytes, start.hash, whole})
                               .dump();
  return text + " " + checksum_of(text) + "\n";
}

void WrittenNames::read_list(const std::string& entry) {
  const std::optional<std::string> all = text_of_list(folder_, entry);
  if (!all) return;
  // A last line with no end was being written, and its file has no name yet.
  std::istringstream stream(all->substr(0, all->rfind('\n') + 1));
  if (stream.view().empty()) damaged_.insert(entry);
  for (std::string text; std::getline(stream, text);) {
    const std::string_view fields = std::string_view(text).substr(0, text.rfind(' '));
    if (text != std::string(fields) + " " + checksum_of(fields)) {
      damaged_.insert(entry);
      continue;
    }
    const Json row = Json::parse(fields);
    const Line& line = lines_[launch::decode_name(row.at(0))].emplace_back(
        Line{row.at(1), row.at(2), {row.at(3), {row.at(5), row.at(4)}, row.at(6)}});
    serial_ = std::max(serial_, line.serial + 1);
  }
  if (!damaged_.contains(entry)) list_ = entry;
}

void WrittenNames::announce(const Staging& staging, std::span<const Staged> files) {
  if (files.empty()) return;
  std::string text;
  for (const auto& [file, contents] : files) {
    std::vector<Line>& lines = lines_[file.filename()];
    std::erase_if(lines,
                  [&](const Line& line) { return line.result == result_ && line.contents == contents; });
    text += text_of(file.filename(), lines.emplace_back(Line{serial_, result_, contents}));
  }
  const fs::path list = folder_.path() / list_;
  if (own_.get() >= 0) {
    write_all(own_.get(), text, list);
    if (::fsync(own_.get()) != 0) throw_errno("cannot sync " + list.string());
    return;
  }
  text.clear();
  for (const auto& [name, lines] : lines_) {
    for (const Line& line : lines) text += text_of(name, line);
  }
  Draft draft(staging.drafts);
  draft.append(text);
  draft.close();
  own_ = Descriptor(draft.path(), O_WRONLY | O_APPEND);
  // Whoever may read the files may read it, and only its owner may change it.
  ::fchmod(own_.get(), (static_cast<mode_t>(staging.mode.value_or(fs::perms::all)) & (S_IRGRP | S_IROTH)) |
                           S_IRUSR | S_IWUSR);
  if (::fsync(own_.get()) != 0) throw_errno("cannot sync " + list.string());
  staging.require_leave();
  draft.publish_private(list);
  sync_name(list);
}

bool WrittenNames::is_stranger(const std::string& name, const std::vector<Line>& lines) const {
  std::vector<Line> latest_first = lines;
  std::ranges::sort(latest_first, std::greater(), &Line::serial);
  if (latest_first.front().result == result_) return false;
  struct stat state {};
  if (::lstat((folder_.path() / name).c_str(), &state) != 0 || !S_ISREG(state.st_mode)) return false;
  const auto writer = std::ranges::find_if(latest_first, [&](const Line& line) {
    try {
      return line.contents.bytes == static_cast<std::uint64_t>(state.st_size) &&
             begins_with(folder_.path() / name, line.contents.start);
    } catch (const std::system_error& error) {
      return !means_absence(error.code());  // with the name and the size, it may well be
    }
  });
  return writer != latest_first.end() && std::ranges::none_of(lines, [&](const Line& line) {
           return line.result == result_ && line.contents == writer->contents;
         });
}

std::set<std::string> WrittenNames::strangers() const {
  std::set<std::string> found = damaged_;
  for (const auto& [name, lines] : lines_) {
    if (is_stranger(name, lines)) found.insert(name);
  }
  return found;
}

std::set<std::string> WrittenNames::of_earlier_releases(bool may_have_marks) const {
  std::set<std::string> found;
  const std::string list = hidden_name_of(life_) + std::string(list_ending);
  if (const std::optional<std::string> text = text_of_list(folder_, list)) {
    // Each name ends in a zero, and their hash follows.
    const std::string names = text->substr(0, text->rfind('\0') + 1);
    if (*text != names + hash_of_text(names)) found.insert(list);
    std::istringstream stream(names);
    for (std::string name; std::getline(stream, name, '\0');) found.insert(name);
  }
  const std::string mark = "user.troth." + life_;
  for (const std::string& entry : may_have_marks ? folder_.entries() : Names()) {
    if (::lgetxattr((folder_.path() / entry).c_str(), mark.c_str(), nullptr, 0) >= 0 &&
        folder_.trusted_file(entry))
      found.insert(entry);
  }
  std::erase_if(found, [&](const std::string& name) {
    return lines_.contains(name) || !fs::is_regular_file(fs::symlink_status(folder_.path() / name));
  });
  return found;
}

}  // namespace troth::keeper
