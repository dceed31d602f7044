troth_test(heap_test SOURCES heap_test.cpp LIBRARIES troth_memory)
troth_test(limits_test SOURCES limits_test.cpp LIBRARIES troth_memory)
