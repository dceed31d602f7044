// Writes a job's result as text. Each future that it reaches is written by a task of its own.
#pragma once

#include <bit>
#include <charconv>

#include "troth/spawn.hpp"

namespace troth {
class memo;
}

namespace troth::detail {

// One value's text, with gaps for the values of its futures.
struct Fragment {
  std::string text;
  std::vector<std::uint64_t> gaps;  // offsets into the text
  std::vector<future<Fragment>> fillings;
};

// The way from the result down to one of its futures. It finds cycles by Brent's method.
struct Descent {
  std::uint64_t depth = 0;
  future<void> landmark;  // the last future passed at a depth that was a power of two

  template <class T>
  [[nodiscard]] Descent into(const future<T>& next) const {
    if (Access::cell(next) == Access::cell(landmark)) {
      throw error("the job's result holds a cycle of futures, so it cannot be written as text");
    }
    return {depth + 1, std::has_single_bit(depth + 1) ? Access::recast<void>(next) : landmark};
  }
};

template <class T>
Fragment fragment_of(const T& value, const Descent& descent);

template <class T>
void render(Fragment& out, const T& value, [[maybe_unused]] const Descent& descent, GrowingStack& stack) {
  if constexpr (Recursive<T>) {
    if (stack.is_low()) return stack.grow_for([&] { detail::render(out, value, descent, stack); });
  }
  [[maybe_unused]] const char* separator = "";
  [[maybe_unused]] const auto item = [&](const auto& each) {
    out.text += std::exchange(separator, ", ");
    detail::render(out, each, descent, stack);
  };
  if constexpr (std::is_same_v<T, NoValue>) {
    return;
  } else if constexpr (std::is_same_v<T, bool>) {
    out.text += value ? "true" : "false";
  } else if constexpr (std::is_same_v<T, std::string> || std::is_same_v<T, char>) {
    out.text += value;
  } else if constexpr (std::is_enum_v<T> && !Saved<T>) {
    item(+static_cast<std::underlying_type_t<T>>(value));
  } else if constexpr (std::is_arithmetic_v<T>) {
    std::array<char, 64> digits{};
    out.text.append(digits.data(), std::to_chars(digits.data(), digits.data() + digits.size(), +value).ptr);
  } else if constexpr (is_a<T, std::complex>) {
    item(std::pair(value.real(), value.imag()));
  } else if constexpr (is_a<T, future>) {
    if (!value.valid()) return item(std::string("none"));
    using Inner = Readable<typename T::value_type>;
    out.gaps.push_back(out.text.size());
    out.fillings.push_back(
        troth::spawn<detail::fragment_of<Inner>>(Access::recast<Inner>(value), descent.into(value)));
  } else if constexpr (is_a<T, std::optional>) {
    value ? item(*value) : item(std::string("none"));
  } else if constexpr (is_a<T, std::variant>) {
    std::visit(item, value);
  } else if constexpr (std::is_same_v<T, memo>) {
    out.text += "memo";  // its futures are set only once it has gone
  } else if constexpr (AsBytes<T>) {
    static_assert(misused<T>,
                  "troth: a type declared as_bytes has no text, so it cannot be in the job's result");
  } else if constexpr (Saved<T>) {
    detail::with_saved(value, [&](const auto&... part) { item(std::tie(part...)); });
  } else if constexpr (Tuple<T> || Struct<T>) {
    out.text += '{';
    detail::with_members(value, [&](auto /*types*/, const auto&... member) { (item(member), ...); });
    out.text += '}';
  } else {
    out.text += '[';
    for (const typename T::value_type& element : value) item(element);
    out.text += ']';
  }
}

template <class T>
Fragment fragment_of(const T& value, const Descent& descent) {
  Fragment made;
  GrowingStack stack;
  detail::render(made, value, descent, stack);
  return made;
}

}  // namespace troth::detail
