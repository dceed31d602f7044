set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

# whole_test(NAME RESULT): NAME.cpp must print RESULT, when two nodes share their memory.
function(whole_test name result)
  add_executable(${name} ${name}.cpp)
  target_link_libraries(${name} PRIVATE troth::troth)
  add_test(NAME ${name} COMMAND ${name})
  set_tests_properties(${name} PROPERTIES ENVIRONMENT "TROTH_NODES=2;TROTH_WORKERS=1" TIMEOUT 120
                                          PASS_REGULAR_EXPRESSION "^${result}\n$")
endfunction()

whole_test(early_thread whole)
whole_test(enum_with_hook "1000 2000 3000 4000")
whole_test(forked_children "2 0123, 2 0123")
whole_test(forked_snapshot 1111111)
# The heap cannot then be a file.
add_test(NAME forked_snapshot_with_small_files COMMAND sh -c "ulimit -f 1000; exec $<TARGET_FILE:forked_snapshot>")
set_tests_properties(forked_snapshot_with_small_files PROPERTIES ENVIRONMENT "TROTH_NODES=2;TROTH_WORKERS=1"
                                                               TIMEOUT 120 PASS_REGULAR_EXPRESSION "^1111111\n$")
whole_test(hidden_mutable "000000 shared")
whole_test(large_hook "same 64")
whole_test(private_elements few)
whole_test(large_struct 168)
# This leaves the most copies on the stack.
target_compile_options(large_struct PRIVATE -O0)
