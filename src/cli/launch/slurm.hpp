// `srun troth run`: each task starts its node's keeper, and together they run one job.
//
// The tasks meet in a private folder that they all can see. The first makes the credentials there, founds the
// cluster and submits the job. Whichever task is first among those still up reports the result, so the job
// outlives any one node.
#pragma once

#include "cli/launch/driven_program.hpp"
#include "cli/launch/lease.hpp"
#include "cli/launch/local_cluster.hpp"
#include "cli/submission.hpp"

namespace troth::cli {

struct SlurmStep {
  std::string id;  // never the same twice, even for a job that is requeued
  std::string node;
  std::uint32_t task = 0;
  std::uint32_t tasks = 1;
  std::string launcher;  // the address of srun's host
};

// None unless this process is one of several tasks of a step. Throws if two of them share a node.
[[nodiscard]] std::optional<SlurmStep> current_slurm_step();

[[nodiscard]] bool in_slurm_job();

// Makes the folder of job_folder.hpp: in `out`, or if that is empty here, or if that cannot be in `dir`.
[[nodiscard]] fs::path make_slurm_job_folder(const fs::path& out, const fs::path& dir);

// Hands an ended job to the user. It does not throw.
using Reporter = std::function<Handover(Client& client, const Json& job, const fs::path& job_folder,
                                        EmittedFiles& emitted)>;

[[nodiscard]] int run_under_slurm(const SlurmStep& step, const ClusterOptions& cluster, const JobOptions& job,
                                  const fs::path& out, const Reporter& report);

// For `troth drive`: the first task calls `drive` with the cluster's folder, and the others wait for that.
using Drive = std::function<Driven(const fs::path&)>;
[[nodiscard]] int drive_under_slurm(const SlurmStep& step, const ClusterOptions& cluster, const Drive& drive);

}  // namespace troth::cli
