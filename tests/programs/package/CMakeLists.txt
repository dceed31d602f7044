add_executable(old_kernel old_kernel.cpp)
set_target_properties(old_kernel PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

troth_cluster_test(old_kernel_test test_old_kernel.py)
