#include "folder/checked_note.hpp"

namespace troth::keeper {

namespace {

std::string checksum_of(const Json& note) {
  Checksum checksum;
  checksum.add(to_text(note));
  return checksum.blob().hash;
}

}  // namespace

std::string encode_checked(Json note) {
  note["checksum"] = checksum_of(note);
  return to_text(note);
}

std::optional<Json> decode_checked(const std::string& text) {
  Json note = Json::parse(text, nullptr, false);
  if (!note.is_object()) return std::nullopt;
  const Json stated = note.value("checksum", Json());
  note.erase("checksum");
  return stated.is_null() || stated == checksum_of(note) ? std::make_optional(std::move(note)) : std::nullopt;
}

}  // namespace troth::keeper
