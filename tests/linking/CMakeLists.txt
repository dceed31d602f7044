add_test(NAME programs_need_only_libc COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_libraries.sh ${PROJECT_BINARY_DIR}/bin)
