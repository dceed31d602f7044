#pragma once

#include <string_view>

#include "troth/future.hpp"

namespace troth {

struct promise_options {
  std::string_view label{};  // for error messages
  troth::place place{};      // where it will be set; by default, where it is made
};

// The right and the duty to set one value. Dropping it unset gives its readers an error.
template <class T>
class promise {
  using Line = detail::SourceLine;

 public:
  promise(Line where = Line::here()) : promise(promise_options{}, where) {}  // NOLINT(*-explicit-constructor)
  explicit promise(const promise_options& options, Line where = Line::here())
      : cell_(detail::new_promise(options.label, options.place, where)) {}
  promise(promise&& other) noexcept : cell_(std::exchange(other.cell_, nullptr)), set_(other.set_) {}
  promise& operator=(promise&& other) noexcept {
    promise taken(std::move(other));
    std::swap(cell_, taken.cell_);
    std::swap(set_, taken.set_);
    return *this;
  }
  ~promise() {
    if (cell_ == nullptr) return;
    set_ ? detail::release(cell_) : detail::abandon_promise(cell_);
  }

  [[nodiscard]] future<T> get_future() const {
    detail::retain(held());
    return detail::Access::adopt<future<T>>(cell_);
  }

  template <class Same = T>
  void set_value(const std::type_identity_t<Same>& value) {
    set([&] { return detail::encode_value<T>(value, false); });
  }
  template <class Same = T>
  void set_value(std::type_identity_t<Same>&& value) {
    set([&] { return detail::encode_given_up<T>(value); });
  }
  template <class Future>
    requires(std::is_base_of_v<future<T>, Future> && !std::is_convertible_v<Future, T>)
  void set_value(const Future& /*value*/) {
    static_assert(detail::misused<Future>,
                  "troth: set_value takes a value; pass the future and the promise to a task that sets it");
  }
  void set_value()
    requires std::is_void_v<T>
  {
    set([] { return detail::new_parcel({}); });
  }

 private:
  friend detail::Access;

  promise(detail::Cell* cell, bool set) : cell_(cell), set_(set) {}

  [[nodiscard]] detail::Cell* held() const {
    if (cell_ == nullptr) throw error("a promise was used after it had been moved away");
    return cell_;
  }

  template <class Encode>
  void set(const Encode& encode) {
    detail::Cell* cell = held();
    if (set_) detail::refuse_second_set(cell);
    detail::set_promise(cell, encode());
    set_ = true;
  }

  mutable detail::Cell* cell_;  // the encoder moves it out of an argument that it sees as const
  bool set_ = false;
};

}  // namespace troth
