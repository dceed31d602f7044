add_executable(two_rounds two_rounds.cpp)
target_link_libraries(two_rounds PRIVATE troth::troth)
set_target_properties(two_rounds PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

foreach(suite IN ITEMS Rounds Trunks)
  troth_cluster_test(groups_${suite} -m unittest -v test_rounds.${suite}Test)
endforeach()
