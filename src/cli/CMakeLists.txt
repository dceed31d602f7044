add_executable(troth-cli
  client.cpp cluster_commands.cpp job_commands.cpp local_cluster.cpp logs.cpp main.cpp options.cpp
  output.cpp run_command.cpp submission.cpp)
set_target_properties(troth-cli PROPERTIES OUTPUT_NAME troth)
target_link_libraries(troth-cli PRIVATE troth_keeper)
