// Reading kept files from the machines that have their copies.
#pragma once

#include "cli/client.hpp"
#include "folder/result_file.hpp"

namespace troth::cli {

// It knows the machines as they were when it was made. Thread-safe.
class Holders {
 public:
  explicit Holders(Client& client);

  // Calls `read` for each of `machines` that answers, until it returns true. Returns whether it did.
  bool read_from(const Names& machines, const std::function<bool(keeper::Connection&)>& read) const;

  // Writes the files of a done job's result into `folder`, if one is given. None if no machine gave a sound
  // copy of some part.
  [[nodiscard]] std::optional<keeper::Unpacked> fetch_result(const Json& summary,
                                                             const std::optional<fs::path>& folder) const;

 private:
  Json machines_;
  keeper::Tls tls_;
};

}  // namespace troth::cli
