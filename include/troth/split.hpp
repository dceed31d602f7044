// Tasks with several results, each of which has its own future.
#pragma once

#include "troth/spawn.hpp"

namespace troth {
namespace detail {

template <auto Function, class Returned, class Results, class... Parameters>
struct [[gnu::visibility("hidden")]] Splitter {
  static_assert(misused<Returned>,
                "troth: spawn_split needs a function that returns a std::tuple or a std::pair");
};

template <auto Function, class Returned, template <class...> class Tuple, class... Results,
          class... Parameters>
  requires detail::Tuple<Tuple<Results...>>
struct [[gnu::visibility("hidden")]] Splitter<Function, Returned, Tuple<Results...>, Parameters...> {
  using Futures = std::tuple<future<Results>...>;

  Futures operator()(Argument<std::remove_cvref_t<Parameters>>... arguments,
                     SourceLine where = SourceLine::here()) const {
    return (*this)(hints{}, std::move(arguments)..., where);
  }
  Futures operator()(const hints& wishes, Argument<std::remove_cvref_t<Parameters>>... arguments,
                     SourceLine where = SourceLine::here()) const {
    Promises promises{promise<Results>({.label = {}, .place = wishes.place}, where)...};
    Futures futures = std::apply([](const auto&... each) { return Futures(each.get_future()...); }, promises);
    if constexpr (is_a<Returned, task>) {
      troth::spawn<await_and_split>(wishes, std::move(promises), std::move(arguments)..., where);
    } else {
      troth::spawn<call_and_split>(wishes, std::move(promises), std::move(arguments)..., where);
    }
    return futures;
  }

 private:
  using Promises = std::tuple<promise<Results>...>;

  static void set_each(Promises& promises, Tuple<Results...> results) {
    [&]<std::size_t... Index>(std::index_sequence<Index...>) {
      (std::get<Index>(promises).set_value(std::move(std::get<Index>(results))), ...);
    }(std::index_sequence_for<Results...>{});
  }
  static void call_and_split(Promises promises, Parameters... arguments) {
    set_each(promises, std::invoke(Function, std::forward<Parameters>(arguments)...));
  }
  static auto await_and_split(Promises promises, Parameters... arguments) -> task<std::void_t<Returned>> {
    set_each(promises, co_await std::invoke(Function, std::forward<Parameters>(arguments)...));
  }
};

template <auto Function, class Returned, class... Parameters>
Splitter<Function, Returned, typename Outcome<Returned>::Type, Parameters...> splitter_for(
    Returned (*)(Parameters...));

}  // namespace detail

// As spawn, for a function that returns a tuple or a pair. It gives a tuple of futures, so each result is
// read, sent and freed by itself.
template <auto Function>
inline constexpr decltype(detail::splitter_for<Function>(detail::signature_of<Function>())) spawn_split{};

}  // namespace troth
