troth_test(library_hash_test UNSANITIZED SOURCES library_hash_test.cpp LIBRARIES troth::troth)
