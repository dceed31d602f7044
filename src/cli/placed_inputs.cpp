#include "cli/placed_inputs.hpp"

#include "folder/job_inputs.hpp"

namespace troth::cli {

namespace {

constexpr std::size_t max_shared_files = 10000;

}  // namespace

std::map<std::string, keeper::Source> take_sources(Names& inputs) {
  std::map<std::string, keeper::Source> sources;
  std::erase_if(inputs, [&](const std::string& input) {
    const std::size_t mark = input.find("=@");
    if (std::error_code ignored; mark == std::string::npos || fs::exists(input, ignored)) return false;
    const std::size_t slash = input.find('/', mark);
    if (mark == 0 || slash == mark + 2 || slash >= input.size() - 1)
      throw std::runtime_error(fmt::format("the input '{}' is neither a file nor NAME=@JOB/FILE", input));
    const keeper::Source source{input.substr(mark + 2, slash - mark - 2), input.substr(slash + 1)};
    if (!sources.emplace(input.substr(0, mark), source).second)
      throw std::runtime_error(fmt::format("two inputs are named '{}'", input.substr(0, mark)));
    return true;
  });
  return sources;
}

std::set<std::string> shared_files(const Names& paths) {
  std::set<std::string> files;
  for (const std::string& path : paths) {
    if (fs::is_regular_file(path)) {
      files.insert(path);
      continue;
    }
    if (!fs::is_directory(path))
      throw std::runtime_error(fmt::format("the shared input '{}' is not a file or a folder", path));
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(path)) {
      if (entry.is_regular_file()) files.insert(entry.path());
      if (files.size() > max_shared_files)
        throw std::runtime_error("a job may have up to 10,000 shared files");
    }
  }
  return files;
}

std::shared_ptr<keeper::Draft> pin_shared_file(const fs::path& file) {
  const auto state = [&] { return std::pair(fs::file_size(file), fs::last_write_time(file)); };
  const auto before = state();
  auto pin = std::make_shared<keeper::Draft>(fs::temp_directory_path());
  pin->append(keeper::pin_of(file));
  pin->close();
  if (state() != before)
    throw std::runtime_error(
        fmt::format("the shared input {} changed while it was being read", file.string()));
  return pin;
}

}  // namespace troth::cli
