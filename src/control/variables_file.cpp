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

bool is_same_job(Submission recorded, Submission offered) {
  offered.lacks_standard_input = recorded.lacks_standard_input;  // it may come from another shell
  offered.origins = recorded.origins;
  for (Submission* const each : {&recorded, &offered}) {
    if (has_values(*each)) withdraw_variables(*each);
  }
  return Json(recorded) == Json(offered);
}

}  // namespace troth::keeper
