// A machine's programs, inputs and results, known by their content.
//
//   cache/HASH            may be dropped, and is not synced
//   kept/nodeN/JOB.HASH   one of the two copies that the catalog counts; synced, with its folder
//
// Invariants:
// 1. A file is checksummed whenever it is used: obtained for an attempt, made a kept copy, or fetched.
// Between
//    uses, a kept file is checksummed at the keeper's start, when it has changed, and every few hours.
// 2. A kept file is released only by a request with a later stamp than the one that kept it.
//
// Every method may block, and may be called from any thread.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <set>

#include "base/clock.hpp"
#include "control/connection.hpp"
#include "keeper/store/disk_watch.hpp"

namespace troth::keeper {

// No machine that answered has the blob.
class NoCopy : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

[[nodiscard]] inline std::string kept_name(const std::string& job, const Blob& blob) {
  return job + "." + blob.hash;
}

// Streams a blob from another keeper. Returns false if it has none, and throws if what came was damaged.
// With `expected`, it waits a little for a keeper that is about to have it.
bool download(Connection& source, const Blob& blob, const Sink& sink, bool expected = false);

class BlobStore {
 public:
  BlobStore(const fs::path& dir, Tls tls, DiskWatch& disk);

  [[nodiscard]] std::optional<fs::path> find(const Blob& blob);
  // Adds what `fill` writes. Throws if that is not `expected`.
  Blob add(const std::function<void(const Sink&)>& fill, const std::optional<Blob>& expected = {});
  // Returns the blob's path in the cache, having fetched it from `relay` (which may be "") or `sources`.
  fs::path obtain(const Blob& blob, const std::string& relay, const Names& sources);
  // Reads the cached copy again. If it is damaged or gone, the next obtain() replaces it.
  [[nodiscard]] bool is_intact(const Blob& blob);
  // Throws Refusal if a file of this size would take the room that the catalog needs.
  void require_room(std::uint64_t bytes) const;
  // The other end of download(). An `expected` blob is passed on while it is still arriving.
  void serve(Connection& client, const Json& request);

  // Makes one durable copy for `node` of this machine, and returns its path.
  fs::path keep(const std::string& job, const Blob& blob, unsigned node, Stamp stamp, const Names& sources);
  void release_all_but(const std::set<std::string>& names, Stamp stamp);
  void drop_cached(const Blob& blob);

  // Deletes damaged kept files, and cached ones that are old and not `in_use`.
  void scrub(const std::set<std::string>& in_use);
  [[nodiscard]] std::uint64_t damage() const { return damage_; }
  [[nodiscard]] bool keeps_files() const { return keeps_files_; }

 private:
  // Inode, size, and time of the last write.
  using Fingerprint = std::array<std::int64_t, 4>;

  struct Verified {
    std::string hash;
    Instant at;
  };

  // A blob that is being fetched. Guarded by mutex_, except for `file`.
  struct Arrival {
    Descriptor file;
    std::uint64_t bytes = 0;
    bool over = false;
  };

  void pass_on(Connection& client, const Blob& blob, const Arrival& arrival);
  // Trusts a recent checksum of a file that has not changed since. verify() reads the file regardless.
  [[nodiscard]] bool is_sound(const fs::path& path, const std::string& hash);
  [[nodiscard]] bool verify(const fs::path& path, const std::string& hash);
  [[nodiscard]] bool is_synced(const fs::path& path);
  [[nodiscard]] std::vector<fs::path> copies_of(const Blob& blob);
  void condemn(const fs::path& path);
  void remember(const fs::path& path, const std::string& hash);
  void distrust(const fs::path& path);
  void fetch(const Blob& blob, const std::string& relay, const Names& sources);
  [[nodiscard]] bool fetch_from(const std::string& address, const Blob& blob, bool expected);
  Blob admit(Draft& draft);
  void trim_cache(const std::set<std::string>& in_use);

  const fs::path cache_;
  const fs::path kept_;
  const Tls tls_;
  DiskWatch& disk_;
  std::atomic<std::uint64_t> damage_ = 0;
  std::atomic<bool> keeps_files_ = false;

  std::mutex keeping_;  // held while kept files are made or removed; taken before mutex_
  std::mutex mutex_;
  std::condition_variable arrived_;
  std::map<fs::path, Stamp> stamps_;          // every kept file; zero until this process has synced it
  std::map<Fingerprint, Verified> verified_;  // so the hard links of many jobs share one entry
  std::map<std::string, Instant> last_used_;
  std::set<std::string> fetching_;
  std::map<std::string, std::shared_ptr<Arrival>> arrivals_;
};

}  // namespace troth::keeper
