// What the parts of a coordinator share, for one term.
#pragma once

#include "catalog/access.hpp"
#include "folder/blob_store.hpp"
#include "folder/leftovers.hpp"
#include "folder/shared_disk.hpp"
#include "keeper/coordinator/files/copy_rota.hpp"
#include "keeper/coordinator/machines/roster.hpp"

namespace troth::keeper {

class Job;

// A result that machines keep, and that the catalog does not know.
struct Sighting {
  Stray result;
  Names machines;  // that are up and have it
  bool all_answered = true;
  std::map<std::string, Names> annexes;  // the same machines for each of that life's, by hash
  std::map<std::string, Blob>
      sound_annexes;  // those that some machine has read, so that their sizes are sure
  bool are_annexes_read = true;
};

struct Leadership {
  const Host& machine;
  TreeRoot& tree;
  catalog::Access& catalog;
  Ledger& ledger;
  Roster& roster;
  Action wake;  // has the coordinator look at everything again
  std::function<Sighting(const std::string& life, const std::string& hash)> sight_result;
  std::function<const Job*(const std::string& name)>
      find_job;  // by ID or ID@LIFE; null unless it is accepted
  std::function<void(const std::string& token)> abandon_segments;  // those of an attempt that has stopped
  Stamp stamp;
  std::shared_ptr<DiskPairs> disks = std::make_shared<DiskPairs>();
  CopyRota rota;
  Duration commit_gap{};  // the least time between two checkpoints of one job
  // The repairer sets these two. Whether a job was once done with that result or segment, in a lost past.
  std::function<bool(const std::string& hash)> was_confirmed;
  // Whether the catalog has that result as deleted. If so, machines hear of it again.
  std::function<bool(const std::string& hash)> rejects_result;
  // Departures sets this. The machines, up or not, that neither retire nor have had notice.
  std::function<std::size_t()> count_remaining;

  [[nodiscard]] Stamp next_stamp() {
    ++stamp.serial;
    return stamp;
  }

  // The catalog has not answered for a while, so another keeper may have taken over.
  [[nodiscard]] bool is_ailing(Duration allowance = {}) const {
    return ledger.stalled_for() > std::chrono::seconds(3) + allowance;
  }

  // Whether a second copy must be on a second machine. That stays so while machines are down.
  [[nodiscard]] bool several_machines() const {
    const auto stays = [this](const std::string& holder) { return !roster.is_retiring(holder); };
    // The holders of a site's etcd are no machines of this cluster.
    return roster.count_staying() > 1 ||
           (!machine.uses_site_etcd() && std::ranges::count_if(catalog.health().holders, stays) > 1);
  }

  // "", or why a record would be on one machine only. While there are several, no copy then counts.
  [[nodiscard]] std::string catalog_shortfall() const {
    const catalog::Health health = catalog.health();
    if (health.backend != "file") return "";
    return "the catalog is on one machine only" + (health.problem.empty() ? "" : ": " + health.problem);
  }
};

}  // namespace troth::keeper
