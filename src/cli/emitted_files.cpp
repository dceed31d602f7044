#include "cli/emitted_files.hpp"

#include <fmt/ranges.h>

#include "cli/delivered_files.hpp"
#include "folder/emitted_file.hpp"

namespace troth::cli {

namespace {

constexpr std::chrono::seconds listing_patience{30};
constexpr std::chrono::seconds rewrite_pause{2};
constexpr std::size_t most_failures_named = 10;

bool holds_letter(const fs::path& file, const Addressee& job, const keeper::Letter& letter) {
  if (!fs::is_regular_file(file) || fs::file_size(file) != letter.bytes) return false;
  keeper::Checksum checksum;
  checksum.add(keeper::letter_line(job.id, job.life, true, letter.name));
  keeper::read_chunks(file, std::bind_front(&keeper::Checksum::add, &checksum));
  return checksum.blob().hash == letter.blob.hash;
}

void announce_written(const fs::path& file) { remark("wrote {}\n", file.string()); }

}  // namespace

void EmittedFiles::deliver(bool to_the_end) {
  for (Instant heard = keeper::now();;) {
    const Json answer = mail_.look(job_, {{"after", listed_.size()}, {"at_once", !to_the_end}});
    if (answer.contains("again")) {
      if (to_the_end || keeper::now() < heard + listing_patience) continue;
      throw NoAnswer(answer["again"].get<std::string>());
    }
    const std::vector<keeper::Letter> files = answer.at("letters");
    if (job_.moment.is_null() || !files.empty()) job_.moment = answer.value("moment", Json());
    for (const keeper::Letter& file : files) {
      deliver_one(file);
      listed_[file.name] = file.blob.hash;
    }
    const bool has_more = answer.at("count") > listed_.size() && !files.empty();
    if (!has_more && (!to_the_end || keeper::has_ended(answer.at("state")))) return;
    heard = keeper::now();
  }
}

void EmittedFiles::deliver_one(const keeper::Letter& file) {
  check_interrupt();
  try {
    const fs::path wanted = folder_ / keeper::plain_name(file.name);
    if (inherited_.erase(file.name) > 0 && holds_letter(wanted, job_, file)) {
      written_[file.name] = {file, wanted};
    } else {
      write(file);
      const fs::path& path = written_.at(file.name).path;
      also_in_.empty() || path != wanted ? announce_written(path) : offer_file(path, also_in_, outcome_);
    }
    unwritten_.erase(file.name);
  } catch (const Interrupted&) {
    throw;
  } catch (const std::runtime_error& error) {
    unwritten_[file.name] = {file, error.what()};
    next_retry_ = keeper::now() + rewrite_pause;
  }
}

void EmittedFiles::retry_unwritten() {
  for (const auto& [name, each] : std::map(unwritten_)) deliver_one(each.letter);
}

void EmittedFiles::keep_up_with(const Json& job, const std::function<void()>& check) {
  job_.life = job.at("life");
  const bool has_ended = keeper::has_ended(job.at("state"));
  const bool was_well = are_all_written();
  mail_.await_holders(has_ended ? usual_holder_patience : Duration{}, check);
  try {
    if (has_ended || keeper::now() > next_retry_) retry_unwritten();
    if (job.at("emitted_files") != listed_.size()) deliver(false);
    unlisted_.clear();
  } catch (const Interrupted&) {
    throw;
  } catch (const std::runtime_error& error) {
    unlisted_ = error.what();
  }
  if (was_well && !are_all_written() && !has_ended) remark("troth: {}\n", problem());
}

void EmittedFiles::write(const keeper::Letter& file) {
  if (!has_inputs_ && fs::exists((also_in_.empty() ? folder_ : also_in_) / keeper::plain_name(file.name))) {
    const Json inputs =
        mail_.client().call("wait", {{"job", job_.id}, {"life", job_.life}, {"inputs", true}}).at("inputs");
    outcome_.inputs = inputs.is_null() ? keeper::JobInputs::unknown() : keeper::JobInputs(inputs);
    has_inputs_ = true;
  }
  const auto read = [&](const std::function<keeper::Sink()>& begin) { mail_.read(job_, file, begin); };
  fs::path path = write_emitted(folder_, file.name, read, outcome_);
  written_[file.name] = {file, std::move(path)};
}

std::string EmittedFiles::problem() const {
  Names causes;
  for (const auto& [name, each] : unwritten_) {
    if (causes.size() == most_failures_named) break;
    causes.push_back(fmt::format("{}: {}", name, each.cause));
  }
  if (causes.size() < unwritten_.size())
    causes.push_back(fmt::format("and {} more", unwritten_.size() - causes.size()));
  if (!unlisted_.empty()) causes.push_back(unlisted_);
  Names all = outcome_.spared;
  if (!causes.empty())
    all.push_back(fmt::format("not every emitted file is written: {}", fmt::join(causes, "; ")));
  return fmt::to_string(fmt::join(all, "\ntroth: "));
}

void EmittedFiles::deliver_rest(keeper::Unpacked& result) {
  outcome_.files = result.files;
  const std::set taken(result.files.begin(), result.files.end());
  for (const auto& [name, each] : written_) {
    if (taken.contains(each.path))
      unwritten_[name] = {each.letter, "a file of the result has taken its place"};
  }
  retry_unwritten();
  if (listed_.size() < result.emitted_files) deliver(false);
  check_emitted_files(result, listed_);
}

}  // namespace troth::cli
