// Where the original of a copied cluster may be. It has the copy's id and credentials, so a hello would mix
// them.
//
// A keeper that starts from a copied folder at a new address notes the addresses that came with the folder.
// If its cluster has a machine up at one of them, it was only restored, and it drops the note. If every
// machine is instead up elsewhere or down, the cluster is a copy, and this keeper calls none of them again.
#pragma once

#include <functional>
#include <mutex>
#include <set>

#include "keeper/config.hpp"

namespace troth::keeper {

// Thread-safe.
class Original {
 public:
  explicit Original(fs::path dir) : dir_(std::move(dir)) {}

  // `config` still has the folder's last address. Call it before that is replaced on the disk.
  void start(const Config& config, const std::string& own_address, bool folder_is_copied);

  [[nodiscard]] bool is_new() const { return is_new_; }  // noted at this start
  [[nodiscard]] bool is_possible() const;
  [[nodiscard]] bool is_certain() const;

  struct Census {
    std::set<std::string> up;      // the addresses of the machines that are
    std::set<std::string> others;  // that the cluster's records name
    bool has_suspects = false;
  };
  // From one thread. `leave` is called just before it becomes certain.
  void note_members(const Census& census, const std::function<void()>& leave);

  // These may block, to resolve a name.
  [[nodiscard]] bool may_be_at(const std::string& address) const;
  [[nodiscard]] Names without(Names addresses) const;  // all of them, until it is certain

  struct Note {
    std::set<std::string> members;  // the original's, as far as the folder knew them
    std::set<std::string>
        others;  // from --join and the records, which may as well name a machine of the copy
    Names join;  // as it was given
    bool certain = false;

    bool operator==(const Note&) const = default;
  };

 private:
  void replace(Note note);

  const fs::path dir_;
  bool is_new_ = false;
  mutable std::mutex mutex_;
  Note note_;
};

}  // namespace troth::keeper
