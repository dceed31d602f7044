#include "control/variables_file.hpp"

#include <system_error>

namespace troth::keeper {

namespace {

constexpr std::string_view first_line = "The variables of a job of Troth\n";
constexpr std::uint64_t most_variables_file_bytes = std::uint64_t{16} << 20;

Blob blob_of(std::string_view content) {
  Checksum checksum;
  checksum.add(content);
  return checksum.blob();
}

// Such a job had its keeper's variables.
bool predates_recording(const Submission& submission) {
  return !submission.environment.contains(keeper_names_variable);
}

// What the same command may record besides its --env, when it is repeated after an upgrade.
std::vector<Environment> implied_variables(const Environment& keepers) {
  std::vector<Environment> choices{base_environment()};
  for (const char* name : kernel_variables) {
    for (std::size_t left = keepers.contains(name) ? choices.size() : 0; left > 0; --left) {
      Environment wider = choices[left - 1];
      wider[name] = keepers.at(name);
      choices.push_back(std::move(wider));
    }
  }
  return choices;
}

}  // namespace

bool has_values(const Submission& submission) {
  return submission.environment.size() > submission.environment.count(keeper_names_variable);
}

std::string withdraw_variables(Submission& submission) {
  // With the id in it, no other job's use of the file keeps it on a disk.
  std::string content =
      std::string(first_line) + to_text({{"job", submission.id}, {"variables", submission.environment}});
  submission.inputs[variables_input] = blob_of(content);
  std::erase_if(submission.environment, [](const auto& each) { return each.first != keeper_names_variable; });
  return content;
}

Environment read_variables(const fs::path& file, const Blob& blob) {
  const std::string content = read_whole_file(file);
  if (blob_of(content).hash != blob.hash) throw std::runtime_error(file.string() + " is damaged");
  return Json::parse(content.substr(first_line.size())).at("variables");
}

bool may_be_variables_file(const fs::path& file, const std::string& hash) {
  try {
    if (fs::file_size(file) > most_variables_file_bytes) return false;
    const std::string content = read_whole_file(file);
    return content.starts_with(first_line) || blob_of(content).hash != hash;
  } catch (const std::system_error&) {
    return true;
  }
}

bool is_same_job(const Submission& recorded, Submission offered, const Environment& keepers) {
  offered.lacks_standard_input = recorded.lacks_standard_input;  // it may come from another shell
  offered.origins = recorded.origins;
  if (has_values(offered)) withdraw_variables(offered);
  const auto matches_with = [&, wanted = Json(offered)](Environment implied) {
    Submission known = recorded;
    known.environment.merge(implied);
    if (has_values(known)) withdraw_variables(known);
    return Json(known) == wanted;
  };
  return matches_with({}) ||
         (predates_recording(recorded) && std::ranges::any_of(implied_variables(keepers), matches_with));
}

void forget_values(Submission& ended) {
  if (predates_recording(ended)) ended.environment.merge(base_environment());
  withdraw_variables(ended);
}

}  // namespace troth::keeper
