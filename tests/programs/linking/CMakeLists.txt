add_test(NAME programs_need_only_libc COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_libraries.sh ${PROJECT_BINARY_DIR}/bin)

list(JOIN troth_openssl_needs " " openssl_needs)
file(GENERATE OUTPUT ${PROJECT_BINARY_DIR}/tests/link_arguments CONTENT
  "$<TARGET_FILE:troth> $<TARGET_FILE:troth_start> $<TARGET_FILE:troth_rma> $<TARGET_FILE:troth_memory>
   -lssl -lcrypto ${openssl_needs} -pthread
   $<$<BOOL:${TROTH_BACKTRACES}>:${TROTH_BACKTRACE_LIBRARY}> $<JOIN:$<TARGET_PROPERTY:troth,INTERFACE_LINK_OPTIONS>, >")
troth_python_test(linking_compilers test_compilers.py)
