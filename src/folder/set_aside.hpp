// What machines keep of jobs that the catalog does not know, as after a restore or a split, and the results,
// messages and emitted files that its record of a job lacks. All of it stays until `troth delete` names it.
//
// Its name is ID@LIFE, or ID@HASH for a result that its life does not single out, or ID@TOKEN for the
// segments of such a result alone. Letters that are unlisted are ID@LIFE-0, so that they are never taken for
// their job.
#pragma once

#include "folder/leftovers.hpp"
#include "folder/letter.hpp"

namespace troth::keeper {

struct EmittedAnnex {
  Letter letter;
  std::vector<Copy> copies;
};

struct SetAside {
  std::string name;
  std::string id;
  std::string life;  // "" if it is not known
  // "done"; "unconfirmed" if no holder heard that its job was; "unfinished", with no result; "headless", for
  // the segments of a done result whose head is away, beside another result; or "unlisted", for the messages
  // and emitted files of a job that the catalog has, which go with that job
  std::string state;
  Blob result_blob;
  std::vector<Copy> copies;
  std::string token;  // of its result's segments
  std::vector<KeptFile> annexes;
  Names damaged;                        // those machines of `copies` whose result is
  bool is_life_sure = false;            // it has passed a checksum
  bool is_being_read = false;           // so it yet may
  std::set<std::string> confirmed{};    // the hashes of the annexes that a holder has with no mark
  std::vector<KeptFile> inputs{};       // and the program, unless the job was done
  std::vector<EmittedAnnex> emitted{};  // with a result, only those that it names
  bool may_have_more_emitted = false;   // once its files have been read
  std::map<std::string, std::string>
      other_emitted{};  // hashes by name: those that it names, and no stray has

  // Those that must have two copies.
  [[nodiscard]] std::vector<KeptFile> kept_files() const;
};
TROTH_JSON(SetAside, name, id, life, state, result_blob, copies, annexes, damaged)

// As a user gives it.
struct JobName {
  std::string id;
  std::string key;  // what follows '@', or ""

  explicit JobName(const std::string& text);
  // `key`, less the mark of unlisted letters.
  [[nodiscard]] std::string life() const;
};

// Between restores, each run may have given an emitted file's name other bytes.
[[nodiscard]] std::string name_among_pasts(const std::string& name, const std::string& hash,
                                           std::size_t pasts);

// For a result with that life, which may be "" or damaged.
[[nodiscard]] std::string name_result(const std::string& id, const std::string& life,
                                      const std::string& hash);

struct StrayCopy {
  std::string machine;
  Stray stray;
  bool life_is_listed = false;  // so ID@LIFE means the catalog's job
};
// One entry for each result, and for each life that has none. Every confirmed file is in one. An unconfirmed
// segment of a life that the catalog lists counts only as part of a result.
[[nodiscard]] std::vector<SetAside> group_strays(const std::vector<StrayCopy>& strays);

[[nodiscard]] Names names_of(const std::vector<SetAside>& entries);

// Why it has no result, or "".
[[nodiscard]] std::string lack_of_result(const SetAside& entry);
// In the form of an ended job's.
[[nodiscard]] Json summarize(const SetAside& entry);

// Why `id` alone must not be taken for the job that the catalog has, or "". `present` is that job's life, or
// "". `receipt` is the life that the asker submitted, if it has not been deleted.
[[nodiscard]] std::string doubt_about(const std::string& id, const std::string& present,
                                      const std::string& receipt, const std::vector<SetAside>& namesakes);

}  // namespace troth::keeper
