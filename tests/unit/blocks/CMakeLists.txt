troth_test(adoption_test SOURCES adoption_test.cpp LIBRARIES troth::troth troth_memory)
troth_test(saved_files_test SOURCES saved_files_test.cpp LIBRARIES troth::troth troth_memory)
