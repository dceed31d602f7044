// Carries what an attempt's nodes print to their logs, up to a limit. Each node writes to a named pipe, so a
// flood never reaches the disk, which the catalog and the results need.
//
// Past the limit, a log says that it was cut. Only the node's last few kilobytes are then kept, in memory,
// and are added when the attempt ends.
#pragma once

#include "control/files.hpp"

namespace troth::keeper {

// Thread-safe. It has a thread of its own, which ends soon after it does.
class OutputCapture {
 public:
  static constexpr std::uint64_t max_bytes = std::uint64_t{256} << 20;  // of one job on one machine

  // Pipes are made in `pipes`, and logs in `logs`, under the same names. Throws std::system_error.
  OutputCapture(fs::path pipes, fs::path logs, std::uint32_t attempt);
  ~OutputCapture();
  OutputCapture(const OutputCapture&) = delete;
  OutputCapture& operator=(const OutputCapture&) = delete;
  OutputCapture(OutputCapture&&) = delete;
  OutputCapture& operator=(OutputCapture&&) = delete;

  // Makes the node's pipe, and returns its path. Throws std::system_error.
  fs::path add(std::uint32_t node);

  // Renames the node's log, since the nodes up to `last` turn out to share its process.
  void widen(std::uint32_t node, std::uint32_t last);

  // These never wait for the disk. The tail is a few kilobytes, and the line the last that is not empty.
  [[nodiscard]] std::string tail(std::uint32_t node);
  [[nodiscard]] std::string last_line(std::uint32_t node);
  [[nodiscard]] bool was_cut() const;

  // Returns when the logs have all that was printed, or the end of it.
  void flush();

 private:
  class Pump;
  std::shared_ptr<Pump> pump_;
};

// How much each of a machine's `domains` may write to its trace in `logs`.
[[nodiscard]] std::uint64_t room_for_trace(const fs::path& logs, std::uint32_t domains);

}  // namespace troth::keeper
