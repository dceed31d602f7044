#pragma once

#include "troth/detail/parameter.hpp"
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

// The compiler's "with Parameter = ...; Given = ..." names the argument that is wrong.
template <class Parameter, class Given>
void check_argument() {
  static_assert(
      std::is_convertible_v<Given, Argument<std::remove_cvref_t<Parameter>>>,
      "troth: an argument of spawn does not fit its parameter; give a value that converts to it, or a "
      "future of exactly its type");
}

// It is hidden, as is whatever else calls a function of the program's, so that the loader never gives one
// library the task of another that has a function of the same name.
template <auto Function, class Returned, class... Parameters>
class [[gnu::visibility("hidden")]] Spawner {
  static_assert(!std::is_reference_v<Returned>, "troth: a task must return a value, not a reference");
  static_assert(((!std::is_lvalue_reference_v<Parameters> ||
                  std::is_const_v<std::remove_reference_t<Parameters>>)&&...),
                "troth: a task gets a copy of each argument, so a parameter cannot be a T&; take a T or a "
                "const T&, and return what changed");

  static void probe(Argument<std::remove_cvref_t<Parameters>>..., SourceLine = SourceLine::here());
  static void probe(const hints&, Argument<std::remove_cvref_t<Parameters>>...,
                    SourceLine = SourceLine::here());
  template <class... Given>
  static constexpr bool accepts = requires { probe(std::declval<Given>()...); };

  using Result = typename Outcome<Returned>::Type;

 public:
  using Future = typename FutureOf<Result>::Type;

  // By reference, since Clang would copy each just after writing it, which stalls.
  Future operator()(const Argument<std::remove_cvref_t<Parameters>>&... arguments,
                    SourceLine where = SourceLine::here()) const {
    return start(nullptr, where, arguments...);
  }
  Future operator()(const hints& wishes, const Argument<std::remove_cvref_t<Parameters>>&... arguments,
                    SourceLine where = SourceLine::here()) const {
    return start(&wishes, where, arguments...);
  }

  // These two only say why a call fits none of the above.
  template <class... Given>
    requires(!accepts<Given...>)
  Future operator()(Given&&... /*arguments*/) const {
    return refuse<Given...>();
  }
  template <class... Given>
    requires(sizeof...(Given) == sizeof...(Parameters) && !accepts<hints, Given...>)
  Future operator()(const hints& /*wishes*/, Given&&... /*arguments*/) const {
    return refuse<Given...>();
  }

  static const std::uint32_t kind;

 private:
  template <class... Given>
  static Future refuse() {
    static_assert(
        sizeof...(Given) == sizeof...(Parameters),
        "troth: spawn needs one argument for each parameter of the function, even one with a default");
    if constexpr (sizeof...(Given) == sizeof...(Parameters)) (check_argument<Parameters, Given>(), ...);
    return {};
  }

  static Future start(const hints* wishes, SourceLine where,
                      const Argument<std::remove_cvref_t<Parameters>>&... arguments) {
    Parcel* parcel = detail::build_parcel([&]([[maybe_unused]] auto& sink) { (arguments.write(sink), ...); });
    (arguments.let_go(), ...);
    return Access::adopt<Future>(detail::spawn(kind, parcel, wishes, where));
  }

  static Returned call(auto& arguments) {
    return std::apply([](auto&... each) { return std::invoke(Function, detail::pass<Parameters>(each)...); },
                      arguments);
  }

  static void invoke(Invocation invocation) {
    using Arguments = std::tuple<Kept<Parameters, is_a<Returned, task>>...>;
    [[maybe_unused]] ArgumentReader reader(invocation);
    const auto read = [&] { return Arguments{reader.next<Parameters, is_a<Returned, task>>()...}; };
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
        detail::finish_with(result);
      }
    }
  }
};

template <auto Function, class Returned, class... Parameters>
const std::uint32_t Spawner<Function, Returned, Parameters...>::kind = register_kind(
    {&invoke, name_of<Function>(), is_a<Returned, task>, is_a<Result, future>,
     std::is_void_v<typename Future::value_type> ? nullptr : &has_small_values<typename Future::value_type>});

template <class Returned, class Class, class... Parameters>
auto as_free_function(Returned (Class::*)(Parameters...) const) -> Returned (*)(const Class&, Parameters...);
template <class Returned, class Class, class... Parameters>
auto as_free_function(Returned (Class::*)(Parameters...) const&) -> Returned (*)(const Class&, Parameters...);

// Gives a null pointer to a function that is called as Function is.
template <auto Function>
constexpr auto signature_of() {
  if constexpr (requires { detail::as_free_function(Function); }) {
    return decltype(detail::as_free_function(Function)){};
  } else if constexpr (requires { +Function; }) {
    return decltype(+Function){};
  } else {
    static_assert(
        !std::is_member_pointer_v<decltype(Function)>,
        "troth: a task gets a copy of its object, so only a const member function can be spawned; write a "
        "function that takes the object by value and returns it");
    static_assert(
        std::is_member_pointer_v<decltype(Function)>,
        "troth: a task's parameters need fixed types; name them in the lambda in place of auto, or spawn "
        "a function template with its arguments, as in spawn<f<double>>");
    return static_cast<void (*)()>(nullptr);
  }
}

template <auto Function, class Returned, class... Parameters>
Spawner<Function, Returned, Parameters...> spawner_for(Returned (*)(Parameters...));

}  // namespace detail

// spawn<f>(arguments...) or spawn<f>({hints}, arguments...) makes a task of f, and returns its future.
template <auto Function>
inline constexpr decltype(detail::spawner_for<Function>(detail::signature_of<Function>())) spawn{};

}  // namespace troth
