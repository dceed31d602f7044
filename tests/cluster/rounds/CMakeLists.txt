add_executable(two_rounds two_rounds.cpp)
target_link_libraries(two_rounds PRIVATE troth::troth)
set_target_properties(two_rounds PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

troth_cluster_test(groups_Rounds -m unittest -v test_rounds.RoundsTest)
