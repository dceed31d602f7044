add_executable(waiters waiters.cpp)
target_link_libraries(waiters PRIVATE troth::troth)
set_target_properties(waiters PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

foreach(case LongWait SilentWait HungMount HungMountWithGroups)
  troth_cluster_test(stuck_${case} -m unittest -v test_stuck.${case}Test)
endforeach()
troth_test(stuck_watch_test SOURCES stuck_watch_test.cpp)
