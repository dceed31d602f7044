#include "cli/delivered_files.hpp"

#include <fmt/ranges.h>

#include "cli/client.hpp"

namespace troth::cli {

void announce_files(const keeper::Unpacked& result) {
  for (const fs::path& file : result.files) remark("wrote {}\n", file.string());
  require_none_spared(result);
}

void require_none_spared(const keeper::Unpacked& result) {
  if (!result.spared.empty()) throw std::runtime_error(fmt::to_string(fmt::join(result.spared, "\ntroth: ")));
}

}  // namespace troth::cli
