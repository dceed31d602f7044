// A driver's side of its talk with one desk after another. It never waits, and is for one thread at a time.
//
// The *log* has every frame that a synced checkpoint may lack, and each new line goes on from the position
// that its desk has. A value that get() has returned leaves a *witness* in the log, with its fingerprint.
// That frame was sent after the value came, so a cut that has the frame has the value. If a desk lacks it,
// the value is fetched and compared before any later frame is sent, and so before any other get is answered.
//
// Calls that the desk has no credit for are *held*, outside the log, with the frames that must follow them.
// Any other release or get goes ahead, so only a call ever waits for the workers.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "runtime/driver/own_parcels.hpp"
#include "runtime/driver/spilled_log.hpp"

namespace troth::runtime {

// What a driver knows of a remote.
struct Called {
  std::uint64_t id = 0;
  std::uint32_t kind = 0;
  Site site{};
};

class Dialogue {
 public:
  // On one host there is no second line, so it `keeps` nothing that it has sent. spill() uses `folder`.
  Dialogue(bool keeps, std::string folder) : keeps_(keeps), spilled_(std::move(folder)) {}

  // Takes `socket`.
  void connect(int socket);
  // Null unless the line is open.
  [[nodiscard]] const Wire* wire() const { return wire_.get(); }
  void hang_up() { wire_.reset(); }

  // The caller keeps the parcel's handles. Ids count up from 1.
  void call(const Called& called, detail::OwnedParcel arguments, const hints& wishes);
  // `last_use` is the id of the last call that has the remote as its result or an argument.
  void release(std::uint64_t id, std::uint64_t last_use);
  void close();
  // Returns the ticket for take_answer().
  std::uint64_t ask(const Called& called, detail::Fingerprinter fingerprinter);
  // Null until it has come.
  detail::OwnedParcel take_answer(std::uint64_t ticket);

  // The second throws troth::error if the job cannot be trusted.
  void send();
  void receive();
  // Asks for a checkpoint, if that would shorten the log.
  void hurry();

  // For a call with arguments of that size.
  [[nodiscard]] bool has_room(std::size_t bytes) const;
  // Whether only a checkpoint or spill() can make room for that, or with 0 for a get's witness.
  [[nodiscard]] bool is_log_full(std::size_t bytes) const;
  // Moves what has been sent to a file. Throws std::system_error, and may then have moved some.
  void spill();
  // How much of the log a checkpoint has.
  [[nodiscard]] std::uint64_t synced() const { return first_; }

  [[nodiscard]] bool has_unsent() const {
    return next_ < end() || !held_.empty() || (wire_ && wire_->unsent_bytes() != 0);
  }
  // Says which calls a job that went back too far may never have run, or is "".
  [[nodiscard]] const std::string& loss() const { return loss_; }
  // Whether some call may have to be sent again, or a get is waiting.
  [[nodiscard]] bool needs_job() const { return first_ < needed_until_ || !held_.empty() || !gets_.empty(); }

 private:
  struct Witness {
    Called called;
    detail::Fingerprinter fingerprinter = nullptr;
    std::uint64_t fingerprint = 0;
    std::uint64_t line = 0;  // on which it was last seen
  };
  struct Entry {
    std::vector<std::byte> head;  // empty for a witness
    detail::OwnedParcel arguments;
    std::unique_ptr<Witness> witness;

    [[nodiscard]] std::size_t bytes() const { return head.size() + (arguments ? arguments->total_bytes : 0); }
    // 0 for any other frame.
    [[nodiscard]] std::uint64_t id_of_call() const;
  };
  struct Get {
    Witness asked;  // whose line is the one on which it was sent
    std::uint64_t after = 0;
    detail::OwnedParcel answer{};
  };

  [[nodiscard]] std::uint64_t end() const { return resident_ + log_.size(); }
  [[nodiscard]] Entry& entry_at(std::uint64_t position);
  void add(Entry entry, bool is_held);
  // Returns false if there is none, or no credit for it.
  bool admit_next();
  void drop_oldest();
  void forget_before(std::uint64_t position);
  // Returns false if it has to wait for credit, or for its witness to be seen.
  bool put(Entry& entry);
  void on_hello(const Frame& hello);
  void on_answer(const Frame& frame, detail::OwnedParcel value);

  const bool keeps_;
  std::unique_ptr<Wire> wire_;
  std::uint64_t line_ = 0;
  bool has_hello_ = false;
  bool is_comparing_ = false;
  std::uint64_t calls_sent_ = 0;  // on this line
  std::uint64_t credit_ = 0;
  std::optional<std::uint64_t> hurried_at_;  // what `first_` was then

  std::deque<Entry> held_;
  std::uint64_t last_call_ = 0;  // its id
  std::uint64_t admitted_ = 0;   // the id of the log's last call
  std::deque<Entry> log_;        // from `resident_` on
  SpilledLog spilled_;           // the rest
  std::vector<Entry> loaded_;    // from that, while it is being sent again
  std::uint64_t first_ = 0;      // these five are positions
  std::uint64_t resident_ = 0;
  std::uint64_t first_loaded_ = 0;
  std::uint64_t next_ = 0;  // to send
  std::uint64_t needed_until_ = 0;
  std::size_t bytes_ = 0;  // of `held_` and `log_`
  ByteWriter head_;

  std::map<std::uint64_t, Get> gets_;  // by ticket; 0 is a witness's
  std::uint64_t last_ticket_ = 0;
  std::string loss_;
};

}  // namespace troth::runtime
