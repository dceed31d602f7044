// A folder whose keepers last only as long as this process.
#pragma once

#include <set>

#include "cli/emitted_files.hpp"

namespace troth::cli {

// However this process ends, even by kill -9, its end of a pipe closes. The keepers then stop, and a process
// that waits for nothing else removes a temporary folder, but for the results in it. If that process is
// killed too, the next lease on this host does so.
class Lease {
 public:
  // With an empty `dir` it makes a temporary one, in `parent` or else where the system keeps them. The file
  // `farewell`, if named, is made when that folder's keepers have stopped for good.
  explicit Lease(fs::path dir, const fs::path& parent = {}, fs::path farewell = {});
  ~Lease();
  Lease(const Lease&) = delete;
  Lease& operator=(const Lease&) = delete;
  Lease(Lease&&) = delete;
  Lease& operator=(Lease&&) = delete;

  [[nodiscard]] const fs::path& dir() const { return dir_; }
  [[nodiscard]] int leash() const { return leash_.get(); }
  // The fields of keeper::Config for the folder's keepers.
  [[nodiscard]] Json settings() const { return {{"outlives_lease", sweeper_.get() < 0}}; }

  // Only these files stay when a temporary folder is removed. Until this is called, every result and emitted
  // file does.
  void spare_only(const Names& files) { spared_.emplace(files.begin(), files.end()); }
  // The user has the result. If its copies are where the system keeps temporary files, later leases on this
  // host remove them in time.
  void note_delivered() { is_delivered_ = true; }

 private:
  void start_sweeper();
  void bid_farewell() const;

  fs::path dir_;
  fs::path farewell_;
  keeper::Descriptor leash_;
  keeper::Descriptor hold_;
  keeper::Descriptor mark_;
  keeper::Descriptor sweeper_;  // a socket to it
  std::optional<std::set<fs::path>> spared_;
  bool is_in_systems_folder_ = false;
  bool is_delivered_ = false;
};

// Returns the ended job. If its result cannot be taken over, this says where that stays, and throws.
// Its files go to `emitted` as they come, and the job has "undelivered" if some did not, which says why.
// A cluster that does not answer is waited for while `may_return`.
[[nodiscard]] Json await_delivery(Client& client, EmittedFiles& emitted,
                                  const std::function<void()>& check = {},
                                  const std::function<bool()>& may_return = {});

// How the report of an ended job went.
struct Handover {
  int status = 1;                 // for the command to exit with
  bool is_whole = false;          // the user has the result and every file, under whatever names
  bool points_to_copies = false;  // the user was told to get them with `troth result`
};

// Where an ended job's result is, on the machines that hold it.
[[nodiscard]] Names result_paths(const Json& job);

// Says how to read a done job's result once its cluster has gone.
void point_to_result(const Json& job);

}  // namespace troth::cli
