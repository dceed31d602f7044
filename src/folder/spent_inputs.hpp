// A job's variables are among its inputs, and a deleted job's must not stay until the keeper next runs.
#pragma once

#include <mutex>

#include "folder/blob_store.hpp"
#include "folder/lives.hpp"

namespace troth::keeper {

// Thread-safe.
class SpentInputs {
 public:
  // Only what this process is told counts. The folder's own list may have a job that a restore brought back.
  void note_deleted(const Deletions& deleted);
  // Deletes those jobs' kept inputs, every file of the latest of them, and the cached variables of all.
  void drop(const fs::path& dir, BlobStore& blobs);

 private:
  std::mutex mutex_;
  Deletions deleted_;
};

}  // namespace troth::keeper
