troth_test(store_test UNSANITIZED SOURCES blob_store_test.cpp checkpoint_copier_test.cpp checkpoint_store_test.cpp
           LIBRARIES troth_keeper)

add_executable(errand errand.cpp)
target_link_libraries(errand PRIVATE troth::troth)
set_target_properties(errand PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

foreach(suite IN ITEMS Request Output Verdict Check Life Sync SlowMain LateMain)
  troth_cluster_test(attempts_${suite} -m unittest -v test_attempts.${suite}Test)
endforeach()
troth_cluster_test(attempts_full_disk test_full_disk.py)
