// Calling tasks from an ordinary program. See docs/programs/driver.md.
#pragma once

#include "troth/detail/driver_calls.hpp"
#include "troth/spawn.hpp"

namespace troth {

// The result of a driver's call. Its value stays on the cluster for as long as any copy of this lasts.
template <class T>
class remote : public future<T> {
 public:
  // Waits for the value. Throws troth::error if the task failed, or the job has.
  T get() const {  // NOLINT(modernize-use-nodiscard)
    static_assert(!detail::holds<detail::Any<future>, T>,
                  "troth: a future means nothing outside the job, so get() cannot give a value that holds "
                  "one; call a task that gathers what you need");
    const detail::OwnedParcel value = detail::fetch(detail::Access::cell(*this), detail::fingerprinter<T>());
    return detail::decode_value<T>(*value);
  }
};

namespace detail {

// As an Argument, and a vector of remotes stands for one of futures.
template <class T>
struct CallArgument : Argument<T> {
  using Argument<T>::Argument;
};
template <class T>
struct Gathered {
  std::vector<future<T>> futures;
};
template <class T>
struct CallArgument<std::vector<T>> : Gathered<T>, Argument<std::vector<T>> {
  using Argument<std::vector<T>>::Argument;
  CallArgument(const std::vector<remote<T>>& inputs)  // NOLINT(*-explicit-constructor)
      : Gathered<T>{{inputs.begin(), inputs.end()}}, Argument<std::vector<T>>(this->futures) {}
};

template <class Spawner>
class Caller;
template <auto Function, class Returned, class... Parameters>
class [[gnu::visibility("hidden")]] Caller<Spawner<Function, Returned, Parameters...>> {
  static_assert(!(holds<Any<promise>, std::remove_cvref_t<Parameters>> || ...),
                "troth: a driver has no promises; call a task that makes them");
  using Task = Spawner<Function, Returned, Parameters...>;
  using Remote = remote<typename Task::Future::value_type>;

 public:
  Remote operator()(const CallArgument<std::remove_cvref_t<Parameters>>&... arguments,
                    SourceLine where = SourceLine::here()) const {
    return (*this)(hints{}, arguments..., where);
  }
  Remote operator()(const hints& wishes, const CallArgument<std::remove_cvref_t<Parameters>>&... arguments,
                    SourceLine where = SourceLine::here()) const {
    OwnedParcel parcel(build_parcel([&]([[maybe_unused]] auto& sink) { (arguments.write(sink), ...); }));
    (arguments.let_go(), ...);
    return {Access::adopt<typename Task::Future>(detail::call(Task::kind, std::move(parcel), wishes, where))};
  }
};

}  // namespace detail

// A program's way to a job of its own, on this host or on the cluster that TROTH_CLUSTER names. A program has
// one, and any thread may use it.
class driver {
 public:
  // Make it first in main(). It starts nothing. In the processes that run tasks it never returns.
  driver(int argc, char** argv) { detail::open_driver(argc, argv); }
  // As finish(), but an error that has not been thrown yet ends the process with status 1. If an exception is
  // passing, it cancels the job.
  ~driver() { detail::close_driver(); }
  driver(const driver&) = delete;
  driver& operator=(const driver&) = delete;

  // Waits for every call, and ends the job. Throws troth::error if that has failed, or has lost calls.
  static void finish() { detail::finish_driver(); }

  // call<f>(arguments...) or call<f>({hints}, arguments...) is as spawn, with remotes in place of futures.
  template <auto Function>
  static constexpr detail::Caller<std::remove_const_t<decltype(spawn<Function>)>> call{};
};

}  // namespace troth
