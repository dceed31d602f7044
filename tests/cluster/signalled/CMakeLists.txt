add_executable(exposed exposed.cpp)
target_link_libraries(exposed PRIVATE troth::troth)
set_target_properties(exposed PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

troth_cluster_test(signalled_tasks -m unittest -v test_signalled)
