// A value whose type only its maker knows. See "A value of any type" in docs/programs/api.md.
#pragma once

#include "troth/detail/parameter.hpp"

namespace troth {

// `Calls::of<Value>()` gives what readers may do with a Value: a struct of functions that take its address.
template <class Calls>
class any {
 public:
  template <class Value>
  [[nodiscard]] static any of(const Value& value) {
    static_assert(!detail::holds<detail::Any<promise>, Value>, "troth: an any cannot hold a promise");
    detail::refuse_derived(value);
    return {Model<Value>::number, &Model<Value>::type, new Value(value)};
  }

  any(const any& other) : any(other.number_, other.type_, other.type_->copy(other.get())) {}
  any(any&&) noexcept = default;
  any& operator=(const any& other) {
    if (this != &other) *this = any(other);
    return *this;
  }
  any& operator=(any&&) noexcept = default;
  ~any() = default;

  [[nodiscard]] const Calls& calls() const { return type_->calls; }
  [[nodiscard]] const void* get() const { return value_.get(); }

  // The rest is for the codec.
  template <class Sink>
  void write(Sink& sink) const {
    detail::encode(sink, number_);
    std::get<void (*)(Sink&, const void*)>(type_->writers)(sink, get());
  }
  static any read(detail::Reader& reader) {
    const auto number = detail::decode<std::uint32_t>(reader);
    const Type* const type = type_numbered(number);
    return {number, type, type->read(reader)};
  }
  // For a value that begins with an any.
  static std::size_t shared_bytes(detail::Parcel& value) {
    detail::Reader reader(value, false);
    return type_numbered(detail::decode<std::uint32_t>(reader))->shared_bytes(value);
  }

 private:
  struct Type {
    Calls calls;
    std::tuple<void (*)(detail::Measurer&, const void*), void (*)(detail::Writer&, const void*)> writers;
    void* (*read)(detail::Reader&);
    void* (*copy)(const void*);
    void (*destroy)(void*);
    std::size_t (*shared_bytes)(detail::Parcel&);
  };

  // It is hidden for the same reason as a Spawner.
  template <class Value>
  struct [[gnu::visibility("hidden")]] Model {
    template <class Sink>
    static void write(Sink& sink, const void* value) {
      detail::encode(sink, *static_cast<const Value*>(value));
    }
    static void* read(detail::Reader& reader) { return new Value(detail::decode<Value>(reader)); }
    static void* copy(const void* value) { return new Value(*static_cast<const Value*>(value)); }
    static void destroy(void* value) { delete static_cast<Value*>(value); }
    static std::size_t shared_bytes(detail::Parcel& value) {
      return detail::Shareable<Value> ? detail::shared_bytes<Value, false>(value) : 0;
    }
    // Its address tells which library the type is of.
    static void locate(detail::Invocation /*call*/) {}

    static constexpr Type type{Calls::template of<Value>(),
                               {&write<detail::Measurer>, &write<detail::Writer>},
                               &read,
                               &copy,
                               &destroy,
                               &shared_bytes};
    static inline const std::uint32_t number =
        detail::register_kind({.invoke = &locate, .name = "(a type in an any)", .type = &type});
  };

  any(std::uint32_t number, const Type* type, void* value)
      : number_(number), type_(type), value_(value, type->destroy) {}

  static const Type* type_numbered(std::uint32_t number) {
    return static_cast<const Type*>(detail::registered_type(number));
  }

  std::uint32_t number_;
  const Type* type_;
  std::unique_ptr<void, void (*)(void*)> value_;
};

}  // namespace troth
