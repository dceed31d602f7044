# Compiler settings for Troth's own folders. They do not reach a project that includes this one: what a
# user's program needs is on troth_flags, which troth::troth carries.
set(TROTH_SANITIZE "" CACHE STRING "Sanitizers to build with: address,undefined or thread")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_INSTALL_RPATH_USE_LINK_PATH ON) # for a shared OpenSSL outside the system's folders
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
if(PROJECT_IS_TOP_LEVEL AND NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "" FORCE)
endif()

include(${CMAKE_CURRENT_LIST_DIR}/dependencies.cmake)

add_library(troth_flags INTERFACE)
target_compile_features(troth_flags INTERFACE cxx_std_20)
# A fused multiply-add rounds differently, so whether the compiler makes one must not decide a result.
target_compile_options(troth_flags INTERFACE -ffp-contract=off)
# Programs are shipped to machines that have only the C library, which was in several files before glibc 2.34.
target_link_options(troth_flags INTERFACE -static-libstdc++ -static-libgcc)
target_link_libraries(troth_flags INTERFACE Threads::Threads dl rt)
if(TROTH_SANITIZE)
  target_compile_options(troth_flags INTERFACE -fsanitize=${TROTH_SANITIZE} -fno-sanitize-recover=all
                                               -fno-omit-frame-pointer)
  target_link_options(troth_flags INTERFACE -fsanitize=${TROTH_SANITIZE})
endif()

include(CheckLinkerFlag)
if(CMAKE_CXX_COMPILER_ID STREQUAL Clang)
  check_linker_flag(CXX -fuse-ld=lld TROTH_HAS_LLD)
endif()
if(TROTH_HAS_LLD)
  add_link_options(-fuse-ld=lld LINKER:--threads=2)
endif()

link_libraries(troth_flags)
include_directories(${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src)
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -g1 -march=x86-64-v3)
add_compile_options($<$<CONFIG:>:-O2>) # a project that names no build type still gets a fast runtime
if(NOT PROJECT_IS_TOP_LEVEL)
  add_compile_options(-fno-fast-math) # whatever the including project sets for all files
endif()
add_compile_definitions(FMT_HEADER_ONLY XXH_INLINE_ALL)
