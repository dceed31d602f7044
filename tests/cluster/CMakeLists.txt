troth_test(keeper_test SOURCES policy_test.cpp LIBRARIES troth_keeper)

foreach(suite IN ITEMS test_jobs test_bad_input test_recovery.NodeFaultTest test_recovery.MachineFaultTest
                       test_custody)
  string(REPLACE "test_" "cluster_" name ${suite})
  add_test(NAME ${name} COMMAND ${Python3_EXECUTABLE} -B -m unittest -v ${suite}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(${name} PROPERTIES ENVIRONMENT TROTH_BIN=${CMAKE_RUNTIME_OUTPUT_DIRECTORY} TIMEOUT 900)
endforeach()
