add_library(rma_test_support STATIC network.cpp proxy.cpp)
target_link_libraries(rma_test_support PUBLIC troth_rma Threads::Threads)

troth_test(rma_test
  SOURCES operations_test.cpp scheduling_test.cpp connections_test.cpp bad_input_test.cpp
          records_test.cpp send_log_test.cpp large_cluster_test.cpp lanes_test.cpp threads_test.cpp
  LIBRARIES rma_test_support OpenSSL::SSL)
string(COMPARE NOTEQUAL "${TROTH_SANITIZE}" "" sanitized)
target_compile_definitions(rma_test PRIVATE TROTH_SANITIZED=${sanitized})

add_executable(net-bench bench.cpp slow_link.cpp)
target_link_libraries(net-bench PRIVATE rma_test_support)
add_executable(net-rallies rallies.cpp)
target_link_libraries(net-rallies PRIVATE rma_test_support)
