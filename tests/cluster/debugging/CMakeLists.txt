foreach(program IN ITEMS patient slow)
  add_executable(${program} ${program}.cpp)
  target_link_libraries(${program} PRIVATE troth::troth)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
endforeach()

foreach(suite IN ITEMS Why RelayedWhy Crash Report Trace Log)
  troth_cluster_test(debugging_${suite} -m unittest -v test_debugging.${suite}Test)
endforeach()

troth_test(judgement_test UNSANITIZED SOURCES judgement_test.cpp ${PROJECT_SOURCE_DIR}/src/cli/trace/trace_store.cpp
  ${PROJECT_SOURCE_DIR}/src/runtime/domain/claimed_progress.cpp LIBRARIES troth_keeper)
troth_test(findings_test UNSANITIZED SOURCES findings_test.cpp LIBRARIES troth_keeper)
