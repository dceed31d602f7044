// A machine's checkpoint files: its own domains' parts, and copies of another machine's.
//
//   JOB/files/NAME                  written by nodes, or received
//   JOB/files/NAME.begun            the first bytes of one that a repair is sending
//   JOB/parts/ATTEMPT-EPOCH-DOMAIN  which files one part needs; written only once they are all here
//   JOB/committed                   the latest checkpoint that this machine knows to be committed
//
// Invariants:
// 1. A copy is synced before it has an index, and before its sender is answered. So the files of any part
// that
//    a cut counts on are on the disk.
// 2. Only what has been read and found wrong is deleted. A part with a file that cannot be read is
// *withheld*:
//    it stays, and does not count until that file has been read or replaced.
//
// Nodes check each file that they load. An attempt is known by its token, since the number recurs when a
// job's id is used again. Every method may block, and may be called from any thread.
// checkpoint_copies.cpp has the functions that give parts to another machine, and take them.
#pragma once

#include <atomic>
#include <mutex>
#include <set>

#include "control/connection.hpp"
#include "control/loop.hpp"
#include "folder/file_doubts.hpp"

namespace troth::keeper {

using FileSizes = std::map<std::string, std::uint64_t>;  // by name

[[nodiscard]] std::uint64_t total_bytes(const FileSizes& files);

struct SavedPart {
  int format = format_version;
  std::uint32_t attempt = 0;
  std::int64_t epoch = 0;
  std::uint32_t domain = 0;
  std::string token;
  std::string machine;
  std::string manifest;
  FileSizes files;
  // Not 0 in a salvaged part, which may stand in for the domain's part of that checkpoint. It is never
  // copied.
  std::int64_t base_epoch = 0;
  std::uint64_t memory_bytes = 0;  // that loading it takes; 0 if the program does not say
  Moment moment{};                 // with no writes if an earlier release saved it
  // Of its files as they were saved, unless an earlier release did that.
  std::map<std::string, std::string> hashes{};

  // Or may stand in for one that is.
  [[nodiscard]] bool is_of(const Checkpoint& cut) const {
    return token == cut.token && (base_epoch != 0 ? base_epoch : epoch) == cut.epoch;
  }
};
TROTH_JSON(SavedPart, format, attempt, epoch, domain, token, machine, manifest, files, base_epoch,
           memory_bytes, moment, hashes)

// A file counts as changed if it is younger than the index of its part.
enum class Rereading : std::uint8_t { changed, all };

class CheckpointStore {
 public:
  explicit CheckpointStore(fs::path root) : root_(std::move(root)) {}

  [[nodiscard]] fs::path files_of(const std::string& job) const { return root_ / job / "files"; }
  [[nodiscard]] const fs::path& root() const { return root_; }
  [[nodiscard]] Names jobs() const;

  // The catalog names no group's part and no salvaged one. From now on, those of another past count as
  // missing.
  void note_timeline(Timeline timeline) { timeline_ = std::make_shared<const Timeline>(std::move(timeline)); }

  // Deletes all but those three cuts, what has come of the last, what was salvaged, and what is held for
  // repairs. It refuses other attempts from now on, and returns the parts that are whole and not withheld.
  // Requires: attempts begin in their order.
  std::vector<SavedPart> begin_attempt(const std::string& job, const std::string& token,
                                       const Checkpoint& restore, const Checkpoint& young = {},
                                       const Checkpoint& pending = {});
  // "", or why a part of that cut may be here although begin_attempt() has left it out.
  [[nodiscard]] std::string why_withheld(const std::string& job, const Checkpoint& cut);
  // The machines for which files are held.
  [[nodiscard]] Names senders(const std::string& job);

  // Deletes the files of evicted values, which no checkpoint needs, unless a later attempt has begun.
  void end_attempt(const std::string& job, const std::string& token);

  // The part of `checkpoint` that `domain` saved. Throws if it is not here.
  [[nodiscard]] SavedPart find(const std::string& job, const Checkpoint& checkpoint,
                               std::uint32_t domain) const;

  // Fills in the sizes and hashes of the files of parts that a node here wrote. It reads only the new files.
  // Throws DamagedFile.
  void measure(const std::string& job, std::vector<SavedPart>& parts);
  // Records parts whose files are here. Throws if one is not, or if the attempt is over.
  void add(const std::string& job, const std::string& token, const std::vector<SavedPart>& parts);

  // Has the disk begin on a file, so that sync() has less to wait for. That also reports any error.
  void begin_sync(const std::string& job, const std::string& name) const;
  // Makes parts that have been added outlast a power cut.
  void sync(const std::string& job, const std::vector<SavedPart>& parts);
  // Its steps. The first leaves out the `synced` files, and may come before add(). Once is enough for the
  // last. A file whose sync has failed once throws DamagedFile.
  void sync_files(const std::string& job, const std::vector<SavedPart>& parts, const FileSizes& synced);
  void sync_indexes(const std::string& job, const std::vector<SavedPart>& parts) const;
  void sync_folders(const std::string& job) const;

  // Deletes the parts that can no longer be restored, and the files that only they need or that were
  // sent ahead of them.
  void collect(const std::string& job, const Signal& signal);

  // These four let a later cluster resume the job. `adopt` records a part whose files are here.
  void note_committed(const std::string& job, const Resumption& resumption);
  [[nodiscard]] std::optional<Resumption> committed(const std::string& job) const;
  [[nodiscard]] std::vector<SavedPart> parts_of(const std::string& job, const Checkpoint& checkpoint) const;
  void adopt(const std::string& job, const SavedPart& part, const Resumption& resumption);

  // A node could not read `file` of those parts. Once that has happened too often, they are withheld.
  void note_read_error(const std::string& job, const std::vector<SavedPart>& parts, const std::string& file,
                       const std::string& why);
  // Forgets a part that a node could not load, and deletes `file` if the part has it.
  void condemn(const std::string& job, const SavedPart& part, const std::string& file);
  // Returns whether that file of the part reads right, and condemns it otherwise. A read error is thrown,
  // and withholds the part.
  [[nodiscard]] bool check(const std::string& job, const SavedPart& part, const std::string& file);
  // Checks files of a checkpoint, from the disk.
  void reread(const std::string& job, const Checkpoint& checkpoint, Rereading reading = Rereading::all);
  void remove(const std::string& job);

  // The two steps that give the other machine the parts. The first returns the files that it lacks, and the
  // connection may be dropped after it.
  [[nodiscard]] static FileSizes offer(Connection& receiver, const std::string& job, const std::string& token,
                                       const std::vector<SavedPart>& parts);
  // A file that is not new is read first, since decay must not spread. If it is damaged it is deleted, and
  // this throws DamagedFile. A caller that checks every file passes `before_each`.
  void send_offered(Connection& receiver, const std::string& job, const FileSizes& lacking,
                    const std::function<void(const std::string& file)>& before_each = {},
                    const Sink& onlooker = {}, std::uint64_t first_byte = 0);
  // Sends the files of `piece`, which is some of a part that will follow. The other machine refuses unless it
  // has room for `later_bytes` too. `onlooker` sees the bytes that are sent.
  void send_ahead(Connection& receiver, const std::string& job, const std::string& token,
                  const SavedPart& piece, std::uint64_t later_bytes, const Sink& onlooker = {});
  // Has the other machine *hold* the files of `piece` for its saver, in place of any that it did, and returns
  // those that are lacking. What has come of them, even in part, outlasts cuts and attempts, until the saver
  // sends a new part or the attempt commits.
  [[nodiscard]] static FileSizes ask_to_hold(Connection& receiver, const std::string& job,
                                             const std::string& token, const SavedPart& piece);
  void receive(Connection& sender, const Json& request);

 private:
  static constexpr std::string_view begun_mark = ".begun";

  using Age = std::pair<std::uint32_t, std::int64_t>;  // attempt and epoch
  using Listed = std::map<std::string, SavedPart>;     // by the path of its index

  [[nodiscard]] fs::path index_of(const std::string& job, const SavedPart& part) const;
  void backdate_index(const std::string& job, const SavedPart& part) const;
  [[nodiscard]] bool has_file(const std::string& job, const std::string& name, std::uint64_t bytes) const;
  [[nodiscard]] bool is_whole(const std::string& job, const SavedPart& part) const;
  [[nodiscard]] bool is_of_lost_past(const std::string& job, const SavedPart& part) const;
  [[nodiscard]] std::string why_withheld(const std::string& job, const SavedPart& part) const;
  [[nodiscard]] std::vector<SavedPart> whole_parts_of(const std::string& job,
                                                      const Checkpoint& checkpoint) const;
  // As check(), but it leaves the condemning to its caller.
  [[nodiscard]] bool reads_right(const std::string& job, const SavedPart& part, const std::string& file);
  void read_doubted(const std::string& job, const SavedPart& part);
  [[nodiscard]] std::vector<SavedPart> load(const std::string& job) const;
  [[nodiscard]] Listed by_index(const std::string& job, const std::vector<SavedPart>& parts) const;
  std::vector<SavedPart> keep_only(const std::string& job, const std::vector<Checkpoint>& cuts,
                                   const Names& files);
  [[nodiscard]] FileSizes lacking_of(const std::string& job, const std::vector<SavedPart>& parts) const;
  void check_if_old(const std::string& job, const std::string& name);
  void receive_rest(Connection& sender, const std::string& job, const std::string& name, std::uint64_t bytes);
  // Gives a file that has arrived its name. `note` is called with the mutex held, and may throw to refuse it.
  void admit(const std::string& job, const fs::path& arrived, const std::string& name, const Action& note);
  void secure_copies(const std::string& job, const std::string& token, const std::vector<SavedPart>& parts);
  // These require the mutex.
  [[nodiscard]] FileSizes synced_files(const std::string& job) const;
  [[nodiscard]] bool is_held(const std::string& job, const std::string& name) const;
  void release(const std::string& job, const std::function<bool(const SavedPart& held)>& is_over);
  void require_current(const std::string& job, const std::string& token) const;

  const fs::path root_;
  std::atomic<std::shared_ptr<const Timeline>> timeline_;  // null until it is known
  std::mutex mutex_;                                       // held while the set of parts changes
  std::map<std::string, std::string> tokens_;              // of each job's current attempt
  std::map<std::string, std::string> unlisted_;            // why a job's indexes could not be read, if so
  FileDoubts doubts_;
  std::map<std::string, unsigned> failed_reads_;  // since the job last saved a part here
  // What the indexes say, for each job that has a token. Only the routine of a cut goes by this: a restore or
  // a check reads the disk.
  std::map<std::string, Listed> listed_;
  // By job, the files that came for each checkpoint. Their parts may never follow.
  std::map<std::string, std::map<Age, Names>> received_;
  std::map<std::string, std::vector<SavedPart>> held_;  // by job, with one piece for each saver
};

}  // namespace troth::keeper
