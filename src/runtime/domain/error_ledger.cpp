#include "runtime/domain/error_ledger.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <mutex>

#include "base/text.hpp"
#include "runtime/domain/thread_context.hpp"

namespace troth::runtime {
namespace {

constexpr std::size_t least_capacity = 4096;
// So the ledger takes at most a fortieth of a budget of over 128 MiB.
constexpr std::size_t budget_each_entry = std::size_t{32} << 10;
constexpr std::chrono::microseconds nap{200};

// The marks of a loose failure. Its count of catches stays at the most, once it is there.
constexpr std::uint8_t is_loose = 0x80;
constexpr std::uint8_t was_sent = 0x40;
constexpr std::uint8_t most_catches = 0x3f;

// For a domain's own errors, and again for those of others.
std::size_t capacity_of(const Domain& domain) {
  return std::max(least_capacity, domain.budget.limit() / budget_each_entry);
}

std::uint64_t id_of(const Parcel& failure) {
  return XXH3_64bits_withSeed(failure.body, failure.body_bytes, failure.maker) | 1;
}

std::string without_middle(std::string_view message, std::size_t bytes) {
  constexpr std::size_t mark_bytes = 40;
  if (message.size() <= bytes) return std::string(message);
  const std::string_view first = clip(message, (bytes - mark_bytes) / 2);
  const std::string_view last = clip_to_end(message, (bytes - mark_bytes) / 2);
  return fmt::format("{} [{} bytes left out] {}", first, message.size() - first.size() - last.size(), last);
}

}  // namespace

// Each task that wraps an error adds words at both ends, so the first cause lies before the first mention of
// a task.
std::string abridged(std::string_view message, std::size_t bytes) {
  constexpr std::string_view mention = "; thrown for ";
  const std::size_t first = message.find(mention);
  if (message.size() <= bytes || first == message.rfind(mention)) return without_middle(message, bytes);
  const std::string cause = without_middle(message.substr(0, first), bytes / 2);
  return cause + without_middle(message.substr(first), bytes - cause.size());
}

ErrorLedger::Index<ErrorLedger::Age>& ErrorLedger::queue_of(const Entry& entry) {
  return entry.thrown == 0 ? foreign_ : entry.caught > 0 ? caught_ : uncaught_;
}

bool ErrorLedger::make_room_for_throw(ThreadContext& context) {
  if (entries_.size() - foreign_.size() < capacity_of(context.domain())) return true;
  if (caught_.empty()) return false;
  erase(context, *caught_.begin());
  return true;
}

ErrorLedger::Entry& ErrorLedger::entry_of(ThreadContext& context, std::uint64_t id) {
  if (const auto found = entries_.find(id); found != entries_.end()) return *found;
  Entry& entry = *context.create<Entry>();
  entry.id = id;
  entry.serial = ++last_serial_;
  entries_.insert(entry);
  foreign_.push_back(entry);
  return entry;
}

void ErrorLedger::add(Entry& entry, std::int64_t thrown, std::int64_t caught) {
  queue_of(entry).erase(entry.serial);
  if (entry.caught <= 0) sums_.uncaught -= entry.thrown;
  entry.thrown += thrown;
  entry.caught += caught;
  if (entry.caught <= 0) sums_.uncaught += entry.thrown;
  queue_of(entry).insert(entry);
  foreign_errors_.store(foreign_.size(), std::memory_order_relaxed);
}

void ErrorLedger::erase(ThreadContext& context, Entry& entry) {
  entries_.erase(entry.id);
  queue_of(entry).erase(entry.serial);
  if (entry.text != nullptr) context.release(*entry.text);
  context.deallocate(&entry, sizeof entry);
}

void ErrorLedger::note_thrown(ThreadContext& context, Parcel& failure) {
  const std::uint64_t id = id_of(failure);
  Parcel* text = context.new_failure(abridged(message_of(failure), kept_bytes));
  {
    const std::lock_guard hold(lock_);
    if (entries_.count(id) != 0 || make_room_for_throw(context)) {
      Entry& entry = entry_of(context, id);
      std::swap(entry.text, text);
      add(entry, 1, 0);
    } else {
      failure.marks = is_loose;
      ++sums_.untracked_throws;
    }
  }
  any_thrown_.store(true);
  if (text != nullptr) context.release(*text);
}

bool ErrorLedger::count_loose_catch(Parcel& failure, int change) {
  const std::lock_guard hold(lock_);
  if ((failure.marks & is_loose) == 0) return false;
  const int before = failure.marks & most_catches;
  if (before == most_catches || before + change < 0) return true;
  failure.marks += change;
  if (before == 0 || before + change == 0) sums_.untracked_throws -= change;
  return true;
}

void ErrorLedger::note_sent(Parcel& failure) {
  const std::lock_guard hold(lock_);
  if ((failure.marks & is_loose) != 0) failure.marks |= was_sent;
}

void ErrorLedger::hand_over(ThreadContext& context, Parcel& failure, std::vector<std::uint64_t>& unread) {
  const std::lock_guard hold(lock_);
  Entry& entry = entry_of(context, id_of(failure));
  if (entry.caught > 0) return;
  unread.insert(std::ranges::lower_bound(unread, entry.id), entry.id);
  add(entry, 0, 1);
}

void ErrorLedger::note_returned(ThreadContext& context, Parcel& failure,
                                std::span<const std::uint64_t> unread) {
  const std::uint64_t id = id_of(failure);
  if (const std::lock_guard hold(lock_); entries_.count(id) != 0) return;
  if (std::ranges::binary_search(unread, id)) note_thrown(context, failure);
}

void ErrorLedger::note_freed(const Parcel& failure) {
  if (failure.marks != is_loose) return;
  const std::string text = abridged(message_of(failure), kept_bytes);
  const std::lock_guard hold(lock_);
  --sums_.untracked_throws;
  ++sums_.uncaught;
  if (loose_text_count_ < loose_texts_.size())
    text.copy(loose_texts_.at(loose_text_count_++).data(), kept_bytes);
}

void ErrorLedger::note_caught(ThreadContext& context, Parcel& failure, int change) {
  if (count_loose_catch(failure, change)) return;
  const std::uint64_t id = id_of(failure);
  const Domain& domain = context.domain();
  // A round takes them away, but it may be held up by any domain.
  while (foreign_errors() >= capacity_of(domain) && !domain.has_failed() && !domain.uplink.sealed.load())
    domain.clock.sleep(nap);
  const std::lock_guard hold(lock_);
  if (id == dropped_.id) {
    dropped_.caught += change;
  } else {
    add(entry_of(context, id), 0, change);
  }
}

void ErrorLedger::note_dropped(ThreadContext& context, const Parcel& failure) {
  const std::uint64_t id = id_of(failure);
  Parcel* text = context.new_failure(abridged(message_of(failure), kept_bytes));
  {
    const std::lock_guard hold(lock_);
    if (dropped_.text == nullptr || dropped_.caught > 0) {
      dropped_.id = id;
      dropped_.caught = 0;
      std::swap(dropped_.text, text);
    }
  }
  if (text != nullptr) context.release(*text);
}

Parcel& ErrorLedger::share(ThreadContext& context, Parcel& failure) {
  if (failure.backing == nullptr) return failure;
  const std::lock_guard hold(lock_);
  for (Parcel*& known : arrived_) {
    if (known != nullptr && known->maker == failure.maker && message_of(*known) == message_of(failure)) {
      context.release(failure);
      return *ThreadContext::retain(*known);
    }
    if (known != nullptr && known->references.load() == 1) context.release(*std::exchange(known, nullptr));
  }
  if (arrived_.back() != nullptr) context.release(*arrived_.back());
  std::shift_right(arrived_.begin(), arrived_.end(), 1);
  arrived_.front() = ThreadContext::retain(failure);
  return failure;
}

std::vector<ErrorLedger::Catches> ErrorLedger::take_foreign_catches(ThreadContext& context) {
  std::vector<Catches> taken;
  const std::lock_guard hold(lock_);
  while (!foreign_.empty()) {
    Entry& entry = *foreign_.begin();
    if (entry.caught != 0) taken.push_back({entry.id, entry.caught});
    erase(context, entry);
  }
  foreign_errors_.store(0, std::memory_order_relaxed);
  return taken;
}

std::int64_t ErrorLedger::settle(std::span<const Catches> all) {
  std::int64_t own = 0;
  const std::lock_guard hold(lock_);
  for (const auto& [id, count] : all) {
    const auto found = entries_.find(id);
    if (found == entries_.end() || found->thrown == 0) continue;
    add(*found, 0, count);
    own += count;
  }
  return own;
}

ErrorLedger::Sums ErrorLedger::sums() const {
  const std::lock_guard hold(lock_);
  return sums_;
}

std::vector<std::string> ErrorLedger::uncaught(std::size_t most) const {
  std::vector<std::string> texts;
  const std::lock_guard hold(lock_);
  for (auto entry = uncaught_.begin(); entry != uncaught_.end() && texts.size() < most; ++entry)
    texts.emplace_back(message_of(*entry->text));
  for (std::size_t index = 0; index < loose_text_count_ && texts.size() < most; ++index)
    texts.emplace_back(loose_texts_.at(index).data());
  return texts;
}

std::string ErrorLedger::first_uncaught() const {
  if (const std::vector<std::string> texts = uncaught(1); !texts.empty()) return texts.front();
  const std::lock_guard hold(lock_);
  return dropped_.text != nullptr && dropped_.caught <= 0 ? std::string(message_of(*dropped_.text)) : "";
}

void ErrorLedger::free(ThreadContext& context) {
  const std::lock_guard hold(lock_);
  while (!entries_.empty()) erase(context, *entries_.begin());
  if (dropped_.text != nullptr) context.release(*std::exchange(dropped_.text, nullptr));
  for (Parcel*& known : arrived_) {
    if (known != nullptr) context.release(*std::exchange(known, nullptr));
  }
}

}  // namespace troth::runtime
