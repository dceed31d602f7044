#pragma once

#include "troth/detail/argument.hpp"
#include "troth/detail/old_gcc.hpp"
#include "troth/promise.hpp"
#include "troth/task.hpp"

namespace troth {

namespace detail {

// What a task's function hands back, whether by return or co_return.
template <class Returned>
struct Outcome {
  using Type = Returned;
};
template <class T>
struct Outcome<task<T>> {
  using Type = T;
};

template <class T>
struct FutureOf {
  using Type = future<T>;
};
template <class T>
struct FutureOf<future<T>> {
  using Type = future<T>;
};

// The compiler's own spelling of the function's name.
template <auto Function>
constexpr std::string_view name_of() {
  std::string_view text = __PRETTY_FUNCTION__;
  constexpr std::string_view before = "Function = ";
  text.remove_prefix(text.find(before) + before.size());
  if (text.starts_with('&')) text.remove_prefix(1);
  return text.substr(0, std::min(text.find(';'), text.rfind(']')));
}

template <auto Function, class Returned, class... Parameters>
class Spawner {
  using Arguments = std::tuple<std::remove_cvref_t<Parameters>...>;
  using Result = typename Outcome<Returned>::Type;

 public:
  using Future = typename FutureOf<Result>::Type;

  Future operator()(SafeArgument<std::remove_cvref_t<Parameters>>... arguments,
                    SourceLine where = SourceLine::here()) const {
    return start(nullptr, where, arguments...);
  }
  Future operator()(const hints& wishes, SafeArgument<std::remove_cvref_t<Parameters>>... arguments,
                    SourceLine where = SourceLine::here()) const {
    return start(&wishes, where, arguments...);
  }

  // Being templates, these two are chosen only when an argument is not safe; see old_gcc.hpp.
  template <class Guarded = NamedBeforeAwait<Future>>
  Guarded operator()(Argument<std::remove_cvref_t<Parameters>>... arguments,
                     SourceLine where = SourceLine::here()) const {
    return start(nullptr, where, arguments...);
  }
  template <class Guarded = NamedBeforeAwait<Future>>
  Guarded operator()(const hints& wishes, Argument<std::remove_cvref_t<Parameters>>... arguments,
                     SourceLine where = SourceLine::here()) const {
    return start(&wishes, where, arguments...);
  }

  static const std::uint32_t kind;

 private:
  static Future start(const hints* wishes, SourceLine where,
                      const Argument<std::remove_cvref_t<Parameters>>&... arguments) {
    Parcel* parcel = build_parcel([&]([[maybe_unused]] auto& sink) { (arguments.write(sink), ...); });
    return Access::adopt<Future>(detail::spawn(kind, parcel, wishes, where));
  }

  static Returned call(Arguments& arguments) {
    return std::apply([](auto&... each) { return (+Function)(std::forward<Parameters>(each)...); },
                      arguments);
  }

  static void invoke(Invocation invocation) {
    [[maybe_unused]] ArgumentReader reader(invocation);
    const auto read = [&] { return Arguments{reader.next<std::remove_cvref_t<Parameters>>()...}; };
    if constexpr (is_a<Returned, task> && (std::is_reference_v<Parameters> || ...)) {
      auto* kept = DecodedAs<Arguments>::create(read);
      call(kept->value).begin(kept);
    } else {
      Arguments arguments = read();
      if constexpr (is_a<Returned, task>) {
        call(arguments).begin(nullptr);
      } else if constexpr (std::is_void_v<Returned>) {
        call(arguments);
        return_value(new_parcel({}));
      } else {
        Returned result = call(arguments);
        finish_with(result);
      }
    }
  }
};

template <auto Function, class Returned, class... Parameters>
const std::uint32_t Spawner<Function, Returned, Parameters...>::kind =
    register_kind({&invoke, name_of<Function>(), is_a<Returned, task>, is_a<Result, future>});

template <auto Function, class Returned, class... Parameters>
Spawner<Function, Returned, Parameters...> spawner_for(Returned (*)(Parameters...));

}  // namespace detail

// spawn<f>(arguments...) or spawn<f>({hints}, arguments...) makes a task of f, and returns its future.
template <auto Function>
inline constexpr decltype(detail::spawner_for<Function>(+Function)) spawn{};

}  // namespace troth
