// Keeps each of several files of a job on two machines of its own. For the loop's thread only.
#pragma once

#include "keeper/coordinator/files/blob_replicator.hpp"

namespace troth::keeper {

// One of a job's files, as the account, repair and release all see it.
struct FileRow {
  enum class Stage { tentative, being_recorded, recorded };

  BlobReplicator& replicator;
  Need::Kind kind;
  Stage stage;
  Names holders;  // that the catalog has
};

// A KeptFile goes by the hash of its first blob.
class KeptFiles {
 public:
  KeptFiles(Leadership& leadership, std::string job, std::string life,
            std::shared_ptr<const std::set<std::string>> unrecorded = nullptr)
      : leadership_(leadership),
        job_(std::move(job)),
        life_(std::move(life)),
        unrecorded_(std::move(unrecorded)) {}

  // `hints` and `recorded` are as in a BlobReplicator's Charge.
  BlobReplicator& add(const KeptFile& file, Names hints, bool recorded);
  void remove(const std::string& hash) { files_.erase(hash); }
  void take(KeptFiles& from, const std::string& hash) { files_.insert(from.files_.extract(hash)); }
  [[nodiscard]] bool contains(const std::string& hash) const { return files_.contains(hash); }
  [[nodiscard]] BlobReplicator& at(const std::string& hash) { return files_.at(hash); }
  // Brings the machines of its copies up to date, and returns whether they have changed. Paths are left out,
  // since one record may list many files.
  bool update(KeptFile& file) const;

  // These are a BlobReplicator's, for all the files together.
  void advance();
  void note_recorded(const Action& then);
  [[nodiscard]] bool secure() const;
  [[nodiscard]] bool out_of_reach() const;
  [[nodiscard]] bool is_lost() const;
  [[nodiscard]] std::string problem() const;

 private:
  [[nodiscard]] bool any(const std::function<bool(const BlobReplicator&)>& holds) const;

  Leadership& leadership_;
  std::string job_;
  std::string life_;
  std::shared_ptr<const std::set<std::string>> unrecorded_;  // as in a Charge
  std::map<std::string, BlobReplicator> files_;
};

}  // namespace troth::keeper
