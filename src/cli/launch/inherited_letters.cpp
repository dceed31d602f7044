#include "cli/launch/inherited_letters.hpp"

#include <sstream>

#include "folder/envelope.hpp"

namespace troth::cli {

namespace {

constexpr std::uint64_t full_batch_bytes = std::uint64_t{64} << 20;
// In a run's folder: the runs from which it had every letter.
constexpr const char* forebears_file = "forebears";

bool descends_from(const fs::path& run, const fs::path& other) {
  return keeper::read_if_present(run / forebears_file).value_or("").find(other.filename()) !=
         std::string::npos;
}

// None if it is damaged.
std::optional<keeper::Blob> contents_of(const fs::path& envelope) {
  try {
    return keeper::read_envelope(envelope, [](std::string_view) { check_interrupt(); });
  } catch (const keeper::DamagedEnvelope&) {
    return std::nullopt;
  }
}

// Returns the runs that have lost a letter.
std::set<fs::path> inherit_kind(const std::vector<fs::path>& earlier, const fs::path& own, bool is_emitted) {
  const fs::path folder = keeper::lasting_envelopes(own, is_emitted);
  make_durable_folder(folder);
  std::map<fs::path, fs::path> taken;    // The run that gave each name.
  std::map<fs::path, fs::path> damaged;  // The run of each such envelope.
  for (const fs::path& run : earlier) {
    std::istringstream names(keeper::read_if_present(keeper::lasting_names(run, is_emitted)).value_or(""));
    for (std::string name; std::getline(names, name, '\0') && !names.eof();) {
      const fs::path envelope = keeper::lasting_envelopes(run, is_emitted) / name;
      if (!name.empty() && !fs::exists(envelope)) damaged[envelope] = run;
    }
    for (const fs::path& envelope : keeper::read_folder(keeper::lasting_envelopes(run, is_emitted))) {
      const fs::path name = envelope.filename();
      if (taken.contains(name)) continue;
      if (!contents_of(envelope)) {
        damaged[envelope] = run;
        continue;
      }
      fs::remove(folder / name);  // an earlier try may have left half of it
      link_or_copy(envelope, folder / name);
      fs::last_write_time(folder / name, fs::last_write_time(envelope));
      taken[name] = run;
    }
  }
  std::string names;
  for (const auto& [name, run] : taken) {
    OpenFile(folder / name, O_RDONLY).sync();
    names += name.string() + '\0';
  }
  OpenFile(folder, O_RDONLY | O_DIRECTORY).sync();
  replace_whole_file(keeper::lasting_names(own, is_emitted), names);
  std::set<fs::path> incomplete;
  for (const auto& [envelope, run] : damaged) {
    const auto giver = taken.find(envelope.filename());
    if (giver == taken.end()) remark("troth: {} is damaged or gone\n", envelope.string());
    // A run that began without the letter may have been given other bytes.
    if (giver == taken.end() || !(descends_from(giver->second, run) || descends_from(run, giver->second)))
      incomplete.insert(run);
  }
  return incomplete;
}

}  // namespace

bool has_letters(const fs::path& run) {
  return !keeper::read_folder(keeper::lasting_envelopes(run, false)).empty() ||
         !keeper::read_folder(keeper::lasting_envelopes(run, true)).empty();
}

bool letters_agree(const fs::path& one, const fs::path& other) {
  for (const bool is_emitted : {false, true}) {
    for (const fs::path& envelope : keeper::read_folder(keeper::lasting_envelopes(one, is_emitted))) {
      const fs::path namesake = keeper::lasting_envelopes(other, is_emitted) / envelope.filename();
      if (!fs::exists(namesake) || fs::equivalent(envelope, namesake)) continue;
      const std::optional<keeper::Blob> first = contents_of(envelope);
      if (first && contents_of(namesake).value_or(*first).hash != first->hash) return false;
    }
  }
  return true;
}

std::vector<fs::path> inherit_letters(const std::vector<fs::path>& earlier, const fs::path& own) {
  std::vector<fs::path> whole = earlier;
  for (const bool is_emitted : {false, true}) {
    for (const fs::path& run : inherit_kind(earlier, own, is_emitted)) std::erase(whole, run);
  }
  std::string forebears;
  for (const fs::path& run : whole) forebears += run.filename().string() + '\n';
  replace_whole_file(own / forebears_file, forebears);
  return whole;
}

std::vector<LetterBatch> letters_of(const fs::path& run) {
  std::vector<LetterBatch> batches;
  for (const bool is_emitted : {false, true}) {
    std::set<std::pair<fs::file_time_type, fs::path>> envelopes;
    for (const fs::path& envelope : keeper::read_folder(keeper::lasting_envelopes(run, is_emitted)))
      envelopes.emplace(fs::last_write_time(envelope), envelope);
    for (std::uint64_t bytes = full_batch_bytes; const auto& dated : envelopes) {
      const fs::path& envelope = dated.second;
      if (bytes >= full_batch_bytes || batches.back().letters.size() == keeper::max_letters_in_page) {
        batches.push_back({is_emitted});
        bytes = 0;
      }
      bytes += fs::file_size(envelope);
      batches.back().letters.push_back(
          {envelope.filename(), std::bind_front(keeper::read_envelope, envelope)});
    }
  }
  return batches;
}

void disown_emitted_inputs(const fs::path& run, const Fingerprint& earlier, keeper::Submission& submission) {
  std::erase_if(submission.inputs, [&](const auto& input) {
    const fs::path envelope = keeper::lasting_envelopes(run, true) / fs::path(input.first).filename();
    return !has_input(earlier, input.first) && fs::is_regular_file(envelope) &&
           contents_of(envelope).value_or(input.second).hash == input.second.hash;
  });
}

}  // namespace troth::cli
