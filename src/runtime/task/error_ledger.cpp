#include "runtime/task/error_ledger.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <mutex>

#include "runtime/task/worker.hpp"

namespace troth::runtime {
namespace {

constexpr std::size_t most_entries = 4096;
constexpr std::size_t kept_bytes = 440;

std::uint64_t id_of(const Parcel& failure) {
  return XXH3_64bits_withSeed(failure.body, failure.body_bytes, failure.maker) | 1;
}

bool continues_a_character(char byte) { return (static_cast<unsigned char>(byte) & 0xc0) == 0x80; }

std::string without_middle(std::string_view message, std::size_t bytes) {
  constexpr std::size_t mark_bytes = 40;
  if (message.size() <= bytes) return std::string(message);
  std::size_t from = (bytes - mark_bytes) / 2;
  std::size_t to = message.size() - from;
  while (from > 0 && continues_a_character(message[from])) --from;
  while (to < message.size() && continues_a_character(message[to])) ++to;
  return fmt::format("{} [{} bytes left out] {}", message.substr(0, from), to - from, message.substr(to));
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

ErrorLedger::Entry& ErrorLedger::entry_of(ThreadContext& context, std::uint64_t id) {
  const std::span<Entry> entries = entries_.items();
  if (const auto found = std::ranges::find(entries, id, &Entry::id); found != entries.end()) return *found;
  if (entries.size() < most_entries || id == overflow) return *entries_.extend(context) = {{id}};
  const auto settled = std::ranges::find_if(
      entries, [](const Entry& entry) { return entry.text != nullptr && entry.caught > 0; });
  if (settled == entries.end()) return entry_of(context, overflow);
  context.release(*settled->text);
  return *settled = {{id}};
}

void ErrorLedger::note_thrown(ThreadContext& context, const Parcel& failure) {
  const std::uint64_t id = id_of(failure);
  Parcel* text = context.new_failure(abridged(message_of(failure), kept_bytes));
  {
    const std::lock_guard hold(lock_);
    Entry& entry = entry_of(context, id);
    ++entry.thrown;
    if (entry.id != overflow) std::swap(entry.text, text);
  }
  any_thrown_.store(true);
  if (text != nullptr) context.release(*text);
}

void ErrorLedger::note_caught(ThreadContext& context, const Parcel& failure, int change) {
  const std::uint64_t id = id_of(failure);
  const std::lock_guard hold(lock_);
  (id == dropped_.id ? dropped_ : entry_of(context, id)).caught += change;
}

void ErrorLedger::note_dropped(ThreadContext& context, const Parcel& failure) {
  Entry entry{{id_of(failure)}, context.new_failure(abridged(message_of(failure), kept_bytes))};
  {
    const std::lock_guard hold(lock_);
    if (dropped_.text == nullptr || dropped_.caught > 0) std::swap(dropped_, entry);
  }
  if (entry.text != nullptr) context.release(*entry.text);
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

std::vector<ErrorLedger::Counts> ErrorLedger::counts() const {
  const std::lock_guard hold(lock_);
  return {entries_.items().begin(), entries_.items().end()};
}

std::string ErrorLedger::text_of(std::uint64_t id) const {
  const std::lock_guard hold(lock_);
  for (const Entry& entry : entries_.items()) {
    if (entry.id == id && entry.text != nullptr) return std::string(message_of(*entry.text));
  }
  return "";
}

std::string ErrorLedger::first_uncaught() const {
  for (const Counts& error : counts()) {
    if (error.thrown != 0 && error.caught <= 0) return text_of(error.id);
  }
  const std::lock_guard hold(lock_);
  return dropped_.text != nullptr && dropped_.caught <= 0 ? std::string(message_of(*dropped_.text)) : "";
}

void ErrorLedger::free(ThreadContext& context) {
  const std::lock_guard hold(lock_);
  for (const Entry& entry : entries_.items()) {
    if (entry.text != nullptr) context.release(*entry.text);
  }
  entries_.free(context);
  if (dropped_.text != nullptr) context.release(*std::exchange(dropped_, {}).text);
  for (Parcel*& known : arrived_) {
    if (known != nullptr) context.release(*std::exchange(known, nullptr));
  }
}

}  // namespace troth::runtime
