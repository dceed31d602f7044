troth_test(library_hash_test UNSANITIZED SOURCES library_hash_test.cpp LIBRARIES troth::troth)
troth_test(system_modules_test UNSANITIZED SOURCES system_modules_test.cpp LIBRARIES troth::troth)
