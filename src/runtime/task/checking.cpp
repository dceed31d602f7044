#include "runtime/task/checking.hpp"

#include <fmt/format.h>

#include "runtime/domain/names.hpp"
#include "runtime/task/fingerprint.hpp"
#include "runtime/task/worker.hpp"

namespace troth::runtime {
namespace {

constinit std::uint32_t tasks_for_each_check = 0;
constinit std::vector<detail::TaskKind> checked_kinds;

void invoke_or_check(detail::Invocation call) {
  Worker& worker = *Worker::current();
  const TaskSpec& spec = worker.running()->spec;
  const auto invoke = task_kinds()[spec.kind].invoke;
  spec.name % tasks_for_each_check == 0 ? worker.invoke_twice(invoke, call) : invoke(call);
}

// The first run may take its parcels' buffers, and write to them.
struct Copies {
  std::vector<Parcel*> parcels;

  Copies() = default;
  Copies(const Copies&) = delete;
  Copies& operator=(const Copies&) = delete;
  ~Copies() {
    for (Parcel* const parcel : parcels) detail::release(parcel);
  }

  void add(Parcel& original) {
    detail::ParcelShape shape{original.handle_count, original.buffer_count, original.body_bytes};
    for (const Slice& slice : original.buffers()) shape.buffer_bytes += slice.size;
    Parcel& copy = *parcels.emplace_back(detail::new_parcel(shape));
    std::copy_n(original.body, original.body_bytes, copy.body);
    std::ranges::transform(original.handles(), copy.handles().begin(), [](Handle handle) {
      if (handle.role != Role::future) handle.cell = nullptr;
      if (handle.cell != nullptr) detail::retain(handle.cell);
      return handle;
    });
    std::ranges::fill(copy.buffers(), Slice{});
    std::ranges::transform(original.buffers(), copy.buffers().begin(), [](const Slice& slice) {
      return detail::Access::share(detail::copy_to_buffer<std::byte>({slice.data, slice.size}), true);
    });
  }
};

}  // namespace

void check_one_task_in(std::uint32_t count) {
  tasks_for_each_check = count;
  checked_kinds = task_kinds();
  for (detail::TaskKind& kind : checked_kinds) {
    if (kind.invoke != nullptr && !kind.coroutine) kind.invoke = &invoke_or_check;
  }
}

std::span<const detail::TaskKind> kinds_to_run() {
  return checked_kinds.empty() ? task_kinds() : checked_kinds;
}

void Worker::invoke_twice(void (*invoke)(detail::Invocation), detail::Invocation call) {
  const auto is_promise = [](const Handle& each) {
    return each.role == Role::promise || each.role == Role::spent;
  };
  if (is_muted() || std::ranges::any_of(call.arguments->handles(), is_promise)) return invoke(call);
  Copies copies;
  copies.add(*call.arguments);
  for (Parcel* const input : task_->inputs()) copies.add(*input);
  // Null if the task has done anything but return a value that holds no future.
  const auto fingerprint_of_run = [&](detail::Invocation given) -> std::optional<std::uint64_t> {
    const PaddedParts padding;
    float_mode_.apply();
    invoke(given);
    if (children_ != 0 || returned_value_ == nullptr || returned_value_->handle_count != 0)
      return std::nullopt;
    return padding.fingerprint(*returned_value_);
  };
  const std::optional<std::uint64_t> first = fingerprint_of_run(call);
  if (!first) return;
  Parcel* const result = std::exchange(returned_value_, nullptr);
  std::string difference;
  try {
    if (fingerprint_of_run({copies.parcels[0], copies.parcels.data() + 1}) != first)
      difference = "gave two different results";
  } catch (...) {
    difference = "gave a result, and then an error,";
  }
  discard_outcome();
  returned_value_ = result;
  if (difference.empty()) return;
  const std::string message = fmt::format(
      "TROTH_CHECK: function {} {} for the same inputs, as {}. Look for a static, saved or global variable, "
      "for "
      "Fortran that was compiled without -frecursive, or for a part of the result that is never written",
      kinds_[task_->spec.kind].name, difference, describe(task_->spec));
  domain().fail(message);
  throw user_error(message);
}

}  // namespace troth::runtime
