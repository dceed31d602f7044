add_executable(token_length token_length.cpp)
target_link_libraries(token_length PRIVATE troth::troth)
set_target_properties(token_length PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

troth_cluster_test(variables_secrets -m unittest -v test_secrets)
