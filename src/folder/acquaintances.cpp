#include "folder/acquaintances.hpp"

#include "folder/checked_note.hpp"

namespace troth::keeper {

Acquaintances::Acquaintances(const std::string& text) {
  if (const std::optional<Json> note = decode_checked(text); note && note->contains("met"))
    note->at("met").get_to(met_);
}

void Acquaintances::look_for(const std::string& name, const Board& board) {
  if (const Json* const member = board(board_key(member_prefix, name))) {
    // One that has not reported may have been listed on this keeper's word, which the catalog may yet lack.
    const bool has_reported = !member->at("boot").get_ref<const std::string&>().empty();
    if (!has_reported && met_.contains(name)) return;
    const Acquaintance seen{member->at("address"), member->at("boot"), has_reported ? timeline_ : ""};
    has_changed_ = std::exchange(met_[name], seen) != seen || has_changed_;
  } else if (const auto known = met_.find(name); known != met_.end() && known->second.timeline == timeline_) {
    met_.erase(known);
    has_changed_ = true;
  }
}

void Acquaintances::follow(const Board& board, const Names& changed_keys) {
  const Json* const timeline = board(timeline_key);
  if (timeline == nullptr) return;
  if (const std::string id = timeline->at("id"); std::exchange(timeline_, id) != id) {
    for (const auto& [name, seen] : std::map(met_)) look_for(name, board);
  }
  for (const std::string& key : changed_keys) {
    if (key.starts_with(member_prefix)) look_for(key.substr(member_prefix.size()), board);
  }
}

void Acquaintances::answer(const Json& request, Json& answer) {
  if (request.at("timeline") != timeline_) return;
  for (const std::string& name : request.value("forgotten_machines", Names())) {
    // It may have joined again since.
    if (met_.contains(name) && met_.at(name).timeline != timeline_) has_changed_ = met_.erase(name) > 0;
  }
  if (!request.contains("wants_unlisted")) return;
  Json& unlisted = answer["unlisted"] = Json::object();
  for (const auto& [name, seen] : met_) {
    if (seen.timeline != timeline_) unlisted[name] = seen;
  }
}

std::optional<std::string> Acquaintances::take_change() {
  if (!std::exchange(has_changed_, false)) return std::nullopt;
  return encode_checked({{"met", met_}});
}

}  // namespace troth::keeper
