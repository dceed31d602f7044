#include "runtime/domain/decoded_cache.hpp"

#include <xxhash.h>

#include "runtime/domain/domain.hpp"

namespace troth::runtime {
namespace {

constexpr std::chrono::milliseconds recent_time{50};
constexpr std::size_t most_recent = 16;
// A copy is kept for this long, or else for so many times what it took to make.
constexpr Duration least_lifetime = std::chrono::milliseconds(200);
constexpr int lifetime_in_decodings = 20;
constexpr std::size_t share_of_budget = 8;
constexpr Duration patience_each_byte{5};
// A smaller value may be decoded sooner than a sleep ends.
constexpr std::size_t least_awaited_bytes = std::size_t{1} << 20;

bool is_tight(const Budget& budget) { return budget.used() + budget.decoded_bytes() > budget.tight(); }

std::span<const std::byte> tables_of(Parcel& parcel) {
  return {std::as_bytes(parcel.handles()).data(),
          parcel.handles().size_bytes() + parcel.buffers().size_bytes()};
}

}  // namespace

bool DecodedCopy::serves(const Address& wanted, detail::Decoder as, Parcel& parcel) const {
  return address == wanted && decoder == as && std::ranges::equal(tables, tables_of(parcel));
}

DecodedCache::Copy DecodedCache::find_or_decode(Domain& domain, const Address& address, Parcel& parcel,
                                                std::size_t bytes, detail::Decoder decoder) {
  // Not by the decoder's address, which differs from one simulated run of a seed to the next.
  const std::uint64_t key = XXH3_64bits_withSeed(&address, sizeof address, bytes);
  const Instant now = domain.clock.now();
  const auto find = [&]() -> Copy {
    const auto found = entries_.find(key);
    if (found == entries_.end() || !found->second.copy->serves(address, decoder, parcel)) return nullptr;
    found->second.used = now;
    return found->second.copy;
  };
  if (!empty()) {
    const std::lock_guard hold(lock_);
    if (Copy copy = find()) return copy;
  }
  const auto mark = static_cast<std::uint32_t>(key >> 32);
  if (seen_.at(key % seen_.size()).exchange(mark, relaxed) != mark) return nullptr;
  // One value may pass the limit, since each of its readers would otherwise hold a copy.
  const Budget& budget = domain.budget;
  if (!empty() && (budget.decoded_bytes() + bytes > budget.limit() / share_of_budget || is_tight(budget)))
    return nullptr;

  // A hook may throw or wait, so the others wait only for about as long as any decoding should take.
  for (Instant time = now; bytes >= least_awaited_bytes; time = domain.clock.now()) {
    std::unique_lock hold(lock_);
    if (Copy copy = find()) return copy;
    const auto [awaited, is_first] = awaited_until_.try_emplace(key, time + bytes * patience_each_byte);
    if (is_first || time >= awaited->second) break;
    hold.unlock();
    domain.clock.sleep((time - now) / 16 + std::chrono::microseconds(1));
  }
  std::shared_ptr<const void> value = decoder(parcel);
  const std::span<const std::byte> tables = tables_of(parcel);
  Copy made = std::make_shared<DecodedCopy>(
      DecodedCopy{address,
                  decoder,
                  std::move(value),
                  {tables.begin(), tables.end()},
                  bytes,
                  std::max(least_lifetime, lifetime_in_decodings * (domain.clock.now() - now))});
  Copy replaced;  // it is destroyed after the lock is released
  const std::lock_guard hold(lock_);
  awaited_until_.erase(key);
  if (Copy first = find()) return first;
  replaced = std::exchange(entries_[key], Entry{made, now}).copy;
  const std::size_t growth = bytes - (replaced != nullptr ? replaced->charged_bytes : 0);
  bytes_.fetch_add(growth, relaxed);
  domain.budget.count_decoded(static_cast<std::int64_t>(growth));
  return made;
}

void DecodedCache::sweep(Domain& domain, Instant now) {
  const bool hurries = is_tight(domain.budget);
  std::vector<Copy> dropped;  // they are destroyed after the lock is released
  const std::lock_guard hold(lock_);
  boost::unordered::erase_if(entries_, [&](const auto& keyed) {
    const auto& [copy, used] = keyed.second;
    if (copy.use_count() > 1 || now - used < (hurries ? 2 * Duration(recent_time) : copy->lifetime))
      return false;
    bytes_.fetch_sub(copy->charged_bytes, relaxed);
    domain.budget.count_decoded(-static_cast<std::int64_t>(copy->charged_bytes));
    dropped.push_back(copy);
    return true;
  });
}

RecentCopies::RecentCopies(Domain& domain)
    : domain_(domain), cache_(domain.attempt.decoded->of(domain.index)) {}

const DecodedCache::Copy* RecentCopies::find(const Address& address, Parcel& parcel, std::size_t bytes,
                                             detail::Decoder decoder) {
  for (const DecodedCache::Copy& copy : std::span(copies_).last(std::min(copies_.size(), most_recent))) {
    if (copy->serves(address, decoder, parcel)) return &copy;
  }
  DecodedCache::Copy copy = cache_.find_or_decode(domain_, address, parcel, bytes, decoder);
  return copy != nullptr ? &copies_.emplace_back(std::move(copy)) : nullptr;
}

void RecentCopies::age() {
  if (domain_.clock.now() >= forget_at_) forget();
}

void RecentCopies::forget() {
  if (cache_.empty()) return;
  copies_.clear();
  const Instant now = domain_.clock.now();
  if (now < forget_at_) return;
  forget_at_ = now + recent_time;
  cache_.sweep(domain_, now);
}

}  // namespace troth::runtime
