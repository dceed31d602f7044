troth_cluster_test(links_thin test_links.py ThinLinkTest)
troth_cluster_test(links_all_thin test_links.py ThinNetworkTest)

add_executable(all_pairs all_pairs.cpp)
target_link_libraries(all_pairs PRIVATE troth::troth)
set_target_properties(all_pairs PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
troth_cluster_test(links_stalled test_stalls.py)
