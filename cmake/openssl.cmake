# Finds OpenSSL 3, for Troth's build and for a project that uses an installed Troth.
# Programs are shipped to machines that may have only the C library, so its archives are taken where it has them.
# -DOPENSSL_USE_STATIC_LIBS=OFF takes the shared libraries even so. The function keeps the preference from the caller.
function(troth_find_openssl)
  if(NOT DEFINED OPENSSL_USE_STATIC_LIBS)
    set(CMAKE_FIND_LIBRARY_SUFFIXES .a .so)
  endif()
  find_package(OpenSSL 3 REQUIRED COMPONENTS Crypto SSL)

  # An archive does not say what it needs, but the package file beside it does: on Debian 13, zlib and zstd.
  # CMake's own module would leave those out, or take their shared libraries.
  cmake_path(GET OPENSSL_CRYPTO_LIBRARY PARENT_PATH folder)
  set(needs "")
  if(OPENSSL_CRYPTO_LIBRARY MATCHES "\\.a$" AND EXISTS ${folder}/pkgconfig/libcrypto.pc)
    set(CMAKE_FIND_LIBRARY_SUFFIXES .a .so)
    file(STRINGS ${folder}/pkgconfig/libcrypto.pc private REGEX "^Libs.private:")
    string(REGEX MATCHALL " -l[^ ]+" names "${private}")
    list(TRANSFORM names REPLACE "^ -l:?" "")
    list(REMOVE_ITEM names dl m pthread rt) # the C library's
    foreach(name IN LISTS names)
      find_library(TROTH_OPENSSL_NEEDS_${name} ${name} HINTS ${folder} REQUIRED)
      # Debian's libz.a goes into a shared library only if its symbols stay private.
      cmake_path(GET TROTH_OPENSSL_NEEDS_${name} FILENAME file)
      list(APPEND needs ${TROTH_OPENSSL_NEEDS_${name}} -Wl,--exclude-libs=${file})
    endforeach()
    set_property(TARGET OpenSSL::Crypto PROPERTY INTERFACE_LINK_LIBRARIES ${needs} Threads::Threads ${CMAKE_DL_LIBS})
  endif()
  set(troth_openssl_needs ${needs} PARENT_SCOPE)
endfunction()
troth_find_openssl()
