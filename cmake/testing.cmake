# Helper functions for tests/*/CMakeLists.txt.
enable_testing()
find_package(GTest REQUIRED)
find_package(Python3 REQUIRED COMPONENTS Interpreter)

add_custom_target(sanitized_tests)

# troth_sanitize(TEST target...): CI also runs TEST under each sanitizer, where it builds only these targets.
function(troth_sanitize test)
  add_dependencies(sanitized_tests ${ARGN})
  set_property(TEST ${test} APPEND PROPERTY LABELS sanitized)
endfunction()

# troth_test(NAME [UNSANITIZED] SOURCES file... LIBRARIES target...): a GoogleTest program, run by ctest as one test.
function(troth_test name)
  cmake_parse_arguments(test "UNSANITIZED" "" "SOURCES;LIBRARIES" ${ARGN})
  add_executable(${name} ${test_SOURCES})
  target_link_libraries(${name} PRIVATE ${test_LIBRARIES} GTest::gtest_main)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  add_test(NAME ${name} COMMAND ${name})
  set_tests_properties(${name} PROPERTIES TIMEOUT 600)
  if(NOT test_UNSANITIZED)
    troth_sanitize(${name} ${name})
  endif()
endfunction()
