add_library(net_test_support STATIC network.cpp proxy.cpp)
target_link_libraries(net_test_support PUBLIC troth_net)

troth_test(net_test
  SOURCES operations_test.cpp scheduling_test.cpp connections_test.cpp
  LIBRARIES net_test_support)
