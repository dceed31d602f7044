foreach(suite doctor slurm ssh)
  add_test(NAME launching_${suite}_test COMMAND ${Python3_EXECUTABLE} -B -m unittest -v test_${suite}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(launching_${suite}_test PROPERTIES TIMEOUT 900
    ENVIRONMENT "TROTH_BIN=${CMAKE_RUNTIME_OUTPUT_DIRECTORY};PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/cluster"
    SKIP_REGULAR_EXPRESSION "OK \\(skipped=")
endforeach()
