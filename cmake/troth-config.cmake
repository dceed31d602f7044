# What find_package(troth) reads. It defines troth::troth, and troth::fortran if the project has that language.
if(NOT CMAKE_CXX_COMPILER_LOADED)
  enable_language(CXX) # to link with
endif()
include(CMakeFindDependencyMacro)
find_dependency(Threads)
include(${CMAKE_CURRENT_LIST_DIR}/openssl.cmake)
include(${CMAKE_CURRENT_LIST_DIR}/troth-targets.cmake)

include(${CMAKE_CURRENT_LIST_DIR}/fortran.cmake)
get_target_property(troth_includes troth::troth_flags INTERFACE_INCLUDE_DIRECTORIES)
troth_add_fortran(${troth_includes})

find_path(Boost_INCLUDE_DIR boost/preprocessor/repetition/enum.hpp REQUIRED)
set_property(TARGET troth::troth APPEND PROPERTY INTERFACE_INCLUDE_DIRECTORIES ${Boost_INCLUDE_DIR})
