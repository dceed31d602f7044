# What find_package(troth) reads. It defines troth::troth.
include(CMakeFindDependencyMacro)
find_dependency(Threads)

# Programs are shipped to machines that have only the C library. The function keeps the setting from the caller.
function(troth_find_openssl)
  set(OPENSSL_USE_STATIC_LIBS TRUE)
  find_package(OpenSSL 3 REQUIRED COMPONENTS Crypto)
endfunction()
troth_find_openssl()

include(${CMAKE_CURRENT_LIST_DIR}/troth-targets.cmake)
