// A modelled keeper's kept files: what BlobStore and FileRequests do, on a Disk.
#pragma once

#include "folder/spent_inputs.hpp"
#include "folder/timeline_fence.hpp"
#include "keeper/machine/intake.hpp"
#include "sim_keeper/network.hpp"

namespace troth::keeper::simulated {

class Monitor;

class FileKeeper {
 public:
  FileKeeper(Machine& machine, const Network& network, Monitor& monitor)
      : machine_(machine), network_(network), monitor_(monitor) {}

  // Null if it has none.
  [[nodiscard]] FilePointer find(const std::string& hash) const;
  // From here or from `sources`, into the cache. Blocks, and throws as BlobStore::obtain() does.
  FilePointer obtain(const std::string& hash, const Names& sources);
  void cache(const FilePointer& file) { machine_.disk.cache[file->blob().hash] = file; }

  // These answer the requests of their names.
  [[nodiscard]] Json keep(KeepRequest request);
  [[nodiscard]] Json release(const Json& request, const std::string& boot);
  void note_accepted(const std::string& life);
  void note_done(const std::string& job, const std::vector<Blob>& blobs);

  TimelineFence fence;
  Intake intake;

 private:
  void keep_one(const KeepRequest& request, const Blob& blob, const Names& sources);
  void remove(const std::string& name, Stamp stamp);

  Machine& machine_;
  const Network& network_;
  Monitor& monitor_;
  std::map<std::string, Stamp> stamps_;  // by kept name
  SpentInputs spent_;
};

}  // namespace troth::keeper::simulated
