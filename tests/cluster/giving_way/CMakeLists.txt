troth_test(giving_way_test UNSANITIZED SOURCES allotment_test.cpp final_cut_test.cpp LIBRARIES troth_keeper)

add_executable(relay_race relay_race.cpp)
target_link_libraries(relay_race PRIVATE troth::troth)
set_target_properties(relay_race PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

foreach(suite IN ITEMS Notice SmallNotice Resizing Hold SlowHold Priority Allocation Replacement)
  troth_cluster_test(giving_way_${suite} -m unittest -v test_giving_way.${suite}Test)
endforeach()
foreach(suite IN ITEMS Notice Resizing Hold Priority)
  troth_cluster_test(giving_way_groups_${suite} -m unittest -v test_with_groups.${suite}Test
    -k stop_whole -k retire -k grow -k held_job -k idle_machine)
endforeach()
troth_cluster_test(giving_way_cut_copies test_cut_copies.py)
troth_cluster_test(giving_way_stragglers -m unittest -v test_stragglers.StragglerTest)
