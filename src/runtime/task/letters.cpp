#include "runtime/task/letters.hpp"

#include <unistd.h>
#include <xxhash.h>

#include "runtime/domain/names.hpp"
#include "runtime/task/worker.hpp"
#include "troth/mail.hpp"

namespace troth::runtime {
namespace {

// The arguments of both kinds are the size of an element, and then the name.
using ElementBytes = std::uint64_t;

std::pair<ElementBytes, std::string> letter_arguments(const Parcel& arguments) {
  ByteReader in({arguments.body, arguments.body_bytes});
  const auto element_bytes = in.get<ElementBytes>();
  return {element_bytes, {reinterpret_cast<const char*>(in.rest().data()), in.rest().size()}};
}

Cell* spawn_letter(std::uint32_t kind, const std::string& name, ElementBytes element_bytes, Cell* input,
                   detail::SourceLine where) {
  if (const std::string problem = launch::letter_problem(kind == emit_kind, name); !problem.empty())
    throw error(problem);
  Parcel& arguments = *detail::new_parcel(
      {.handles = input != nullptr ? 1U : 0U, .body_bytes = sizeof element_bytes + name.size()});
  std::memcpy(arguments.body, &element_bytes, sizeof element_bytes);
  std::ranges::copy(std::as_bytes(std::span(name)), arguments.body + sizeof element_bytes);
  if (input != nullptr) {
    ThreadContext::retain(*input);
    arguments.handles()[0] = {input, Role::input};
  }
  constexpr hints prompt{.manner = detail::Manner::prompt};
  return detail::spawn(kind, &arguments, &prompt, where);
}

Bytes emitted_bytes(Parcel& buffer) { return {buffer.buffers()[0].data, buffer.buffers()[0].size}; }

std::string envelope_checksum(Bytes bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

// As with an input, damage is this machine's fault, so no task hears of it.
void read_or_leave(const std::string& name, const std::function<void()>& read) {
  try {
    read();
  } catch (const std::exception& problem) {
    fmt::print(stderr, "troth: this machine's copy of {} cannot be read: {}\n",
               launch::describe_letter(false, name), problem.what());
    ::_exit(EXIT_FAILURE);
  }
}

void end_receive(detail::Invocation call) {
  Worker& worker = *Worker::current();
  const auto [element_bytes, name] = letter_arguments(*call.arguments);
  const Envelope envelope(worker.domain(), worker.running()->letter);
  std::uint64_t size = 0;
  read_or_leave(name, [&] { size = envelope.size(); });
  buffer<char> bytes(size);
  read_or_leave(name, [&] { envelope.take(std::as_writable_bytes(std::span(bytes.mutable_data(), size))); });
  if (size % element_bytes != 0) {
    throw error(fmt::format("{} has {} bytes, which are no whole number of elements of {} bytes",
                            launch::describe_letter(false, name), size, element_bytes));
  }
  detail::finish_with(bytes);
}

}  // namespace

Envelope::Envelope(const Domain& domain, std::uint32_t serial)
    : disk_(*domain.attempt.envelopes),
      name_(launch::envelope_name(domain.attempt.envelope_prefix, domain.index, serial)) {}

void Envelope::write(Bytes bytes) const {
  const std::uint64_t size = bytes.size();
  const std::string checksum = envelope_checksum(bytes);
  for (const Bytes part :
       {Bytes(std::as_bytes(std::span(&size, 1))), bytes, std::as_bytes(std::span(checksum))})
    disk_.append(name_, part);
}

std::uint64_t Envelope::size() const {
  std::uint64_t size = 0;
  std::array<std::byte, launch::envelope_checksum_bytes + 1> end{};
  if (disk_.read(name_, 0, std::as_writable_bytes(std::span(&size, 1))) != sizeof size ||
      disk_.read(name_, sizeof size + size, end) != launch::envelope_checksum_bytes)
    throw std::runtime_error("it has changed its length");
  return size;
}

void Envelope::take(std::span<std::byte> into) const {
  std::string checksum(launch::envelope_checksum_bytes, '\0');
  disk_.read(name_, sizeof(std::uint64_t), into);
  disk_.read(name_, sizeof(std::uint64_t) + into.size(), std::as_writable_bytes(std::span(checksum)));
  disk_.remove(name_);
  if (checksum != envelope_checksum(into)) throw std::runtime_error("it is damaged");
}

bool post_letter(ThreadContext& context, Task& task) {
  if (task.letter != 0) return false;
  Domain& domain = context.domain();
  Outbox& outbox = domain.outbox;
  task.letter = outbox.last_serial.fetch_add(1) % UINT32_MAX + 1;
  if (task.spec.kind == emit_kind && !task.inputs()[0]->failed) {
    Parcel*& value = task.inputs()[0];
    const std::string problem =
        launch::letter_problem(true, request_of(task).name, emitted_bytes(*value).size());
    if (!problem.empty()) {
      domain.fail(problem);
      return false;
    }
    try {
      Envelope(domain, task.letter).write(emitted_bytes(*value));
    } catch (const std::system_error& problem) {
      outbox.write_error.store(problem.code().value());
    }
    // It may be evicted, if files are made faster than they are copied.
    context.unpin(*task.waiters()[0].cell, *std::exchange(value, nullptr));
  }
  {
    const std::lock_guard hold(outbox.lock);
    *outbox.tasks.extend(context) = &task;
    outbox.has_tasks.store(true);
  }
  domain.signals.wake_agent();
  return true;
}

void end_letter(std::uint32_t kind, detail::Invocation call) {
  kind == emit_kind ? detail::return_value(detail::new_parcel({})) : end_receive(call);
}

launch::MailRequest request_of(const Task& posted) {
  return {posted.letter, posted.spec.kind == emit_kind, letter_arguments(*posted.arguments).second};
}

std::string failure_of(Task& posted) {
  const Parcel* const contents = posted.spec.kind == emit_kind ? posted.inputs()[0] : nullptr;
  if (contents == nullptr) return "";
  return fmt::format("{} could not be made: {}", launch::describe_letter(true, request_of(posted).name),
                     message_of(*contents));
}

}  // namespace troth::runtime

namespace troth::detail {

Cell* emit_buffer(const std::string& name, Cell* contents, SourceLine where) {
  if (contents == nullptr) throw error("an empty future cannot be emitted");
  const runtime::Worker* const worker = runtime::Worker::current();
  if (worker != nullptr && (worker->running()->spec.flags & runtime::TaskSpec::unsure) != 0)
    throw error("a droppable task, or a memo's, cannot emit; return the value to a task that does");
  return runtime::spawn_letter(runtime::emit_kind, name, 1, contents, where);
}

Cell* receive_buffer(const std::string& name, std::size_t element_bytes, SourceLine where) {
  return runtime::spawn_letter(runtime::receive_kind, name, element_bytes, nullptr, where);
}

}  // namespace troth::detail
