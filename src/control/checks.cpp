#include "control/checks.hpp"

#include <set>

namespace troth::keeper {

std::string excess_of(const Submission& submission) {
  constexpr std::size_t max_argument_bytes = std::size_t{256} << 10;
  constexpr std::size_t max_variable_bytes = 1536 << 10;  // with the arguments, Linux usually takes 2 MiB
  constexpr std::size_t max_shared_path_bytes = std::size_t{2} << 20;
  std::size_t bytes = 0;
  std::set<std::string_view> arguments;
  for (const std::string_view argument : submission.command) {
    bytes += argument.size() + 1;
    arguments.insert({argument, argument.substr(argument.find('=') + 1)});
  }
  std::size_t variable_bytes = 0;
  for (const auto& [name, value] : submission.environment) variable_bytes += name.size() + value.size() + 2;
  if (variable_bytes > max_variable_bytes) {
    return "a job's variables may take up to 1.5 MiB; `troth run` records all of its caller's, except those "
           "given to --keeper-env";
  }
  std::size_t shared_bytes = 0;
  for (const auto& [name, blob] : submission.inputs)
    (submission.shared_inputs.contains(name) ? shared_bytes : bytes) +=
        arguments.contains(name) ? 0 : name.size() + 1;
  if (shared_bytes > max_shared_path_bytes)
    return "the paths of a job's shared files may take up to 2 MiB; name their folder by a shorter path";
  for (const auto& [name, source] : submission.sources)
    bytes += name.size() + source.job.size() + source.file.size();
  return bytes > max_argument_bytes ? "a job's arguments and input names may take up to 256 KiB" : "";
}

std::string overview_text(const Json& answer) {
  if (!answer.contains("history"))
    throw std::runtime_error(answer.value("again", "the coordinator is changing"));
  return to_text(answer);
}

}  // namespace troth::keeper
