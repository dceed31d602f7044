// Asks machines whether they still have the parts of checkpoints that the account counts on them. A job that
// runs makes its next checkpoint, so only those that rest are visited. For the loop's thread only.
//
// It makes one call at a time, however many jobs there are, and changes nothing unless a part is missing.
#pragma once

#include "keeper/coordinator/files/group_shelter.hpp"
#include "keeper/coordinator/machines/job_queue.hpp"

namespace troth::keeper {

class CheckpointPatrol {
 public:
  using ShelterOf = std::function<GroupShelter*(const Job&)>;

  CheckpointPatrol(Leadership& leadership, const JobsBySequence& active, ShelterOf shelter_of)
      : leadership_(leadership),
        active_(active),
        shelter_of_(std::move(shelter_of)),
        lifetime_(leadership.machine.loop) {}

  void tick();

 private:
  static constexpr std::chrono::seconds round_gap{3};

  // What one machine has shown of one job.
  struct Shown {
    std::string address;
    std::set<std::uint32_t> trunk_parts;
    std::vector<GroupCopy> group_copies;
  };
  struct Visit {
    Caller caller;
    std::string job;
    std::string life;
    Checkpoint checkpoint;
    std::map<std::string, Shown> machines{};  // that are up

    // These block, and throw if the machine does not answer.
    [[nodiscard]] bool has_trunk_parts(const Shown& shown) const;
    [[nodiscard]] bool has_group_copies(const Shown& shown) const;
  };

  [[nodiscard]] Visit plan_visit(const Job& job) const;
  void make(std::uint64_t sequence, Visit visit);

  Leadership& leadership_;
  const JobsBySequence& active_;
  const ShelterOf shelter_of_;
  Lifetime lifetime_;
  std::uint64_t last_visited_ = 0;  // a sequence
  Instant next_visit_ = now() + round_gap;
};

}  // namespace troth::keeper
