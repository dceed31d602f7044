// A driver's side of its talk with one desk after another. It never waits, and is for one thread at a time.
//
// The *log* has every frame that a synced checkpoint may lack, and each new line goes on from the position
// that its desk has. A value that get() has returned leaves a *witness* in the log, with its fingerprint.
// That frame was sent after the value came, so a cut that has the frame has the value. If a desk lacks it,
// the value is fetched and compared before any later frame is sent, and so before any other get is answered.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "runtime/driver/own_parcels.hpp"

namespace troth::runtime {

// What a driver knows of a remote.
struct Called {
  std::uint64_t id = 0;
  std::uint32_t kind = 0;
  Site site{};
};

class Dialogue {
 public:
  // On one host there is no second line, so it `keeps` nothing that it has sent.
  explicit Dialogue(bool keeps) : keeps_(keeps) {}

  // Takes `socket`.
  void connect(int socket);
  // Null unless the line is open.
  [[nodiscard]] const Wire* wire() const { return wire_.get(); }
  void hang_up() { wire_.reset(); }

  // The caller keeps the parcel's handles.
  void call(const Called& called, detail::OwnedParcel arguments, const hints& wishes);
  void log(const Frame& frame);
  // Returns the ticket for take_answer().
  std::uint64_t ask(const Called& called, detail::Fingerprinter fingerprinter);
  // Null until it has come.
  detail::OwnedParcel take_answer(std::uint64_t ticket);

  // The second throws troth::error if the job cannot be trusted.
  void send();
  void receive();
  // Asks for a checkpoint, if that would shorten the log.
  void hurry();

  // For a frame with arguments of that size.
  [[nodiscard]] bool has_room(std::size_t bytes) const;
  [[nodiscard]] bool has_unsent() const { return next_ < end() || (wire_ && wire_->unsent_bytes() != 0); }
  // Says which calls a job that went back too far may never have run, or is "".
  [[nodiscard]] const std::string& loss() const { return loss_; }
  // Whether some call may have to be sent again, or a get is waiting.
  [[nodiscard]] bool needs_job() const { return first_ < needed_until_ || !gets_.empty(); }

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
  };
  struct Get {
    Witness asked;  // whose line is the one on which it was sent
    std::uint64_t after = 0;
    detail::OwnedParcel answer{};
  };

  [[nodiscard]] std::uint64_t end() const { return first_ + log_.size(); }
  void add(Entry entry);
  void forget_before(std::uint64_t position);
  // Returns false if it has to wait for its witness to be seen.
  bool put(Entry& entry);
  void on_hello(const Frame& hello);
  void on_answer(const Frame& frame, detail::OwnedParcel value);

  const bool keeps_;
  std::unique_ptr<Wire> wire_;
  std::uint64_t line_ = 0;
  bool has_hello_ = false;
  bool is_comparing_ = false;
  std::optional<std::uint64_t> hurried_at_;  // what `first_` was then

  std::deque<Entry> log_;
  std::uint64_t first_ = 0;  // these three are positions
  std::uint64_t next_ = 0;   // to send
  std::uint64_t needed_until_ = 0;
  std::size_t bytes_ = 0;
  ByteWriter head_;

  std::map<std::uint64_t, Get> gets_;  // by ticket; 0 is a witness's
  std::uint64_t last_ticket_ = 0;
  std::string loss_;
};

}  // namespace troth::runtime
