#include "runtime/task/task_kinds.hpp"

#include <dlfcn.h>
#include <fmt/format.h>
#include <link.h>
#include <xxhash.h>

#include <algorithm>
#include <filesystem>
#include <set>

#include "runtime/domain/names.hpp"
#include "troth/lingering.hpp"

namespace troth::runtime {
namespace {

constinit std::optional<std::uint32_t> late_kind;

std::set<std::uint32_t>& optional_forwarders() {
  static std::set<std::uint32_t> kinds;
  return kinds;
}

std::set<std::uint32_t>& lingering_kinds() {
  static std::set<std::uint32_t> kinds;
  return kinds;
}

void refuse_late_task(detail::Invocation /*call*/) {
  throw error(
      "a task was spawned by a library that was opened after troth::run began, so other nodes would lack it; "
      "open the library in main");
}

// The tasks of a loop, and of spawn_split, go by the program's function, which is a template argument.
std::string_view programs_name(std::string_view name) {
  constexpr std::string_view own = "troth::detail::";
  if (!name.starts_with(own)) return name;
  for (const std::string_view wrapper :
       {"detail::Loop<", "detail::Reduction<false, ", "detail::Reduction<true, ", "detail::Splitter<"}) {
    if (name.find(wrapper) == std::string_view::npos) continue;
    std::string_view inner = name.substr(name.find(wrapper) + wrapper.size());
    if (inner.starts_with('&')) inner.remove_prefix(1);
    int depth = 0;
    const auto* const end = std::ranges::find_if(inner, [&](char each) {
      depth += each == '<' || each == '(' ? 1 : each == '>' || each == ')' ? -1 : 0;
      return depth == 0 && each == ',';
    });
    return {inner.begin(), end};
  }
  return name.starts_with("troth::detail::Pieces<") ? "(a loop's results)" : name;
}

}  // namespace

void close_task_kinds() {
  late_kind = detail::register_kind({&refuse_late_task, "(of a library opened late)"});
}

void note_optional_forwarding(std::uint32_t kind) { optional_forwarders().insert(kind); }

bool always_forwards(std::uint32_t kind) {
  return task_kinds()[kind].forwards && !optional_forwarders().contains(kind);
}

bool is_let_linger(std::uint32_t kind) { return lingering_kinds().contains(kind); }

bool is_any_let_linger() { return !lingering_kinds().empty(); }

std::string task_kinds_fingerprint(const std::vector<std::uintptr_t>& libraries) {
  std::set<const void*> files;
  std::string order;
  for (const detail::TaskKind& kind : task_kinds()) {
    Dl_info found{};
    link_map* file = nullptr;
    const auto* const code = reinterpret_cast<const char*>(kind.invoke);
    if (code == nullptr || dladdr1(code, &found, reinterpret_cast<void**>(&file), RTLD_DL_LINKMAP) == 0)
      continue;
    files.insert(file);
    order += fmt::format("{}#{}+{} ", std::filesystem::path(file->l_name).filename().string(),
                         std::ranges::find(libraries, file->l_addr) - libraries.begin(),
                         code - static_cast<const char*>(found.dli_fbase));
  }
  return files.size() > 1 ? fmt::format(" order_of_tasks={:016x}", XXH3_64bits(order.data(), order.size()))
                          : "";
}

}  // namespace troth::runtime

std::uint32_t troth::detail::register_kind(const TaskKind& kind) {
  if (runtime::late_kind) return *runtime::late_kind;
  runtime::task_kinds().emplace_back(kind).name = runtime::programs_name(kind.name);
  return static_cast<std::uint32_t>(runtime::task_kinds().size() - 1);
}

void troth::detail::let_linger(std::uint32_t kind) {
  if (runtime::late_kind) throw error("let_linger comes after the job has started; call it earlier in main");
  runtime::lingering_kinds().insert(kind);
}

const void* troth::detail::registered_type(std::uint32_t number) {
  if (number == runtime::late_kind) runtime::refuse_late_task({});
  if (number >= runtime::task_kinds().size() || runtime::task_kinds()[number].type == nullptr)
    refuse_mismatch();
  return runtime::task_kinds()[number].type;
}
