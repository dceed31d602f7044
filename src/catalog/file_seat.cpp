#include "catalog/file_seat.hpp"

namespace troth::catalog {
namespace {

// A wait on the system's clock, which thread sanitizers understand. A jump of that clock only ends a try
// early.
std::unique_lock<std::timed_mutex> lock_by(std::timed_mutex& mutex, Instant deadline) {
  return {mutex, std::chrono::system_clock::now() + (deadline - now())};
}

}  // namespace

bool FileSeat::confirm(Instant deadline) {
  if (closed_) return false;
  if (copy_.layout.holders.size() > 1) {
    const json question{{"token", token_}, {"version", copy_.table.version}, {"writes", unconfirmed_}};
    if (!peers_.ask(copy_.layout.holders[1], "mirror", question, deadline).value) return false;
  }
  unconfirmed_.clear();
  replaced_.clear();
  return true;
}

// In place: a new table at each write would scatter the records over pages that are otherwise free.
Table::Replaced FileSeat::save(const std::vector<Write>& writes) {
  Table::Replaced replaced = copy_.table.apply(writes);
  try {
    file_.save(copy_);
  } catch (...) {
    copy_.table.undo(replaced);
    throw;
  }
  return replaced;
}

Listing FileSeat::read(const std::string& key, bool as_prefix, Instant deadline) {
  const auto lock = lock_by(mutex_, deadline);
  if (!lock) return {};
  if (confirm(deadline)) return {Status::ok, copy_.table.select(key, as_prefix)};
  // A mirror whose disk is full cannot take the last write, which has then not happened yet.
  if (closed_ || unconfirmed_.empty() || now() >= deadline) return {};
  Table confirmed = copy_.table;
  confirmed.undo(replaced_);
  const json question{{"token", token_}, {"version", confirmed.version}};
  if (peers_.ask(copy_.layout.holders[1], "is_at", question, deadline).value != json(true)) return {};
  return {Status::ok, confirmed.select(key, as_prefix)};
}

Outcome FileSeat::write(const Transaction& transaction, Instant deadline) {
  const auto lock = lock_by(mutex_, deadline);
  if (!lock || !confirm(deadline)) return {};
  if (!copy_.table.allows(transaction.conditions)) return {Status::conflict};
  replaced_ = save(transaction.writes);
  unconfirmed_ = transaction.writes;
  return confirm(deadline) ? Outcome{Status::ok, copy_.table.version} : Outcome{Status::unknown};
}

void FileSeat::mirror(Version version, const std::vector<Write>& last_writes) {
  const std::scoped_lock lock(mutex_);
  if (closed_) throw std::runtime_error("the era is over");
  if (version == copy_.table.version + 1) save(last_writes);
  if (version != copy_.table.version) throw std::runtime_error("the mirror is at another version");
}

bool FileSeat::is_at(Version version) {
  const std::scoped_lock lock(mutex_);
  return !closed_ && version == copy_.table.version;
}

bool FileSeat::mend() {
  const std::scoped_lock lock(mutex_);
  return file_.mend(copy_);
}

void FileSeat::close() {
  const std::scoped_lock lock(mutex_);
  closed_ = true;
}

}  // namespace troth::catalog
