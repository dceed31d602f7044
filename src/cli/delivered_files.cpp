#include "cli/delivered_files.hpp"

#include <fmt/ranges.h>

#include "cli/client.hpp"
#include "launch/spared_inputs.hpp"

namespace troth::cli {

void announce_files(const keeper::Unpacked& result) {
  for (const fs::path& file : result.files) remark("wrote {}\n", file.string());
  require_none_spared(result);
}

void require_none_spared(const keeper::Unpacked& result) {
  if (!result.spared.empty()) throw std::runtime_error(fmt::to_string(fmt::join(result.spared, "\ntroth: ")));
}

void offer_file(const fs::path& file, const fs::path& out, keeper::Unpacked& result) {
  const fs::path target = out / file.filename();
  const bool replaces = fs::is_regular_file(target) && !keeper::has_content(target, keeper::identify(file));
  if (result.inputs.contains(target)) {
    if (replaces) result.spared.push_back(launch::spared_message(target, file));
    return;
  }
  keeper::Draft draft(out);
  fs::remove(draft.path());
  link_or_copy(file, draft.path());
  OpenFile(draft.path(), O_RDONLY).sync();
  draft.publish_private(target);  // with the mode that the file has
  sync_name(target);
  remark("wrote {}{}\n", target.string(),
         replaces ? fmt::format(", replacing another; this job's stays in {}", file.string()) : "");
}

}  // namespace troth::cli
