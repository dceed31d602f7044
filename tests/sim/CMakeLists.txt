# Sanitizers see every domain's heap here. ThreadSanitizer has nothing to see in one thread.
if(TROTH_SANITIZE MATCHES thread)
  return()
endif()

troth_test(sim_test SOURCES checkpoint_test.cpp memory_test.cpp promise_test.cpp simulator_test.cpp LIBRARIES troth_sim)
