// What deleted jobs leave in a keeper's folder, and how it is told from what is still wanted.
#pragma once

#include <set>

#include "control/files.hpp"
#include "folder/lives.hpp"

namespace troth::keeper {

// Has the Deletions that the keeper has heard of, so that they are known while the cluster is stopped.
inline constexpr const char* deletions_file = "deleted";

// The first line of a result or an annex, and null for a program or an input. Throws as the next does.
[[nodiscard]] Json header_of_kept(const fs::path& file);
// The life that a kept result names, which is "" if an earlier version wrote it. None for any other
// file. Throws std::system_error if the file cannot be read.
[[nodiscard]] std::optional<std::string> life_of_result(const fs::path& file);

// Programs and inputs name no life. So the keeper's folder `dir` notes the
// one that they were last kept for. A failure is only logged, so that a full disk can confirm its copies.
void note_owner(const fs::path& dir, const std::string& job, const std::string& life, const Names& hashes);
// Before a job is accepted, the note says so, and names every file that is about to be kept. Such files go if
// a later coordinator does not have the job, whereas an accepted job's stay, since a catalog may have gone
// back. A file that was there before then goes back to the job that had it.
void note_unaccepted(const fs::path& dir, const std::string& job, const std::string& life,
                     const std::vector<Blob>& blobs);
// Throws if the disk fails.
void note_accepted(const fs::path& dir, const std::string& job, const std::string& life);
// Those kept names may have no files any more.
void forget_owners(const fs::path& dir, const std::set<std::string>& names);

// Drops what a keeper had noted, or half noted, of files that it died before keeping. Call it before any is
// kept.
void forget_unkept_owners(const fs::path& dir);
// The kept names whose noted owner is among `lives`.
[[nodiscard]] std::set<std::string> names_owned_by(const fs::path& dir, const Lives& lives);

// What a coordinator says of the kept files. A catalog may have gone back, so its silence proves nothing.
struct Evidence {
  std::set<std::string> wanted;
  bool lists_all = true;        // otherwise `listed` has only some of what follows
  Lives listed;                 // which the catalog has, or has deleted
  Lives settled;                // those of them that it has deleted, which alone lose a done result
  Lives ended;                  // those that are done or cancelled, and so need no provisional result
  std::set<std::string> spent;  // strays that the coordinator has recognized
};
TROTH_JSON(Evidence, wanted, listed, settled, ended, spent)

// A kept file that is not wanted, and that nothing shows to be spent.
struct Stray {
  std::string job;
  Blob blob;
  std::string life;  // "" if it is not known, or is an early one
  bool is_result = false;
  std::uint64_t result_files = 0;
  bool is_unaccepted = false;
  bool is_provisional = false;
  std::string path;
  bool is_annex = false;
  std::vector<Blob> segments;  // of a result
  std::string token;           // of the attempt, for a segment or a result that has any
  // Neither holds until the file has been read. Its size and first line have then passed no checksum.
  bool is_sound = false;
  bool is_damaged = false;
  std::map<std::string, std::string> emitted{};  // hashes by name: those that a result names, or its own
  std::map<std::string, std::string> sent{};     // the same, of the messages that a result names
};
TROTH_JSON(Stray, job, blob, life, is_result, result_files, is_unaccepted, is_provisional, path, is_annex,
           segments, token, is_sound, is_damaged, emitted, sent)

// For a file that is not wanted.
[[nodiscard]] bool is_spent_by(const Evidence& evidence, const Stray& stray);

struct Sorting {
  std::set<std::string> spent;
  std::vector<Stray> strays;
  bool complete = true;  // otherwise some could not be read, and are in neither
};
[[nodiscard]] Sorting sort_kept(const fs::path& dir, const std::vector<fs::path>& files,
                                const Evidence& evidence);

// So that note_deletions() works on a full disk.
void reserve_for_deletions(const fs::path& dir);

// Removes those jobs' logs from `dir`, and adds them to its deletions_file. May be repeated, in any order.
void note_deletions(const fs::path& dir, const Deletions& deleted);

// Takes out of `dir`'s deletions_file what is among both `earlier` and the done jobs of the catalog, as after
// a backup was copied over the folder. `old_results` are those jobs' hashes, if they are an earlier
// version's. Those jobs are no longer superseded either.
void revoke_deletions(const fs::path& dir, const Deletions& earlier, const Lives& done,
                      const std::set<std::string>& old_results);

// None if the file is missing or damaged.
[[nodiscard]] Deletions read_deletions(const fs::path& file);

// A result's copies are provisional until the catalog has its job as done, and a letter's until it has that
// letter. A stopped cluster gives none out. The names are kept files'. Once one is there without the mark, it
// gets none.
void mark_provisional(const fs::path& dir, Names names);
void unmark_provisional(const fs::path& dir, Names names);
[[nodiscard]] bool is_provisional(const fs::path& dir, const std::string& name);
// Removes the marks of files that have gone and are not `wanted`.
void drop_idle_marks(const fs::path& dir, const std::set<std::string>& wanted);

// Earlier versions recorded no deletions. So a folder also notes the hashes of those of their results that
// are still in the catalog.
struct StandingResults {
  std::string cluster;
  std::set<std::string> results;
};
TROTH_JSON(StandingResults, cluster, results)

void note_standing(const fs::path& dir, const StandingResults& standing);
[[nodiscard]] std::optional<StandingResults> read_standing(const fs::path& dir);

}  // namespace troth::keeper
