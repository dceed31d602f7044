// What every part of a keeper shares. It lives as long as the keeper.
#pragma once

#include "control/caller.hpp"
#include "folder/acquaintances.hpp"
#include "folder/blob_store.hpp"
#include "folder/checkpoint_store.hpp"
#include "folder/config.hpp"
#include "folder/disk_watch.hpp"
#include "folder/identity.hpp"
#include "folder/spent_inputs.hpp"
#include "folder/timeline_fence.hpp"
#include "keeper/machine/annex_notes.hpp"
#include "keeper/machine/domain_process.hpp"
#include "keeper/machine/intake.hpp"
#include "keeper/machine/join_probe.hpp"
#include "keeper/machine/leader_hint.hpp"
#include "keeper/machine/stall_watch.hpp"
#include "keeper/machine/station.hpp"

namespace troth::keeper {

class AttemptAudit;
class DeskDoor;

struct Machine {
  Member self;
  Config config;
  Shape shape;
  std::string listen_host;
  std::string advertised_host;
  FirstJoin first_join = FirstJoin::none;  // as found when it started
  Tls tls;
  Caller caller{tls};
  ClusterIdentity identity;
  JoinProbe join_probe;
  DiskWatch disk;
  BlobStore blobs{self.dir, tls};
  Intake intake;
  SpentInputs spent_inputs;
  TimelineFence fence;
  CheckpointStore checkpoints;
  AnnexNotes annex_notes{self.dir};
  Acquaintances acquaintances{read_text(self.dir / fs::path(acquaintances_file)).value_or("")};  // the loop's
  StallWatch stalls;
  LeaderHint leader_hint;
  Loop loop;
  ProcessGroups groups{self.dir};
  std::array<SerialQueue, 8> spawners;          // a node dies with the thread that started it, so these last
  SerialQueue janitor;                          // deletes files
  std::atomic<bool> abstaining = false;         // it will not coordinate, whatever the catalog says
  std::atomic<bool> leaves = false;             // so it coordinates only if no other does
  std::atomic<bool> restarts = false;           // once its loop has stopped
  bool rekeyed = false;                         // see RunOptions
  std::uint64_t generation = 0;                 // of the credentials that it runs with
  std::atomic<bool> locked_out = false;         // the last coordinator had a later one
  std::set<std::uint16_t> etcd_ports;           // set once, before any job; no node may listen there
  std::map<std::string, AttemptAudit*> audits;  // by the attempt's token; the loop's
  std::map<std::string, DeskDoor*> desks;       // likewise
  // The receipts that the latest `troth forget` has shown.
  std::atomic<std::shared_ptr<const Json>> receipts{std::make_shared<const Json>(Json::object())};

  // Refuses a request that would write, while the disk has a fault or has been left out.
  void require_disk() const {
    if (const std::string fault = disk.obstacle(); !fault.empty()) throw Refusal(fault);
  }
  [[nodiscard]] bool joins_others() const {
    return config.join.size() > 1 || (config.join.size() == 1 && first_join != FirstJoin::itself);
  }
  [[nodiscard]] bool uses_site_etcd() const { return !config.etcd_endpoints.empty(); }
  [[nodiscard]] fs::path dir() const { return self.dir; }
  [[nodiscard]] fs::path logs_of(const std::string& job) const {
    return dir() / "logs" / plain_name(job_of(job));
  }
  [[nodiscard]] fs::path work_dir() const { return dir() / "work"; }
};

}  // namespace troth::keeper
