# Finds what Troth is built with. CMAKE_PREFIX_PATH says where to look besides the system's folders.
include(CheckCXXSourceCompiles)
include(CMakePushCheckState)

find_package(Threads REQUIRED)
include(${CMAKE_CURRENT_LIST_DIR}/openssl.cmake)

# Only the headers of these are used, and not every distribution gives them a package file.
function(troth_find_headers name header)
  find_path(${name}_INCLUDE_DIR ${header})
  if(NOT ${name}_INCLUDE_DIR)
    message(FATAL_ERROR "Troth needs ${name}, but ${header} was not found. Add its prefix to CMAKE_PREFIX_PATH.")
  endif()
  include_directories(SYSTEM ${${name}_INCLUDE_DIR})
endfunction()
troth_find_headers(Boost boost/unordered/unordered_flat_map.hpp) # new in 1.81
troth_find_headers(CLI11 CLI/CLI.hpp)
troth_find_headers(fmt fmt/format.h)
troth_find_headers(nlohmann_json nlohmann/json.hpp)
troth_find_headers(xxHash xxhash.h)

# Debian's GCC brings libbacktrace, among its own files. Clang links from there, but does not look there for headers.
option(TROTH_BACKTRACES "Give a crash's backtrace, if libbacktrace is found" ON)
if(TROTH_BACKTRACES)
  find_library(TROTH_BACKTRACE_LIBRARY libbacktrace.a HINTS ${CMAKE_CXX_IMPLICIT_LINK_DIRECTORIES})
  cmake_path(GET TROTH_BACKTRACE_LIBRARY PARENT_PATH folder)
  find_path(TROTH_BACKTRACE_HEADERS backtrace.h HINTS ${folder}/include ${folder}/../include NO_DEFAULT_PATH)
  if(NOT TROTH_BACKTRACE_LIBRARY OR NOT TROTH_BACKTRACE_HEADERS)
    message(STATUS "libbacktrace was not found, so a crash will name its task but give no backtrace")
    set(TROTH_BACKTRACES OFF)
  endif()
endif()

cmake_push_check_state(RESET)
set(CMAKE_REQUIRED_INCLUDES ${PROJECT_SOURCE_DIR}/include)
check_cxx_source_compiles("#include <troth/detail/compiler.hpp>
  static_assert(troth::detail::sound_compiler);
  int main() {}" TROTH_HAS_COROUTINES)
cmake_pop_check_state()
