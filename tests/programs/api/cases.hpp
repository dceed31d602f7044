// A small harness for tests that run inside a job. A case is a coroutine task that throws when it fails.
#pragma once

#include <initializer_list>
#include <map>
#include <source_location>
#include <sstream>
#include <troth/troth.hpp>

using troth::buffer;
using troth::future;
using troth::promise;
using troth::ready;
using troth::spawn;
using troth::task;

using Arguments = std::vector<std::string>;

// A `special` case fails its job on purpose, or needs arguments or a certain cluster. `all` leaves it out.
struct Case {
  future<void> (*start)(const Arguments&);
  bool special;
};

inline std::map<std::string, Case>& cases() {
  static std::map<std::string, Case> by_name;
  return by_name;
}

template <auto Body>
bool add_case(const char* name, bool special) {
  const auto start = [](const Arguments& arguments) { return spawn<Body>(arguments); };
  return cases().emplace(name, Case{start, special}).second;
}

#define DEFINE_CASE(name, special)                          \
  task<> name(Arguments arguments);                         \
  const bool name##_added = add_case<name>(#name, special); \
  task<> name([[maybe_unused]] Arguments arguments)
#define CASE(name) DEFINE_CASE(name, false)
#define SPECIAL_CASE(name) DEFINE_CASE(name, true)

using Where = std::source_location;

inline void expect(bool holds, std::string_view detail = {}, Where where = Where::current()) {
  if (holds) return;
  std::ostringstream message;
  message << "expectation failed at " << where.file_name() << ':' << where.line() << ' ' << detail;
  throw std::logic_error(message.str());
}

template <class T>
void expect_equal(const T& actual, const std::type_identity_t<T>& wanted, Where where = Where::current()) {
  std::ostringstream detail;
  if constexpr (requires { detail << actual; }) detail << "got " << actual << ", wanted " << wanted;
  expect(actual == wanted, detail.str(), where);
}

inline void expect_mentions(const std::string& message, std::initializer_list<std::string_view> parts,
                            Where where = Where::current()) {
  for (const std::string_view part : parts) {
    expect(message.find(part) != std::string::npos, '"' + message + "\" lacks " + std::string(part), where);
  }
}

// The message of the troth::error that `action` throws, or "".
template <class Action>
std::string refusal_of(const Action& action) {
  try {
    action();
  } catch (const troth::error& error) {
    return error.what();
  }
  return "";
}

// The message of the troth::error that reading `value` throws, or "".
template <class T>
task<std::string> error_of(future<T> value) {
  try {
    co_await value;
  } catch (const troth::error& error) {
    co_return error.what();
  }
  co_return "";
}

inline troth::hints on(std::uint64_t node) { return {.place = troth::on_node(node), .pinned = true}; }

template <class T>
T same(T value) {
  return value;
}

template <class T>
void set_to(promise<T> target, const T& value) {
  target.set_value(value);
}

inline long add(long left, long right) { return left + right; }

inline long sum(const std::vector<long>& terms) {
  long total = 0;
  for (const long term : terms) total += term;
  return total;
}

inline std::uint32_t node_index() { return troth::this_node(); }

// Element i is `first + i`.
inline buffer<long> counting(std::size_t size, long first) {
  buffer<long> made(size);
  for (long& element : std::span(made.mutable_data(), size)) element = first++;
  return made;
}

inline bool counts_from(const buffer<long>& elements, long first) {
  for (const long element : elements) {
    if (element != first++) return false;
  }
  return true;
}
