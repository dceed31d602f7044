// What a domain knows of all the promises that cross its border. It lies in the shared heap, and any thread
// of any node uses it, through a Directory, a CopyCache or Releases.
#pragma once

#include "runtime/domain/cache_size.hpp"
#include "runtime/domain/link_index.hpp"

namespace troth::runtime {

// Weight that is to go home.
struct Release {
  Locator home;
  std::uint64_t weight = 0;
};

// The releases that one thread has yet to post. The housekeeper is the only other that takes the lock.
struct alignas(64) OwedReleases {
  SpinLock lock;
  std::uint32_t count = 0;
  std::array<Release, 88> releases;
};

struct Links {
  static constexpr std::size_t stays = 6;  // see promise/copy_cache.cpp

  LinkIndex index;
  const std::span<OwedReleases> owed;  // one for each port
  // While the attempt is being restored, proxies have no Locator yet, so no value can be written out.
  std::atomic<bool> restoring{false};
  std::atomic<bool> hurried{false};  // weight goes home at once
  CacheSize cache_size;
  SharedBurden burden;

  alignas(64) std::atomic<std::uint32_t> owing{0};  // how many of `owed` are not empty, or are being posted
  alignas(64) SpinLock lists_lock;                  // guards these four
  std::array<LinkList, stays> lingering;            // by how long
  LinkList cached;                                  // oldest first
  LinkList cached_again;                            // the same, for those that came again
  LinkList copies;  // used proxies that have a value, the first to be evicted last
  std::atomic<std::size_t> lingering_count{0};
  std::atomic<std::size_t> cached_bytes{0};  // of both lists
  std::atomic<std::size_t> cached_again_bytes{0};
};

}  // namespace troth::runtime
