#include "runtime/node/segment_file.hpp"

#include <fmt/format.h>

namespace troth::runtime {

std::filesystem::path SegmentFile::path() const {
  return std::filesystem::path(launch_.result_dir) / files_.name_of(0);
}

std::uint64_t SegmentFile::append(Bytes bytes) {
  if (bytes_ == 0) {
    // With the domain in it, no two segments have one hash.
    const std::string start = fmt::format("{}{}\n", launch_.segment_line, launch_.domain);
    const auto own = launch_.domains.begin() + launch_.domain;
    const auto place_on_machine =
        std::ranges::count(launch_.domains.begin(), own, own->machine, &launch::Domain::machine);
    files_.begin(fmt::format("file-{}", place_on_machine), std::as_bytes(std::span(start)));
    bytes_ = start.size();
  }
  files_.append(0, bytes);
  if (is_writeback_due(bytes_, bytes.size())) start_writeback(OpenFile(path(), O_RDONLY).descriptor());
  return std::exchange(bytes_, bytes_ + bytes.size());
}

std::optional<Segment> SegmentFile::close() {
  if (bytes_ == 0) return std::nullopt;
  const std::string hash = files_.blob_of(0).at("hash");
  std::filesystem::rename(path(), path().replace_filename(std::string(launch::segment_prefix) + hash));
  Segment segment{.bytes = bytes_, .domain = launch_.domain};
  hash.copy(segment.hash.data(), segment.hash.size());
  return segment;
}

nlohmann::json SegmentFile::describe(const Segments& segments) const {
  if (segments.each.empty()) return nullptr;
  ResultFiles table(launch_.result_dir, false);
  table.begin("extents", std::as_bytes(std::span(segments.extents)));
  nlohmann::json spread{{"table", {{"path", table.name_of(0)}, {"blob", table.blob_of(0)}}},
                        {"extents", segments.extent_counts}};
  for (const auto& [hash, bytes, domain] : segments.each) {
    spread["segments"].push_back({{"hash", std::string(hash.begin(), hash.end())},
                                  {"bytes", bytes},
                                  {"machine", launch_.domains.at(domain).machine}});
  }
  return spread;
}

}  // namespace troth::runtime
