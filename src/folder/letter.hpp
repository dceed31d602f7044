// A message or an emitted file as the cluster keeps it: an annex that names it, and then its bytes.
//
// The coordinator takes two requests about them, each with "job", "life" and "emitted", which says which
// kind. It answers when there is news, or else within a second, and the caller then asks again.
//   post     {letters: [Letter], from, identity, libraries}  `from` has their blobs, if any machine does.
//            The last two are of the nodes that emitted them.
//            The answer is {kept}, {waiting: why} or {objection: why}; or {missing: machine}, to which the
//            blobs are to be put.
//   letters  {name} or {after: count}, and maybe {at_once}
//            The answer is {letters: [Letter], count, state, error}, with the last two of the job.
// Each answer has the catalog's {moment}. A client that follows the job gives that back, also with "wait",
// and is refused if the catalog has gone back since. An attempt gives its {timeline}, and is served only in
// that.
#pragma once

#include "control/caller.hpp"
#include "troth/mail_limits.hpp"

namespace troth::keeper {

inline constexpr std::size_t max_letters_in_page = 64;
inline constexpr const char* emitted_annex = "emitted";

struct Letter {
  std::string name;
  Blob blob;
  // The rest is in the coordinator's answers.
  std::uint64_t bytes = 0;  // without the first line
  Names addresses{};        // of its holders
  bool may_be_lost = false;
};
TROTH_JSON(Letter, name, blob, bytes, addresses, may_be_lost)

[[nodiscard]] std::string letter_line(const std::string& job, const std::string& life, bool is_emitted,
                                      const std::string& name);
[[nodiscard]] std::string lost_letter_error(bool is_emitted, const std::string& name);
[[nodiscard]] std::string gone_back_error(const std::string& job);

// Passes on all but the first `count` bytes.
[[nodiscard]] Sink skipping(std::uint64_t count, Sink sink);

// Syncs a draft, and gives it a name that outlasts a power cut.
void put_in_place(Draft& draft, const fs::path& target);

// Returns whether some holder gave a sound copy. `begin` is called for each that is tried, and returns where
// the bytes go.
[[nodiscard]] bool read_letter(const Caller& caller, const Letter& letter,
                               const std::function<Sink()>& begin);

}  // namespace troth::keeper
