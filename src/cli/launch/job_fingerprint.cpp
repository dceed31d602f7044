#include "cli/launch/job_fingerprint.hpp"

#include <fmt/ranges.h>

namespace troth::cli {

Fingerprint fingerprint_of(const keeper::Submission& submission) {
  const auto hash_of = [](const std::string& text) {
    keeper::Checksum checksum;
    checksum.add(text);
    return checksum.blob().hash;
  };
  Fingerprint parts{{"the program", hash_of(submission.program.hash + submission.command.front())},
                    {"the standard input", hash_of("")}};
  for (std::size_t place = 1; place < submission.command.size(); ++place)
    parts[fmt::format("argument {}", place)] = hash_of(submission.command[place]);
  for (const auto& [name, blob] : submission.inputs)
    parts[name == launch::standard_input ? "the standard input" : "the input " + name] = blob.hash;
  for (const auto& [name, value] : submission.environment) parts["the variable " + name] = hash_of(value);
  return parts;
}

bool has_input(const Fingerprint& job, const std::string& name) { return job.contains("the input " + name); }

std::string differences(const Fingerprint& earlier, const Fingerprint& own) {
  Names found;
  for (const auto& [part, hash] : own) {
    if (!earlier.contains(part)) {
      found.push_back(part + " is new");
    } else if (earlier.at(part) != hash) {
      found.push_back(part + " has changed");
    }
  }
  for (const auto& [part, hash] : earlier) {
    if (!own.contains(part)) found.push_back(part + " is missing");
  }
  constexpr std::size_t most_named = 20;
  if (found.size() > most_named) {
    const std::size_t others = found.size() - most_named;
    found.resize(most_named);
    found.push_back(fmt::format("and {} more", others));
  }
  return fmt::format("{}", fmt::join(found, ", "));
}

}  // namespace troth::cli
