// A job's inputs, its result and its entry point.
#pragma once

#include <string>
#include <vector>

#include "troth/detail/render.hpp"
#include "troth/spawn.hpp"

namespace troth {

struct file {
  std::string name;
  buffer<char> bytes;
  // These follow `bytes`. They stay where they were made until they are written, so a file need not fit in
  // memory.
  std::vector<future<buffer<char>>> pieces{};
};

// A result with files, which `troth result` writes out.
struct report {
  std::string text;
  std::vector<file> files;
};

// A file that was named when the job was submitted.
[[nodiscard]] future<buffer<char>> input(const std::string& name);
// A part of it, read where `wishes` say. The file may be larger than a value can be.
[[nodiscard]] future<buffer<char>> input(const std::string& name, std::uint64_t offset, std::size_t bytes,
                                         const hints& wishes = {});
[[nodiscard]] std::uint64_t input_size(const std::string& name);

// What main() had not read of the standard input when it called run(), up to 2 GiB. Every call gives the
// same. Any other read of it during the job fails the job.
[[nodiscard]] future<buffer<char>> standard_input();

// Says how much of the job is done, from 0 to 1, for `troth wait`, `status` and the dashboard. Any task may
// call it, and the largest value so far counts. It never changes a result. With part(k, n), it tells of the
// k-th of n equal parts, and the job shows their mean.
void progress(double fraction, team part = {});

namespace detail {

// Starts a job's first task, from inside a task.
using Entry = future<report> (*)(std::vector<std::string> arguments);

int run_job(int argc, char** argv, Entry entry);

// The text of `first`, with every gap filled.
future<report> join_fragments(Fragment first);

template <class T>
future<report> report_of(const T& result) {
  return join_fragments(detail::fragment_of(result, {}));
}

// Where main() called run, which errors give as the place where the root was spawned.
inline SourceLine root_line = SourceLine::here();

template <auto Root>
future<report> enter(std::vector<std::string> arguments) {
  auto result = troth::spawn<Root>(std::move(arguments), root_line);
  using Value = typename decltype(result)::value_type;
  if constexpr (std::is_same_v<Value, report>) {
    return result;
  } else {
    return troth::spawn<report_of<Readable<Value>>>(Access::recast<Readable<Value>>(result));
  }
}

}  // namespace detail

// Runs the job whose first task is Root, and returns the process's exit code. Call it once, from main().
template <auto Root>
int run(int argc, char** argv, detail::SourceLine where = detail::SourceLine::here()) {
  static_assert(std::is_invocable_v<decltype(Root), std::vector<std::string>>,
                "troth: the root task must take one parameter, a std::vector<std::string> of the arguments");
  detail::root_line = where;
  return detail::run_job(argc, argv, &detail::enter<Root>);
}

}  // namespace troth
