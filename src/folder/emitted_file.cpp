#include "folder/emitted_file.hpp"

#include "folder/letter.hpp"
#include "launch/mail.hpp"
#include "launch/spared_inputs.hpp"

namespace troth::keeper {

fs::path write_emitted(const fs::path& folder, const std::string& name, const EmittedBytes& bytes,
                       Unpacked& result, const fs::path& drafts) {
  fs::path target = folder / plain_name(name);
  make_durable_folder(folder);
  std::unique_ptr<Draft> draft;
  bytes([&] {
    draft = std::make_unique<Draft>(drafts.empty() ? folder : drafts);
    return std::bind_front(&Draft::append, draft.get());
  });
  const bool is_input = result.inputs.contains(target);
  if (is_input || (fs::exists(target) && std::ranges::count(result.files, target) > 0)) {
    if (has_content(target, draft->blob())) return target;
    std::set<fs::path> taken;
    const fs::path wanted = std::exchange(target, launch::spare_name(target, taken));
    result.spared.push_back(is_input ? launch::spared_message(wanted, target)
                                     : launch::shared_name_error(name) + ", which is " + target.string());
  }
  put_in_place(*draft, target);
  return target;
}

void miss_unlisted_files(Unpacked& result, std::size_t listed) {
  if (listed >= result.emitted_files) return;
  result.spared.push_back(
      fmt::format("the catalog has lost {} of the job's {} emitted files; `troth result` reads them from the "
                  "keepers' folders while the cluster is stopped",
                  result.emitted_files - listed, result.emitted_files));
}

}  // namespace troth::keeper
