add_executable(shell_task shell_task.cpp)
target_link_libraries(shell_task PRIVATE troth::troth)
set_target_properties(shell_task PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

troth_cluster_test(families -m unittest -v test_families)
troth_cluster_test(families_process_limit test_process_limit.py)
