add_executable(stripes stripes.cpp)
target_link_libraries(stripes PRIVATE troth::troth)
set_target_properties(stripes PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

troth_cluster_test(large_data_writing -m unittest -v test_segments.WritingTest)
troth_cluster_test(large_data_custody -m unittest -v test_segments.CustodyTest)
troth_cluster_test(large_data_set_aside -m unittest -v test_segments.SetAsideTest)
