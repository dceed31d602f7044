// What the completion of a chain is about. The agent only carries the number, in the low byte of a tag.
#pragma once

#include <bit>

#include "rma/transport.hpp"
#include "runtime/domain/bytes.hpp"
#include "runtime/domain/cell.hpp"

namespace troth::runtime {

using rma::Peer;

inline constexpr Peer nobody = UINT32_MAX;

enum class Topic : std::uint8_t {
  none,
  // Whichever thread polls handles these at once.
  task,
  stolen,  // the tasks of an offer
  set,
  subscribed_value,
  value,            // ends an attach, like the next two
  redirect,         // the home has served enough readers, or the relay's window is taken
  recheck,          // the value came from the reader's own domain
  release,          // lists windows whose weights may have reached zero
  relayed_release,  // weight on its way up the tree
  freed,            // goes down the tree, to those that are anchored
  wanted,           // a home that may be dormant has a reader
  hastened,         // a reader that has attached is now more urgent
  relay_opened,
  relay_unused,
  vacated,      // leased windows that may be used again
  surrendered,  // pages of them that their holder can spare
  blank,        // the same, once they have been emptied
  pulled,
  progress,    // a relay has more of a value
  read_ended,  // this and the next are for a value that may be cold; see promise/cold_window.hpp
  recall,
  taken,        // a pull has ended, so its source can go
  landed,       // a thief has an offer's tasks, so their image can go
  fetch_ahead,  // promises that tasks here will read
  // The Messenger queues the rest. These can give an idle domain work, so it counts them.
  claim,
  grant,
  locate,
  located,
  // These cannot.
  hungry,
  surplus,
  steal,
  standing,
  question,
  answer,
  catches,  // a domain has many of other domains' errors
  clock,
  probe,
  echo,
  unreachable,  // from this domain's own transport
};

inline constexpr Topic first_queued_topic = Topic::claim;
inline constexpr Topic first_uncounted_topic = Topic::hungry;

// Whether the sender of a queued message waits for the housekeeper to answer it.
constexpr bool is_request(Topic topic) {
  return topic != Topic::grant && topic != Topic::located && topic != Topic::standing &&
         topic != Topic::answer && topic != Topic::unreachable;
}

// `subject` is a slot or a number that means something to whoever gets the completion.
constexpr std::uint64_t tag_of(Topic topic, std::uint64_t subject = 0) {
  return subject << 8 | static_cast<std::uint8_t>(topic);
}
constexpr Topic topic_in(std::uint64_t tag) { return static_cast<Topic>(tag & 0xff); }
constexpr std::uint64_t subject_in(std::uint64_t tag) { return tag >> 8; }

// A completion, as its handler reads it.
struct Message {
  Peer from;
  Topic topic;
  ByteReader in;
  Block* block;  // holds the bytes, or null if they are only lent
  std::uint64_t subject = 0;
  std::array<std::uint64_t, rma::max_notice_words> words{};
  bool head_only = false;  // there was no room for the rest

  // For a notice whose first two words name a promise.
  [[nodiscard]] Address address() const { return std::bit_cast<Address>(std::array{words[0], words[1]}); }
};

}  // namespace troth::runtime
