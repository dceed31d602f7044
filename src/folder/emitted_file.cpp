#include "folder/emitted_file.hpp"

#include "launch/mail.hpp"
#include "launch/spared_inputs.hpp"

namespace troth::keeper {

fs::path write_emitted(const fs::path& folder, const std::string& name, const EmittedBytes& bytes,
                       Unpacked& result, const Staging& staging) {
  fs::path target = folder / plain_name(name);
  if (staging.drafts.empty()) make_durable_folder(folder);
  std::unique_ptr<Draft> draft;
  bytes([&] {
    draft = std::make_unique<Draft>(staging.drafts.empty() ? folder : staging.drafts);
    return std::bind_front(&Draft::append, draft.get());
  });
  const auto announce = [&] { staging.announce(std::array{Staged{target, draft->blob()}}); };
  const bool is_input = result.inputs.contains(target);
  const bool is_spare = result.spare_names.contains(target);
  if (is_input || is_spare || (fs::exists(target) && std::ranges::count(result.files, target) > 0)) {
    if (has_content(target, draft->blob())) {
      announce();
      return target;
    }
    const fs::path wanted = std::exchange(target, launch::spare_name(target, result.spare_names));
    result.spared.push_back(is_input   ? launch::spared_message(wanted, target)
                            : is_spare ? fmt::format("{} is the spare name of another file, so {} is {}",
                                                     wanted.string(), launch::describe_letter(true, name),
                                                     target.string())
                                       : launch::shared_name_error(name) + ", which is " + target.string());
  }
  OpenFile(draft->path(), O_RDONLY | only_a_draft).sync();
  announce();
  staging.release(draft->path());
  draft->publish(target);
  sync_name(target);
  return target;
}

void check_emitted_files(Unpacked& result, const std::map<std::string, std::string>& listed) {
  for (const auto& [name, hash] : listed) {
    if (!result.mail || result.mail->agrees_with(true, name, hash)) continue;
    return result.spared.push_back(
        fmt::format("the catalog has gone back, and the result was not made with {}",
                    launch::describe_letter(true, name)));
  }
  if (listed.size() >= result.emitted_files) return;
  result.spared.push_back(
      fmt::format("the catalog has lost {} of the job's {} emitted files; `troth result` reads them from the "
                  "keepers' folders while the cluster is stopped",
                  result.emitted_files - listed.size(), result.emitted_files));
}

}  // namespace troth::keeper
