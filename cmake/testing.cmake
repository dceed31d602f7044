# Helper functions for tests/*/CMakeLists.txt.
option(BUILD_TESTING "Build the tests, if GoogleTest and Python are found" ON)
if(BUILD_TESTING)
  find_package(GTest QUIET)
  find_package(Python3 QUIET COMPONENTS Interpreter)
  if(NOT TARGET GTest::gmock OR NOT Python3_FOUND)
    message(STATUS "GoogleTest, GoogleMock or Python was not found, so the tests will not be built")
    set(BUILD_TESTING OFF)
  endif()
endif()
enable_testing()

add_custom_target(sanitized_tests)
set(with_own_tmpdir ${PROJECT_SOURCE_DIR}/tests/support/with-own-tmpdir)

# troth_sanitize(TEST target...): CI also runs TEST under each sanitizer, where it builds only these targets.
function(troth_sanitize test)
  add_dependencies(sanitized_tests ${ARGN})
  set_property(TEST ${test} APPEND PROPERTY LABELS sanitized)
endfunction()

# troth_test(NAME [UNSANITIZED] [SHARDS N] SOURCES file... LIBRARIES target...): a GoogleTest program, run by ctest
# as one test, or with its cases dealt out to NAME_1 to NAME_N.
function(troth_test name)
  cmake_parse_arguments(test "UNSANITIZED" "SHARDS" "SOURCES;LIBRARIES" ${ARGN})
  add_executable(${name} ${test_SOURCES})
  target_link_libraries(${name} PRIVATE ${test_LIBRARIES} GTest::gtest_main)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  set(shards ${name})
  if(test_SHARDS)
    set(shards)
    foreach(number RANGE 1 ${test_SHARDS})
      list(APPEND shards ${name}_${number})
    endforeach()
  endif()
  list(LENGTH shards count)
  foreach(shard IN LISTS shards)
    list(FIND shards ${shard} index)
    add_test(NAME ${shard} COMMAND ${name})
    set_tests_properties(${shard} PROPERTIES TIMEOUT 600
                         ENVIRONMENT "GTEST_TOTAL_SHARDS=${count};GTEST_SHARD_INDEX=${index}")
    if(NOT test_UNSANITIZED)
      troth_sanitize(${shard} ${name})
    endif()
  endforeach()
endfunction()

# troth_python_test(NAME FILE [CLASS...]): unittest classes that may import tests/support, run as one test.
function(troth_python_test name file)
  add_test(NAME ${name} COMMAND ${with_own_tmpdir} ${Python3_EXECUTABLE} -B ${CMAKE_CURRENT_SOURCE_DIR}/${file} ${ARGN})
  set_tests_properties(${name} PROPERTIES TIMEOUT 900 SKIP_REGULAR_EXPRESSION "OK \\(skipped=" ENVIRONMENT
    "TROTH_BUILD=${PROJECT_BINARY_DIR};CXX=${CMAKE_CXX_COMPILER};PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/support")
endfunction()

# troth_cluster_test(NAME ARGUMENT...): Python with those arguments, in this folder, where it may import
# tests/cluster/harness.py. It counts as skipped if the host lacks something that it needs.
function(troth_cluster_test name)
  add_test(NAME ${name} COMMAND ${Python3_EXECUTABLE} -B ${ARGN} WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(${name} PROPERTIES TIMEOUT 900 SKIP_RETURN_CODE 77 SKIP_REGULAR_EXPRESSION "OK \\(skipped="
    ENVIRONMENT "TROTH_BUILD=${PROJECT_BINARY_DIR};TROTH_BIN=${PROJECT_BINARY_DIR}/bin;CXX=${CMAKE_CXX_COMPILER};PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/cluster:${PROJECT_SOURCE_DIR}/tests/support")
endfunction()

# troth_run_alone(TEST...): for tests that start so many machines that any other load would get some evicted.
function(troth_run_alone)
  set_tests_properties(${ARGN} PROPERTIES RUN_SERIAL ON)
  set_property(TEST ${ARGN} APPEND PROPERTY LABELS alone)
endfunction()

# troth_run_rarely(TEST...): scripts/release-check runs them. CI and scripts/test do not.
function(troth_run_rarely)
  set_property(TEST ${ARGN} APPEND PROPERTY LABELS rare)
endfunction()
