// The catalog's operations on etcd, through the JSON gateway of its version 3 interface.
//
// etcd drops a request that was on its way to a leader that died, and says so only after many seconds. So
// requests are sent again sooner, to another member. To make that safe, a commit also replaces a *receipt*, a
// key that only its thread writes, and is conditional on the receipt before: one of its tries takes effect at
// most, and a later try finds that one's outcome there.
//
// Every value has a checksum. A read takes a record that is damaged on one member from another, at the same
// revision, and then writes it again, which mends every member.
//
// A revision has no checksum, and a member in which one is damaged judges conditions on it unlike the others.
// So one member's word settles only a success whose conditions are on what this store itself last wrote.
// Any other outcome is the one that two members have in the receipt, and a read gives only keys and revisions
// that two have.
//
// A site may offer no second member. There the keys whose revisions become conditions, which are leader_key
// and the receipts, each have an *echo*: another key that the same transaction gives the same value. Every
// answer includes both, and a member in which they disagree counts as one that has not answered.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>

#include "catalog/etcd_run.hpp"
#include "catalog/network.hpp"
#include "catalog/table.hpp"

namespace troth::catalog {

// One call of the gateway. None if it failed.
[[nodiscard]] std::optional<json> call_etcd(Network& network, const std::string& endpoint,
                                            const std::string& path, const json& request, Instant deadline);

// Thread-safe.
class EtcdStore final : public Backend {
 public:
  // Asked before every try, and told if it is a repeat. None means that these members are history.
  using Endpoints = std::function<std::vector<std::string>(bool repeat)>;

  // What the etcd must have for anything to be done. The keys are whole.
  struct Guard {
    Condition least;             // that revision or a later one
    std::optional<Write> exact;  // that value, or no such key
  };

  struct Place {
    std::string records;   // put before every key
    std::string receipts;  // the same for receipts; no other live store may use it
    std::function<std::string(const std::string&)> echo_of;  // optional; both are whole keys
    std::function<Guard()> guard;                            // optional
    Version version_base = 0;
    Endpoints endpoints;
    bool may_be_bare = false;  // it may hold values that 0.2.0 wrote, with no checksum
    // Optional, for a lone member. It is given each damaged record as it is stored, and the read leaves it
    // out.
    std::function<void(Record)> set_aside;
    std::function<void(const std::string&)> log;  // optional
    bool confirms = false;        // each endpoint is another member, so that one can check the other
    bool doubts_absence = false;  // a key that one endpoint lacks is looked for at the others
    std::function<void(const std::string&)> on_failure;  // optional; told why a try has failed
  };

  EtcdStore(Network& network, Place place) : network_(network), place_(std::move(place)) {}

  Listing read(const std::string& key, bool as_prefix, Instant deadline) override;
  Outcome write(const Transaction& transaction, Instant deadline) override;

  // Whether two other members agree on the revisions of the first keys, and the first endpoint's differs.
  [[nodiscard]] bool is_first_outvoted(Instant deadline);

  struct Poll {
    std::size_t members = 0;  // that vote, whether or not an endpoint leads to them; 0 if none has said
    std::map<std::string, std::vector<Record>> listings;  // by the member's id, without the values
  };
  // Asks every endpoint once for the keys that begin with `prefix`.
  [[nodiscard]] Poll poll_members(const std::string& prefix, Instant deadline);

  // None if no member answers with a quorum behind it.
  [[nodiscard]] std::optional<EtcdRun> read_run(Instant deadline);

  // The next call begins with another endpoint than the one that last answered.
  void try_another() { ++favourite_; }

  // Why the last try failed, or "" if it did not.
  [[nodiscard]] std::string last_failure() const;

 private:
  struct Receipt {
    std::string key;
    std::int64_t revision = 0;  // as last seen
  };

  // What one member has in a receipt.
  struct Verdict {
    std::string value;
    std::int64_t revision = 0;

    bool operator==(const Verdict&) const = default;
  };

  struct Testimony {
    std::string endpoint;
    json answer;
  };

  // Whether an answer, from that endpoint, settles the call.
  using Accept = std::function<bool(const json& answer, const std::string& endpoint)>;

  // Sends compose() until accept(answer) or the deadline. Returns whether a try went unanswered.
  bool persist(const std::function<json()>& compose, const Accept& accept, Instant deadline);
  // The same, for answers in which each of the whole `keys` agrees with its echo.
  bool persist_echoed(const std::vector<std::string>& keys, const std::function<json()>& compose,
                      const Accept& accept, Instant deadline);
  // Throws unless `pairs`, which is what `endpoint` has under `key`, agrees with `echoes`.
  void require_echo(const std::string& key, const json& pairs, const json& echoes,
                    const std::string& endpoint, Instant deadline);
  using Stamps = std::vector<std::pair<std::string, Version>>;  // whole keys
  // The records from `from`, as far as one answer goes.
  struct Page {
    std::vector<std::optional<Record>> records;  // none where every member so far had damage
    std::map<std::size_t, std::string> damaged;  // by position, the endpoint that had it
    std::string next;                            // where the next page begins, or ""
    std::string source;                          // the endpoint that answered last
  };
  // `revision` is 0 for the latest, and is set to the one that was read.
  [[nodiscard]] std::optional<Page> read_page(const std::string& from, const std::string& end,
                                              std::int64_t& revision, Instant deadline);
  // The same, on the word of two members.
  [[nodiscard]] std::optional<Page> read_agreed_page(const std::string& from, const std::string& end,
                                                     std::int64_t& revision, Instant deadline);
  // Those of a page that has a next end with an empty one.
  [[nodiscard]] Stamps stamps_of(const Page& page) const;
  [[nodiscard]] Stamps stamps_in(const json& answer) const;
  [[nodiscard]] Version version_of(const json& pair) const;
  void mend(const Record& sound, const std::string& endpoint, Instant deadline);
  // Of one of etcd's pairs. None if it is damaged.
  [[nodiscard]] std::optional<std::string> value_of(const json& pair) const;
  [[nodiscard]] json guards() const;
  [[nodiscard]] json compose_commit(const Transaction& transaction, const Receipt& receipt,
                                    const std::string& nonce) const;
  [[nodiscard]] Verdict verdict_in(const json& answer) const;  // throws if it is damaged
  // Adds to `claims`, by endpoint, what `claim_in` makes of one more member's answer to `request`. None at
  // the deadline.
  template <class Claim>
  [[nodiscard]] std::optional<Testimony> ask_another(std::map<std::string, Claim>& claims,
                                                     const json& request,
                                                     Claim (EtcdStore::*claim_in)(const json&) const,
                                                     Instant deadline);
  // Asks until two claims are the same. Later calls avoid `endpoint` if it has made another.
  template <class Claim>
  [[nodiscard]] std::optional<Claim> confirm(std::map<std::string, Claim> claims, const std::string& endpoint,
                                             const json& request,
                                             Claim (EtcdStore::*claim_in)(const json&) const,
                                             Instant deadline);
  Receipt borrow_receipt();

  Network& network_;
  const Place place_;
  std::atomic<std::size_t> favourite_ = 0;  // the endpoint to try, modulo their number
  std::atomic<std::size_t> witness_ = 0;    // the same among the others, for a confirmation
  std::atomic<Version> last_written_ = absent;
  std::atomic<Duration> usual_time_{};  // of a call that succeeds
  // A long listing comes in pages, so that no try takes long enough to be sent again.
  std::atomic<int> page_records_ = 256;

  mutable std::mutex mutex_;
  std::vector<Receipt> spare_receipts_;
  std::size_t receipts_made_ = 0;
  std::string last_failure_;
};

}  // namespace troth::catalog
