// Lets a long task outlast a restart of its job. docs/programs/long-tasks.md has the terms.
#pragma once

#include "troth/detail/driver_calls.hpp"
#include "troth/spawn.hpp"

namespace troth {
namespace detail {

void let_linger(std::uint32_t kind);

// Equal values of such a type may differ in their encodings, so a second run of a call could go unrecognised.
struct HidesPadding {
  template <class T>
  static constexpr bool passes = MayHavePadding::passes<T> && !requires {
    requires AsBytes<T> && (std::has_unique_object_representations_v<T> || is_dense<T>());
  };
};

template <class Returned, class... Parameters>
void check_lingering(Returned (* /*function*/)(Parameters...)) {
  static_assert(!is_a<Returned, task> && !is_a<Returned, future>,
                "troth: a task that lingers cannot be a coroutine, or return a future");
  static_assert(
      !(holds<HidesPadding, std::remove_cvref_t<Parameters>> || ...),
      "troth: a task that lingers is known by its arguments' bytes, so they can have no padding and "
      "no troth::any; fill the gaps with members, or give the type a save and a load");
}

}  // namespace detail

// Call it in main(), before the job starts. After a restart, a running task of Function then ends in its old
// process. This is the program's word that neither that task nor that process hinders the next main() on its
// machine or the job's other tasks, and that they do not disturb it.
template <auto Function>
void let_linger() {
  detail::check_lingering(detail::signature_of<Function>());
  detail::let_linger(spawn<Function>.kind);
}

}  // namespace troth
