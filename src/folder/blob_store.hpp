// A machine's programs, inputs and results, known by their content.
//
//   cache/HASH            may be dropped, and is not synced; it goes once idle if it may be a job's variables
//   kept/nodeN/JOB.HASH   one of the two copies that the catalog counts; synced, with its folder
//
// Invariants:
// 1. A file is checksummed whenever it is used: obtained for an attempt, made a kept copy, or fetched.
//    Between uses, a kept file is checksummed at the keeper's start, when it has changed, and every few
//    hours.
// 2. A kept file goes only by a request with a later stamp than the one that kept it, or when a synced and
//    checked copy takes its name. One that reads wrongly, or not at all, is reported and stays.
//    A term here is its rank; see TimelineFence.
// 3. A sound cached file is never replaced, so its Fingerprint lasts while an attempt uses it.
//
// Every method may block, and may be called from any thread.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <set>

#include "base/clock.hpp"
#include "control/caller.hpp"
#include "control/loop.hpp"

namespace troth::keeper {

// From this size on, it pays to make the second copy of a file while the first is still being written.
inline constexpr std::uint64_t least_overlapped_bytes = std::uint64_t{16} << 20;

// No machine that answered has the blob.
class NoCopy : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Every machine answered, and one that may have the blob cannot read it just now.
class UnreadableCopy : public NetworkError {
 public:
  explicit UnreadableCopy(const std::string& what) : NetworkError(Cause::silent, what) {}
};

[[nodiscard]] inline std::string kept_name(const std::string& job, const Blob& blob) {
  return job + "." + blob.hash;
}

// Streams a blob from another keeper. Returns false if it has none, and throws if what came was damaged.
// With `expected`, it waits a little for a keeper that is about to have it.
bool download(Connection& source, const Blob& blob, const Sink& sink, bool expected = false);

// Inode, size, and time of the last write.
using Fingerprint = std::array<std::int64_t, 4>;

// None if there is no such file. Throws std::system_error if that cannot be told.
[[nodiscard]] std::optional<Fingerprint> fingerprint(const fs::path& path);

// Beyond `bytes`, a cached file goes once it has been unused for `grace`.
struct CacheBudget {
  std::uint64_t bytes = std::uint64_t{1} << 30;
  Duration grace = std::chrono::minutes(5);
};

class BlobStore {
 public:
  BlobStore(const fs::path& dir, Tls tls, CacheBudget budget = {});

  // A sound copy that can be read now.
  [[nodiscard]] std::optional<fs::path> find(const Blob& blob);
  // Adds what `fill` writes. Throws if that is not `expected`, which makes it an upload: that stays for as
  // long as others follow it, since its job comes only after the last.
  Blob add(const std::function<void(const Sink&)>& fill, const std::optional<Blob>& expected = {});
  // The same for a part of a result that is in `file`, which it takes. Throws if that has another hash.
  void adopt(const fs::path& file, const std::string& hash);
  // Returns the blob's path in the cache, having fetched it from `relay` (which may be "") or `sources`.
  // Once it is `over`, it gives way to a caller who would not use its source, which may be a slow one.
  fs::path obtain(const Blob& blob, const std::string& relay, const Names& sources,
                  const std::atomic<bool>& over = false);
  // Whether the cached copy is still the file that had this fingerprint, and reads right. If it is damaged or
  // gone, the next obtain() replaces it. Throws std::system_error if it cannot be read.
  [[nodiscard]] bool is_intact(const Blob& blob, const Fingerprint& obtained);
  // Throws Refusal if a file of this size would take the room that the catalog needs, even once the cached
  // programs and inputs that are idle have gone.
  void require_room(std::uint64_t bytes);
  // The part of that which holds for files of any size.
  void require_inodes() const;
  // The other end of download(). An `expected` blob is passed on while it is still arriving.
  void serve(Connection& client, const Json& request);
  // Gives `sink` a copy that find() has named, and returns whether that was still sound.
  bool read_checking(const Descriptor& file, const fs::path& path, const Blob& blob, const Sink& sink);
  // Throws NoCopy if no copy here is sound.
  [[nodiscard]] launch::InputChecksums checksums_of(const Blob& blob);
  // As keeper::read_extents(), from any copy here. One that fails is checked at the next scrub.
  [[nodiscard]] std::optional<std::string> read_extents(const std::string& job, const Blob& blob,
                                                        std::span<const launch::Extent> extents);

  // Makes one durable copy for `node` of this machine, and returns its path.
  fs::path keep(const std::string& job, const Blob& blob, unsigned node, Stamp stamp, const Names& sources);
  // A copy that an earlier coordinator asked for is `over`, as for obtain().
  void note_term(std::uint64_t term);
  // Those of these kept names that have a file which reads right from the disk now.
  [[nodiscard]] std::set<std::string> sound_among(const std::set<std::string>& names);
  [[nodiscard]] std::vector<fs::path> kept_files();
  // How a kept file last read. None if it is yet to be read, which this does not wait for.
  [[nodiscard]] std::optional<bool> was_sound(const fs::path& path);
  // Removes the files of those kept names that were kept before `stamp`, and calls `then` with the names that
  // have gone, before any can be kept again. Returns false if the disk would not let one go.
  [[nodiscard]] bool release(const std::set<std::string>& names, Stamp stamp,
                             const std::function<void(const std::set<std::string>&)>& then);
  void drop_cached(const Blob& blob);
  void drop_cached_variables();

  // Counts the kept files that are newly in doubt, and deletes cached ones that are old and not `in_use`.
  void scrub(const std::set<std::string>& in_use);
  [[nodiscard]] std::uint64_t damage() const { return damage_; }
  [[nodiscard]] bool keeps_files() const { return keeps_files_; }

 private:
  struct Verified {
    std::string hash;
    Instant at;
    std::optional<launch::InputChecksums> checksums{};  // if it was read for that
  };

  struct Search {
    std::optional<fs::path> path;
    std::exception_ptr error;  // of a copy that could not be read, and may be sound

    void throw_if_unsure() const {
      if (!path && error) std::rethrow_exception(error);
    }
  };

  // A blob that is being fetched or uploaded. Guarded by mutex_, except for `file` and `source`.
  struct Arrival {
    Descriptor file;
    std::string source;
    bool holds_up_another = false;
    std::uint64_t bytes = 0;
    bool over = false;
  };

  // Keeps the paths of one blob together, just after its bare hash. A job may have very many files.
  struct ByHash {
    bool operator()(std::string_view left, std::string_view right) const;
  };

  struct Cached {
    Instant used;
    std::uint64_t bytes;
    fs::path path;
    bool may_have_variables;
  };

  void pass_on(Connection& client, const Blob& blob, const Arrival& arrival);
  // Trusts a recent checksum of a file that has not changed since. verify() reads the file regardless. Both
  // throw std::system_error if it cannot be read.
  [[nodiscard]] bool is_sound(const fs::path& path, const std::string& hash);
  [[nodiscard]] bool verify(const fs::path& path, const std::string& hash);
  [[nodiscard]] bool is_synced(const fs::path& path);
  [[nodiscard]] std::vector<fs::path> copies_of(const Blob& blob);
  [[nodiscard]] Search search(const Blob& blob);
  void place_copy(const fs::path& cached, const Blob& blob, bool may_link, const fs::path& target);
  void sync_kept(const fs::path& path);
  void scrub_kept(const fs::path& path);
  void note_wanted(const Blob& blob);
  bool condemn(const fs::path& path);  // returns whether it is gone
  void remember(const fs::path& path, const std::string& hash);
  void distrust(const fs::path& path);
  void fetch(const Blob& blob, const std::string& relay, const Names& sources, const std::atomic<bool>& over);
  [[nodiscard]] bool fetch_from(const std::string& address, const Blob& blob, bool expected,
                                const std::atomic<bool>& over);
  Blob admit(const std::function<void(const Sink&)>& fill, const std::optional<Blob>& expected);
  // Appends to `draft`. For as long as it lasts, the bytes are passed on to those who expect the blob.
  [[nodiscard]] Sink arrive(Draft& draft, const Blob& blob, const std::string& source,
                            std::function<bool()> is_over);
  Blob admit(Draft& draft);
  [[nodiscard]] bool has_no_variables(const std::string& hash) const;  // requires mutex_
  [[nodiscard]] std::vector<Cached> idle_files();                      // the latest used first
  void drop_if_idle_for(const Cached& file, Duration time);
  void trim_cache();

  const fs::path cache_;
  const fs::path kept_;
  const Caller caller_;
  const CacheBudget budget_;
  std::atomic<std::uint64_t> damage_ = 0;
  std::atomic<bool> keeps_files_ = false;

  std::mutex keeping_;    // held while kept files are made or removed; taken before mutex_
  std::mutex admitting_;  // held while a file takes its name in the cache
  std::mutex mutex_;
  std::condition_variable arrived_;
  std::map<std::string, Stamp, ByHash> stamps_;  // every kept file; zero until this process has synced it
  std::map<Fingerprint, Verified> verified_;     // so the hard links of many jobs share one entry
  std::map<fs::path, Instant> doubted_;          // kept files, and when to read each again
  std::set<fs::path> unsynced_;                  // kept files whose sync failed
  std::map<std::string, Instant> last_used_;
  std::set<std::string> without_variables_;      // those of them that have been shown to have none
  std::optional<std::set<std::string>> in_use_;  // as of the last scrub
  Instant in_use_at_;
  Instant next_scrub_;              // of the kept files
  std::set<std::string> results_;   // in the cache, which may have the only copy
  std::set<std::string> uploaded_;  // and not yet wanted by a job
  unsigned uploads_ = 0;            // under way
  Instant upload_ended_;
  std::uint64_t term_ = 0;
  std::shared_ptr<std::atomic<bool>> term_over_ = std::make_shared<std::atomic<bool>>();
  std::set<std::string> fetching_;
  std::map<std::string, std::shared_ptr<Arrival>> arrivals_;
};

}  // namespace troth::keeper
