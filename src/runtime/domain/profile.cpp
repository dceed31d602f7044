#include "runtime/domain/profile.hpp"

#include "base/text.hpp"
#include "launch/backtrace.hpp"

namespace troth::runtime {
namespace {

std::string reported_name(std::size_t kind) {
  constexpr std::size_t longest_name = 120;
  std::string name = launch::short_function_name(task_kinds().at(kind).name);
  for (const std::string_view unnamed : {"(anonymous namespace)::", "{anonymous}::"}) {
    if (const std::size_t at = name.find(unnamed); at != std::string::npos) name.erase(at, unnamed.size());
  }
  return std::string(clip(name, longest_name));
}

}  // namespace

launch::Spending spending_of(std::span<const std::uint64_t> profile, launch::Moments moments) {
  static_assert(launch::Cost::counts.size() == Profile::counts);
  launch::Spending spending{.moments = std::move(moments)};
  for (std::size_t kind = 0; kind < profile.size() / Profile::counts; ++kind) {
    launch::Cost cost;
    for (std::size_t word = kind * Profile::counts; const auto count : launch::Cost::counts)
      cost.*count = profile[word++];
    if (cost != launch::Cost{}) spending.functions[reported_name(kind)] += cost;
  }
  for (const launch::Moment& moment : spending.moments) {
    for (const std::uint32_t kind : {moment.kind, moment.queued_kind}) {
      if (kind < task_kinds().size() && !spending.names.contains(kind))
        spending.names[kind] = reported_name(kind);
    }
  }
  return spending;
}

}  // namespace troth::runtime
