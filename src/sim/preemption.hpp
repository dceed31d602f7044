// Makes every atomic operation a place where a simulated thread may lose its processor, before or after.
//
// The simulator's build includes this file first in each source of the runtime. The standard library's
// atomics are written in terms of these builtins, so the runtime itself needs no hooks.
#pragma once

namespace troth::sim {

// It tells its callers apart by their return addresses.
[[gnu::noinline]] void preemption_point() noexcept;

struct AroundAtomic {
  [[gnu::always_inline]] AroundAtomic() { preemption_point(); }
  [[gnu::always_inline]] ~AroundAtomic() { preemption_point(); }
  AroundAtomic(const AroundAtomic&) = delete;
  AroundAtomic& operator=(const AroundAtomic&) = delete;
};

}  // namespace troth::sim

// A thread that spins on a lock must let the holder go on.
#define sched_yield troth_sim_yield

#define __atomic_load_n(...) (::troth::sim::AroundAtomic(), __atomic_load_n(__VA_ARGS__))
#define __atomic_store_n(...) (::troth::sim::AroundAtomic(), __atomic_store_n(__VA_ARGS__))
#define __atomic_exchange_n(...) (::troth::sim::AroundAtomic(), __atomic_exchange_n(__VA_ARGS__))
#define __atomic_compare_exchange_n(...) \
  (::troth::sim::AroundAtomic(), __atomic_compare_exchange_n(__VA_ARGS__))
#define __atomic_fetch_add(...) (::troth::sim::AroundAtomic(), __atomic_fetch_add(__VA_ARGS__))
#define __atomic_fetch_sub(...) (::troth::sim::AroundAtomic(), __atomic_fetch_sub(__VA_ARGS__))
#define __atomic_fetch_or(...) (::troth::sim::AroundAtomic(), __atomic_fetch_or(__VA_ARGS__))
#define __atomic_fetch_and(...) (::troth::sim::AroundAtomic(), __atomic_fetch_and(__VA_ARGS__))
#define __atomic_add_fetch(...) (::troth::sim::AroundAtomic(), __atomic_add_fetch(__VA_ARGS__))
#define __atomic_sub_fetch(...) (::troth::sim::AroundAtomic(), __atomic_sub_fetch(__VA_ARGS__))
