// A domain's segment on its way to the disk. Until it is closed it has the name of one of a result's files,
// so those must not begin sooner. Failures throw std::system_error.
#pragma once

#include "launch/launch.hpp"
#include "runtime/job/host.hpp"
#include "runtime/node/result_files.hpp"

namespace troth::runtime {

class SegmentFile {
 public:
  explicit SegmentFile(const launch::Launch& launch) : launch_(launch), files_(launch.result_dir, false) {}

  // These two are as in Host.
  std::uint64_t append(Bytes bytes);
  std::optional<Segment> close();
  // In domain 0: writes the table of extents, and returns the `spread` of the message `done`.
  [[nodiscard]] nlohmann::json describe(const Segments& segments) const;

 private:
  [[nodiscard]] std::filesystem::path path() const;

  const launch::Launch& launch_;
  ResultFiles files_;
  std::uint64_t bytes_ = 0;
};

}  // namespace troth::runtime
