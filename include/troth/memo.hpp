// A table in which tasks find the producer of a value by its arguments.
#pragma once

#include "troth/spawn.hpp"

namespace troth {

class memo;

namespace detail {

inline constexpr hints asking{.manner = Manner::ask};

// The program's handles on `open` keep the table, and the runtime sets `closed` once they are gone.
struct Table {
  future<void> open;
  future<void> closed;
};

template <auto Function, class Returned, class... Parameters>
struct [[gnu::visibility("hidden")]] Asker {
  static_assert((!holds<Any<promise>, std::remove_cvref_t<Parameters>> && ...),
                "troth: a memo's task cannot take a promise, because it runs once for many who ask");
  using Of = Spawner<Function, Returned, Parameters...>;

  static auto ask(const Table& table, const Argument<std::remove_cvref_t<Parameters>>&... arguments) {
    if (!table.open.valid()) throw error("a memo was used after it had been moved away");
    Parcel* parcel = detail::build_parcel([&](auto& sink) {
      (arguments.write(sink), ...);
      detail::encode(sink, table);
    });
    (arguments.let_go(), ...);
    return Access::adopt<typename Of::Future>(detail::spawn(Of::kind, parcel, &asking, SourceLine::here()));
  }
};

template <auto Function, class Returned, class... Parameters>
Asker<Function, Returned, Parameters...> asker_for(Returned (*)(Parameters...));

}  // namespace detail

// It is a value, and its copies are one table. Its entries go when the last copy does.
class memo {
 public:
  memo() {
    const auto [open, closed] = detail::new_table();
    table_ = {detail::Access::adopt<future<void>>(open), detail::Access::adopt<future<void>>(closed)};
  }

  // As troth::spawn, but all who give this table the same function and arguments share one task.
  template <auto Function, class... Given>
  [[gnu::visibility("hidden"), nodiscard]] auto spawn(Given&&... arguments) const {
    using Asker = decltype(detail::asker_for<Function>(detail::signature_of<Function>()));
    return Asker::ask(table_, std::forward<Given>(arguments)...);
  }

 private:
  friend value_traits<memo>;

  explicit memo(detail::Table table) : table_(std::move(table)) {}

  detail::Table table_;
};

template <>
struct value_traits<memo> {
  static constexpr bool shareable = true;
  static constexpr bool exact = true;

  static auto save(const memo& from) { return std::tie(from.table_); }
  static memo load(detail::Table table) { return memo(std::move(table)); }
};

}  // namespace troth
