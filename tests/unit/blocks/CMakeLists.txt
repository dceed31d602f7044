troth_test(adoption_test SOURCES adoption_test.cpp LIBRARIES troth::troth troth_memory)
