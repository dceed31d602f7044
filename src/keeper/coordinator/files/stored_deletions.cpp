#include "keeper/coordinator/files/stored_deletions.hpp"

namespace troth::keeper {

namespace {

constexpr const char* deletions_key = "deleted";
constexpr const char* deleted_reign_prefix = "deleted/reign/";
constexpr const char* deleted_early_prefix = "deleted/early/";
constexpr const char* deleted_result_prefix = "deleted/result/";

// The first that the main record has.
auto latest_reigns(const Lives& lives) {
  return std::prev(lives.runs.end(), std::min(std::ssize(lives.runs), reigns_in_one_record));
}

void write_deletions(Ledger& ledger, Deletions deleted) {
  deleted.early_ids.clear();
  deleted.early_results.clear();
  deleted.lives.runs.erase(deleted.lives.runs.begin(), latest_reigns(deleted.lives));
  ledger.write(deletions_key, to_text(deleted), [] {});
}

}  // namespace

Deletions read_stored_deletions(const std::vector<catalog::Record>& records) {
  const auto main = std::ranges::find(records, deletions_key, &catalog::Record::key);
  Deletions deleted = main == records.end() ? Deletions() : Json::parse(main->value).get<Deletions>();
  for (const catalog::Record& record : records) {
    if (record.key.starts_with(deleted_reign_prefix))
      deleted.lives.add(Json::parse(record.value).get<Lives>());
    if (record.key.starts_with(deleted_early_prefix)) deleted.early_ids.insert(record.value);
    if (record.key.starts_with(deleted_result_prefix)) deleted.early_results.insert(record.value);
  }
  return deleted;
}

void record_deletion(Ledger& ledger, Deletions& deleted, const std::string& id, const std::string& life,
                     const std::string& result) {
  deleted.add(id, life, result);
  deleted.trim();
  if (deleted.early_ids.contains(id)) ledger.write(deleted_early_prefix + id, id, [] {});
  if (deleted.early_results.contains(result)) ledger.write(deleted_result_prefix + result, result, [] {});
  const auto& runs = deleted.lives.runs;
  if (const auto latest = latest_reigns(deleted.lives); latest != runs.begin() && !life.empty()) {
    // Its own is among the older, or else may have pushed one there.
    const auto& older = *runs.find(std::min(reign_of(life), std::prev(latest)->first));
    ledger.write(deleted_reign_prefix + older.first, to_text(Lives{{older}}), [] {});
  }
  write_deletions(ledger, deleted);
}

}  // namespace troth::keeper
