// What Slurm says of the allocation that this process is in.
#pragma once

#include "cli/client.hpp"

namespace troth::cli {

[[nodiscard]] std::string slurm_variable(const char* name, const char* otherwise = "");

// JOB, or JOB_INDEX in an array, whose last job's plain id also means the whole array.
[[nodiscard]] std::string slurm_job_name();

// One of the times that Slurm has started a job. Outside Slurm it is empty.
struct SlurmStart {
  std::string cluster;
  std::string job;
  std::string restarts;  // "" at first. A job may inherit the count of the one that submitted it.

  [[nodiscard]] static SlurmStart current();
  [[nodiscard]] bool is_requeue_of(const SlurmStart& earlier) const;
};
TROTH_JSON(SlurmStart, cluster, job, restarts)

// The words that one of Slurm's commands prints, or none if it fails or hangs.
Names ask_slurm(Names command);

// The names in a list such as "a[1-3],b", or none if Slurm does not say.
[[nodiscard]] Names nodes_in(std::string_view list);

// The nodes that the allocation still has, or none if Slurm does not say.
[[nodiscard]] Names allocated_nodes();

// The file with those contents that an srun of this allocation reads on this node, if there is exactly one.
[[nodiscard]] std::optional<fs::path> input_of_srun(const keeper::Blob& contents);

struct SlurmNode {
  std::string name;
  std::string address;  // where its keeper listened
};

// Slurm holds an allocation until its time limit if the batch script's node has died. Once Slurm has given
// that node up, this cancels the allocation unless another step runs. It waits for that while that node is
// silent. `first` is the step's.
void end_allocation_if_script_died(const SlurmNode& first, const std::string& own_node);

}  // namespace troth::cli
