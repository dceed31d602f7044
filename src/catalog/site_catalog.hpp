// The catalog in an etcd that the site runs, which may come back empty or from a snapshot.
//
// Every commit also writes the record "progress/EPOCH/WRITER", which no other process writes. A keeper keeps
// the newest of those that it has written or heard of, its *mark*, on its disk, and every call is conditional
// on the etcd having it. So an etcd that has gone back answers nothing, until it returns or a new epoch is
// begun in it: by a coordinator that has written back all that it lacks, or by the operator.
//
// An etcd that has gone back gives its revisions again. So the versions that callers see have the epoch too.
// A damaged member gives the same answers as a snapshot, so neither happens unless most members show the
// loss. Until they do, a keeper writes the marks that it misses in the record of *doubts*. Every call is
// conditional on that record too, and whoever reads it requires those marks as its own.
//
// No mark shows a restore if the keepers that had later ones have been restored too, or are away. So a
// coordinator's progress record has the EtcdRun in which it wrote, and its successor compares that.
#pragma once

#include <shared_mutex>

#include "catalog/copy.hpp"
#include "catalog/etcd_store.hpp"
#include "catalog/record_sum.hpp"
#include "catalog/service.hpp"

namespace troth::catalog {

struct SiteSurvey {
  std::string silence;    // "", or a sentence if no endpoint answers
  std::string objection;  // "", or a sentence if one is of a version that must not be used
};
[[nodiscard]] SiteSurvey survey_site(Network& network, const std::vector<std::string>& urls,
                                     Instant deadline);
// "", or a sentence if the etcd has its roles on and does not know who calls.
[[nodiscard]] std::string try_site_login(Network& network, const std::vector<std::string>& urls,
                                         Instant deadline);

// Thread-safe.
class SiteCatalog final : public Backend {
 public:
  // Throws std::runtime_error if an endpoint is malformed.
  SiteCatalog(const security::Credentials& credentials, const Options& options, Network& network);

  Listing read(const std::string& key, bool as_prefix, Instant deadline) override;
  Outcome write(const Transaction& transaction, Instant deadline) override;

  // As those of Service.
  [[nodiscard]] Store& unchecked() { return unchecked_; }
  [[nodiscard]] std::string news() const;
  void hear(const std::string& news);
  [[nodiscard]] std::string problem() const;
  [[nodiscard]] std::string give_up_on(const std::vector<std::string>& lost, bool force);
  void vouch_for(const std::vector<Record>& records, Canvass canvass);
  // Whether the etcd has run without a break since a coordinator last wrote to it.
  [[nodiscard]] bool has_run_on();

  // Writes the marks to the disk, if they are not there yet.
  void save();

 private:
  struct Mark {
    std::uint64_t epoch = 0;
    Version version = absent;
    std::string writer;

    [[nodiscard]] std::string key() const;
    [[nodiscard]] auto order() const { return std::pair(epoch, version); }
    NLOHMANN_DEFINE_TYPE_INTRUSIVE(Mark, epoch, version, writer)
  };
  using Progress = std::vector<Mark>;  // all that an etcd has, the newest first

  // A site replaces their files before they expire.
  void renew_certificates();
  [[nodiscard]] Mark mark() const;
  void raise(const Mark& mark);
  [[nodiscard]] static Progress progress_in(const std::vector<Record>& marks);
  // That of an endpoint which has the `marks`, if any that answers has. It adds the doubts to those.
  [[nodiscard]] std::optional<Progress> read_progress(Progress& marks, Instant deadline);
  // Tells every keeper of those `marks` that the etcd lacks.
  void spread_doubt(const Progress& progress, const Progress& marks, Instant deadline);
  // "" if most of the etcd's members show a loss, or else a sentence for the operator.
  [[nodiscard]] std::string doubt_loss(const std::function<bool(const Progress&)>& shows_it);
  [[nodiscard]] Progress known_marks() const;
  [[nodiscard]] static bool has_lost_writes(const Progress& progress, const Progress& marks);
  [[nodiscard]] std::string next_epoch_key(const Progress& progress, const Progress& marks) const;
  // Whether calls may be sent. After one has failed, it finds out why.
  [[nodiscard]] bool is_fit(Instant deadline);
  // All but the marks and the tally. `conflict` if they do not add up to that.
  [[nodiscard]] Listing read_all(Instant deadline);
  // Whether the newest write that any of them knows of is this one's. Requires vouching_mutex_.
  [[nodiscard]] bool is_last_writer(Whom whom) const;
  // After each answer to a coordinator's write. It may have slept through a successor, all of whose writes a
  // restore has taken back. Returns false if the etcd does not answer, and throws if that may be so.
  [[nodiscard]] bool watch_run(Instant deadline);
  // Makes the etcd, which has got to `progress`, equal to vouched_. Returns whether it did.
  bool write_back(const Progress& progress, const Progress& marks);
  // Erases the others' marks from it, so that keepers that do not know of the loss stop too.
  void disown(const Progress& progress, Instant deadline);

  const Options& options_;
  Network& network_;
  const std::string writer_ = security::random_hex(8);
  const CheckedFile file_;
  EtcdStore unchecked_;
  EtcdStore checked_;
  std::atomic<bool> fit_ = false;
  std::atomic<bool> adds_up_ = true;  // unless the last listing of all the records did not
  std::atomic<bool> version_known_ = false;
  std::atomic<bool> may_have_landed_ = false;  // a write since the last that is known to have

  std::mutex vouching_mutex_;  // taken before the others
  Table vouched_;
  RecordSum tally_;  // of vouched_
  Canvass canvass_;
  std::optional<EtcdRun> run_;  // in which the etcd had all of vouched_
  Instant run_read_at_;

  std::shared_mutex epoch_mutex_;  // shared by writes, through which the mark stays in its epoch

  std::mutex renewing_mutex_;
  std::string certificates_;  // as last renewed

  std::mutex saving_mutex_;  // taken before mutex_
  json saved_;

  mutable std::mutex mutex_;
  Mark mark_;
  Mark heard_;                         // while mark_ was in doubt, which it must then not replace
  std::optional<std::string> doubts_;  // their record, as last read
  std::string objection_;
};

}  // namespace troth::catalog
