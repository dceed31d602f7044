// No file of a result takes the place of one of its job's inputs. It gets a spare name, and the command
// fails, since a script would otherwise take the input for the result. An input that has the file's bytes
// already just stays.
#pragma once

#include <fmt/format.h>

#include <climits>
#include <filesystem>
#include <set>
#include <string>

namespace troth::launch {

// An argument may name a file by itself, or as --option=FILE.
[[nodiscard]] inline std::string file_named_by(const std::string& argument) {
  return argument.starts_with('-') ? argument.substr(argument.find('=') + 1) : argument;
}

// For field.npy, field.result.npy or field.result-2.npy: the first that no file has and that is not `taken`,
// to which it is added.
[[nodiscard]] inline std::filesystem::path spare_name(const std::filesystem::path& wanted,
                                                      std::set<std::filesystem::path>& taken) {
  for (std::size_t number = 1;; ++number) {
    const std::string end = (number == 1 ? ".result" : fmt::format(".result-{}", number)) +
                            wanted.extension().string().substr(0, NAME_MAX / 2);
    std::filesystem::path path =
        wanted.parent_path() / (wanted.stem().string().substr(0, NAME_MAX - end.size()) + end);
    if (!std::filesystem::exists(std::filesystem::symlink_status(path)) && taken.insert(path).second)
      return path;
  }
}

[[nodiscard]] inline std::string spared_message(const std::filesystem::path& input,
                                                const std::filesystem::path& spare) {
  return fmt::format(
      "{} is an input of the job and was not replaced; the result's file of that name is {}. An existing "
      "file that an argument "
      "names is an input, so remove it first if it is an earlier result, or write to another folder",
      input.string(), spare.string());
}

}  // namespace troth::launch
