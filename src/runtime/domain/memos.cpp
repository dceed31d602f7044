#include "runtime/domain/memos.hpp"

#include <xxhash.h>

#include "runtime/domain/thread_context.hpp"

namespace troth::runtime {

std::uint64_t Memos::hash_of(const Parcel& entry) {
  const std::uint64_t hash = XXH3_64bits(entry.body, entry.body_bytes - 1);
#ifdef TROTH_SIMULATED
  return (hash & 0xff) * 0x0101010101010101;  // so that different keys often have one hash
#else
  return hash;
#endif
}

// The low half of a hash has chosen the domain, so the high half chooses the shard.
Cell* Memos::find_or_add(ThreadContext& context, Parcel& entry, std::uint64_t hash) {
  const Listed wanted{hash, &entry};
  const auto shard = listed_.lock(context, wanted.hash >> 32);
  const auto [listed, is_new] = shard->insert(wanted);
  if (is_new) {
    ThreadContext::retain(entry);
    return nullptr;
  }
  Cell* const known = listed->entry->handles()[answer].cell;
  ThreadContext::retain(*known);
  return known;
}

void Memos::add(ThreadContext& context, Parcel& entry) {
  if (is_cold(entry)) return;
  if (Cell* const known = find_or_add(context, entry, hash_of(entry))) context.release(*known);
}

void Memos::remove(ThreadContext& context, Parcel& entry) {
  const Listed wanted{hash_of(entry), &entry};
  const auto shard = listed_.lock(context, wanted.hash >> 32);
  const auto listed = shard->find(wanted);
  if (listed == shard->end() || listed->entry != &entry) return;
  shard->erase(listed);
  context.release(entry);  // the caller has another reference
}

}  // namespace troth::runtime
