#include "keeper/coordinator/mail/lasting_letters.hpp"

#include "folder/envelope.hpp"
#include "launch/mail.hpp"

namespace troth::keeper {

namespace {

constexpr std::chrono::milliseconds leaving_retry_pause{500};

void leave_letter(const Host& machine, const std::string& line, bool is_emitted, const Letter& letter) {
  const fs::path envelope =
      lasting_envelopes(machine.config.checkpoint_dir, is_emitted) / plain_name(letter.name);
  try {
    if (fs::exists(envelope)) {
      Checksum earlier;
      earlier.add(line);
      read_envelope(envelope, std::bind_front(&Checksum::add, &earlier));
      if (earlier.blob().hash != letter.blob.hash)
        throw std::runtime_error(launch::second_value_error(is_emitted, letter.name));
      return sync_name(envelope);
    }
  } catch (const DamagedEnvelope& damage) {
    log_line(damage.what());
  }
  write_envelope(envelope, letter.bytes, [&](const std::function<Sink()>& begin) {
    if (!read_letter(machine.caller, letter, begin)) throw std::runtime_error("no machine gave it");
  });
}

void list_names(const fs::path& file, const std::string& names) {
  const OpenFile list(file, O_WRONLY | O_APPEND | O_CREAT);
  const std::uintmax_t before = fs::file_size(file);
  try {
    list.write_all(names);
    list.sync();
  } catch (const std::system_error&) {
    fs::resize_file(file, before);
    throw;
  }
}

}  // namespace

std::size_t LastingLetters::count_ready(const JobRecord& job, bool is_emitted,
                                        const std::vector<Letter>& letters) {
  if (!machine_.config.leaves_checkpoints) return letters.size();
  const auto is_left = [this](const Letter& letter) { return left_.contains(letter.blob.hash); };
  const auto ready = static_cast<std::size_t>(std::ranges::find_if_not(letters, is_left) - letters.begin());
  if (ready == letters.size() || now() < next_try_ || std::exchange(is_busy_, true)) return ready;
  std::vector<Letter> rest;
  std::ranges::remove_copy_if(letters, std::back_inserter(rest), is_left);
  const auto then = lifetime_.bind([this](const Names& left, const std::string& problem) {
    left_.insert(left.begin(), left.end());
    is_busy_ = false;
    problem_ = problem;
    if (!problem.empty()) next_try_ = now() + leaving_retry_pause;
    wake_();
  });
  in_background([&machine = machine_, id = job.submission.id, life = job.life, is_emitted, rest, then,
                 libraries = job.emitters_libraries,
                 emitters = job.identity.empty() ? emitters_ : job.identity] {
    const fs::path run = machine.config.checkpoint_dir;
    Names left;
    std::string names;
    std::string problem;
    const auto try_for = [&](const Letter& letter, const Action& step) {
      try {
        step();
        return true;
      } catch (const std::exception& error) {
        problem = fmt::format("{} cannot be kept in --checkpoint-dir: {}",
                              launch::describe_letter(is_emitted, letter.name), error.what());
        return false;
      }
    };
    for (const Letter& letter : rest) {
      try_for(letter, [&] {
        if (is_emitted && !emitters.empty() && !fs::exists(emitters_file(run)))
          replace_whole_file(emitters_file(run), emitters);
        if (is_emitted && !libraries.empty() &&
            read_if_present(emitters_libraries_file(run)) != to_text(libraries))
          replace_whole_file(emitters_libraries_file(run), to_text(libraries));
        leave_letter(machine, letter_line(id, life, is_emitted, letter.name), is_emitted, letter);
        left.push_back(letter.blob.hash);
        names += letter.name + '\0';
      });
    }
    if (!names.empty() && !try_for(rest.front(), [&] { list_names(lasting_names(run, is_emitted), names); }))
      left.clear();
    then(left, problem);
  });
  return ready;
}

}  // namespace troth::keeper
