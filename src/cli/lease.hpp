// A folder whose keepers last only as long as this process.
#pragma once

#include <set>

#include "cli/client.hpp"

namespace troth::cli {

// However this process ends, even by kill -9, its end of a pipe closes. The keepers then stop, and a process
// that waits for nothing else removes a temporary folder, but for the results in it. If that process is
// killed too, the next lease on this host does so.
class Lease {
 public:
  // With an empty `dir` it makes a temporary one, in `parent` or else where the system keeps them.
  explicit Lease(fs::path dir, const fs::path& parent = {});
  ~Lease();
  Lease(const Lease&) = delete;
  Lease& operator=(const Lease&) = delete;
  Lease(Lease&&) = delete;
  Lease& operator=(Lease&&) = delete;

  [[nodiscard]] const fs::path& dir() const { return dir_; }
  [[nodiscard]] int leash() const { return leash_.get(); }

  // These files stay when a temporary folder is removed.
  void spare(const Names& files) { spared_.insert(files.begin(), files.end()); }
  // So do all results, for a command that ends before the user has them.
  void spare_results() { spares_results_ = true; }

 private:
  void start_sweeper();

  fs::path dir_;
  keeper::Descriptor leash_;
  keeper::Descriptor hold_;
  keeper::Descriptor mark_;
  keeper::Descriptor sweeper_;  // a socket to it
  std::set<fs::path> spared_;
  bool spares_results_ = false;
};

// Where an ended job's result is, on the machines that hold it.
[[nodiscard]] Names result_paths(const Json& job);

}  // namespace troth::cli
