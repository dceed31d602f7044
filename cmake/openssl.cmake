# Finds OpenSSL 3, for Troth's build and for a project that uses an installed Troth.
# Programs are shipped to machines that may have only the C library, so its archives are taken where it has them.
# -DOPENSSL_USE_STATIC_LIBS=OFF takes the shared libraries even so. The function keeps the preference from the caller.
function(troth_find_openssl)
  if(NOT DEFINED OPENSSL_USE_STATIC_LIBS)
    set(CMAKE_FIND_LIBRARY_SUFFIXES .a .so)
  endif()
  find_package(OpenSSL 3 REQUIRED COMPONENTS Crypto SSL)
endfunction()
troth_find_openssl()
