add_library(troth_security STATIC ancestry.cpp certificate.cpp credentials.cpp ownership.cpp random.cpp tls.cpp)
target_link_libraries(troth_security PUBLIC OpenSSL::SSL OpenSSL::Crypto Threads::Threads)
