#include "cli/emitted_files.hpp"

#include <fmt/ranges.h>

#include "cli/delivered_files.hpp"
#include "cli/stored_results.hpp"
#include "folder/emitted_file.hpp"
#include "folder/envelope.hpp"
#include "folder/leftovers.hpp"
#include "launch/mail.hpp"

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

// Copies of one name on the disk have the same bytes, so one that is sound stands for all.
std::vector<fs::path> sound_values(const std::vector<fs::path>& copies) {
  std::vector<fs::path> values;
  for (const fs::path& copy : copies) {
    if (std::ranges::count(values, copy.filename(), &fs::path::filename) == 0 && is_sound(copy))
      values.push_back(copy);
  }
  return values;
}

void announce_written(const fs::path& file) { remark("wrote {}\n", file.string()); }

}  // namespace

bool EmittedFiles::list_more(bool to_the_end) {
  for (const Instant deadline = keeper::now() + std::chrono::seconds(30);;) {
    const Json answer = mail_.look(job_, {{"after", listed_.size()}, {"at_once", !to_the_end}});
    if (!answer.contains("again")) {
      for (const Json& file : answer.at("letters")) listed_.push_back(file);
      return answer.at("count") > listed_.size() || (to_the_end && !keeper::has_ended(answer.at("state")));
    }
    if (!to_the_end && keeper::now() > deadline) throw NoAnswer(answer["again"].get<std::string>());
  }
}

void EmittedFiles::deliver(bool to_the_end) {
  listed_.resize(written_);  // after a failure, the rest may have other holders by now
  for (bool has_more = true; has_more;) {
    has_more = list_more(to_the_end);
    for (; written_ < listed_.size(); ++written_) announce_written(write(listed_[written_]));
  }
}

void EmittedFiles::keep_up_with(const Json& job) {
  job_.life = job.at("life");
  try {
    if (job.at("emitted_files") > written_) deliver(false);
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
  if (!has_inputs_ && fs::exists(folder_ / keeper::plain_name(file.name))) {
    outcome_.inputs = keeper::JobInputs(
        mail_.client().call("wait", {{"job", job_.id}, {"life", job_.life}, {"inputs", true}}).at("inputs"));
    has_inputs_ = true;
  }
  return write_beside(outcome_, file);
}

fs::path EmittedFiles::write_beside(keeper::Unpacked& result, const keeper::Letter& file) {
  return write_emitted(folder_, file.name, std::bind_front(&Correspondent::read, &mail_, job_, file), result);
}

std::string EmittedFiles::problem() const {
  Names all = outcome_.spared;
  if (!failure_.empty()) all.push_back(failure_);
  return fmt::to_string(fmt::join(all, "\ntroth: "));
}

void EmittedFiles::deliver_rest(keeper::Unpacked& result) {
  while (listed_.size() < result.emitted_files && list_more(false)) continue;
  const std::set taken(result.files.begin(), result.files.end());
  for (std::size_t position = 0; const keeper::Letter& file : listed_) {
    if (position++ >= written_ || taken.contains(folder_ / file.name))
      announce_written(write_beside(result, file));
  }
  miss_unlisted_files(result, listed_.size());
}

std::size_t write_stored_files(const std::vector<fs::path>& keepers, const Addressee& job,
                               const fs::path& folder, keeper::Unpacked& result) {
  Addressee found = job;
  std::size_t written = 0;
  for (const auto& [name, copies] : stored_copies(keepers, found)) {
    const std::vector<fs::path> values = sound_values(copies);
    if (values.size() > 1) throw std::runtime_error(launch::second_value_error(true, name));
    if (values.empty()) {
      remark("troth: every copy of {} here is damaged\n", launch::describe_letter(true, name));
      continue;
    }
    const std::size_t line_bytes = keeper::letter_line(found.id, found.life, true, name).size();
    const auto read = [&](const auto& begin) {
      keeper::read_chunks(values.front(), keeper::skipping(line_bytes, begin()));
    };
    announce_written(write_emitted(folder, name, read, result));
    ++written;
  }
  return written;
}

void write_envelopes(const fs::path& envelopes, const keeper::Submission& job, const fs::path& folder) {
  keeper::Unpacked outcome;
  outcome.inputs = keeper::JobInputs(keeper::list_inputs(job));
  for (const fs::path& envelope : keeper::read_folder(envelopes)) {
    check_interrupt();
    const fs::path wanted = folder / envelope.filename();
    if (fs::is_regular_file(wanted) &&
        has_content(wanted, keeper::read_envelope(envelope, [](std::string_view) {})))
      continue;
    const auto read = [&](const auto& begin) { keeper::read_envelope(envelope, begin()); };
    announce_written(write_emitted(folder, envelope.filename(), read, outcome));
  }
  require_none_spared(outcome);
}

}  // namespace troth::cli
