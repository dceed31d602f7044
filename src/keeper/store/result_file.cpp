#include "keeper/store/result_file.hpp"

#include <fmt/format.h>

#include <climits>
#include <fstream>
#include <set>

#include "launch/file_names.hpp"

namespace troth::keeper {

namespace {

void copy_bytes(std::istream& from, std::uint64_t count, const Sink& sink) {
  std::string chunk;
  for (; count > 0; count -= chunk.size()) {
    chunk.resize(std::min<std::uint64_t>(count, 1 << 20));
    if (!from.read(chunk.data(), std::ssize(chunk))) throw std::runtime_error("the result is cut short");
    sink(chunk);
  }
}

// A program built with 0.2.0 or earlier could return two files of one name, or a name that is too long.
fs::path distinct_name(const fs::path& wanted, std::set<fs::path>& taken) {
  for (std::size_t number = 1;; ++number) {
    const std::string suffix = number == 1 ? "" : fmt::format(".{}", number);
    const std::string name = wanted.filename().string().substr(0, NAME_MAX - suffix.size()) + suffix;
    if (const auto [path, is_new] = taken.insert(wanted.parent_path() / name); is_new) return *path;
  }
}

}  // namespace

void pack_result(const std::string& job, const std::string& life, const Json& done, const fs::path& folder,
                 const Sink& sink) {
  // A program that was built with an earlier version states no checksums.
  std::vector<std::pair<fs::path, Blob>> pieces;
  const auto add = [&](const std::string& path, Blob stated) {
    if (stated.hash.empty()) stated.bytes = fs::file_size(folder / path);
    return pieces.emplace_back(folder / path, std::move(stated)).second.bytes;
  };
  Json header{{"format", format_version},
              {"job", job},
              {"life", life},
              {"text_bytes", add(done.at("text_file"), done.value("text_blob", Blob()))},
              {"files", Json::array()}};
  for (const Json& file : done.value("files", Json::array()))
    header["files"].push_back(
        {{"name", file.at("name")}, {"bytes", add(file.at("path"), file.value("blob", Blob()))}});
  sink(to_text(header) + "\n");
  for (const auto& [piece, stated] : pieces) {
    Checksum checksum;
    read_chunks(piece, [&](std::string_view bytes) {
      checksum.add(bytes);
      sink(bytes);
    });
    if (const Blob read = checksum.blob();
        read.bytes != stated.bytes || (!stated.hash.empty() && read.hash != stated.hash))
      throw std::runtime_error(piece.string() + " changed on the disk after it was written");
  }
}

Unpacked unpack_result(const fs::path& file, const std::optional<fs::path>& folder) {
  std::ifstream stream(file, std::ios::binary);
  std::string line;
  std::getline(stream, line);
  const Json header = Json::parse(line);
  if (header.at("format") != format_version) {
    throw std::runtime_error("the result was written by another version of Troth");
  }
  Unpacked result;
  copy_bytes(stream, header.at("text_bytes"), [&](std::string_view bytes) { result.text += bytes; });
  if (!folder) return result;
  std::set<fs::path> taken;
  for (const Json& entry : header.at("files")) {
    fs::path target = *folder;
    for (const fs::path& step : fs::path(launch::decode_name(entry.at("name"))).lexically_normal()) {
      target /= plain_name(step);
    }
    target = distinct_name(target, taken);
    fs::create_directories(target.parent_path());
    Draft draft(target.parent_path());
    copy_bytes(stream, entry.at("bytes"), [&](std::string_view bytes) { draft.append(bytes); });
    draft.publish(target);
    result.files.push_back(target);
  }
  return result;
}

}  // namespace troth::keeper
