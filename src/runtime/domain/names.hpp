// The table of task kinds, and the words that errors use for tasks and promises.
#pragma once

#include <string>
#include <vector>

#include "runtime/domain/task.hpp"
#include "troth/detail/calls.hpp"

namespace troth::runtime {

// The runtime's own kinds come first.
inline constexpr std::uint32_t entry_kind = 1;  // starts the job
inline constexpr std::uint32_t emit_kind = 2;   // see task/letters.hpp
inline constexpr std::uint32_t receive_kind = 3;

inline bool is_letter(std::uint32_t kind) { return kind == emit_kind || kind == receive_kind; }

std::vector<detail::TaskKind>& task_kinds();

inline std::uint64_t child_name(std::uint64_t parent, std::uint32_t ordinal) {
  std::uint64_t name = (parent + ordinal + 1) * 0x9E3779B97F4A7C15ULL;
  name = (name ^ (name >> 32)) * 0xD6E8FEB86659FD93ULL;
  return name ^ (name >> 32);
}

inline std::uint64_t hash_of(const Address& address) {
  return child_name(child_name(std::uint64_t{address.creator} << 32 | address.slot, 0), address.generation);
}

Site site_of(detail::SourceLine where);
detail::SourceLine line_of(Site site);
std::string describe(const Origin& promise);
// A task's result is a promise too.
std::string describe(const TaskSpec& task);
// The same without allocating, cut short if `room` is small.
std::string_view describe(const TaskSpec& task, std::span<char> room);
// Such as "factor at lu.cpp:40", with no template arguments.
std::string describe_briefly(std::uint32_t kind, Site site);

}  // namespace troth::runtime
