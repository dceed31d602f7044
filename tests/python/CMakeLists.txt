add_executable(echo_job echo_job.cpp)
target_link_libraries(echo_job PRIVATE troth::troth)
set_target_properties(echo_job PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

foreach(suite Jobs Futures Losses Mail Package)
  troth_cluster_test(python_${suite} run_installed.py test_client.${suite}Test)
endforeach()
