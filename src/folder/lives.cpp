#include "folder/lives.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <span>

#include "security/credentials.hpp"

namespace troth::keeper {

namespace {

constexpr std::size_t remembered_old_results = 1024;
constexpr std::size_t remembered_ids = 128;

std::pair<std::string, std::uint64_t> split(const std::string& life) {
  const std::size_t dash = life.find('-');
  std::uint64_t number = 0;
  std::from_chars(life.data() + (dash + 1), life.data() + life.size(), number);
  return {life.substr(0, dash), number};
}

void add_run(std::map<std::uint64_t, std::uint64_t>& runs, std::uint64_t first, std::uint64_t last) {
  for (auto after = runs.upper_bound(last + 1);
       after != runs.begin() && std::prev(after)->second + 1 >= first;) {
    const auto touched = runs.extract(std::prev(after));
    first = std::min(first, touched.key());
    last = std::max(last, touched.mapped());
  }
  runs[first] = last;
}

void keep_latest(Names& names, std::size_t most) {
  if (names.size() > most) names.erase(names.begin(), names.end() - static_cast<std::ptrdiff_t>(most));
}

}  // namespace

std::string name_reign(std::uint64_t term) { return fmt::format("{:06x}{}", term, security::random_hex(4)); }

std::string name_life(const std::string& reign, std::uint64_t sequence) {
  return fmt::format("{}-{}", reign, sequence);
}

std::string reign_of(const std::string& life) { return split(life).first; }

bool is_early(const std::string& life) { return reign_of(life) == earliest_reign; }

bool began_before(const std::string& life, const std::string& other) { return split(life) < split(other); }

void Lives::add(const std::string& life) {
  const auto [reign, number] = split(life);
  add_run(runs[reign], number, number);
}

void Lives::add(const Lives& others) {
  for (const auto& [reign, theirs] : others.runs) {
    for (const auto& [first, last] : theirs) add_run(runs[reign], first, last);
  }
}

void Lives::remove(const std::string& life) {
  if (!contains(life)) return;
  const auto [reign, number] = split(life);
  auto& own = runs.at(reign);
  const auto run = own.extract(std::prev(own.upper_bound(number)));
  if (run.key() < number) own[run.key()] = number - 1;
  if (run.mapped() > number) own[number + 1] = run.mapped();
}

Names Lives::each() const {
  Names lives;
  for (const auto& [reign, own] : runs) {
    for (const auto& [first, last] : own) {
      for (std::uint64_t number = first; number <= last; ++number) lives.push_back(name_life(reign, number));
    }
  }
  return lives;
}

bool Lives::contains(const std::string& life) const {
  const auto [reign, number] = split(life);
  const auto own = runs.find(reign);
  if (own == runs.end()) return false;
  const auto after = own->second.upper_bound(number);
  return after != own->second.begin() && std::prev(after)->second >= number;
}

void Deletions::add(const std::string& id, const std::string& life, const std::string& result) {
  if (!life.empty()) lives.add(life);
  if (!result.empty() && (is_early(life) || id.find('@') != std::string::npos)) old_results.push_back(result);
  if (is_early(life)) early_ids.insert(id);
  if (is_early(life) && !result.empty()) early_results.insert(result);
  ++count;
  latest_ids.push_back(id);
  latest_lives[id] = life;
}

void Deletions::hear(const Deletions& news) {
  lives.add(news.lives);
  superseded.add(news.superseded);
  for (const std::string& hash : news.superseded_results) {
    superseded_results.insert(hash);
    awaited_results.erase(hash);
  }
  awaited_results.insert(news.awaited_results.begin(), news.awaited_results.end());
  for (const std::string& hash : news.old_results) {
    if (std::ranges::count(old_results, hash) == 0) old_results.push_back(hash);
  }
}

void Deletions::trim() {
  keep_latest(old_results, remembered_old_results);
  keep_latest(latest_ids, remembered_ids);
  std::erase_if(latest_lives,
                [this](const auto& each) { return std::ranges::count(latest_ids, each.first) == 0; });
}

bool Deletions::may_have(const std::string& life) const {
  return lives.contains(life) ||
         (std::ssize(lives.runs) >= reigns_in_one_record && reign_of(life) < lives.runs.begin()->first);
}

bool Deletions::has_had_id(const std::string& id) const {
  return early_ids.contains(id) || std::ranges::count(latest_ids, id) > 0;
}

std::optional<bool> Deletions::has_since(const std::string& id, std::uint64_t earlier) const {
  if (earlier > count || count - earlier > latest_ids.size()) return std::nullopt;
  return std::ranges::count(std::span(latest_ids).last(count - earlier), id) > 0;
}

}  // namespace troth::keeper
