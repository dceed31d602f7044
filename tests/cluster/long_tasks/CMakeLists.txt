add_executable(laggards laggards.cpp)
target_link_libraries(laggards PRIVATE troth::troth)
set_target_properties(laggards PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

troth_cluster_test(long_tasks -m unittest -v test_long_tasks.LongTaskTest)
troth_cluster_test(final_cuts -m unittest -v test_long_tasks.FinalCutTest)
troth_cluster_test(stuck_tasks -m unittest -v test_long_tasks.StuckTaskTest)
troth_sanitize(long_tasks laggards troth-cli)

add_executable(stayers stayers.cpp)
target_link_libraries(stayers PRIVATE troth::troth)
set_target_properties(stayers PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
troth_cluster_test(lingering -m unittest -v test_lingering.LingeringTest)
troth_cluster_test(harmless_lingering -m unittest -v test_lingering.HarmlessTest)

add_executable(crowded_trunk crowded_trunk.cpp)
target_link_libraries(crowded_trunk PRIVATE troth::troth)
set_target_properties(crowded_trunk PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
troth_cluster_test(lingering_in_a_trunk -m unittest -v test_crowded_trunk)
