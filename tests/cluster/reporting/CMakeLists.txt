add_executable(mishaps mishaps.cpp)
target_link_libraries(mishaps PRIVATE troth::troth)
set_target_properties(mishaps PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

troth_cluster_test(reporting_mishaps -m unittest -v test_mishaps)
