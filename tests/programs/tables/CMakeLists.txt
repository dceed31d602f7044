add_executable(table_report table_report.cpp)
target_link_libraries(table_report PRIVATE troth::troth)
set_target_properties(table_report PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

add_test(NAME table_in_the_result COMMAND table_report)
set_tests_properties(table_in_the_result PROPERTIES TIMEOUT 120 PASS_REGULAR_EXPRESSION "{1, memo}")
add_test(NAME table_errors_count_apart COMMAND table_report)
set_tests_properties(table_errors_count_apart PROPERTIES TIMEOUT 120 PASS_REGULAR_EXPRESSION " 4 errors in all")
