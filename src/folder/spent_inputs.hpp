// A job's variables are among its inputs, and a deleted job's must not stay until the keeper next runs.
#pragma once

#include <mutex>

#include "folder/blob_store.hpp"
#include "folder/lives.hpp"

namespace troth::keeper {

// Only what this process is told counts. The folder's own list may have a job that a restore brought back.
// So may what was said in an earlier term, since a site's etcd can go back under keepers that run.
// A term here is its rank; see TimelineFence. Thread-safe.
class SpentInputs {
 public:
  void note_deleted(const Deletions& deleted, std::uint64_t term);
  // The coordinator of that term has the job. Within one term that may be older news than its deletion.
  void note_present(const std::string& life, std::uint64_t term);
  [[nodiscard]] bool is_deleted(const std::string& life);
  // A release has dealt with those jobs, and knew which of their files a later job of the same id wants.
  void note_released(Lives lives);
  // Deletes those jobs' kept inputs, every file of the latest of them, and the cached variables of all.
  void drop(const fs::path& dir, BlobStore& blobs);

 private:
  void enter(std::uint64_t term);

  std::mutex mutex_;
  std::uint64_t term_ = 0;
  Deletions deleted_;
  Lives of_this_term_;
  Lives released_;
};

}  // namespace troth::keeper
