foreach(program IN ITEMS cold_values memory_cases promised_pieces)
  add_executable(${program} ${program}.cpp)
  target_link_libraries(${program} PRIVATE troth::troth)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
endforeach()

foreach(part ColdValues Direct Garbage)
  troth_cluster_test(eviction_${part} -m unittest -v test_eviction.${part}Test)
endforeach()
