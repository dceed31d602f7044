// A hash set in the domain's heap, in shards that each have a lock. It ends with the domain.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_set.hpp>
#include <mutex>

#include "base/spin_lock.hpp"

namespace troth::runtime {

template <class Context, class Item, class Hash = boost::hash<Item>>
class SharedSet {
 public:
  static constexpr std::size_t shard_count = 64;

 private:
  struct Shard;

  template <class T>
  struct Allocator {
    using value_type = T;

    explicit Allocator(Shard& of) : shard(&of) {}
    template <class Other>
    Allocator(const Allocator<Other>& other) : shard(other.shard) {}  // NOLINT(*-explicit-constructor)

    // NOLINTBEGIN(bugprone-sizeof-expression): items may be pointers
    T* allocate(std::size_t count) {
      return static_cast<T*>(shard->holder->allocate_holding(count * sizeof(T), {&shard->lock}));
    }
    void deallocate(T* items, std::size_t count) { shard->holder->deallocate(items, count * sizeof(T)); }
    // NOLINTEND(bugprone-sizeof-expression)
    bool operator==(const Allocator&) const = default;

    Shard* shard;
  };
  using Items = boost::unordered_flat_set<Item, Hash, std::equal_to<>, Allocator<Item>>;

  struct alignas(64) Shard {
    SpinLock lock;
    Context* holder = nullptr;
    Items* items = nullptr;
  };

 public:
  // One shard, for as long as this lives.
  class Locked {
   public:
    Locked(Context& context, Shard& shard) : hold_(shard.lock), shard_(shard) {
      shard.holder = &context;
      if (shard.items == nullptr)
        shard.items = new (Allocator<Items>(shard).allocate(1)) Items(Allocator<Item>(shard));
    }
    ~Locked() {
      if (shard_.items->empty()) {
        std::destroy_at(shard_.items);
        Allocator<Items>(shard_).deallocate(std::exchange(shard_.items, nullptr), 1);
      } else if (shard_.items->bucket_count() > 32 * shard_.items->size()) {
        shard_.items->rehash(0);
      }
    }
    Locked(const Locked&) = delete;
    Locked& operator=(const Locked&) = delete;

    Items& operator*() const { return *shard_.items; }
    Items* operator->() const { return shard_.items; }

   private:
    std::lock_guard<SpinLock> hold_;
    Shard& shard_;
  };

  // Equal items must be given equal numbers.
  Locked lock(Context& context, std::size_t number) { return {context, shards_.at(number % shard_count)}; }

 private:
  std::array<Shard, shard_count> shards_;
};

}  // namespace troth::runtime
