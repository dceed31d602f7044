cmake_minimum_required(VERSION 3.25)

# Debian 12's default compiler miscompiles coroutines, so take its Clang unless the user has named a compiler.
if(NOT DEFINED CMAKE_CXX_COMPILER AND NOT DEFINED ENV{CXX} AND NOT CMAKE_TOOLCHAIN_FILE)
  find_program(sound_compiler clang++-16 NO_CACHE)
  if(sound_compiler)
    set(CMAKE_CXX_COMPILER ${sound_compiler} CACHE FILEPATH "C++ compiler")
  endif()
endif()

project(troth VERSION 0.2.0 LANGUAGES CXX DESCRIPTION "A cluster runtime for tiny tasks joined by set-once promises")

include(cmake/settings.cmake)

file(GLOB parts CONFIGURE_DEPENDS src/*/CMakeLists.txt)
if(PROJECT_IS_TOP_LEVEL)
  include(cmake/testing.cmake)
  file(GLOB extras CONFIGURE_DEPENDS apps/*/CMakeLists.txt bench/CMakeLists.txt examples/CMakeLists.txt tests/*/CMakeLists.txt)
endif()
foreach(part IN LISTS parts extras)
  cmake_path(GET part PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()

if(PROJECT_IS_TOP_LEVEL)
  include(cmake/install.cmake)
endif()
