troth_test(heap_test SOURCES heap_test.cpp LIBRARIES troth_memory)
