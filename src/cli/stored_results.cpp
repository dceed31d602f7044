#include "cli/stored_results.hpp"

#include <fmt/format.h>

#include <fstream>

namespace troth::cli {

namespace {

// As in DISK/troth-run-XXXXXX/machines/NAME/kept/nodeN/JOB.HASH. A user may name a whole home folder.
constexpr int deepest_copy = 7;

// Programs and inputs are kept under the same kind of name, but only a result's header begins this way.
bool is_result(const fs::path& file) {
  constexpr std::string_view start = R"({"files":[)";
  std::string head(start.size(), '\0');
  std::ifstream stream(file, std::ios::binary);
  if (!stream.read(head.data(), std::ssize(head)) || head != start) return false;
  std::string rest;
  std::getline(stream, rest);
  const Json header = Json::parse(head + rest, nullptr, false);
  return header.is_object() && header.contains("text_bytes") &&
         header.value("job", Json()) == Json(file.stem().string());
}

void collect(const fs::path& folder, int depth, std::vector<fs::path>& found) {
  const bool holds_copies = folder.parent_path().filename() == keeper::kept_folder;
  std::error_code ignored;
  for (const fs::path& entry : keeper::list_folder(folder)) {
    if (holds_copies) {
      if (is_result(entry)) found.push_back(entry);
    } else if (depth > 1 && fs::is_directory(fs::symlink_status(entry, ignored))) {
      collect(entry, depth - 1, found);
    }
  }
}

}  // namespace

std::vector<fs::path> stored_results(const fs::path& dir) {
  std::vector<fs::path> found;
  collect(dir, deepest_copy, found);
  return found;
}

std::optional<keeper::Unpacked> read_stored_result(const fs::path& dir, const std::string& job,
                                                   const fs::path& out) {
  std::vector<fs::path> copies = stored_results(dir);
  std::erase_if(copies, [&](const fs::path& copy) { return copy.stem() != job; });
  if (copies.empty()) return std::nullopt;
  for (const fs::path& copy : copies) {
    if (copy.filename() == copies.front().filename()) continue;
    throw std::runtime_error(fmt::format("{} and {} are results of two jobs named {}; give the folder of one",
                                         copies.front().string(), copy.string(), job));
  }
  for (const fs::path& copy : copies) {
    if (copy.extension() == "." + keeper::identify(copy).hash) return keeper::unpack_result(copy, out);
  }
  throw std::runtime_error(fmt::format("every copy of job {}'s result in {} is damaged", job, dir.string()));
}

}  // namespace troth::cli
