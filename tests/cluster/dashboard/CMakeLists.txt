troth_test(overview_test UNSANITIZED SOURCES overview_test.cpp LIBRARIES troth_keeper)

add_executable(audience audience.cpp)
target_link_libraries(audience PRIVATE troth::troth)
set_target_properties(audience PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

foreach(suite access jobs page prometheus states)
  troth_cluster_test(dashboard_${suite}_test -m unittest -v test_${suite})
endforeach()
foreach(suite Group Loss Outage Table Wording)
  troth_cluster_test(dashboard_truth_${suite} -m unittest -v test_truth.${suite}Test)
endforeach()
