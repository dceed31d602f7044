#include "runtime/inspect/memory_census.hpp"

#include <fmt/format.h>

#include "runtime/domain/names.hpp"
#include "runtime/inspect/peek.hpp"

namespace troth::runtime {
namespace {

constexpr std::size_t most_named = 3;

// The values of the promises that one line makes, or the results of one kind of task.
struct Group {
  std::string name;
  std::size_t values = 0;
  std::size_t bytes = 0;
  bool may_cycle = false;  // the promise that closes it may be small, or in another domain
};

}  // namespace

std::string memory_census(const Domain& domain) {
  const Peek peek(domain);
  std::map<std::array<std::uint32_t, 3>, Group> groups;
  domain.cells.each([&](const Cell& cell) {
    const auto promise = peek.cell(&cell);
    const auto size = promise ? peek.size(*promise) : std::nullopt;
    if (!promise || !size) return;
    const auto origin = peek.origin(*promise);
    const std::uint32_t kind = peek.maker_kind(*promise).value_or(forward_kind);
    Group& group = groups[origin ? std::array{origin->maker, origin->site.file, origin->site.line}
                                 : std::array{kind, 0U, 0U}];
    if (group.values++ == 0) {
      group.name =
          origin ? "such as " + describe(*origin) : "made by task " + std::string(task_kinds().at(kind).name);
    }
    group.bytes += size->bytes;
    group.may_cycle = group.may_cycle || size->holds_futures;
  });
  std::vector<Group> largest;
  for (const auto& [key, group] : groups) {
    if (group.bytes >= domain.budget.limit() / 16) largest.push_back(group);
  }
  std::ranges::sort(largest, std::greater(), &Group::bytes);
  largest.resize(std::min(largest.size(), most_named));
  std::string text;
  for (const Group& group : largest) {
    text += fmt::format("{} {:.1f} MiB in {} value{} {}", text.empty() ? ". It holds" : ", and",
                        static_cast<double>(group.bytes) / (1 << 20), group.values,
                        group.values == 1 ? "" : "s", group.name);
  }
  if (std::ranges::any_of(largest, &Group::may_cycle))
    text += ". These hold futures, and values whose futures form a cycle stay until the job ends";
  return text;
}

}  // namespace troth::runtime
