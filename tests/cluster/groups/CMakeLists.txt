foreach(program IN ITEMS staged_sweep twin_groups)
  add_executable(${program} ${program}.cpp)
  target_link_libraries(${program} PRIVATE troth::troth)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
endforeach()

foreach(suite IN ITEMS Machines Keeping Hold Report)
  troth_cluster_test(groups_${suite} -m unittest -v test_sweeps.${suite}Test)
endforeach()
