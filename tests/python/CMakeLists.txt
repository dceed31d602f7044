add_executable(echo_job echo_job.cpp)
target_link_libraries(echo_job PRIVATE troth::troth)
set_target_properties(echo_job PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

foreach(suite Jobs Futures Losses Mail Package)
  troth_cluster_test(python_${suite} run_installed.py test_client.${suite}Test)
endforeach()

add_executable(served_kernel served_kernel.cpp)
target_link_libraries(served_kernel PRIVATE troth::hmatrix)
set_target_properties(served_kernel PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
foreach(suite Dense Service Faults)
  troth_cluster_test(python_solver_${suite} run_installed.py test_solver.${suite}Test)
endforeach()
