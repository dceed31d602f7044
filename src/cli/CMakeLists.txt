add_executable(troth-cli
  checkup.cpp client.cpp cluster_commands.cpp dashboard_command.cpp doctor.cpp host.cpp host_file.cpp
  inquiry.cpp job_commands.cpp job_folder.cpp lease.cpp local_cluster.cpp logs.cpp main.cpp options.cpp output.cpp
  path_summary.cpp remote_cluster.cpp resume.cpp run_command.cpp slurm.cpp slurm_meeting.cpp ssh.cpp standard_input.cpp stored_results.cpp
  rekey_command.cpp retire_command.cpp submission.cpp trace.cpp trace_store.cpp why.cpp)
set_target_properties(troth-cli PROPERTIES OUTPUT_NAME troth)
target_link_libraries(troth-cli PRIVATE troth_keeper)
# A trace may have tens of millions of tasks.
set_source_files_properties(trace.cpp trace_store.cpp PROPERTIES COMPILE_OPTIONS -O2)
set_source_files_properties(main.cpp PROPERTIES COMPILE_DEFINITIONS TROTH_VERSION="${PROJECT_VERSION}")
