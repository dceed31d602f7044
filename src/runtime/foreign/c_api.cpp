// The C API, which troth.F90 wraps. Each function catches every exception, so none meets a frame of the
// program's.
#include <unistd.h>

#include <deque>
#include <map>

#include "base/terminal_text.hpp"
#include "runtime/domain/domain.hpp"
#include "runtime/foreign/described.hpp"
#include "runtime/foreign/handles.hpp"
#include "runtime/task/process_domain.hpp"
#include "runtime/task/task_kinds.hpp"
#include "troth/detail/driver_calls.hpp"
#include "troth/lingering.hpp"
#include "troth/task.hpp"

namespace troth::foreign {
namespace {

// Calls a function of another language.
using Bridge = void(troth_function*, int, const troth_handle*, troth_handle*);

struct Function {
  std::string name;
  troth_function* code;
  Bridge* bridge;
  int arguments;
  std::uint32_t number;
  std::uint32_t kind;
};

struct Running {
  Handles handles;
  std::string failure;
};

// It is never destroyed, since threads may be using it as the process exits.
struct Program {
  std::deque<Function> functions;
  std::map<std::string_view, const Function*> by_name;
  bool has_started = false;
  Handles handles;
};

Program& program() {
  static auto* const only = new Program;
  return *only;
}

thread_local Running* running = nullptr;
thread_local std::string latest_error;

Handles& handles() { return running != nullptr ? running->handles : program().handles; }

void note_error(std::string message, const char* event = "a call failed") {
  if (running != nullptr) {
    if (running->failure.empty()) running->failure = std::move(message);
  } else if (runtime::Domain* const domain = runtime::ProcessDomain::get()) {
    // Nothing tells whose thread this is, and that task must not go on to give a result.
    domain->fail(fmt::format("{} on a thread that a task has started: {}", event, message));
    for (;;) pause();
  } else {
    latest_error = std::move(message);
  }
}

int guarded(const char* call, const auto& action) noexcept {
  try {
    action();
    return 0;
  } catch (const std::exception& problem) {
    note_error(fmt::format("{}: {}", call, problem.what()));
    return -1;
  }
}

troth_handle temporary(const auto& make) noexcept {
  Held held;
  try {
    held = make();
  } catch (const std::exception&) {
    held.problem = std::current_exception();
  }
  held.is_temporary = true;
  return handles().add(std::move(held));
}

template <class T>
T* given(T* pointer, const char* what) {
  if (pointer == nullptr) throw error(fmt::format("{} is NULL", what));
  return pointer;
}

struct Element {
  const char* name;
  std::int64_t bytes;
};

Element element(int type) {
  constexpr std::array<Element, 7> all{{{"byte", 1},
                                        {"int32", 4},
                                        {"int64", 8},
                                        {"float", 4},
                                        {"double", 8},
                                        {"complex float", 8},
                                        {"complex double", 16}}};
  if (type < TROTH_BYTE || type > TROTH_COMPLEX_DOUBLE)
    throw error(fmt::format("{} is no type, such as TROTH_DOUBLE", type));
  return all[type - TROTH_BYTE];
}

std::int64_t count_of(const Array& array) { return array.size / element(array.type).bytes; }

Array new_array(int type, std::int64_t count) {
  const auto [name, bytes] = element(type);
  if (count < 0 || count > std::int64_t{detail::max_value_bytes} / bytes)
    throw error(fmt::format("there can be no array of {}[{}]; one takes from 0 to 2 GiB", name, count));
  Array made{type, static_cast<std::uint32_t>(count * bytes)};
  if (made.size > sizeof std::get<0>(made.elements)) made.elements = buffer<char>(made.size);
  return made;
}

// Returns use(const Array&), having checked its type and count unless they are TROTH_ANY.
auto read(troth_handle from, int type, std::int64_t count, bool keeps, const auto& use) {
  const auto checked = [&](const Held& held, const Array& array) {
    if ((type == TROTH_ANY || type == array.type) && (count == TROTH_ANY || count == count_of(array)))
      return use(array);
    throw error(fmt::format("{} is {}[{}], not {}[{}]", held.name(), element(array.type).name,
                            count_of(array), element(type).name,
                            count == TROTH_ANY ? "" : std::to_string(count)));
  };
  const future<Array> missing = handles().with(from, [](const Held& held) {
    if (held.array) return future<Array>();
    if (running == nullptr) return held.later;
    throw error(held.name() +
                " has no array yet, and a task cannot wait; pass a future to troth_call, or return it");
  });
  std::optional<Array> fetched;
  if (missing.valid())
    fetched = detail::decode_value<Array>(*detail::fetch(detail::Access::cell(missing), nullptr));
  return handles().with(from, [&](Held& held) {
    if (keeps && !held.array) held.array.swap(fetched);
    return checked(held, held.array ? *held.array : *fetched);
  });
}

// A task's arguments are its function's number, their count, and then each with how it is passed.
enum class Passed : std::uint8_t { array, input, unread, promise };

void write(auto& sink, Held& held) {
  const Passed how = held.duty             ? Passed::promise
                     : !held.later.valid() ? Passed::array
                     : held.is_unread      ? Passed::unread
                                           : Passed::input;
  detail::encode(sink, how);
  if (how == Passed::array) return detail::encode(sink, *held.array);
  if (how == Passed::promise) return sink.moved(*held.duty);
  sink.moved(held.later, how == Passed::input ? detail::Role::input : detail::Role::future);
}

Held read_argument(detail::Reader& reader, detail::Parcel* const*& inputs) {
  const auto how = detail::decode<Passed>(reader);
  if (how == Passed::array) return {.array = detail::decode<Array>(reader)};
  if (how == Passed::unread) return {.later = detail::decode<future<Array>>(reader)};
  if (how == Passed::promise) return {.duty = detail::decode<promise<Array>>(reader)};
  reader.skip_handle();
  return {.array = detail::decode_value<Array>(**inputs++, true)};
}

void invoke(detail::Invocation call) {
  detail::Reader reader(*call.arguments, true);
  const Function& function = program().functions.at(detail::decode<std::uint32_t>(reader));
  Running task;
  std::vector<troth_handle> arguments(detail::decode<int>(reader));
  const int count = static_cast<int>(arguments.size());
  for (int index = 0; index < count; ++index) {
    Held held = read_argument(reader, call.inputs);
    held.function = function.name.c_str();
    held.argument = index + 1;
    arguments[index] = task.handles.add(std::move(held));
  }
  troth_handle result{};
  {
    const std::unique_ptr<Running, decltype([](Running*) { running = nullptr; })> scope(running = &task);
    function.bridge(function.code, count, arguments.data(), &result);
  }
  if (!task.failure.empty()) throw error(task.failure);
  Held held = result.id == 0 ? Held{.array = Array{}}
                             : task.handles.with(result, [](Held& own) { return std::move(own); });
  if (held.duty) throw error("a task's result cannot be a promise; return its future");
  held.array ? detail::finish_with(*held.array) : detail::finish_with(held.later);
}

const Function& function_named(const char* name) {
  const auto found = program().by_name.find(name);
  if (found == program().by_name.end())
    throw error(fmt::format("no function '{}' has been registered", name));
  return *found->second;
}

Held make_task(const char* name, std::span<const troth_handle> arguments, detail::SourceLine where) {
  if (!program().has_started) throw error("troth_start has not been called");
  const Function& function = function_named(name);
  const int count = static_cast<int>(arguments.size());
  if (function.arguments != TROTH_ANY && function.arguments != count)
    throw error(fmt::format("{} takes {} arguments, not {}", name, function.arguments, count));
  std::vector<Held> taken;
  taken.reserve(count);
  try {
    for (const troth_handle each : arguments) taken.push_back(handles().take(each));
  } catch (const std::exception& problem) {
    throw error(fmt::format("argument {} of {}: {}", taken.size() + 1, name, problem.what()));
  }
  detail::Parcel* const parcel = detail::build_parcel([&](auto& sink) {
    sink.given_up = true;
    detail::encode(sink, std::pair(function.number, count));
    for (Held& each : taken) write(sink, each);
  });
  detail::Cell* const cell = running != nullptr
                                 ? detail::spawn(function.kind, parcel, nullptr, where)
                                 : detail::call(function.kind, detail::OwnedParcel(parcel), {}, where);
  return {.later = detail::Access::adopt<future<Array>>(cell), .function = function.name.c_str()};
}

}  // namespace

extern "C" {

// Those before troth_register are for troth.F90.
int troth_register_bridged(const char* name, troth_function* function, int arguments, Bridge* bridge) {
  return guarded("troth_register", [&] {
    auto& [functions, by_name, has_started, unused] = program();
    if (by_name.contains(given(name, "the name"))) throw error(fmt::format("{} is registered already", name));
    if (has_started)
      throw error(fmt::format("{} comes after troth_start, so the processes that run tasks lack it", name));
    functions.push_back({name, given(function, "the function"), bridge, arguments,
                         static_cast<std::uint32_t>(functions.size())});
    Function& added = functions.back();
    added.kind = detail::register_kind({.invoke = &invoke, .name = added.name, .forwards = true});
    runtime::note_optional_forwarding(added.kind);
    by_name[added.name] = &added;
  });
}

void troth_stop_outside_task() {
  if (running != nullptr) return;
  fmt::print(stderr, "troth: {}\n", as_text(latest_error));
  std::exit(1);  // NOLINT(concurrency-mt-unsafe)
}

troth_handle troth_array_described(int type, const Descriptor* elements, std::int64_t count) {
  return temporary([&] {
    const Described described(*elements, count);
    Array array = new_array(type, count);
    described.pack(array.mutable_data());
    return Held{.array = std::move(array)};
  });
}

int troth_get_described(troth_handle from, int type, const Descriptor* elements, std::int64_t count) {
  return guarded("troth_get", [&] {
    const Described described(*elements, count);
    read(from, type, count, false, [&](const Array& array) { described.unpack(array.data()); });
  });
}

int troth_pack_handles(const Descriptor* from, std::int64_t count, troth_handle* packed) {
  return guarded("an array of handles", [&] { Described(*from, count).pack(packed); });
}

int troth_unpack_handles(const Descriptor* to, std::int64_t count, const troth_handle* packed) {
  return guarded("an array of handles", [&] { Described(*to, count).unpack(packed); });
}

int troth_register(const char* name, troth_function* function, int arguments) {
  return troth_register_bridged(name, function, arguments,
                                [](troth_function* code, int count, const troth_handle* given,
                                   troth_handle* result) { code(count, given, result); });
}

int troth_let_linger(const char* name) {
  return guarded("troth_let_linger",
                 [&] { detail::let_linger(function_named(given(name, "the name")).kind); });
}

int troth_start(int argc, char** argv) {
  program().has_started = true;
  return guarded("troth_start", [&] { detail::open_driver(argc, given(argv, "argv")); });
}

int troth_finish() { return guarded("troth_finish", detail::finish_driver); }

int troth_call_at(troth_handle* result, const char* name, int count, const troth_handle* arguments,
                  const char* file, int line) {
  const std::span all(arguments, arguments != nullptr ? std::max(count, 0) : 0);
  const int status = guarded("troth_call", [&] {
    if (std::ssize(all) != count) throw error(fmt::format("it has not been given {} arguments", count));
    troth_handle& to = *given(result, "the result");
    handles().store(to, make_task(given(name, "the name"), all, detail::SourceLine(file, line)));
  });
  if (status == 0) return 0;
  for (const troth_handle each : all) handles().drop(each, true);
  // What it held must not pass for the result.
  if (result != nullptr) handles().store(*result, {.problem = std::make_exception_ptr(error(troth_error()))});
  return status;
}

troth_handle troth_array(int type, const void* elements, std::int64_t count) {
  return temporary([&] {
    Array array = new_array(type, count);
    if (count != 0)
      std::memcpy(array.mutable_data(), given(elements, "the address of its elements"), array.size);
    return Held{.array = std::move(array)};
  });
}

troth_handle troth_move(troth_handle* from) {
  return temporary([&] {
    handles().with(*given(from, "the handle"), [](Held& held) { held.is_temporary = true; });
    return handles().take(std::exchange(*from, {}));
  });
}

troth_handle troth_unread(troth_handle future) {
  return temporary([&] {
    Held held = handles().take(future);
    if (!held.later.valid())
      throw error(fmt::format("troth_unread was given {}, which is no future", held.name()));
    held.is_unread = true;
    return held;
  });
}

void* troth_allocate(troth_handle* array, int type, std::int64_t count) {
  void* elements = nullptr;
  guarded("troth_allocate", [&] {
    handles().store(*given(array, "the handle"), {.array = new_array(type, count)});
    elements = handles().with(*array, [](Held& held) { return held.array->mutable_data(); });
  });
  return elements;
}

int troth_get(troth_handle from, int type, void* elements, std::int64_t count) {
  return guarded("troth_get", [&] {
    if (count < 0 || type < 0) throw error("it needs the type, and the count that there is room for");
    read(from, type, count, false, [&](const Array& array) {
      if (count != 0) std::memcpy(given(elements, "the address"), array.data(), array.size);
    });
  });
}

const void* troth_view(troth_handle from, int type, std::int64_t count) {
  const void* elements = nullptr;
  guarded("troth_view", [&] {
    element(type);
    elements = read(from, type, count, true, [](const Array& array) { return array.data(); });
  });
  return elements;
}

std::int64_t troth_count(troth_handle of) {
  std::int64_t count = -1;
  guarded("troth_count", [&] { count = read(of, TROTH_ANY, TROTH_ANY, true, count_of); });
  return count;
}

int troth_promise_at(troth_handle* promise, troth_handle* future, const char* label, const char* file,
                     int line) {
  return guarded("troth_promise", [&] {
    if (running == nullptr) throw error("a driver has no promises; call a task that makes them");
    troth::promise<Array> made({.label = given(label, "the label")}, detail::SourceLine(file, line));
    handles().store(*given(future, "the future"), {.later = made.get_future()});
    handles().store(*given(promise, "the promise"), {.duty = std::move(made)});
  });
}

int troth_set(troth_handle promise, troth_handle array) {
  return guarded("troth_set", [&] {
    Held value = handles().take(array);
    handles().with(promise, [&](Held& held) {
      if (!held.duty) throw error(held.name() + " is no promise");
      if (!value.array)
        throw error(value.name() + " is no array; pass it and the promise to a task that sets it");
      held.duty->set_value(std::move(*value.array));
    });
  });
}

int troth_copy(troth_handle* to, troth_handle from) {
  return guarded("troth_copy", [&] {
    if (from.id == 0)
      handles().drop(std::exchange(*given(to, "the handle"), {}));
    else
      handles().store(*given(to, "the handle"), handles().take(from));
  });
}

int troth_release(troth_handle* handle) { return troth_copy(handle, {}); }

void troth_fail(const char* message) {
  if (message == nullptr || *message == 0) message = "troth_fail was called";
  note_error(message, "troth_fail was called");
}

const char* troth_error() { return (running != nullptr ? running->failure : latest_error).c_str(); }

}  // extern "C"
}  // namespace troth::foreign
