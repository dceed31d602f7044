#include "cli/emitted_files.hpp"

#include <fmt/ranges.h>

#include "folder/leftovers.hpp"
#include "launch/mail.hpp"
#include "launch/spared_inputs.hpp"

namespace troth::cli {

namespace {

// By name, the copies of the files that were emitted by a job that has not been deleted.
std::map<std::string, std::vector<fs::path>> stored_copies(const std::vector<fs::path>& keepers,
                                                           Addressee& job) {
  keeper::Lives deleted;
  std::vector<fs::path> kept;
  for (const fs::path& folder : keepers) {
    deleted.add(keeper::read_deletions(folder / keeper::deletions_file).lives);
    for (const fs::path& node : keeper::list_folder(folder / keeper::kept_folder))
      std::ranges::copy(keeper::list_folder(node), std::back_inserter(kept));
  }
  std::map<std::string, std::vector<fs::path>> copies;
  for (const bool is_named = !job.life.empty(); const fs::path& file : kept) {
    const Json line = file.stem() == job.id ? keeper::header_of_kept(file) : Json();
    if (line.is_null() || line.value("annex", "") != keeper::emitted_annex) continue;
    const std::string life = line.at("life");
    if (deleted.contains(life) || (is_named && life != job.life)) continue;
    if (!job.life.empty() && life != job.life) {
      throw std::runtime_error(fmt::format("two jobs named {0} have emitted files; give {0}@{1} or {0}@{2}",
                                           job.id, job.life, life));
    }
    job.life = life;
    copies[line.value("name", "")].push_back(file);
  }
  return copies;
}

}  // namespace

void EmittedFiles::deliver(bool to_the_end) {
  for (Instant heard = keeper::now();;) {
    const Json answer = mail_.look(job_, {{"after", count_}, {"at_once", !to_the_end}});
    if (answer.contains("again")) {
      if (to_the_end || keeper::now() < heard + std::chrono::seconds(30)) continue;
      throw NoAnswer(answer["again"].get<std::string>());
    }
    heard = keeper::now();
    for (const Json& file : answer.at("letters")) {
      remark("wrote {}\n", write(file).string());
      ++count_;
    }
    if (answer.at("count") <= count_ && (!to_the_end || keeper::has_ended(answer.at("state")))) return;
  }
}

void EmittedFiles::keep_up_with(const Json& job) {
  job_.life = job.at("life");
  try {
    if (job.at("emitted_files") > count_) deliver(false);
    failure_.clear();
  } catch (const Interrupted&) {
    throw;
  } catch (const std::runtime_error& error) {
    const std::string failure = fmt::format("not every emitted file is written: {}", error.what());
    if (std::exchange(failure_, failure).empty() && !keeper::has_ended(job.at("state")))
      remark("troth: {}\n", failure);
  }
}

fs::path EmittedFiles::write(const keeper::Letter& file) {
  const fs::path wanted = folder_ / keeper::plain_name(file.name);
  if (!inputs_ && fs::exists(wanted)) {
    inputs_.emplace(
        mail_.client().call("wait", {{"job", job_.id}, {"life", job_.life}, {"inputs", true}}).at("inputs"));
  }
  fs::create_directories(folder_);
  std::optional<keeper::Draft> draft;
  mail_.read(job_, file, [&] { return std::bind_front(&keeper::Draft::append, &draft.emplace(folder_)); });
  fs::path target = put_in_place(*draft, wanted, inputs_ && inputs_->contains(wanted));
  if (target != wanted) spared_.push_back(launch::spared_message(wanted, target));
  return target;
}

std::string EmittedFiles::problem() const {
  Names all = spared_;
  if (!failure_.empty()) all.push_back(failure_);
  return fmt::to_string(fmt::join(all, "\ntroth: "));
}

void require_distinct_names(Client& client, const Json& job, const std::vector<fs::path>& result_files) {
  if (job.value("emitted_files", 0) == 0) return;
  Correspondent mail(client);
  for (const fs::path& file : result_files) {
    const Json request{{"name", file.filename()}, {"at_once", true}};
    if (mail.look({job.at("id"), job.at("life")}, request).at("letters").empty()) continue;
    throw std::runtime_error(launch::shared_name_error(file.filename().string()));
  }
}

std::size_t write_stored_files(const std::vector<fs::path>& keepers, const Addressee& job,
                               const fs::path& folder) {
  Addressee found = job;
  auto files = stored_copies(keepers, found);
  for (auto& [name, copies] : files) {
    std::erase_if(copies,
                  [](const fs::path& copy) { return copy.extension() != "." + keeper::identify(copy).hash; });
    if (copies.empty()) {
      remark("troth: every copy of {} here is damaged\n", launch::describe_letter(true, name));
      continue;
    }
    if (std::ranges::count(copies, copies.front().filename(), &fs::path::filename) != std::ssize(copies))
      throw std::runtime_error(launch::second_value_error(true, name));
    fs::create_directories(folder);
    keeper::Draft draft(folder);
    keeper::read_chunks(copies.front(),
                        keeper::skipping(keeper::letter_line(found.id, found.life, true, name).size(),
                                         std::bind_front(&keeper::Draft::append, &draft)));
    const fs::path wanted = folder / keeper::plain_name(name);
    const bool was_there = fs::exists(wanted);
    if (const fs::path target = put_in_place(draft, wanted, was_there); target != wanted || !was_there)
      remark("wrote {}\n", target.string());
  }
  return files.size();
}

}  // namespace troth::cli
