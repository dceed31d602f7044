#include "keeper/membership/job_boards.hpp"

namespace troth::keeper {

std::string job_of_key(const std::string& key) {
  for (const std::string_view prefix : job_prefixes) {
    if (key.starts_with(prefix)) return key.substr(prefix.size());
  }
  return "";
}

void JobBoards::apply(JobNews news, Stamp version, Names& changed) {
  Board& board = boards_[news.job];
  if (version < board.version) return;
  board.version = version;
  if (std::exchange(board.life, news.life) != news.life || news.is_whole) {
    for (const auto& [key, value] : board.entries) news.entries.emplace(key, nullptr);
  }
  for (auto& [key, value] : news.entries.get_ref<Json::object_t&>()) {
    Json& entry = board.entries[key];
    if (entry != value) changed.push_back(key);
    entry = std::move(value);
    if (entry.is_null()) board.entries.erase(key);
  }
}

void JobBoards::drop_unlisted(const Json& common_board, Stamp version, Names& changed) {
  std::erase_if(boards_, [&](const auto& each) {
    const auto& [job, board] = each;
    if (version < board.version || common_board.value(board_key(listing_prefix, job), Json()) == board.life)
      return false;
    for (const auto& [key, value] : board.entries) changed.push_back(key);
    return true;
  });
}

void JobBoards::forget_versions() {
  for (auto& [job, board] : boards_) board.version = {};
}

const Json* JobBoards::find(const std::string& job, const std::string& key) const {
  const auto board = boards_.find(job);
  if (board == boards_.end()) return nullptr;
  const auto entry = board->second.entries.find(key);
  return entry == board->second.entries.end() ? nullptr : &entry->second;
}

JobNews JobBoards::whole(const std::string& job) const {
  const auto board = boards_.find(job);
  if (board == boards_.end()) return {.job = job, .is_whole = true};
  return {job, board->second.life, board->second.entries, true};
}

JobNews JobBoards::part(const std::string& job, const std::set<std::string>& keys) const {
  JobNews news{job, boards_.contains(job) ? boards_.at(job).life : ""};
  for (const std::string& key : keys) {
    const Json* entry = find(job, key);
    news.entries[key] = entry != nullptr ? *entry : Json();
  }
  return news;
}

Names JobBoards::jobs() const {
  Names ids;
  for (const auto& [job, board] : boards_) {
    if (board.entries.contains(board_key(order_prefix, job))) ids.push_back(job);
  }
  return ids;
}

}  // namespace troth::keeper
