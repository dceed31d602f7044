troth_test(security_test SOURCES security_test.cpp LIBRARIES troth_security)
