add_library(troth_keeper STATIC
  config.cpp keeper.cpp policy.cpp requests.cpp
  coordinator/blob_replicator.cpp coordinator/coordinator.cpp coordinator/efficiency.cpp
  coordinator/history.cpp coordinator/job.cpp coordinator/job_attempts.cpp coordinator/fault_record.cpp coordinator/repairer.cpp
  coordinator/roster.cpp
  coordinator/run.cpp coordinator/spreading.cpp
  membership/coordinator_watch.cpp membership/link_check.cpp
  membership/election.cpp membership/identity.cpp membership/lineage.cpp
  membership/join_probe.cpp membership/ledger.cpp membership/probe.cpp
  membership/tree.cpp
  monitor/activity.cpp monitor/event_log.cpp monitor/findings.cpp monitor/metrics_collector.cpp
  monitor/why_query.cpp
  node/attempt.cpp node/attempt_checkpoints.cpp node/checkpoint_copier.cpp node/domain_process.cpp
  node/launcher.cpp node/output_capture.cpp node/packed_layout.cpp node/sampler.cpp node/supervisor.cpp
  store/blob_store.cpp store/checkpoint_store.cpp store/disk_watch.cpp store/log_folder.cpp store/result_file.cpp)
target_link_libraries(troth_keeper PUBLIC troth_catalog troth_control troth_dashboard)
